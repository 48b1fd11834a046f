package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Hold;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Lifts the holds of transactions that never committed, whichever server on the database began
 * them.
 *
 * <p>It learns of them from the log's open holds, since their servers may have stopped. Only the
 * database can say that a transaction is over, so no hold is lifted for its age.
 */
final class HeldWrites {
  /** A hold whose write is off the record is most likely about to be lifted by its own request. */
  private static final int SWEEPS_BEFORE_TIDYING = 10;

  private final FencelineClient client;
  private final OutboxTable table;

  /** The patients who may have such a hold or write, and how many sweeps have found no write. */
  private final Map<String, Integer> watched = new HashMap<>();

  private final Queue<String> reported = new ConcurrentLinkedQueue<>();

  /** Every hold up to this id has been seen. */
  private long seen;

  HeldWrites(FencelineClient client, OutboxTable table) {
    this.client = client;
    this.table = table;
  }

  /** For a transaction of this server that did not report a commit. Any thread may call. */
  void failed(Collection<String> patients) {
    reported.addAll(patients);
  }

  void sweep() {
    for (String patient; (patient = reported.poll()) != null; ) {
      watched.put(patient, 0);
    }
    Sweeps.attempt("look for holds", this::findNewHolds);
    for (String patient : List.copyOf(watched.keySet())) {
      Sweeps.attempt("tell what became of a write", () -> settle(patient));
    }
  }

  private void findNewHolds() {
    Hold.Page page;
    do {
      page = await(client.holds(seen, null));
      for (Hold hold : page.holds()) {
        seen = hold.id();
        if (Pause.isOfAWrite(hold)) {
          watched.put(hold.target().patient(), 0);
        }
      }
    } while (page.next() != null);
  }

  /** An entry that was committed and is gone has been sent, which took its write off the record. */
  private void settle(String patient) {
    Reconciler reconciler = LateWrites.reconciler(client);
    List<String> ours =
        reconciler.openWritesOf(patient).stream()
            .filter(write -> write.database().equals(table.databaseId))
            .map(OpenWrite.Name::id)
            .toList();
    if (!ours.isEmpty()) {
      Set<String> committed = table.read().keySet();
      for (String id : ours.stream().filter(one -> !committed.contains(one)).toList()) {
        Sweeps.attempt(
            "take back " + id,
            () -> {
              table.requireSettledAndAbsent(id);
              reconciler.forget(patient, List.of(id));
            });
      }
    } else if (await(client.holdsOf(patient)).stream().noneMatch(Pause::isOfAWrite)) {
      watched.remove(patient);
    } else if (watched.merge(patient, 1, Integer::sum) >= SWEEPS_BEFORE_TIDYING) {
      reconciler.forget(patient, List.of());
      watched.remove(patient);
    }
  }
}
