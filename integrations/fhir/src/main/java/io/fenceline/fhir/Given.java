package io.fenceline.fhir;

import java.util.Comparator;
import java.util.List;

/**
 * A version of a Consent that has been read.
 *
 * @param place where it came from, for messages
 * @param pastTheirEnds the permits of an active Consent that was written after their ends. It has
 *     them as withdrawn, since only an earlier version can show that they have merely run out. A
 *     Consent that is not active has here the permits that give an app two names, as having always
 *     been over.
 */
record Given(String place, Consent consent, List<Consent.Permit> pastTheirEnds) {
  static final Comparator<Given> OLDEST_FIRST =
      Comparator.comparing(given -> given.consent.version(), Version.ORDER);

  Given(String place, Consent consent) {
    this(place, consent, List.of());
  }

  Given with(Consent other) {
    List<Consent.Permit> its =
        pastTheirEnds.stream().filter(one -> other.withdrawn().contains(one.target())).toList();
    return new Given(place, other, its);
  }
}
