package io.fenceline.fhir;

import io.fenceline.client.Recovered;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says since when each grant in a whole export of Consents has stood, for a recovery to confirm. A
 * Consent that was written again may have been withdrawn in between, so its last write counts.
 */
final class UnbrokenPermits {
  private UnbrokenPermits() {}

  static Stream<Recovered.Standing> of(List<Given> versions, Instant now) {
    Map<String, Consent> byId = new LinkedHashMap<>();
    for (Given given : versions) {
      String owner = given.consent().id().isEmpty() ? given.consent().patient() : "";
      for (Consent part : given.consent().identified()) {
        byId.merge(
            owner + " " + part.id(), part, (one, other) -> one.merge(other, grant -> false, now));
      }
    }
    return byId.values().stream()
        .collect(Collectors.groupingBy(Consent::patient, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(ofPatient -> ofPatient(ofPatient, now));
  }

  private static Stream<Recovered.Standing> ofPatient(List<Consent> all, Instant now) {
    return all.stream()
        .filter(consent -> !consent.provisional())
        .flatMap(consent ->
            consent.permits().stream()
                .filter(permit -> permit.isInForce(now))
                .map(permit -> standing(consent, permit, all)));
  }

  private static Recovered.Standing standing(
      Consent consent, Consent.Permit permit, List<Consent> all) {
    Target grant = permit.target();
    Instant since = lastChange(consent);
    for (Consent other : all) {
      boolean denies = other.denials().stream().anyMatch(denial -> denial.touches(grant));
      boolean withdraws = other.withdrawn().contains(grant);
      if (denies && !other.decided().last().isBefore(consent.decided().first())) {
        since = Instant.MAX;
      } else if (denies || withdraws) {
        since = Collections.max(List.of(since, lastChange(other)));
      }
    }
    return new Recovered.Standing(
        grant.patient(),
        grant.app(),
        grant.scope(),
        since.equals(Instant.MAX) ? null : since,
        permit.ends());
  }

  /** The largest time if it has no date at all. */
  private static Instant lastChange(Consent consent) {
    return Objects.requireNonNullElse(
        consent.version().updated(), consent.version().dated().last());
  }
}
