package io.fenceline.drill.driver;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Granted;
import io.fenceline.client.Wire;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Loads the workload's grants in large batches, several at a time and roughly in order. */
final class Loader {
  private static final int BATCHES_AT_ONCE = 8;

  private final FencelineClient client;
  private final Tickets tickets;
  private final AtomicInteger next = new AtomicInteger();
  private final AtomicInteger loaded = new AtomicInteger();

  Loader(FencelineClient client, Tickets tickets) {
    this.client = client;
    this.tickets = tickets;
  }

  CompletableFuture<Void> start() {
    return CompletableFuture.allOf(
        Stream.generate(
                () -> CompletableFuture.runAsync(this::load, Thread.ofPlatform().daemon()::start))
            .limit(BATCHES_AT_ONCE)
            .toArray(CompletableFuture<?>[]::new));
  }

  int loaded() {
    return loaded.get();
  }

  private void load() {
    int count = tickets.population().loaded();
    try {
      for (int first; (first = next.getAndAdd(Wire.MAX_BATCH)) < count; ) {
        load(first, Math.min(count, first + Wire.MAX_BATCH));
      }
    } finally {
      next.set(count);
    }
  }

  private void load(int first, int end) {
    List<Grant> batch =
        IntStream.range(first, end)
            .mapToObj(grant -> new Grant(tickets.targetOf(grant), 0))
            .toList();
    Granted granted = FencelineClient.await(client.grantBatch(batch, true));
    if (!granted.conflicts().isEmpty()) {
      throw new IllegalStateException("the log turned down grants that were never revoked");
    }
    for (int grant = first; grant < end; grant++) {
      tickets.loaded(
          grant, Ticket.parse(Objects.requireNonNull(granted.tickets().get(grant - first))));
    }
    loaded.addAndGet(end - first);
  }
}
