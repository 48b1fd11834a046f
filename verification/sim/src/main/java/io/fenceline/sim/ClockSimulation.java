package io.fenceline.sim;

import io.fenceline.log.time.LogClock;
import io.fenceline.protocol.pb.LogTime;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes' {@link LogClock}s through steps of the wall clocks, outages, reboots and one clock's
 * drift, judged by the true time. No end may be revoked over a minute early. None may be held over
 * a minute late, unless an outage that no present member measured ended with the clocks behind.
 */
final class ClockSimulation {
  private static final long SECOND = 1_000_000;
  private static final int NODES = 3;
  private static final long[] STEPS = {600, 7_200, 36_000, 3_456_000};
  private static final long[] OUTAGES = {5, 600, 36_000, 172_800};

  private static final long SLACK = LogClock.TOLERANCE_MICROS;

  final Tally tally = new Tally();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private final LogClock[] clocks = new LogClock[NODES];
  private final double[] rates = {1, 1, 1};
  private final long[] bootMicros = new long[NODES];
  private long trueMicros = 1_000_000_000 * SECOND;
  private long errorMicros;
  private LogTime logged = LogTime.getDefaultInstance();
  private int leader;
  private int away = -1;
  private boolean isBlind;
  private boolean hasCause;

  ClockSimulation(long seed, @Nullable Consumer<String> trace) {
    this.trace = trace;
    random = new SplittableRandom(seed);
    rates[random.nextInt(NODES)] = new double[] {0.9, 1, 1.1}[random.nextInt(3)];
    for (int node = 0; node < NODES; node++) {
      clocks[node] = new LogClock(null);
    }
  }

  void run() {
    confirm();
    for (int turn = 0; turn < 200; turn++) {
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> {
          for (int commits = random.nextInt(30); commits > 0; commits--) {
            pass(10 * SECOND);
            commit();
          }
        }
        case 3, 4 -> step();
        case 5 -> away = random.nextBoolean() ? -1 : (leader + 1) % NODES;
        case 6 -> elect();
        case 7 -> {
          errorMicros = 0;
          confirm();
        }
        default -> outage();
      }
      commit();
    }
  }

  private void step() {
    long size = STEPS[random.nextInt(STEPS.length)] * SECOND;
    errorMicros = random.nextInt(5) < 2 ? 0 : errorMicros + (random.nextBoolean() ? size : -size);
    hasCause = true;
  }

  private void outage() {
    pass(OUTAGES[random.nextInt(OUTAGES.length)] * SECOND);
    hasCause = true;
    if (random.nextBoolean()) {
      step();
    }
    for (int node = 0; node < NODES; node++) {
      if (random.nextBoolean()) {
        bootMicros[node] = 0;
        clocks[node] = new LogClock(null);
      } else {
        clocks[node] = new LogClock(clocks[node].measured().orElse(null));
      }
    }
    elect();
  }

  private void elect() {
    do {
      leader = random.nextInt(NODES);
    } while (leader == away);
  }

  private void confirm() {
    logged =
        LogTime.newBuilder()
            .setWallMicros(trueMicros)
            .setLeastMicros(trueMicros)
            .setMostMicros(trueMicros)
            .setTrustedMicros(logged.getTrustedMicros() + 1)
            .build();
    isBlind = false;
    hasCause = false;
    commit();
  }

  private void pass(long micros) {
    trueMicros += micros;
    for (int node = 0; node < NODES; node++) {
      bootMicros[node] += (long) (micros * rates[node]);
    }
  }

  /** The leader commits, its followers tell it what they have measured, and it commits again. */
  private void commit() {
    isBlind |= errorMicros < 0 && IntStream.range(0, NODES).noneMatch(this::hasMeasured);
    for (int round = 0; round < 2; round++) {
      logged = read(leader);
      judge(round > 0);
      for (int node = 0; node < NODES; node++) {
        if (node != away) {
          clocks[leader].hear(read(node));
        }
      }
    }
  }

  private boolean hasMeasured(int node) {
    return node != away
        && clocks[node]
            .measured()
            .filter(own -> own.time().getTrustedMicros() == logged.getTrustedMicros())
            .isPresent();
  }

  private LogTime read(int node) {
    return clocks[node].read(
        bootMicros[node] * 1_000, trueMicros + errorMicros, true, logged, node == leader);
  }

  private void judge(boolean hasHeard) {
    long revokesBy = Math.min(logged.getLeastMicros(), logged.getWallMicros()) - trueMicros;
    long holdsBy = Math.max(logged.getMostMicros(), logged.getWallMicros()) - trueMicros;
    String state =
        "n%d revokes by %+d s and holds by %+d s, with clocks at %+d s"
            .formatted(leader, revokesBy / SECOND, holdsBy / SECOND, errorMicros / SECOND);
    if (trace != null) {
      trace.accept(state);
    }
    Violation.unless(revokesBy <= SLACK, Violation.Kind.WRONG_REFUSAL, () -> state);
    Violation.unless(
        !hasHeard || isBlind || holdsBy >= -SLACK, Violation.Kind.LATE_EFFECT, () -> state);
    boolean inDoubt = LogClock.isInDoubt(logged);
    Violation.unless(hasCause || !inDoubt, Violation.Kind.NO_PROGRESS, () -> state);
    tally.add(inDoubt ? "times in doubt" : "times not in doubt");
  }
}
