package io.fenceline.fhir;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.client.FencelineClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log remembers under one Consent's id. A deletion names no patient, and a corrected
 * Consent names another, so this is how such a version finds the grants that it ends.
 *
 * @param patients the newest version that named each
 * @param emptied the newest version that says nothing, such as a deletion
 * @param suspended the newest that is a draft, or was refused
 * @param namelessFromAPart whether the newest of those two came from files that were no whole
 *     export
 */
record IdRecord(
    Map<String, Version> patients,
    @Nullable Version emptied,
    @Nullable Version suspended,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean namelessFromAPart) {
  static final IdRecord EMPTY = new IdRecord(Map.of(), null, null, false);
  static final int MAX_PATIENTS = 100;

  static RecordStore<IdRecord> store(FencelineClient client) {
    return new RecordStore<>(client, "Consent/", IdRecord.class, EMPTY);
  }

  boolean hasRoomFor(Consent version) {
    return version.patient().isEmpty()
        || patients.size() < MAX_PATIENTS
        || patients.containsKey(version.patient());
  }

  Instant lastWritten() {
    return Stream.concat(patients.values().stream(), Stream.of(emptied, suspended))
        .flatMap(known -> Stream.ofNullable(known == null ? null : known.updated()))
        .max(Instant::compareTo)
        .orElse(Instant.EPOCH);
  }

  /** Those of whom no later version is known to have taken the Consent. */
  Stream<String> standingPatients() {
    return patients.keySet().stream()
        .filter(one -> !hasLaterThan(Objects.requireNonNull(patients.get(one))));
  }

  boolean hasLaterThan(Version version) {
    return Stream.concat(patients.values().stream(), Stream.of(emptied, suspended))
        .anyMatch(known -> known != null && known.followsByMeta(version));
  }

  /**
   * Whether the version takes access away, and would count if the server's numbers had begun again.
   *
   * @param atHand the versions of this id in the same run, among which a true history has a later
   */
  boolean mayBeRenumbered(Consent version, List<Given> atHand) {
    Version own = version.version();
    return (version.permits().isEmpty() || !version.denials().isEmpty())
        && patients.values().stream().anyMatch(known -> known.followsOnlyByNumber(own))
        && atHand.stream().noneMatch(other -> other.consent().version().isNextAfter(own));
  }

  /** Whether it goes back to a patient, or to being a draft, by its date alone. */
  boolean mayBeRestamped(Consent version) {
    Version nameless = version.provisional() ? suspended : emptied;
    Version named = version.patient().isEmpty() ? nameless : patients.get(version.patient());
    return named != null
        && patients.values().stream()
            .anyMatch(other -> other.follows(named) && version.version().followsOnlyByDate(other));
  }

  IdRecord with(Consent consent) {
    return with(consent, SourceFacts.NONE);
  }

  IdRecord with(Consent consent, SourceFacts facts) {
    Version version = consent.version();
    if (!consent.patient().isEmpty()) {
      Map<String, Version> named = new TreeMap<>(patients);
      named.merge(consent.patient(), version, Version::latest);
      return new IdRecord(named, emptied, suspended, namelessFromAPart);
    }
    IdRecord next =
        consent.provisional()
            ? new IdRecord(patients, emptied, latest(suspended, version), namelessFromAPart)
            : new IdRecord(patients, latest(emptied, version), suspended, namelessFromAPart);
    boolean isNewest =
        Stream.of(emptied, suspended).noneMatch(known -> known != null && known.follows(version));
    return isNewest && !(facts.mayLackRestOf(version) && next.equals(this))
        ? new IdRecord(patients, next.emptied, next.suspended, facts.mayLackRestOf(version))
        : next;
  }

  private static Version latest(@Nullable Version known, Version version) {
    return known == null ? version : known.latest(version);
  }

  /** The patients to whom a version as new as this one has moved the Consent. */
  List<String> namedBy(Version version) {
    return patients.keySet().stream().filter(one -> version.equals(patients.get(one))).toList();
  }

  /** For each patient, the versions that did not name them, as versions that give them nothing. */
  List<Consent> forEachPatient(String id) {
    List<Consent> versions = new ArrayList<>();
    patients.forEach((patient, named) -> {
      patients.values().stream()
          .filter(other -> other.follows(named))
          .forEach(other -> versions.add(Consent.empty(id, patient, other, false)));
      if (emptied != null) {
        versions.add(Consent.empty(id, patient, emptied, false));
      }
      if (suspended != null) {
        versions.add(Consent.empty(id, patient, suspended, true));
      }
    });
    return versions;
  }
}
