package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Stored writes that the log has not taken, on a plain server, which has no {@link Outbox}. They
 * are kept in memory and sent in order. Their callers have been told to send them again, in case it
 * stops first.
 */
final class OwedWrites {
  private final FencelineClient client;
  private final Queue<LateWrites> owed = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean started = new AtomicBoolean();

  OwedWrites(FencelineClient client) {
    this.client = client;
  }

  /** Applies writes that are certainly stored. If that throws, it is done later. */
  void apply(WriteSet stored) {
    try {
      stored.apply();
    } catch (RuntimeException failure) {
      owed.add(stored.late());
      if (!started.getAndSet(true)) {
        Sweeps.start(
            "fenceline-consents-owed",
            () -> !client.isClosed(),
            () -> Sweeps.attempt("send a stored Consent", this::sendAll));
      }
      throw failure;
    }
  }

  private void sendAll() {
    for (Iterator<LateWrites> each = owed.iterator(); each.hasNext(); ) {
      if (each.next().send(client, null)) {
        each.remove();
      }
    }
  }
}
