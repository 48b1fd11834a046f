package io.fenceline.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names a field of the type {@link EncryptedText}. Its values open only under this name and their
 * row's id, so keep the name when you rename the field, its column or its table.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface EncryptedAs {
  /** Letters, digits and any of {@code _.-}, such as {@code letter.body}. */
  String value();
}
