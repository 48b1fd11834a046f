package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What undoes the writes that release 0.5.0 or an earlier one revoked before they were stored.
 * Nothing adds to these notes. Any server takes back those writes that never committed.
 */
final class Retractions {
  record Noted(String database, List<Retraction> oldestFirst) {}

  private final FencelineClient client;
  private final Notes<Noted> notes;

  /** How many sweeps have seen each write to be rolled back. */
  private final Map<String, Integer> ages = new HashMap<>();

  Retractions(FencelineClient client) {
    this.client = client;
    notes = new Notes<>(client, "Retractions/", Noted.class);
  }

  /** One thread calls it. */
  void sweep(OutboxTable table) {
    Map<String, Noted> all = notes.all();
    ages.keySet().retainAll(all.keySet());
    all.forEach((id, noted) -> {
      if (noted.database.equals(table.databaseId)) {
        Sweeps.attempt("take back a write that failed", () -> settle(table, id, noted));
      }
    });
  }

  /** One of its revokes may still arrive, so it is taken back again for a while. */
  private void settle(OutboxTable table, String id, Noted noted) {
    if (!ages.containsKey(id)) {
      if (table.read().containsKey(id)) {
        drop(id);
        return;
      }
      table.requireSettledAndAbsent(id);
    }
    int age = ages.merge(id, 1, Integer::sum);
    if (Sweeps.isDue(age)) {
      var unused = LateWrites.reconciler(client).retract(noted.oldestFirst);
    }
    if (age >= Sweeps.TO_WATCH) {
      drop(id);
    }
  }

  List<Retraction> of(String write) {
    Noted noted = notes.near(write).get(write);
    return noted == null ? List.of() : noted.oldestFirst;
  }

  void drop(String write) {
    notes.remove(write, write);
  }
}
