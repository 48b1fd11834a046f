package io.fenceline.fhir;

import io.fenceline.client.Hold;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A hold that a patient's record asks for. It is on record before it is placed, and its key is
 * never used again. So a hold whose key has left the record can be lifted by any run, however late.
 *
 * @param epoch that of the ticket in doubt. A later one is not held.
 * @param id of the Consent that raises the doubt, or of the open write
 * @param dated tells a new decision under that id from a repeat. For a withdrawal, it is its time.
 *     For a missing page, it is when a load last took the grant away. Release 0.5.0 left that at
 *     1970.
 * @param key names the hold in its reason, and is its idempotency key
 */
record Pause(
    Kind kind, Target grant, int epoch, String id, Instant dated, String key, Stage stage) {
  private static final Pattern REASON = Pattern.compile(".* \\[Consent ([0-9a-f-]{36})]");

  enum Kind {
    UNCOMMITTED("a FHIR server is storing its withdrawal"),
    WITHDRAWN("it is withdrawn, unless another file has a replacement"),
    LACKS_PAGE("it is taken away, unless a Consent that these files lack gives it"),
    DISPUTED("a Consent that may be newer takes it away"),
    TOO_WIDE("a Consent denies a part of it"),
    REFUSED("a denial that no grant can express may cover it"),
    RESTAMPED("its permit may be an old one under a new date");

    final String why;

    Kind(String why) {
      this.why = why;
    }

    String caseReference() {
      return this == WITHDRAWN ? Hold.WITHDRAWN : Hold.IN_DOUBT;
    }

    /** The others end by themselves, or with the next whole export. */
    boolean awaitsAPerson() {
      return this != UNCOMMITTED && this != WITHDRAWN && this != LACKS_PAGE;
    }
  }

  enum Stage {
    ASKED,
    /** It is known to have been placed, so if it is not open, someone has closed it. */
    PLACED,
    /** Someone has decided that the grant stands, so the same doubt holds it no more. */
    RELEASED
  }

  /** Empty unless a record asked for this hold. */
  static Optional<String> keyOf(Hold hold) {
    Matcher parts = REASON.matcher(hold.reason());
    return List.of(Hold.IN_DOUBT, Hold.WITHDRAWN).contains(hold.caseReference()) && parts.matches()
        ? Optional.of(parts.group(1))
        : Optional.empty();
  }

  static boolean isOfAWrite(Hold hold) {
    return hold.reason().startsWith(Kind.UNCOMMITTED.why)
        && (keyOf(hold).isPresent() || UnrecordedHolds.writeOf(hold).isPresent());
  }

  String caseReference() {
    return kind.caseReference();
  }

  String reason() {
    return kind.why + " [Consent " + key + "]";
  }

  Pause at(Stage reached) {
    return new Pause(kind, grant, epoch, id, dated, key, reached);
  }

  Pause dated(Instant time) {
    return new Pause(kind, grant, epoch, id, time, key, stage);
  }

  boolean stands() {
    return stage != Stage.RELEASED;
  }
}
