package io.fenceline.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says that a field tells nothing of a patient, so that no revoke need reach it. An entity may then
 * store it beside an {@link EncryptedText}. In an exception, such as for an error code, a
 * listener's error handler gets its value even if the failed call has read another grant's data.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface NoPatientData {}
