package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static io.fenceline.sim.Violation.Kind.NO_PROGRESS;

import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.Target;
import io.fenceline.sim.Client.Job;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A run in which a host twice misses a lift and more revokes than the feed keeps, while its guards
 * have leases. Random faults seldom do that, so without this the {@link TableExcuse} would go
 * untried. Workers try every ticket throughout, and no valid one may be refused outside the excuse.
 */
final class LiftingTableSimulation {
  /** A hundred million seeds from here on are such runs. */
  static final long FIRST_SEED = 1_700_000_000;

  private static final int FEED_REVOKES = 4;
  private static final Target HELD = Client.target("held", "app", "read");
  private static final Target VALID = Client.target("valid", "app", "read");

  final World world;
  private final Timeline time;

  LiftingTableSimulation(long seed, @Nullable Consumer<String> trace) {
    time = new Timeline(seed, trace);
    LeaseTerms terms = new LeaseTerms(time.pick(List.of(2_000, 2_700, 3_500)));
    int feeders = time.pick(List.of(0, 2));
    world = new World(time, new World.Shape(3, 1, 2, terms, FEED_REVOKES, 60 * SECONDS, feeders));
  }

  static boolean covers(long seed) {
    return seed >= FIRST_SEED && seed - FIRST_SEED < 100_000_000;
  }

  /** Throws a {@link Violation}, or whatever the product's code throws. */
  void run() {
    time.pass(2 * SECONDS);
    world.client.grant(HELD);
    world.client.grant(VALID);
    world.judge.workMustFlow = true;
    world.judge.receiptsMustBePrompt = true;
    missALift(Client.target("first", "app", "read"));
    missALift(Client.target("second", "app", "read"));
    world.judge.safety();
    world.judge.liveness();
  }

  private void missALift(Target revoked) {
    world.client.grant(revoked);
    world.client.hold(List.of(HELD), _ -> {});
    work(time.span(SECONDS, 2 * SECONDS));
    long hold = world.truth.revokes.size();
    Violation.unless(world.truth.holds.containsKey(hold), NO_PROGRESS, () -> "nothing was held");
    Host host = world.hosts.getFirst();
    long downNanos = time.span(200 * MILLIS, 400 * MILLIS);
    if (time.chance(0.5)) {
      host.restartAgentAfter(downNanos);
    } else {
      world.network.isolate(List.of(host.machine), downNanos);
      host.agent().dropConnections();
    }
    world.client.lift(hold, false);
    for (int i = 0; i <= FEED_REVOKES; i++) {
      world.client.revoke(List.of(revoked));
    }
    work(10 * SECONDS);
  }

  private void work(long nanos) {
    for (long until = time.now() + nanos; time.now() < until; time.pass(20 * MILLIS)) {
      for (Worker worker : world.workers()) {
        for (Job job : world.client.jobs) {
          worker.program.run(() -> worker.attempt(List.of(job), Effect.Kind.DIRECT, MILLIS));
        }
      }
    }
  }
}
