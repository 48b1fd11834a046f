package io.fenceline.fhir;

import io.fenceline.fhir.Consent.Permit;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The pairs of names that a patient's Consents give to one app, each as a permit that has always
 * been over. A denial must go on covering both after the permit that showed them is gone. But a
 * Consent that was entered in error never showed anything, so the record marks who gave each pair.
 */
final class AppNames {
  /** The id of the Consent under which a record keeps them. */
  private static final String ID = "(names)";

  private AppNames() {}

  /**
   * Leaves out each pair that no newest version gives, if one of its names has come to be used in
   * another way. That may have corrected a mistake or renamed the app, so such a pair only holds.
   */
  static List<Permit> of(PatientRecord record) {
    List<Permit> pairs = ever(record);
    return pairs.stream().filter(pair -> !isCorrected(pair, pairs, record)).toList();
  }

  private static boolean isCorrected(Permit pair, List<Permit> pairs, PatientRecord record) {
    return (record.said().contains(dropped(pair))
            || pairs.stream()
                .anyMatch(other ->
                    !other.equals(pair)
                        && (uses(other.target().app(), pair) || uses(other.alias(), pair))))
        && record
            .versions()
            .noneMatch(one -> !one.id().equals(ID) && names(one, pair, record.said()));
  }

  private static boolean uses(String name, Permit pair) {
    return pair.target().app().equals(name) || pair.alias().equals(name);
  }

  private static boolean names(Consent version, Permit pair, Set<Integer> said) {
    return pairsIn(version.permits().stream()).contains(pair)
        || said.contains(closed(version, pair));
  }

  static List<Permit> ever(PatientRecord record) {
    List<Permit> pairs = pairsIn(permits(record));
    if (pairs.isEmpty()) {
      return pairs;
    }
    List<Consent> mistaken =
        record.versions().filter(one -> record.said().contains(inError(one))).toList();
    return pairs.stream().filter(pair -> !isMistake(pair, mistaken, record)).toList();
  }

  /** The record once it knows the pairs in these versions, and which of them are mistakes. */
  static PatientRecord noting(PatientRecord record, Stream<Given> versions) {
    List<Given> all = versions.toList();
    SortedSet<Integer> said = new TreeSet<>(record.said());
    for (Given given : all) {
      Consent version = given.consent();
      if (!version.id().equals(ID)) {
        pairsIn(permits(given)).forEach(pair -> said.add(gave(version, pair)));
      }
      if (given.isInError()) {
        said.add(inError(version));
      } else {
        pairsIn(given.pastTheirEnds().stream()).forEach(pair -> said.add(closed(version, pair)));
      }
    }
    List<Permit> pairs =
        pairsIn(Stream.concat(permits(record), all.stream().flatMap(AppNames::permits)));
    for (Consent newest : record.consents().values()) {
      pairs.stream()
          .filter(pair -> said.contains(gave(newest, pair)) && !names(newest, pair, said))
          .filter(pair -> newest.permits().stream().anyMatch(one -> uses(one.target().app(), pair)))
          .forEach(pair -> said.add(dropped(pair)));
    }
    Map<String, Consent> firm = new TreeMap<>(record.consents());
    if (!pairs.isEmpty()) {
      Version none = new Version(0, null, Span.ALWAYS);
      String patient = pairs.get(0).target().patient();
      firm.put(ID, new Consent(ID, patient, none, false, Span.ALWAYS, pairs, List.of(), List.of()));
    }
    return new PatientRecord(firm, record.provisional(), record.claims(), said, record.inDoubt());
  }

  /** A Consent that was once marked as an error stands by a pair that its newest version gives. */
  private static boolean isMistake(Permit pair, List<Consent> mistaken, PatientRecord record) {
    return mistaken.stream().anyMatch(one -> record.said().contains(gave(one, pair)))
        && record
            .versions()
            .filter(one -> record.said().contains(gave(one, pair)))
            .allMatch(one -> mistaken.contains(one) && !names(one, pair, record.said()));
  }

  private static Stream<Permit> permits(PatientRecord record) {
    return record.consents().values().stream().flatMap(consent -> consent.permits().stream());
  }

  private static Stream<Permit> permits(Given given) {
    return Stream.concat(given.consent().permits().stream(), given.pastTheirEnds().stream());
  }

  private static List<Permit> pairsIn(Stream<Permit> permits) {
    return permits
        .filter(permit -> !permit.alias().isEmpty())
        .map(permit -> {
          Target grant = permit.target();
          Target ofApp = new Target(grant.patient(), grant.app(), SmartScopes.reading(""));
          return new Permit(ofApp, Instant.EPOCH, permit.alias());
        })
        .distinct()
        .sorted(Comparator.comparing(permit -> permit.target().app() + " " + permit.alias()))
        .toList();
  }

  private static int gave(Consent anyVersion, Permit pair) {
    return RecordStore.digest(List.of("named", anyVersion.id(), pair));
  }

  /** For one version that names the pair and has no permit to show for it. */
  private static int closed(Consent version, Permit pair) {
    return RecordStore.digest(List.of("named", version.id(), version.version(), pair));
  }

  /** For a pair of which a later version of the same Consent gives only one name. */
  private static int dropped(Permit pair) {
    return RecordStore.digest(List.of("dropped", pair));
  }

  private static int inError(Consent anyVersion) {
    return RecordStore.digest(List.of("in error", anyVersion.id()));
  }
}
