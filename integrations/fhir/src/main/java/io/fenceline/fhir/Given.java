package io.fenceline.fhir;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;

/**
 * A version of a Consent that has been read.
 *
 * @param place where it came from, for messages
 * @param pastTheirEnds the permits of an active Consent that was written after their ends. It has
 *     them as withdrawn, since only an earlier version can show that they have merely run out. A
 *     Consent that is not active has here the permits that give an app two names, as having always
 *     been over. One that was entered in error has all of them, ending at {@link #IN_ERROR}. A
 *     denial has one with no scope for each app that it names twice.
 */
record Given(String place, Consent consent, List<Consent.Permit> pastTheirEnds, Origin origin) {
  enum Origin {
    READ,
    /** Only the {@link IdRecord} has it, and the run has read another version. */
    RECALLED,
    /** The same, and the record had it from files that were no whole export. */
    RECALLED_FROM_A_PART
  }

  static final Comparator<Given> OLDEST_FIRST =
      Comparator.comparing(given -> given.consent.version(), Version.ORDER);

  /** Earlier releases take it as they take any other time long ago. */
  static final Instant IN_ERROR = Instant.EPOCH.minusMillis(1);

  Given(String place, Consent consent) {
    this(place, consent, List.of());
  }

  Given(String place, Consent consent, List<Consent.Permit> pastTheirEnds) {
    this(place, consent, pastTheirEnds, Origin.READ);
  }

  boolean isFromAPart(SourceFacts ofRun) {
    return origin == Origin.READ
        ? ofRun.mayLackRestOf(consent.version())
        : origin == Origin.RECALLED_FROM_A_PART || ofRun.export().mayOverlap(consent.version());
  }

  boolean isInError() {
    return pastTheirEnds.stream().anyMatch(permit -> IN_ERROR.equals(permit.ends()));
  }

  Given as(Consent other) {
    return new Given(place, other, pastTheirEnds, origin);
  }

  /** A version that a server has only shown as the replaced one stays the older. */
  Given writtenNoEarlierThan(Instant time) {
    Version own = consent.version();
    return own.isOnlyStored() || !time.isAfter(own.written())
        ? this
        : as(consent.as(new Version(own.number(), time, own.dated())));
  }

  Given with(Consent other) {
    List<Consent.Permit> its =
        pastTheirEnds.stream()
            .filter(
                one -> one.target().scope().isEmpty() || other.withdrawn().contains(one.target()))
            .toList();
    return new Given(place, other, its, origin);
  }
}
