package io.fenceline.drill.driver;

import static io.fenceline.client.FencelineClient.await;

import com.google.common.collect.Lists;
import io.fenceline.base.Ticket;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Loads the workload's grants in large batches, several at a time and roughly in order. */
final class Loader {
  private static final int BATCHES_AT_ONCE = 8;

  private final FencelineClient client;
  private final Tickets tickets;
  private final Map<String, Integer> grantOfApp = new ConcurrentHashMap<>();
  private final AtomicInteger next = new AtomicInteger();
  private final AtomicInteger loaded = new AtomicInteger();

  Loader(FencelineClient client, Tickets tickets) {
    this.client = client;
    this.tickets = tickets;
  }

  CompletableFuture<Void> start() {
    return CompletableFuture.allOf(
            Stream.generate(() ->
                    CompletableFuture.runAsync(this::load, Thread.ofPlatform().daemon()::start))
                .limit(BATCHES_AT_ONCE)
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(this::learnTickets);
  }

  int loaded() {
    return loaded.get();
  }

  private void load() {
    int count = tickets.population().loaded();
    try {
      for (int first; (first = next.getAndAdd(ApiProtocol.MAX_BATCH)) < count; ) {
        load(first, Math.min(count, first + ApiProtocol.MAX_BATCH));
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
    if (!await(client.grantBatch(batch, false)).conflicts().isEmpty()) {
      throw new IllegalStateException("the log turned down grants that were never revoked");
    }
    for (int i = 0; i < batch.size(); i++) {
      if (!grantOfApp.containsKey(batch.get(i).target().app())) {
        grantOfApp.put(batch.get(i).target().app(), first + i);
      }
    }
    loaded.addAndGet(end - first);
  }

  /** A batch's grants are numbered in a row, so its ends and one grant of each app tell all. */
  private void learnTickets() {
    int count = tickets.population().loaded();
    List<Integer> firsts =
        IntStream.iterate(0, i -> i < count, i -> i + ApiProtocol.MAX_BATCH).boxed().toList();
    List<Integer> lasts =
        firsts.stream().map(i -> Math.min(count, i + ApiProtocol.MAX_BATCH) - 1).toList();
    List<Ticket> ofFirsts = lookUp(firsts);
    List<Ticket> ofLasts = lookUp(lasts);
    for (int i = 0; i < firsts.size(); i++) {
      tickets.loaded(firsts.get(i), ofFirsts.get(i), lasts.get(i), ofLasts.get(i));
    }
    List<Integer> samples = List.copyOf(grantOfApp.values());
    List<Ticket> ofSamples = lookUp(samples);
    for (int i = 0; i < samples.size(); i++) {
      tickets.sampled(samples.get(i), ofSamples.get(i));
    }
  }

  private List<Ticket> lookUp(List<Integer> grants) {
    return Lists.partition(grants.stream().map(tickets::targetOf).toList(), ApiProtocol.MAX_BATCH)
        .stream()
        .flatMap(targets -> await(client.lookUpBatch(targets)).stream())
        .map(state -> Ticket.parse(Objects.requireNonNull(state.ticket())))
        .toList();
  }
}
