package io.fenceline.fhir;

import io.fenceline.fhir.Consent.Permit;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The ends that others had set on grants which an uncommitted write of release 0.5.0 or earlier
 * revoked or shortened. If that write fails, the Consents from before it give those grants back
 * only until these ends.
 *
 * <p>Each is kept among the record's provisional versions, where a permit gives nothing, under an
 * id that no Consent can have. It is dated with the time of its write.
 */
final class SavedEnds {
  private static final String PREFIX = "(end of ";

  private SavedEnds() {}

  static boolean isOne(String id) {
    return id.startsWith(PREFIX);
  }

  /** The Consent's permit, which ends no later than it would have without a failed write. */
  static Permit limit(PatientRecord record, Holdings held, Consent consent, Permit permit) {
    Consent saved = record.provisional().get(id(permit.target()));
    return saved != null
            && !isOverruled(saved, held)
            && !consent.decided().first().isAfter(saved.decided().last())
            && permitOf(saved).endsBefore(permit.ends())
        ? permitOf(saved)
        : permit;
  }

  /** The provisional versions, without the ends that this plan of stored versions settles. */
  static Map<String, Consent> settledIn(Map<String, Consent> provisional, Plan plan) {
    Map<String, Consent> all = new TreeMap<>(provisional);
    all.values()
        .removeIf(one ->
            isOne(one.id())
                && (isOverruled(one, plan.held)
                    || times(plan).anyMatch(one.decided().last()::equals)));
    return all;
  }

  /** Whether the grant is live, and neither has this end nor an earlier one from a Consent. */
  private static boolean isOverruled(Consent saved, Holdings held) {
    Permit end = permitOf(saved);
    Instant present = held.state(end.target()).ends();
    return held.isLive(end.target())
        && !Objects.equals(present, end.ends())
        && (present == null
            || end.endsBefore(present)
            || !held.claim(end.target()).ends().contains(present));
  }

  private static Stream<Instant> times(Plan plan) {
    return plan.change.given().stream()
        .flatMap(given -> Stream.ofNullable(given.consent().version().updated()));
  }

  private static Permit permitOf(Consent saved) {
    return saved.permits().get(0);
  }

  private static String id(Target grant) {
    return PREFIX + grant.app() + " " + grant.scope() + ")";
  }
}
