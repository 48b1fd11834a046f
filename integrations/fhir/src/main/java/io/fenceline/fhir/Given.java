package io.fenceline.fhir;

import java.util.Comparator;

/**
 * A version of a Consent that has been read.
 *
 * @param place where it came from, for messages
 */
record Given(String place, Consent consent) {
  static final Comparator<Given> OLDEST_FIRST =
      Comparator.comparing(given -> given.consent.version(), Version.ORDER);
}
