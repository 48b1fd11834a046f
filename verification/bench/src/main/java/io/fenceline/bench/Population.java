package io.fenceline.bench;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.drill.load.Grants;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Numbered grants, three to a patient, with names that no other run on the cluster has used. */
record Population(String prefix, int size, int apps) {
  /** A prime above any size, so that multiplying by it shuffles the numbers without repeats. */
  private static final long SHUFFLE = 2_654_435_761L;

  static Population of(int size, int apps) {
    return new Population(UUID.randomUUID().toString().substring(0, 6), size, apps);
  }

  String app(long number) {
    return prefix + "-app-" + number % apps;
  }

  Target grant(long number) {
    return Targets.grant(prefix + "-" + number / 3, app(number), "scope-" + number % 3);
  }

  /** The number of the grant at a place in a fixed order, unrelated to the order of loading. */
  int shuffle(long place) {
    return (int) (place * SHUFFLE % size);
  }

  /** A place in the shuffled order, on a power law that favours the last ones. */
  long popularPlace(RandomGenerator random) {
    return size - (long) Math.pow(size, random.nextDouble());
  }

  /** A run of the grants in the shuffled order. */
  List<Target> shuffled(long first, long count) {
    return LongStream.range(first, Math.min(first + count, size))
        .mapToObj(i -> grant(shuffle(i)))
        .toList();
  }

  /** Grants them all, and returns how many it granted a second. */
  long load(FencelineClient client) throws InterruptedException, ExecutionException {
    return Grants.load(client, size, this::grant);
  }

  /** The tickets of the first {@code count} grants in the shuffled order. */
  List<Ticket> tickets(FencelineClient client, int count) {
    return Grants.tickets(client, shuffled(0, count));
  }

  /** Whether the first {@code count} grants in the shuffled order all have tickets. */
  boolean areGranted(FencelineClient client, int count) {
    return Grants.states(client, shuffled(0, count)).stream()
        .allMatch(state -> state.ticket() != null);
  }
}
