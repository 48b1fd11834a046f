package io.fenceline.fhir;

import io.fenceline.client.Recovered;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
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
  private final Instant now;
  private final Map<String, List<Given>> byPatient = new LinkedHashMap<>();
  private final Map<String, List<RefusedDenial>> refused;
  private final Map<String, List<Consent>> closed;

  /**
   * Takes all of an export.
   *
   * @param closed what each version that is not active would deny if it were
   */
  UnbrokenPermits(
      List<Given> versions, Collection<RefusedDenial> refused, List<Consent> closed, Instant now) {
    this.now = now;
    this.refused = refused.stream().collect(Collectors.groupingBy(RefusedDenial::patient));
    this.closed = closed.stream().collect(Collectors.groupingBy(Consent::patient));
    Map<String, IdRecord> ids = new LinkedHashMap<>();
    for (Given given : versions) {
      Consent version = given.consent();
      if (!version.id().isEmpty()) {
        ids.put(version.id(), ids.getOrDefault(version.id(), IdRecord.EMPTY).with(version));
      }
      if (!version.patient().isEmpty()) {
        version.identified().forEach(part -> add(given.with(part)));
      }
    }
    ids.forEach((id, known) -> known.forEachPatient(id).forEach(one -> add(new Given(id, one))));
  }

  private void add(Given given) {
    byPatient.computeIfAbsent(given.consent().patient(), none -> new ArrayList<>()).add(given);
  }

  Stream<Recovered.Standing> rows() {
    return byPatient.entrySet().stream().flatMap(one -> ofPatient(one.getKey(), one.getValue()));
  }

  private Stream<Recovered.Standing> ofPatient(String patient, List<Given> versions) {
    versions.sort(Given.OLDEST_FIRST);
    PatientRecord record =
        Change.of(patient, PatientRecord.EMPTY, versions, SourceFacts.NONE, now).after();
    Decisions decisions = new Decisions(record, now);
    List<Consent> everSaid = new ArrayList<>(decisions.inEffect);
    everSaid.addAll(closed.getOrDefault(patient, List.of()));
    versions.stream()
        .map(Given::consent)
        .filter(one -> !one.denials().isEmpty())
        .forEach(everSaid::add);
    List<Recovered.Standing> rows = new ArrayList<>();
    for (Consent consent : decisions.inEffect) {
      for (Consent.Permit permit : consent.permits()) {
        Target grant = permit.target();
        if (!permit.isInForce(now)) {
          continue;
        }
        Stream<Consent> breaks =
            everSaid.stream()
                .filter(other ->
                    other.withdrawn().contains(grant)
                        || decisions.underEachName(grant).anyMatch(other::denies));
        Instant since =
            decisions.isDenied(consent, grant) || mayBeDenied(grant, decisions)
                ? Instant.MAX
                : lastChange(Stream.concat(Stream.of(consent), breaks), record);
        rows.add(
            new Recovered.Standing(
                patient,
                grant.app(),
                grant.scope(),
                since.equals(Instant.MAX) ? null : since,
                decisions.limited(consent, permit).ends()));
      }
    }
    return rows.stream();
  }

  private boolean mayBeDenied(Target grant, Decisions decisions) {
    return refused.getOrDefault(grant.patient(), List.of()).stream()
        .filter(denial -> denial.until().isAfter(now))
        .anyMatch(denial -> decisions.underEachName(grant).anyMatch(denial::touches));
  }

  /** The last write of any of these Consents, or the largest time if one has no date at all. */
  private static Instant lastChange(Stream<Consent> consents, PatientRecord record) {
    return consents
        .flatMap(one ->
            Stream.concat(
                Stream.of(one), record.versions().filter(newest -> newest.id().equals(one.id()))))
        .map(Consent::version)
        .map(version -> Objects.requireNonNullElse(version.updated(), version.dated().last()))
        .max(Instant::compareTo)
        .orElseThrow();
  }
}
