package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static io.fenceline.sim.Violation.Kind.NO_PROGRESS;

import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.Target;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A run on both sides of the leader's test of lag. In a storm, a host first drifts away from the
 * log by less than that test allows, and must go on working. Then it trails by more than a lease,
 * and receipts must stop waiting for it. Random faults come too suddenly to show either.
 */
final class LagSimulation {
  /** A hundred million seeds from here on are such runs. */
  static final long FIRST_SEED = 1_800_000_000;

  private static final Target VALID = Client.target("valid", "app", "read");
  private static final long REVOKE_SPACING_NANOS = 50 * MILLIS;
  private static final long FAR_ROUND_TRIP_NANOS = 1_800 * MILLIS;

  /** No heartbeat is missed if a delay grows by this much between two revokes. */
  private static final long DRIFT_NANOS = 20 * MILLIS;

  private static final long FOR_GOOD_NANOS = 1_000 * SECONDS;

  final World world;
  private final Timeline time;
  private final Host far;
  private long upNanos;
  private long downNanos;
  private int patients;

  LagSimulation(long seed, @Nullable Consumer<String> trace) {
    time = new Timeline(seed, trace);
    int feeders = time.pick(List.of(0, 2));
    world =
        new World(time, new World.Shape(3, 2, 1, LeaseTerms.DEFAULT, 1_024, 60 * SECONDS, feeders));
    far = world.hosts.getFirst();
  }

  static boolean covers(long seed) {
    return seed >= FIRST_SEED && seed - FIRST_SEED < 100_000_000;
  }

  /** Throws a {@link Violation}, or whatever the product's code throws. */
  void run() {
    time.pass(6 * SECONDS);
    world.client.grant(VALID);

    world.judge.workMustFlow = true;
    long roundTripNanos = time.random.nextLong(SECONDS, FAR_ROUND_TRIP_NANOS);
    long wayUpNanos = time.random.nextLong(roundTripNanos);
    storm(12 * SECONDS, wayUpNanos, roundTripNanos - wayUpNanos);

    world.judge.workMustFlow = false;
    long trailingNanos = world.terms.leaseNanos() + time.random.nextLong(100 * MILLIS, SECONDS);
    storm(20 * SECONDS, upNanos, trailingNanos);
    int last = world.receipts.count();
    storm(500 * MILLIS, upNanos, trailingNanos);
    Violation.unless(
        world.receipts.get(last).complete(),
        NO_PROGRESS,
        () -> "receipts still wait for " + far + ", which trails by more than a lease");
    world.judge.safety();
  }

  /** Meanwhile the host's two ways drift towards these delays, and every worker tries its job. */
  private void storm(long nanos, long towardsUpNanos, long towardsDownNanos) {
    for (long until = time.now() + nanos; time.now() < until; time.pass(REVOKE_SPACING_NANOS)) {
      if (upNanos < towardsUpNanos) {
        upNanos = Math.min(towardsUpNanos, upNanos + DRIFT_NANOS);
        world.network.disturb((from, _) -> from.equals(far.machine), upNanos, FOR_GOOD_NANOS);
      } else if (downNanos < towardsDownNanos) {
        downNanos = Math.min(towardsDownNanos, downNanos + DRIFT_NANOS);
        world.network.disturb((_, to) -> to.equals(far.machine), downNanos, FOR_GOOD_NANOS);
      }
      world.client.revoke(List.of(Client.target("patient" + patients++, "app", "read")));
      for (Worker worker : world.workers()) {
        for (Client.Job job : world.client.jobs) {
          worker.program.run(() -> worker.attempt(List.of(job), Effect.Kind.DIRECT, MILLIS));
        }
      }
    }
  }
}
