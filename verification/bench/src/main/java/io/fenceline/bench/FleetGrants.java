package io.fenceline.bench;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.drill.load.Grants;
import io.fenceline.drill.load.OpenLoop;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The new grants and the ends that go on beside a fleet's revokes. */
final class FleetGrants {
  private static final int LIFE_MILLIS = 10_000;

  /** How long after the run the last end must have revoked its grant. */
  private static final int GRACE_MILLIS = 2_000;

  @Option(names = "--new-grants", description = "New grants a second, each in a call of its own.")
  int perSecond;

  @Option(names = "--ends", description = "How many of those end, 10 s after they were due.")
  int endsPerSecond;

  void validate() {
    if (endsPerSecond < 0 || endsPerSecond > perSecond) {
      throw new IllegalArgumentException("--ends must be from 0 to --new-grants");
    }
  }

  /** Returns how many got no answer, or are not live or ended as they should be after the run. */
  long run(FleetPlan plan, FencelineClient client) throws InterruptedException {
    int count = perSecond * (plan.millis() / 1_000);
    if (count == 0) {
      return 0;
    }
    Population population = plan.population();
    LongAdder answered = new LongAdder();
    Multiset<String> failures = ConcurrentHashMultiset.create();
    plan.sleepUntil(0);
    OpenLoop loop = new OpenLoop(perSecond);
    for (int n = 0; n < count; n++) {
      loop.await(n);
      Grant grant = new Grant(population.grant((long) plan.grants + n), 0).until(endOf(plan, n));
      var _ =
          client
              .grant(grant)
              .whenComplete((_, failure) -> {
                if (failure == null) {
                  answered.increment();
                } else {
                  failures.add(String.valueOf(failure.getMessage()).replaceAll("[0-9]+", "N"));
                }
              });
    }
    plan.sleepUntil(plan.millis() + GRACE_MILLIS);
    while (answered.sum() + failures.size() < count
        && plan.nowMillis() < plan.millis() + Schedule.DRAIN.toMillis()) {
      Thread.sleep(50);
    }
    long unanswered = count - answered.sum();
    if (unanswered > 0) {
      System.err.println(unanswered + " new grants were not made: " + failures);
    }
    return unanswered > 0 ? unanswered : inWrongState(plan, client, count);
  }

  private long inWrongState(FleetPlan plan, FencelineClient client, int count) {
    Population population = plan.population();
    var targets =
        IntStream.range(0, count).mapToObj(n -> population.grant((long) plan.grants + n)).toList();
    try {
      List<GrantState> states = Grants.states(client, targets);
      return IntStream.range(0, count)
          .filter(n -> {
            boolean ends = endOf(plan, n) != null;
            return (states.get(n).ticket() == null) != ends || (states.get(n).epoch() > 0) != ends;
          })
          .count();
    } catch (FencelineException e) {
      System.err.println("The new grants could not be read back: " + e.getMessage());
      return count;
    }
  }

  /** The grants that end are spread evenly among the others, and none ends after the run. */
  private @Nullable Instant endOf(FleetPlan plan, int n) {
    long millis = n * 1_000L / perSecond + LIFE_MILLIS;
    return (long) n * endsPerSecond % perSecond < endsPerSecond && millis < plan.millis()
        ? Instant.ofEpochSecond(plan.start.epochSeconds()).plusMillis(millis)
        : null;
  }
}
