package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * What the source of some Consents knows of them, beyond what they say. Each test takes an id.
 *
 * @param mayExtend whether that Consent is newer than any end that one of its grants has
 * @param overrules whether it is newer than whatever its dates cannot be ordered against
 * @param lacksPages whether they are part of an export of which a page is missing
 * @param areWrites whether a server is storing them, which refuses one that loses by its number
 */
record Standing(
    BiPredicate<String, Target> mayExtend,
    Predicate<String> overrules,
    boolean lacksPages,
    boolean areWrites) {
  static final Standing NONE = new Standing((id, grant) -> false, id -> false, false, false);
}
