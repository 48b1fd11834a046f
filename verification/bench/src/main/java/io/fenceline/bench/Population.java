package io.fenceline.bench;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.base.Ticket;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    ClosedLoop.Call call =
        (_, batch) -> {
          List<Grant> grants =
              LongStream.range(
                      batch * ApiProtocol.MAX_BATCH,
                      Math.min((batch + 1) * ApiProtocol.MAX_BATCH, size))
                  .mapToObj(number -> new Grant(grant(number), 0))
                  .toList();
          if (await(client.grantBatch(grants, false)).granted() != grants.size()) {
            throw new IllegalStateException("some grants were not granted");
          }
        };
    ClosedLoop.Result result =
        ClosedLoop.forCalls(Math.ceilDiv(size, ApiProtocol.MAX_BATCH), 8, call);
    return Report.perSecond(size, result.elapsedNanos());
  }

  /** The tickets of the first {@code count} grants in the shuffled order. */
  List<Ticket> tickets(FencelineClient client, int count) {
    return states(client, count).stream()
        .map(state -> Ticket.parse(Objects.requireNonNull(state.ticket())))
        .toList();
  }

  /** Whether the first {@code count} grants in the shuffled order all have tickets. */
  boolean areGranted(FencelineClient client, int count) {
    return states(client, count).stream().allMatch(state -> state.ticket() != null);
  }

  private List<GrantState> states(FencelineClient client, int count) {
    List<GrantState> states = new ArrayList<>();
    for (int first = 0; first < Math.min(count, size); first += ApiProtocol.MAX_BATCH) {
      states.addAll(
          await(
              client.lookUpBatch(shuffled(first, Math.min(ApiProtocol.MAX_BATCH, count - first)))));
    }
    return states;
  }
}
