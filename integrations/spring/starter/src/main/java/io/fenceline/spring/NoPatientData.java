package io.fenceline.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says that a field of an exception tells nothing of a patient, such as an error code. A listener's
 * error handler then gets its value even if the failed call has read another grant's data. No
 * revoke reaches what the handler stores of it.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface NoPatientData {}
