package io.fenceline.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.fenceline.base.Clock;
import io.fenceline.raft.ClusterTime.Anchor;
import io.fenceline.raft.ClusterTime.Reading;
import io.fenceline.raft.pb.Kind;
import io.fenceline.raft.pb.Pulse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the other members for their clocks and their health, and keeps the latest answers. */
final class Pulses {
  /**
   * One member is asked this often, in turn. A reading grows less certain by a fifth of its age, so
   * this sets the width of {@link #now}.
   */
  private static final int PERIOD_MILLIS = 5;

  /** For a follower that nobody has asked the time lately. */
  private static final int RESTING_PERIOD_MILLIS = 25;

  private static final long LATELY_NANOS = 10_000_000_000L;

  private static final long WARMING_NANOS = 30_000_000_000L;
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final long REACHABLE_NANOS = 1_000_000_000;

  private record Heard(Pulse pulse, Reading reading, RateWatch rate, RoundTrip roundTrip) {}

  private final Self self;
  private final Clock clock;
  private final Anchor anchor;
  private final Engine engine;
  private final Peers peers;
  private final Gate gate;
  private final RestartMark mark;
  private final DiskWatch disk;
  private final Patience patience;
  private final Map<Member, Heard> heard = new ConcurrentHashMap<>();
  private final Set<Member> asking = ConcurrentHashMap.newKeySet();
  private volatile RateWatch.Verdict ownRate = RateWatch.Verdict.POSSIBLE;
  private final long startedNanos;
  private volatile long readNanos;
  private int turn;

  Pulses(
      Self self,
      Clock clock,
      Engine engine,
      Peers peers,
      Gate gate,
      RestartMark mark,
      DiskWatch disk,
      Patience patience) {
    this.patience = patience;
    this.readNanos = System.nanoTime() - LATELY_NANOS;
    this.self = self;
    this.clock = clock;
    this.startedNanos = clock.bootNanos();
    this.anchor = anchor(clock);
    this.engine = engine;
    this.peers = peers;
    this.gate = gate;
    this.mark = mark;
    this.disk = disk;
  }

  /** The two clocks cannot be read at once, so take the try that was least interrupted. */
  private static Anchor anchor(Clock clock) {
    long leastNanos = Long.MAX_VALUE;
    long offsetMicros = 0;
    for (int i = 0; i < 100; i++) {
      long beforeNanos = clock.bootNanos();
      long wallMicros = clock.wallMicros();
      long tookNanos = clock.bootNanos() - beforeNanos;
      if (tookNanos < leastNanos) {
        leastNanos = tookNanos;
        offsetMicros = wallMicros - Math.floorDiv(beforeNanos + tookNanos / 2, 1_000);
      }
    }
    return new Anchor(offsetMicros);
  }

  long periodMillis() {
    boolean wanted = engine.isLeading() || System.nanoTime() - readNanos < LATELY_NANOS;
    return wanted ? PERIOD_MILLIS : RESTING_PERIOD_MILLIS;
  }

  /** One thread calls this every period. */
  void askNext() {
    Membership membership = engine.recentMembership();
    Set<Member> members = membership.all();
    heard.keySet().retainAll(members);
    List<Member> others =
        members.stream()
            .filter(member -> !member.equals(self.member()) && peers.isConnected(member))
            .toList();
    if (!others.isEmpty()) {
      turn = (turn + 1) % others.size();
      ask(others.get(turn));
    }
    ownRate =
        RateWatch.judge(
            heard.values().stream().filter(this::isRecent).map(h -> h.rate().verdict()).toList(),
            members.size());
    patience.adjust(
        heard.values().stream().filter(this::isRecent).map(Heard::roundTrip).toList(),
        members.size());
  }

  /** Asks every connected member now, out of turn. */
  void askAll() {
    for (Member member : engine.recentMembership().all()) {
      if (!member.equals(self.member()) && peers.isConnected(member)) {
        ask(member);
      }
    }
  }

  /** How long ago each other member last answered. One that has hung up counts as silent. */
  Map<String, Long> silentMillis() {
    Map<String, Long> millis = new HashMap<>();
    long nowNanos = clock.bootNanos();
    heard.forEach((member, answer) ->
        millis.put(
            member.name(),
            NANOSECONDS.toMillis(nowNanos - answer.reading().answeredNanos())
                + (peers.isConnected(member) ? 0 : RestartMark.ANSWERING_MILLIS)));
    return millis;
  }

  Election.Report ownReport() {
    return new Election.Report(engine.syncedLogEnd(), ownTrouble() == null, isWarming(), 0, 0, 0);
  }

  Election.@Nullable Report report(Member member) {
    Heard answer = heard.get(member);
    if (answer == null) {
      return null;
    }
    Pulse pulse = answer.pulse();
    return new Election.Report(
        new LogEnd(pulse.getSyncedTerm(), pulse.getSyncedIndex()),
        pulse.getTrouble().isEmpty(),
        pulse.getWarming(),
        NANOSECONDS.toMillis(answer.reading().askedNanos()),
        NANOSECONDS.toMillis(answer.reading().answeredNanos()),
        answer.roundTrip().longMillis());
  }

  private void ask(Member member) {
    if (!asking.add(member)) {
      return;
    }
    Consumer<Long> lineage = mark.expectLineage(member.name());
    long askedNanos = clock.bootNanos();
    Reply reply =
        Reply.of(
            body -> {
              long answeredNanos = clock.bootNanos();
              Pulse pulse = Pulse.parseFrom(body);
              answered(member, askedNanos, answeredNanos, pulse);
              if (pulse.getLearned() && pulse.getLineage() != 0) {
                lineage.accept(pulse.getLineage());
              }
              asking.remove(member);
            },
            reason -> asking.remove(member));
    peers
        .link(member, Peers.Lane.CONTROL)
        .call(Kind.KIND_PULSE, ByteString.EMPTY, TIMEOUT_MILLIS, reply);
  }

  private void answered(Member member, long askedNanos, long answeredNanos, Pulse pulse) {
    Interval said = new Interval(pulse.getEarliestMicros(), pulse.getLatestMicros());
    var sample =
        new RateWatch.Sample(
            pulse.getIncarnation(), askedNanos, answeredNanos, pulse.getBootNanos());
    Heard before = heard.get(member);
    RateWatch rate = before == null ? RateWatch.from(sample) : before.rate().with(sample);
    RoundTrip roundTrip =
        (before == null ? RoundTrip.UNKNOWN : before.roundTrip()).with(answeredNanos - askedNanos);
    heard.put(
        member, new Heard(pulse, new Reading(askedNanos, answeredNanos, said), rate, roundTrip));
  }

  Pulse own() {
    long bootNanos = clock.bootNanos();
    Interval time = anchor.read(bootNanos, clock.wallMicros());
    LogEnd synced = engine.syncedLogEnd();
    return Pulse.newBuilder()
        .setIncarnation(self.incarnation())
        .setBootNanos(bootNanos)
        .setEarliestMicros(time.earliestMicros())
        .setLatestMicros(time.latestMicros())
        .setLearned(gate.isLearned())
        .setLineage(mark.lineage())
        .setWarming(isWarming())
        .setSyncedIndex(synced.index())
        .setSyncedTerm(synced.term())
        .setTrouble(Objects.requireNonNullElse(ownTrouble(), ""))
        .build();
  }

  Stamp now() {
    readNanos = System.nanoTime();
    List<Reading> readings = new ArrayList<>();
    heard.values().forEach(answer -> readings.add(answer.reading()));
    long nowNanos = clock.bootNanos();
    Interval own = anchor.read(nowNanos, clock.wallMicros());
    Interval time =
        ClusterTime.now(nowNanos, own, readings, engine.recentMembership().current().size());
    return new Stamp(nowNanos, time);
  }

  /** Whether this node has started so lately that it would be slow to take over. */
  private boolean isWarming() {
    return clock.bootNanos() - startedNanos < WARMING_NANOS;
  }

  /** Why this node should give up the lead now, if there is a reason. */
  @Nullable String reasonToResign() {
    return clockOrDisk(disk.isStalled());
  }

  /** Why this node should not be given the lead, if there is a reason. */
  private @Nullable String ownTrouble() {
    String gateTrouble = gate.trouble();
    return gateTrouble != null ? gateTrouble : clockOrDisk(disk.hasStalledLately());
  }

  private @Nullable String clockOrDisk(boolean stalled) {
    return switch (ownRate) {
      case FAST -> "its clock runs too fast against the majority's";
      case SLOW -> "its clock runs too slowly against the majority's";
      case POSSIBLE -> stalled ? "its disk has stalled" : null;
    };
  }

  /** In place of a stalled disk, only one that has been seen to get further will do. */
  boolean isFitToSucceed(Member member) {
    Heard answer = heard.get(member);
    return answer != null
        && isRecent(answer)
        && peers.isConnected(member)
        && answer.pulse().getTrouble().isEmpty()
        && (!disk.isStalled() || answer.pulse().getSyncedIndex() > engine.syncedIndex());
  }

  ReplicatedLog.NodeView view(Member member) {
    if (member.equals(self.member())) {
      return new ReplicatedLog.NodeView(member.name(), member.address(), true, ownTrouble());
    }
    Heard answer = heard.get(member);
    if (answer == null || !isRecent(answer)) {
      return new ReplicatedLog.NodeView(member.name(), member.address(), false, null);
    }
    String trouble = answer.pulse().getTrouble();
    return new ReplicatedLog.NodeView(
        member.name(), member.address(), true, trouble.isEmpty() ? null : trouble);
  }

  private boolean isRecent(Heard answer) {
    return clock.bootNanos() - answer.reading().answeredNanos() < REACHABLE_NANOS;
  }
}
