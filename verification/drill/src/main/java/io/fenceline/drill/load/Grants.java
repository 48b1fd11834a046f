package io.fenceline.drill.load;

import static io.fenceline.client.ApiProtocol.MAX_BATCH;
import static io.fenceline.client.FencelineClient.await;

import com.google.common.collect.Lists;
import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Loads and looks up the grants of a run, in the largest batches that the log takes. */
public final class Grants {
  private static final int BATCHES_AT_ONCE = 8;

  private Grants() {}

  /** Grants numbered targets, roughly in order, and returns how many it granted a second. */
  public static long load(FencelineClient client, int count, IntFunction<Target> targets)
      throws InterruptedException, ExecutionException {
    ClosedLoop.Call call =
        (_, batch) -> {
          int first = (int) batch * MAX_BATCH;
          List<Grant> grants =
              IntStream.range(first, Math.min(count, first + MAX_BATCH))
                  .mapToObj(number -> new Grant(targets.apply(number), 0))
                  .toList();
          if (await(client.grantBatch(grants, false)).granted() != grants.size()) {
            throw new IllegalStateException("the log turned down grants that were never revoked");
          }
        };
    long nanos =
        ClosedLoop.forCalls(Math.ceilDiv(count, MAX_BATCH), BATCHES_AT_ONCE, call).elapsedNanos();
    return Math.round(count * 1e9 / nanos);
  }

  public static List<GrantState> states(FencelineClient client, List<Target> targets) {
    return Lists.partition(targets, MAX_BATCH).stream()
        .flatMap(batch -> await(client.lookUpBatch(batch)).stream())
        .toList();
  }

  /** The tickets of grants that are all live. */
  public static List<Ticket> tickets(FencelineClient client, List<Target> targets) {
    return states(client, targets).stream()
        .map(state -> Ticket.parse(Objects.requireNonNull(state.ticket())))
        .toList();
  }
}
