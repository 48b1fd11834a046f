package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import java.time.Instant;
import java.util.List;

/**
 * Puts a server's write after what the log already has. The servers' clocks may differ or be put
 * back, and a patient's No must not lose to an earlier Yes for that.
 */
record LogOrder(FencelineClient client) {
  /** The earliest stamp that follows every version of that Consent which is stored or under way. */
  Instant nextStamp(String id) {
    // In this order, since a write's note goes only once it is on record.
    List<Instant> stamps =
        Intent.notes(client).near(id).values().stream()
            .flatMap(intent -> intent.writes().versions().stream())
            .map(Given::consent)
            .filter(one -> one.id().equals(id))
            .map(one -> one.version().written())
            .toList();
    Instant recorded = IdRecord.store(client).read(List.of(id)).get(0).value().lastWritten();
    return stamps.stream()
        .filter(recorded::isBefore)
        .max(Instant::compareTo)
        .orElse(recorded)
        .plusMillis(1);
  }

  /** For a server that does not number its versions. */
  Given written(Given given) {
    return given.consent().version().isOnlyStored() || given.consent().id().isEmpty()
        ? given
        : given.writtenNoEarlierThan(nextStamp(given.consent().id()));
  }

  /**
   * Has a denial win over the permits on record that were decided by that time. One that is dated
   * now also wins over those that are ahead of this clock.
   */
  Given denying(Given given, Instant latest) {
    Consent denial = given.consent();
    Instant now = denial.version().written();
    boolean isOfNow =
        denial
            .version()
            .dated()
            .last()
            .isAfter(now.minusSeconds(ConsentReader.CLOCK_SLACK_SECONDS));
    Instant time =
        PatientRecord.store(client)
            .read(List.of(denial.patient()))
            .get(0)
            .value()
            .versions()
            .filter(one -> !one.permits().isEmpty() && !one.id().equals(denial.id()))
            .map(one -> one.decided().first())
            .filter(decided ->
                decided.isAfter(denial.decided().last())
                    && (!decided.isAfter(latest) || (isOfNow && decided.isAfter(now))))
            .max(Instant::compareTo)
            .orElse(denial.decided().last());
    return given.as(denial.denyingAsOf(time));
  }
}
