package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The doubts that the log could not hold, kept until it can. They are apart from their patients'
 * records, which programs of release 0.4.0 must still read until the fleet is declared upgraded.
 */
public final class KeptDoubts {
  /**
   * One patient's.
   *
   * @param said by a denial's id, a digest of what the stored Consent of that id said at the time
   */
  record Kept(List<Pause> pauses, Map<String, RefusedDenial> denials, Map<String, Integer> said) {
    static Kept of(List<Pause> pauses, Map<String, RefusedDenial> denials, PatientRecord record) {
      Map<String, Integer> said = new TreeMap<>();
      denials.keySet().forEach(id -> said.put(id, saidBy(id, record)));
      return new Kept(pauses, denials, said);
    }

    private Kept then(Kept later) {
      Map<String, RefusedDenial> all = new TreeMap<>(denials);
      later.denials.forEach((id, one) -> all.merge(id, one, RefusedDenial::merge));
      Map<String, Integer> allSaid = new TreeMap<>(said);
      allSaid.putAll(later.said);
      return new Kept(joined(pauses, later.pauses), all, allSaid);
    }

    /** It leaves out each denial that a later version has replaced meanwhile. */
    PatientRecord addedTo(PatientRecord record) {
      Doubts known = record.doubts();
      Map<String, RefusedDenial> all = new TreeMap<>(known.denials());
      denials.forEach((id, one) -> {
        if (!one.isReplacedBy(record.consents().get(id))
            || Objects.equals(said.get(id), saidBy(id, record))) {
          all.merge(id, one, RefusedDenial::merge);
        }
      });
      return record.with(new Doubts(joined(known.pauses(), pauses), all, known.writes()));
    }

    /** One doubt has one pause, which stays released once it has been. */
    private static List<Pause> joined(List<Pause> first, List<Pause> second) {
      Map<List<Object>, Pause> all = new LinkedHashMap<>();
      Stream.concat(first.stream(), second.stream())
          .forEach(one ->
              all.merge(
                  List.of(one.kind(), one.grant(), one.epoch(), one.id()),
                  one,
                  (known, next) -> next.stands() ? known : next));
      return List.copyOf(all.values());
    }

    private static int saidBy(String id, PatientRecord record) {
      Consent stored = record.consents().get(id);
      return stored == null
          ? 0
          : RecordStore.digest(
              List.of(stored.version().dated(), stored.permits(), stored.denials()));
    }
  }

  private final FencelineClient client;
  private final Notes<Kept> notes;

  /** The client's token needs the roles grant, revoke and audit. */
  public KeptDoubts(FencelineClient client) {
    this.client = client;
    notes = new Notes<>(client, "Doubts/", Kept.class);
  }

  /** Returns false if there is no room. */
  boolean keep(String patient, Kept more) {
    return notes.change(patient, patient, known -> known == null ? more : known.then(more));
  }

  /** Places the holds of those that still stand, if the log takes them by now. */
  public void hold(Outcome outcome) {
    SourceFacts facts =
        new SourceFacts((id, grant) -> false, id -> false, SourceFacts.Source.LACKS_PAGES, false);
    if (!new HoldKeeper(client, facts, outcome).takesHolds()) {
      return;
    }
    notes
        .all()
        .forEach((patient, kept) -> {
          if (new Reconciler(client, Reconciler.Mode.APPLY, facts, outcome).hold(patient, kept)) {
            var unused = notes.change(patient, patient, now -> kept.equals(now) ? null : now);
          }
        });
    outcome.finished();
  }
}
