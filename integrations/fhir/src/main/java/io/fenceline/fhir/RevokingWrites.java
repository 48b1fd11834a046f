package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Retracts the transactions that could hold nothing and never committed, whichever server on the
 * database began them.
 */
final class RevokingWrites {
  private static final class Watched {
    final String id;

    /** Null if only the log's note tells of it. */
    final @Nullable List<Retraction> own;

    /** Whether one of its revokes may still arrive, after which its grant must be made again. */
    final boolean mayBeSending;

    int sweeps;

    Watched(String id, @Nullable List<Retraction> own, boolean mayBeSending) {
      this.id = id;
      this.own = own;
      this.mayBeSending = mayBeSending;
    }
  }

  private final FencelineClient client;
  private final OutboxTable table;
  private final Retractions noted;

  /** Newest first, since each may have written over the one before it. */
  private final Deque<Watched> watched = new ConcurrentLinkedDeque<>();

  RevokingWrites(FencelineClient client, OutboxTable table) {
    this.client = client;
    this.table = table;
    noted = new Retractions(client);
  }

  /** For a transaction of this server that did not report a commit. Any thread may call. */
  void failed(String id, WriteSet writes) {
    if (!writes.retractions().isEmpty()) {
      watched.push(new Watched(id, writes.retractions(), writes.mayBeSending()));
    }
  }

  void sweep() {
    Sweeps.attempt("look for writes to take back", this::findOthers);
    watched.forEach(one -> Sweeps.attempt("take back a write that failed", () -> settle(one)));
  }

  private void findOthers() {
    for (String id : noted.writesOn(table.databaseId)) {
      if (watched.stream().noneMatch(one -> one.id.equals(id))) {
        watched.add(new Watched(id, null, true));
      }
    }
  }

  /** An entry that was committed and is gone has been sent, which leaves nothing to retract. */
  private void settle(Watched one) {
    if (one.sweeps > 0 || !table.read().containsKey(one.id)) {
      if (one.sweeps == 0) {
        table.requireSettledAndAbsent(one.id);
      }
      if (!retract(one) && ++one.sweeps < Sweeps.TO_WATCH) {
        return;
      }
    }
    noted.drop(one.id);
    watched.remove(one);
  }

  /** Returns whether nothing more can come of it. */
  private boolean retract(Watched one) {
    if (!Sweeps.isDue(one.sweeps)) {
      return false;
    }
    List<Retraction> all = one.own == null ? noted.of(one.id) : one.own;
    return all.isEmpty() || (LateWrites.reconciler(client).retract(all) && !one.mayBeSending);
  }
}
