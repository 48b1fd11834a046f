package io.fenceline.fhir;

import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Receipt;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A Consent's revoke or an end date that a restore dropped, and that has been sent again. The new
 * receipt's case keeps the first one's time, so that it bars no permit that came after that.
 */
record Replayed(boolean isEnd, Moment requested) {
  private static final Pattern CASE =
      Pattern.compile("\\((end date|FHIR Consent), first at (\\d{1,18}) to (\\d{1,18})\\)");

  /** Empty for any other revoke. */
  static Optional<Replayed> ofFirst(
      String requester, @Nullable String caseReference, Moment requested) {
    boolean isEnd = RevokeHistory.END_DATE.equals(requester);
    return isEnd || RevokeHistory.isOfAConsent(caseReference)
        ? Optional.of(new Replayed(isEnd, requested))
        : Optional.empty();
  }

  static Optional<Replayed> of(Receipt sentAgain) {
    Matcher parts = CASE.matcher(String.valueOf(sentAgain.caseReference()));
    if (!parts.matches()) {
      return Optional.empty();
    }
    Moment first = Moment.ofMicros(Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3)));
    return Optional.of(new Replayed(parts.group(1).equals("end date"), first));
  }

  String caseReference() {
    return "(%s, first at %s to %s)"
        .formatted(
            isEnd ? "end date" : "FHIR Consent",
            Moment.micros(requested.earliest()),
            Moment.micros(requested.latest()));
  }
}
