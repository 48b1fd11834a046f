package io.fenceline.drill.driver;

import io.fenceline.base.Ticket;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.drill.load.Grants;
import io.fenceline.harness.Threads;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Loads the workload's grants in large batches, several at a time and roughly in order. */
final class Loader {
  private final FencelineClient client;
  private final Tickets tickets;
  private final LongAdder named = new LongAdder();

  Loader(FencelineClient client, Tickets tickets) {
    this.client = client;
    this.tickets = tickets;
  }

  CompletableFuture<Void> start() {
    return CompletableFuture.runAsync(this::load, Threads::start).thenRun(this::learnTickets);
  }

  /** Counts the batches that are on their way too. */
  long loaded() {
    return named.sum();
  }

  private void load() {
    try {
      Grants.load(
          client,
          tickets.population().loaded(),
          grant -> {
            named.increment();
            return tickets.targetOf(grant);
          });
    } catch (InterruptedException | ExecutionException e) {
      throw new CompletionException(e);
    }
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
    List<Integer> samples = tickets.population().oneGrantOfEachApp();
    List<Ticket> ofSamples = lookUp(samples);
    for (int i = 0; i < samples.size(); i++) {
      tickets.sampled(samples.get(i), ofSamples.get(i));
    }
  }

  private List<Ticket> lookUp(List<Integer> grants) {
    return Grants.tickets(client, grants.stream().map(tickets::targetOf).toList());
  }
}
