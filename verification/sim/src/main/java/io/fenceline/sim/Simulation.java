package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;

import io.fenceline.base.LeaseTerms;
import io.fenceline.sim.Nemesis.Fault;
import io.fenceline.sim.Nemesis.Harm;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run. The seed picks the cluster's shape, and a few kinds of fault to draw from: a rare
 * meeting of two kinds is far likelier so than if every run drew from all of them.
 */
final class Simulation {
  /** Seeds from here on add holds and lifts to the traffic. */
  static final long FIRST_SEED_WITH_HOLDS = 1_000_000_000;

  /**
   * A hundred million seeds from here on also reuse each ended grant's number as soon as they may.
   */
  static final long FIRST_SEED_WITH_REUSE = 1_500_000_000;

  /** The next hundred million have {@link PartialFaults} beside the others. */
  static final long FIRST_SEED_WITH_PARTIAL_FAULTS = 1_600_000_000;

  private static final long CALM_NANOS = 2 * SECONDS;
  private static final long STORM_NANOS = 14 * SECONDS;
  private static final long ONE_AT_A_TIME_NANOS = 5 * SECONDS;

  /** Time for the last fault to end, and then for the slowest recovery. */
  private static final long HEALING_NANOS = 2 * Nemesis.LONGEST_NANOS + 12 * SECONDS;

  final Timeline time;
  final World world;
  private final Harm harm;
  private final boolean withHolds;
  private final boolean withPartialFaults;
  private final Nemesis nemesis;

  Simulation(long seed, @Nullable Consumer<String> trace) {
    time = new Timeline(seed, trace);
    withHolds = seed >= FIRST_SEED_WITH_HOLDS;
    withPartialFaults =
        seed >= FIRST_SEED_WITH_PARTIAL_FAULTS
            && seed - FIRST_SEED_WITH_PARTIAL_FAULTS < 100_000_000;
    harm =
        withPartialFaults
            ? Harm.ALL
            : time.pick(List.of(Harm.NONE, Harm.HOSTS, Harm.HOSTS, Harm.ALL, Harm.ALL, Harm.ALL));
    boolean usual = harm == Harm.NONE || time.chance(0.7);
    World.Shape shape =
        new World.Shape(
            time.chance(0.8) ? 3 : 5,
            time.random.nextInt(1, 4),
            time.random.nextInt(1, 4),
            usual
                ? LeaseTerms.DEFAULT
                : new LeaseTerms(
                    time.random.nextInt(LeaseTerms.MIN_LEASE_MILLIS, LeaseTerms.MAX_LEASE_MILLIS)),
            time.pick(List.of(4, 16, 1_024)),
            time.pick(List.of(1_500 * MILLIS, 60 * SECONDS)),
            time.chance(0.4) ? time.random.nextInt(1, 4) : 0);
    time.trace(() -> shape + ", harm " + harm);
    boolean withReuse = seed >= FIRST_SEED_WITH_REUSE && seed - FIRST_SEED_WITH_REUSE < 100_000_000;
    world = withReuse ? new World(time, shape, 0) : new World(time, shape);
    nemesis = new Nemesis(world);
  }

  /** Throws a {@link Violation}, or whatever the product's code throws. */
  void run() {
    world.machines().stream().filter(_ -> time.chance(0.6)).forEach(nemesis::skew);
    world.judge.workMustFlow = harm == Harm.NONE;
    world.network.replayShare = harm == Harm.NONE ? 0 : time.pick(List.of(0.0, 0.0, 0.01, 0.1));
    Traffic traffic = new Traffic(world, CALM_NANOS + STORM_NANOS + 2 * SECONDS);
    if (withHolds) {
      traffic.addHolds();
    }
    planFaults();
    time.pass(CALM_NANOS + STORM_NANOS + 2 * SECONDS);
    world.network.replayShare = 0;
    time.pass(world.terms.fenceWaitNanos());
    Violation stuck = heal();
    if (stuck == null && time.chance(0.3)) {
      startAfresh();
      stuck = heal();
    }
    if (stuck == null) {
      tryEveryTicket();
    }
    world.judge.safety();
    if (stuck != null) {
      throw stuck;
    }
  }

  private void planFaults() {
    List<Fault> allowed =
        Stream.of(Fault.values()).filter(f -> f.harm.compareTo(harm) <= 0).toList();
    List<Fault> kinds =
        Stream.generate(() -> time.pick(allowed)).limit(time.random.nextInt(1, 9)).toList();
    world.judge.receiptsMustBePrompt =
        harm != Harm.ALL && !kinds.contains(Fault.ELECTION) && !kinds.contains(Fault.LEADER_LOST);
    long meanGapNanos = time.span(200 * MILLIS, 3 * SECONDS);
    for (long at = CALM_NANOS; at < CALM_NANOS + STORM_NANOS; ) {
      time.after(
          at,
          withPartialFaults && time.chance(0.7)
              ? new PartialFaults(world, time)::inflictAny
              : () -> nemesis.inflict(time.pick(kinds)));
      at +=
          harm == Harm.NONE
              ? ONE_AT_A_TIME_NANOS
              : (long) (meanGapNanos * time.random.nextExponential());
    }
  }

  /** Leaves the log only its snapshots, and adds a host that must learn every epoch from them. */
  private void startAfresh() {
    world.judge.workMustFlow = false;
    world.consensus.nodes.forEach(node -> node.run().save());
    time.pass(500 * MILLIS);
    world.consensus.nodes.forEach(node -> node.restartAfter(0));
    world.addHost(1);
  }

  /** Every ticket that was ever issued comes back, like an import that was delayed for good. */
  private void tryEveryTicket() {
    List<Client.Job> jobs = world.client.jobs.stream().distinct().toList();
    for (Host host : world.hosts) {
      for (Worker worker : host.living().stream().limit(1).toList()) {
        for (Client.Job job : jobs) {
          worker.program.run(() -> worker.attempt(List.of(job), Effect.Kind.DIRECT, MILLIS));
        }
      }
    }
    time.pass(2 * MILLIS);
  }

  /** Waits until all is well again, and returns what is still wrong if it never is. */
  private @Nullable Violation heal() {
    long untilNanos = time.now() + HEALING_NANOS;
    while (true) {
      try {
        world.judge.liveness();
        return null;
      } catch (Violation stuck) {
        if (time.now() >= untilNanos) {
          return stuck;
        }
        time.pass(500 * MILLIS);
      }
    }
  }
}
