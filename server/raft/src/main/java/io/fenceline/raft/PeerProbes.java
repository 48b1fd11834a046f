package io.fenceline.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.fenceline.base.Clock;
import io.fenceline.protocol.ClockRateCheck;
import io.fenceline.raft.election.Election;
import io.fenceline.raft.group.LocalNode;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Sites;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.startup.ImageCheck;
import io.fenceline.raft.startup.StartGate;
import io.fenceline.raft.storage.DiskMonitor;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.time.ClockRate;
import io.fenceline.raft.time.ClusterTime;
import io.fenceline.raft.time.ClusterTime.Anchor;
import io.fenceline.raft.time.ClusterTime.Reading;
import io.fenceline.raft.time.Interval;
import io.fenceline.raft.time.Stamp;
import io.fenceline.raft.time.WallClocks;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.ReplyHandler;
import io.fenceline.raft.transport.RoundTrip;
import io.fenceline.raft.transport.pb.Kind;
import io.fenceline.raft.transport.pb.ProbeReply;
import io.fenceline.raft.transport.pb.Prospects;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the other members for their clocks and their health, and keeps the latest answers. */
final class PeerProbes {
  /**
   * One member is asked this often, in turn. A reading grows less certain by a fifth of its age, so
   * this sets the width of {@link #now}, to about 4 ms. The hosts' readings make a receipt's times
   * wider than that anyway.
   */
  private static final int PERIOD_MILLIS = 12;

  /** For a follower on which {@link #now} has not been called recently. */
  private static final int IDLE_PERIOD_MILLIS = 25;

  private static final int JUDGING_MILLIS = 20;

  /** Longer than a failed attempt to connect and the pause after it. */
  private static final int UNDIALLED_MILLIS = 700;

  private static final long RECENT_NANOS = 10_000_000_000L;

  private static final int BEHIND_MILLIS = 1_000;

  /** The same for a start of the whole log, when no leader's progress can be timed. */
  private static final int BEHIND_ENTRIES = 5_000;

  /** A node that has handed over the lead may be about to stop, and answers for this long. */
  private static final Duration STOPPING = Duration.ofMillis(500);

  private record LastReply(
      ProbeReply probe, Reading reading, ClockRateCheck rate, RoundTrip roundTrip) {
    Reading ofWallClock() {
      Interval said =
          probe.hasWallMicros()
              ? new Interval(probe.getWallMicros(), probe.getWallMicros())
              : reading.said();
      return new Reading(reading.askedNanos(), reading.answeredNanos(), said);
    }
  }

  private final LocalNode self;
  private final Clock clock;
  private volatile Anchor anchor;
  private final JRaftNode jraft;
  private final Peers peers;
  private final StartGate gate;
  private final RestartMark mark;
  private final ImageCheck images;
  private final DiskMonitor disk;
  private final AdaptiveTimeout timeout;
  private final Replica replica;
  private final Candidacy candidacy;
  private final Map<Member, LastReply> heard = new ConcurrentHashMap<>();
  private final Set<Member> asking = ConcurrentHashMap.newKeySet();
  private final Cache<String, Boolean> resigned =
      CacheBuilder.newBuilder().expireAfterWrite(STOPPING).build();
  private volatile ClockRate ownRate = ClockRate.POSSIBLE;
  private long dialledNanos = System.nanoTime();
  private volatile List<String> cannotDial = List.of();
  private volatile boolean undialled;
  private volatile long readNanos;
  private int turn;
  private long judgedNanos = System.nanoTime();

  PeerProbes(
      LocalNode self,
      RaftOptions options,
      JRaftNode jraft,
      Peers peers,
      StartGate gate,
      RestartMark mark,
      ImageCheck images,
      DiskMonitor disk,
      AdaptiveTimeout timeout,
      Replica replica,
      Candidacy candidacy) {
    this.candidacy = candidacy;
    this.replica = replica;
    this.timeout = timeout;
    this.readNanos = System.nanoTime() - RECENT_NANOS;
    this.self = self;
    this.clock = options.clock();
    this.anchor = anchor(clock);
    this.jraft = jraft;
    this.peers = peers;
    this.gate = gate;
    this.mark = mark;
    this.images = images;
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
    boolean stamps = jraft.isLeading() || System.nanoTime() - readNanos < RECENT_NANOS;
    return stamps ? PERIOD_MILLIS : IDLE_PERIOD_MILLIS;
  }

  /** One thread calls this every period. */
  void askNext() {
    Set<Member> members = jraft.recentMembership().all();
    List<Member> others = connected(members);
    if (!others.isEmpty()) {
      turn = (turn + 1) % others.size();
      ask(others.get(turn));
    }
    long nowNanos = System.nanoTime();
    if (NANOSECONDS.toMillis(nowNanos - judgedNanos) >= JUDGING_MILLIS) {
      judgedNanos = nowNanos;
      judgeAnswers(members, others);
    }
  }

  private void judgeAnswers(Set<Member> members, List<Member> others) {
    heard.keySet().retainAll(members);
    List<LastReply> recent = heard.values().stream().filter(this::isRecent).toList();
    List<ClockRate> rates = recent.stream().map(h -> ClockRate.of(h.rate().faultyRatio())).toList();
    ownRate = ClockRate.judge(rates, members.size());
    judgeDialling(members, others, recent);
    timeout.adjust(recent.stream().map(LastReply::roundTrip).toList(), members.size());
  }

  /**
   * A leader's heartbeats go by its own connections, and calls reach it by the others'. It is unfit
   * once a majority answer it and cannot dial it. Fewer could not elect another node.
   */
  private void judgeDialling(Set<Member> members, List<Member> connected, List<LastReply> recent) {
    cannotDial =
        members.stream()
            .filter(each -> !each.equals(self.member()) && !connected.contains(each))
            .map(Member::name)
            .toList();
    long failing =
        recent.stream()
            .filter(each -> each.probe().getCannotDialList().contains(self.name()))
            .count();
    long nowNanos = System.nanoTime();
    if (failing <= members.size() / 2) {
      dialledNanos = nowNanos;
    }
    // After a start or a split, the others' handshakes may end several round trips after its own.
    undialled =
        NANOSECONDS.toMillis(nowNanos - dialledNanos)
            > UNDIALLED_MILLIS + 4L * timeout.extraMillis();
  }

  /** Asks every connected member now, out of turn. */
  void askAll() {
    connected(jraft.recentMembership().all()).forEach(this::ask);
  }

  private List<Member> connected(Set<Member> members) {
    return members.stream()
        .filter(member -> !member.equals(self.member()) && peers.isConnected(member))
        .toList();
  }

  /**
   * How long ago each other member last answered. One that has hung up counts as silent, and so
   * does one that could be no holder of this node's mark.
   */
  Map<String, Long> silentMillis() {
    Map<String, Long> millis = new HashMap<>();
    long nowNanos = clock.bootNanos();
    heard.forEach((member, answer) ->
        millis.put(
            member.name(),
            NANOSECONDS.toMillis(nowNanos - answer.reading().answeredNanos())
                + (peers.isConnected(member)
                        && !answer.probe().getLineagesOrDefault(self.name(), false)
                    ? 0
                    : RestartMark.ANSWERING_MILLIS)));
    return millis;
  }

  Election.Report ownReport() {
    return new Election.Report(
        jraft.syncedLogEnd(),
        ownTrouble() == null && !ownProspects().getReluctant(),
        candidacy.isLeadingSite(candidacy.site()),
        0,
        0,
        0);
  }

  Election.@Nullable Report report(Member member) {
    LastReply answer = heard.get(member);
    if (answer == null) {
      return null;
    }
    ProbeReply probe = answer.probe();
    return new Election.Report(
        logEndOf(probe),
        probe.getTrouble().isEmpty() && !probe.getProspects().getReluctant(),
        candidacy.isLeadingSite(probe.getProspects().getSite()),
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
    ReplyHandler reply =
        new ReplyHandler(
            body -> {
              long answeredNanos = clock.bootNanos();
              ProbeReply probe = ProbeReply.parseFrom(body);
              answered(member, askedNanos, answeredNanos, probe);
              if (probe.getLearned() && probe.getLineage() != 0) {
                lineage.accept(probe.getLineage());
              }
              asking.remove(member);
            },
            reason -> asking.remove(member));
    peers
        .link(member, Peers.Lane.CONTROL)
        .call(Kind.KIND_PROBE, ByteString.EMPTY, PeerTimings.CALL_TIMEOUT, reply);
  }

  private void answered(Member member, long askedNanos, long answeredNanos, ProbeReply probe) {
    Interval said = new Interval(probe.getEarliestMicros(), probe.getLatestMicros());
    LastReply before = heard.get(member);
    ClockRateCheck rate = before == null ? new ClockRateCheck() : before.rate();
    rate.sample(probe.getIncarnation(), askedNanos, probe.getBootNanos(), answeredNanos);
    images.saw(
        member.name(), probe.getMark(), ClockRate.of(rate.faultyRatio()) == ClockRate.POSSIBLE);
    RoundTrip roundTrip =
        (before == null ? RoundTrip.UNKNOWN : before.roundTrip()).with(answeredNanos - askedNanos);
    heard.put(
        member,
        new LastReply(probe, new Reading(askedNanos, answeredNanos, said), rate, roundTrip));
  }

  ProbeReply own() {
    long bootNanos = clock.bootNanos();
    long wallMicros = clock.wallMicros();
    Interval time = anchor.read(bootNanos, wallMicros);
    LogEnd synced = jraft.syncedLogEnd();
    return ProbeReply.newBuilder()
        .setIncarnation(self.incarnation())
        .setBootNanos(bootNanos)
        .setEarliestMicros(time.earliestMicros())
        .setLatestMicros(time.latestMicros())
        .setWallMicros(wallMicros)
        .setLearned(gate.isLearned())
        .setLineage(mark.lineage())
        .setMark(images.own())
        .putAllLineages(mark.lineages())
        .addAllCannotDial(cannotDial)
        .setSyncedIndex(synced.index())
        .setSyncedTerm(synced.term())
        .setTrouble(Objects.requireNonNullElse(ownTrouble(), ""))
        .addAllWarnings(warnings())
        .setProspects(ownProspects())
        .setCluster(replica.cluster())
        .build();
  }

  private Prospects ownProspects() {
    return candidacy.prospects(isBehind());
  }

  private List<String> warnings() {
    List<String> warnings = new ArrayList<>(replica.warnings());
    candidacy.probation().ifPresent(warnings::add);
    if (!candidacy.site().isEmpty() && Sites.dominates(candidacy.site(), sites())) {
      warnings.add("its site holds a majority of the nodes");
    }
    return warnings;
  }

  /** Each member's site, which is empty if it has none or has not said. */
  List<String> sites() {
    return jraft.recentMembership().current().stream().map(this::site).toList();
  }

  private String site(Member member) {
    if (member.equals(self.member())) {
      return candidacy.site();
    }
    LastReply answer = heard.get(member);
    return answer == null ? "" : answer.probe().getProspects().getSite();
  }

  /** Whether another node has applied so much more that it would take office far sooner. */
  boolean isBehind() {
    long limit = candidacy.appliedIndex() + BEHIND_ENTRIES;
    return candidacy.lagMillis() > BEHIND_MILLIS
        || heard.values().stream()
            .anyMatch(
                each -> isRecent(each) && each.probe().getProspects().getAppliedIndex() > limit);
  }

  /** A member's last answer, unless it has fallen silent. */
  Optional<ProbeReply> recent(Member member) {
    return Optional.ofNullable(heard.get(member)).filter(this::isRecent).map(LastReply::probe);
  }

  /** Where the log of a member that takes entries has lately ended. */
  Optional<LogEnd> logEnd(Member member) {
    return recent(member).filter(ProbeReply::getLearned).map(PeerProbes::logEndOf);
  }

  private static LogEnd logEndOf(ProbeReply probe) {
    return new LogEnd(probe.getSyncedTerm(), probe.getSyncedIndex());
  }

  /** Whether its release does, as of its last answer however long ago. */
  boolean answersEchoes(Member member) {
    LastReply answer = heard.get(member);
    return answer != null && answer.probe().hasProspects();
  }

  long lastRoundTripMillis(Member member) {
    LastReply answer = heard.get(member);
    return answer == null
        ? 0
        : NANOSECONDS.toMillis(answer.reading().answeredNanos() - answer.reading().askedNanos());
  }

  Stamp now() {
    readNanos = System.nanoTime();
    return roughlyNow();
  }

  Stamp roughlyNow() {
    List<Reading> readings = new ArrayList<>();
    heard.values().forEach(answer -> readings.add(answer.reading()));
    long nowNanos = clock.bootNanos();
    Interval own = anchor.read(nowNanos, clock.wallMicros());
    Interval time =
        ClusterTime.now(nowNanos, own, readings, jraft.recentMembership().current().size());
    return new Stamp(nowNanos, time);
  }

  WallClocks wallClocks() {
    List<Reading> readings = new ArrayList<>();
    heard.values().forEach(answer -> readings.add(answer.ofWallClock()));
    long nowNanos = clock.bootNanos();
    long wallMicros = clock.wallMicros();
    int members = jraft.recentMembership().current().size();
    return ClusterTime.heard(nowNanos, new Interval(wallMicros, wallMicros), readings, members);
  }

  void believeWallClock() {
    anchor = anchor(clock);
  }

  boolean isClockAtFault() {
    return ownRate != ClockRate.POSSIBLE;
  }

  /** Why this node should give up the lead now, if there is a reason. */
  @Nullable String reasonToResign() {
    return fault(disk.isStalled());
  }

  /** Why this node should not be given the lead, if there is a reason. */
  private @Nullable String ownTrouble() {
    String gateTrouble = gate.trouble();
    return gateTrouble != null ? gateTrouble : fault(disk.hasStalledRecently());
  }

  private @Nullable String fault(boolean stalled) {
    if (undialled) {
      return "most nodes cannot dial it";
    }
    return switch (ownRate) {
      case FAST -> "its clock runs too fast against the majority's";
      case SLOW -> "its clock runs too slowly against the majority's";
      case POSSIBLE -> stalled || replica.isStalled() ? "its disk has stalled" : null;
    };
  }

  void handedOver(String node) {
    resigned.put(node, true);
  }

  /** If this node's disk has stalled, the member's must have synced more entries. */
  boolean canTakeOver(Member member) {
    LastReply answer = heard.get(member);
    return answer != null
        && isRecent(answer)
        && peers.isConnected(member)
        && resigned.getIfPresent(member.name()) == null
        && answer.probe().getTrouble().isEmpty()
        && (!disk.isStalled() || answer.probe().getSyncedIndex() > jraft.syncedIndex());
  }

  ReplicatedLog.NodeView view(Member member) {
    if (member.equals(self.member())) {
      return new ReplicatedLog.NodeView(
          member.name(), member.address(), true, ownTrouble(), warnings(), site(member));
    }
    LastReply answer = heard.get(member);
    if (answer == null || !isRecent(answer) || !peers.isConnected(member)) {
      return new ReplicatedLog.NodeView(
          member.name(), member.address(), false, null, List.of(), site(member));
    }
    String trouble = answer.probe().getTrouble();
    return new ReplicatedLog.NodeView(
        member.name(),
        member.address(),
        true,
        trouble.isEmpty() ? null : trouble,
        answer.probe().getWarningsList(),
        site(member));
  }

  private boolean isRecent(LastReply answer) {
    return clock.bootNanos() - answer.reading().answeredNanos()
        < MILLISECONDS.toNanos(PeerTimings.CONNECTION_SILENCE);
  }
}
