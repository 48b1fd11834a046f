package io.fenceline.sim;

import io.fenceline.log.time.CredentialTime;
import io.fenceline.log.time.EndTime;
import io.fenceline.log.time.HostClockSamples;
import io.fenceline.log.time.LogClock;
import io.fenceline.log.time.MajorityClock;
import io.fenceline.protocol.pb.ClockSample;
import io.fenceline.protocol.pb.LogTime;
import io.fenceline.raft.time.ClusterTime;
import io.fenceline.raft.time.Interval;
import io.fenceline.raft.time.Stamp;
import io.fenceline.raft.time.WallClocks;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The time by which a leader decides, while a minority of the nodes' clocks is wrong by anything
 * from 10 ms to a day. Right clocks are up to 40 ms off. Clocks step, nodes are away, restart and
 * reboot, and any number of hosts is wrong.
 *
 * <p>It is judged by the true time, and nothing is excused: no end is revoked early or stopped
 * late, no grant is stamped early, and no credential ends early. A doubt needs a cause.
 */
final class MinorityClockSimulation {
  private static final long MILLI = 1_000;
  private static final long SECOND = 1_000 * MILLI;
  private static final long RIGHT_WITHIN = 40 * MILLI;

  /** What a right clock's error and the age of its reading add up to. */
  private static final long SLACK = RIGHT_WITHIN + 20 * MILLI;

  /** A step of this size cannot pass for the drift between two readings. */
  private static final long PLAIN = 5 * SECOND;

  private final class Node {
    final double rate = 0.9 + 0.1 * random.nextInt(3);
    long bootMicros;
    long errorMicros = rightError();
    boolean isAway;
    HostClockSamples kept = new HostClockSamples();
    MajorityClock majority = new MajorityClock(null);
    LogClock clock = new LogClock(null);

    /** It has followed the clocks since all nodes were heard, and no step was small. */
    boolean knowsWhoIsWrong;

    void restart() {
      majority = new MajorityClock(kept.measured());
      clock = new LogClock(kept.measured());
    }

    void reboot() {
      bootMicros = 0;
      kept = new HostClockSamples();
      knowsWhoIsWrong = false;
      restart();
    }
  }

  final Tally tally = new Tally();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private final List<Node> nodes = new ArrayList<>();
  private final long[] hostErrors;
  private long trueMicros = 1_000_000_000 * SECOND;
  private LogTime logged;
  private Node leader;
  private boolean hadOutage;

  MinorityClockSimulation(long seed, @Nullable Consumer<String> trace) {
    this.trace = trace;
    random = new SplittableRandom(seed);
    for (int left = random.nextBoolean() ? 3 : 5; left > 0; left--) {
      nodes.add(new Node());
    }
    hostErrors = IntStream.range(0, random.nextInt(6)).mapToLong(_ -> rightError()).toArray();
    leader = nodes.getFirst();
    logged =
        LogTime.newBuilder()
            .setWallMicros(trueMicros)
            .setLeastMicros(trueMicros)
            .setMostMicros(trueMicros)
            .setTrustedMicros(trueMicros)
            .build();
  }

  void run() {
    for (int turn = 0; turn < 200; turn++) {
      Node node = nodes.get(random.nextInt(nodes.size()));
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> step(node);
        case 3, 4 -> leaveOrReturn(node);
        case 5 -> leader = node.isAway ? leader : node;
        case 6 -> node.restart();
        case 7 -> node.reboot();
        case 8 -> stepAHost();
        case 9 -> maybeLosePower();
        default -> {}
      }
      for (int readings = 1 + random.nextInt(4); readings > 0; readings--) {
        pass(random.nextLong(50 * MILLI, 5 * SECOND));
        nodes.stream().filter(each -> !each.isAway).forEach(this::read);
      }
    }
  }

  private long rightError() {
    return random.nextLong(-RIGHT_WITHIN, RIGHT_WITHIN);
  }

  private long wrongError() {
    long size = (long) (10 * MILLI * Math.pow(8_640_000, random.nextDouble()));
    return random.nextBoolean() ? size : -size;
  }

  private static boolean isWrong(long errorMicros) {
    return Math.abs(errorMicros) > RIGHT_WITHIN;
  }

  private void step(Node node) {
    long others = nodes.stream().filter(each -> each != node && isWrong(each.errorMicros)).count();
    boolean mayBeWrong = others < nodes.size() / 2;
    node.errorMicros = mayBeWrong && random.nextInt(3) > 0 ? wrongError() : rightError();
  }

  private void stepAHost() {
    if (hostErrors.length > 0) {
      hostErrors[random.nextInt(hostErrors.length)] =
          random.nextBoolean() ? wrongError() : rightError();
    }
  }

  private void leaveOrReturn(Node node) {
    long away = nodes.stream().filter(each -> each.isAway).count();
    node.isAway = !node.isAway && node != leader && away < nodes.size() / 2;
    node.knowsWhoIsWrong &= !node.isAway;
  }

  private void maybeLosePower() {
    if (random.nextInt(20) == 0) {
      hadOutage = true;
      pass(Math.abs(wrongError()));
      nodes.forEach(Node::reboot);
    }
  }

  private void pass(long micros) {
    trueMicros += micros;
    nodes.forEach(node -> node.bootMicros += (long) (micros * node.rate));
  }

  /** Composes the clocks as {@code Timekeeper} does. */
  private void read(Node node) {
    long bootNanos = node.bootMicros * 1_000;
    List<ClusterTime.Reading> others =
        nodes.stream()
            .filter(other -> other != node && !other.isAway)
            .map(other -> heard(node, other.errorMicros))
            .toList();
    long own = trueMicros + node.errorMicros;
    WallClocks clocks = ClusterTime.heard(bootNanos, new Interval(own, own), others, nodes.size());
    for (int host = 0; host < hostErrors.length; host++) {
      ClusterTime.Reading reading = heard(node, hostErrors[host]);
      var sample = ClockSample.newBuilder().setHost("h" + host).setTime(reading.said().toMoment());
      node.kept.add(List.of(sample.build()), reading.askedNanos(), reading.answeredNanos());
    }

    WallClocks.Majority most = node.majority.read(clocks, logged);
    LogTime measured =
        node.clock.read(bootNanos, most.time().earliestMicros(), true, logged, node == leader);
    node.kept.keep(
        new LogClock.Measured(
            bootNanos, measured.toBuilder().setSplitMicros(most.splitMicros()).build()));
    node.knowsWhoIsWrong =
        others.size() == nodes.size() - 1
            || (node.knowsWhoIsWrong
                && nodes.stream()
                    .noneMatch(
                        each -> isWrong(each.errorMicros) && Math.abs(each.errorMicros) < PLAIN));
    if (node == leader) {
      logged = measured;
      judge(
          EndTime.of(most, node.kept.against(new Stamp(bootNanos, most.likely())), measured, true));
    }
  }

  /** An answer that was asked for up to 40 ms ago, and took up to 5 ms. */
  private ClusterTime.Reading heard(Node node, long errorMicros) {
    long answeredAgo = random.nextLong(35 * MILLI);
    long askedAgo = answeredAgo + random.nextLong(2, 5 * MILLI);
    long said = trueMicros - random.nextLong(answeredAgo, askedAgo) + errorMicros;
    return new ClusterTime.Reading(
        (node.bootMicros - (long) (askedAgo * node.rate)) * 1_000,
        (node.bootMicros - (long) (answeredAgo * node.rate)) * 1_000,
        new Interval(said, said));
  }

  private void judge(EndTime time) {
    long revokesBy =
        Math.max(time.surelyMicros(), time.inDoubt() ? 0 : time.passedMicros()) - trueMicros;
    long stopsBy = time.likelyMicros() - trueMicros;
    long takesBy = time.passedMicros() - trueMicros;
    long stampsBy = time.decided().getPossiblyMicros() - trueMicros;
    long expiresBy =
        CredentialTime.of(logged, null).agreed().getEpochSecond() * SECOND - trueMicros;
    String state =
        "revokes by %+d ms, stops by %+d, stamps by %+d and expires by %+d, with nodes at %s"
            .formatted(
                revokesBy / MILLI,
                stopsBy / MILLI,
                stampsBy / MILLI,
                expiresBy / MILLI,
                nodes.stream()
                    .map(each -> each.errorMicros / MILLI + (each.isAway ? " away" : ""))
                    .toList());
    if (trace != null) {
      trace.accept(state);
    }
    Violation.unless(
        Math.max(revokesBy, expiresBy) <= SLACK, Violation.Kind.WRONG_REFUSAL, () -> state);
    Violation.unless(
        Math.min(stopsBy, stampsBy) >= -SLACK, Violation.Kind.LATE_EFFECT, () -> state);
    // Leases wait for an end that is half a second overdue.
    Violation.unless(takesBy > -SECOND / 2, Violation.Kind.NO_PROGRESS, () -> state);

    long hostsBehind =
        IntStream.range(0, hostErrors.length)
            .filter(host -> hostErrors[host] < -RIGHT_WITHIN)
            .count();
    boolean hasCause = hadOutage || !leader.knowsWhoIsWrong || hostsBehind > hostErrors.length / 2;
    Violation.unless(
        hasCause || (!time.inDoubt() && expiresBy > -SECOND - SLACK),
        Violation.Kind.NO_PROGRESS,
        () -> "a needless doubt: " + state);
    tally.add(
        time.inDoubt()
            ? "decisions in doubt beside a wrong minority"
            : "decisions that a wrong minority did not move");
  }
}
