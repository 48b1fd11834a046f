package io.fenceline.fhir;

import java.util.function.Predicate;

/**
 * What the source of some Consents knows of them, beyond what they say. Each test takes an id.
 *
 * @param mayExtend whether that Consent is newer than any end that its grants have
 * @param overrules whether it is newer than whatever its dates cannot be ordered against
 * @param lacksPages whether they are part of an export whose last page is missing
 */
record Standing(Predicate<String> mayExtend, Predicate<String> overrules, boolean lacksPages) {
  static final Standing NONE = new Standing(id -> false, id -> false, false);
}
