package io.fenceline.raft;

import com.google.common.primitives.Longs;
import io.fenceline.raft.election.Election;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.service.Lap;
import io.fenceline.raft.service.LinkEcho;
import io.fenceline.raft.service.PauseShare;
import io.fenceline.raft.service.RecentMean;
import io.fenceline.raft.service.ServiceJudge;
import io.fenceline.raft.service.ServiceJudge.Follower;
import io.fenceline.raft.service.ServiceJudge.Result;
import io.fenceline.raft.service.ThreadPace;
import io.fenceline.raft.service.Wait;
import io.fenceline.raft.storage.DiskMonitor;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.Peers.Lane;
import io.fenceline.raft.transport.ReplyHandler;
import io.fenceline.raft.transport.pb.Kind;
import io.fenceline.raft.transport.pb.ProbeReply;
import io.fenceline.raft.transport.pb.Prospects;
import io.fenceline.raft.transport.pb.TrialReply;
import io.fenceline.raft.transport.pb.TrialRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures how well the leader serves. On a follower it times the way to the leader. On the leader
 * it runs the {@link ServiceJudge}, and carries out what that decides.
 */
final class ServiceWatch {
  static final int PERIOD_MILLIS = 25;

  /** Any more of a gap between steps is this node's own pause. */
  private static final int LONGEST_STEP_MILLIS = 4 * PERIOD_MILLIS;

  private record Link(Member to, Lane lane) {}

  private record Ended(ServiceJudge judge, Member rival, @Nullable Result result) {}

  private final Member self;
  private final JRaftNode jraft;
  private final Peers peers;
  private final PeerProbes probes;
  private final Proposals proposals;
  private final ReplicaDriver driver;
  private final Candidacy candidacy;
  private final PauseShare pauses;
  private final ThreadPace core;
  private final Lap reads = new Lap();
  private final RecentMean commitMillis = new RecentMean();
  private final DiskMonitor disk;
  private final LeaderTransfer transfer;
  private final LongSupplier millis;
  private final Queue<Ended> endedTrials = new ConcurrentLinkedQueue<>();

  /** These two belong to {@link #term}. There is a judge only while this node leads. */
  private final Map<Link, LinkEcho> echoes = new HashMap<>();

  private @Nullable ServiceJudge judge;
  private long term;
  private long steppedMillis;
  private long committedProposals;
  private volatile long stuckMillis;

  ServiceWatch(
      Member self,
      JRaftNode jraft,
      Peers peers,
      PeerProbes probes,
      Proposals proposals,
      ReplicaDriver driver,
      Candidacy candidacy,
      PauseShare pauses,
      ThreadPace core,
      DiskMonitor disk,
      LeaderTransfer transfer,
      LongSupplier millis) {
    this.self = self;
    this.jraft = jraft;
    this.peers = peers;
    this.probes = probes;
    this.proposals = proposals;
    this.driver = driver;
    this.candidacy = candidacy;
    this.pauses = pauses;
    this.core = core;
    this.disk = disk;
    this.transfer = transfer;
    this.millis = millis;
    steppedMillis = millis.getAsLong();
  }

  /** How long this node has led with proposals open and none committed. Any thread may call. */
  long stuckMillis() {
    return stuckMillis;
  }

  /** See {@link ReplicatedLog#commitNanos}. Any thread may call. */
  long commitNanos() {
    return (long) (commitMillis.get() * 1e6);
  }

  /** Any thread may call. */
  CompletableFuture<Void> timeRead(CompletableFuture<Void> read) {
    if (reads.start()) {
      var _ = read.whenComplete((_, _) -> reads.stop());
    }
    return read;
  }

  /** One thread calls this every period. It takes none of the library's locks. */
  void step() {
    long nowMillis = millis.getAsLong();
    long gapMillis = nowMillis - steppedMillis;
    steppedMillis = nowMillis;
    pauses.woke(PERIOD_MILLIS, gapMillis);
    core.look(gapMillis);
    candidacy.delays(
        Math.max(core.task().millis(), driver.applyMillis()), disk.writeMillis(), gapMillis);
    timeCommits(gapMillis);
    if (term != jraft.term()) {
      term = jraft.term();
      echoes.clear();
      judge = null;
    }
    if (jraft.role() == Election.Role.LEADER) {
      judge = judge == null ? new ServiceJudge(nowMillis) : judge;
      timeProposals(gapMillis);
      lead(judge, nowMillis);
    } else {
      judge = null;
      stuckMillis = 0;
      follow(gapMillis);
    }
  }

  /** An entry waits for the write in progress, and then for its own. */
  private void timeCommits(long gapMillis) {
    Set<Member> members = jraft.recentMembership().current();
    long followersMillis =
        members.stream()
            .filter(each -> !each.equals(self))
            .flatMap(each ->
                probes.recent(each).stream()
                    .map(its ->
                        probes.lastRoundTripMillis(each)
                            + 2L * its.getProspects().getWriteMillis()))
            .sorted()
            .limit(members.size() / 2)
            .reduce(0L, Math::max);
    commitMillis.add((double) Math.max(followersMillis, 2 * disk.writeMillis()), gapMillis);
  }

  private void follow(long gapMillis) {
    Member leader = driver.leader();
    Optional.ofNullable(leader)
        .flatMap(probes::recent)
        .ifPresent(its ->
            candidacy.followed(
                Math.min(gapMillis, LONGEST_STEP_MILLIS), its.getProspects().getAppliedIndex()));
    candidacy.waitsForLeader(
        term,
        leader != null && probes.answersEchoes(leader) ? echo(leader, Lane.MESSAGES) : Wait.NONE);
  }

  private void lead(ServiceJudge judge, long nowMillis) {
    List<Member> others =
        jraft.recentMembership().current().stream().filter(each -> !each.equals(self)).toList();
    List<Member> fit = others.stream().filter(probes::canTakeOver).toList();
    boolean dispensable =
        jraft
            .recentMembership()
            .isQuorum(each -> probes.recent(each).filter(ProbeReply::getLearned).isPresent());
    boolean replaceable =
        jraft.recentMembership().isQuorum(each -> each.equals(self) || fit.contains(each));
    var service =
        new ServiceJudge.Service(
            others.stream().map(each -> measure(each, replaceable && fit.contains(each))).toList(),
            new Wait(stuckMillis, proposals.openBytes()),
            new ServiceJudge.Pace(
                Longs.max(proposals.waitMillis(), reads.millis(), core.task().millis()),
                core.task().runningMillis(),
                core.workingShare(),
                others.stream()
                    .flatMap(each -> probes.recent(each).stream())
                    .anyMatch(probe -> probe.getProspects().getWasSlow())),
            pauses.percent(),
            !self.equals(driver.leader()) && probes.isBehind(),
            dispensable);
    judge.step(service, nowMillis).forEach(trial -> begin(judge, trial, !dispensable));
    for (Ended trial = endedTrials.poll(); trial != null; trial = endedTrials.poll()) {
      if (trial.judge().equals(judge)) {
        judge
            .ended(trial.rival(), trial.result(), nowMillis)
            .ifPresent(verdict -> transfer.resign(term, verdict, dispensable));
      }
    }
    transfer.insist();
  }

  /** A replica that is applying entries is only busy, and has its own watch for stalls. */
  private void timeProposals(long gapMillis) {
    long before = committedProposals;
    committedProposals = proposals.committedCount();
    boolean stuck = proposals.isBusy() && committedProposals == before && !driver.isInReplica();
    long soFarMillis = stuckMillis;
    stuckMillis = stuck ? soFarMillis + Math.min(gapMillis, LONGEST_STEP_MILLIS) : 0;
  }

  private Follower measure(Member member, boolean fit) {
    ProbeReply probe = probes.recent(member).orElse(null);
    if (probe == null) {
      return new Follower(
          member, Wait.ENDLESS.millis(), Wait.ENDLESS, Wait.ENDLESS.millis(), false, false);
    }
    if (!probe.hasProspects()) {
      return new Follower(
          member,
          probes.lastRoundTripMillis(member),
          Wait.NONE,
          Wait.ENDLESS.millis(),
          false,
          false);
    }
    Prospects its = probe.getProspects();
    Wait inward =
        its.getTerm() == term ? new Wait(its.getWaitMillis(), its.getWaitBytes()) : Wait.NONE;
    return new Follower(
        member,
        probes.lastRoundTripMillis(member),
        inward.longer(echo(member, Lane.ENTRIES)).longer(echo(member, Lane.MESSAGES)),
        its.getDelayMillis(),
        fit && !its.getReluctant(),
        candidacy.yieldsTo(its.getSite()));
  }

  private Wait echo(Member to, Lane lane) {
    return echoes
        .computeIfAbsent(new Link(to, lane), _ -> new LinkEcho(millis))
        .poll(peers.link(to, lane));
  }

  private void begin(ServiceJudge judge, ServiceJudge.Trial trial, boolean withLeader) {
    Member rival = trial.member();
    ReplyHandler reply =
        new ReplyHandler(
            body -> {
              TrialReply answer = TrialReply.parseFrom(body);
              endedTrials.add(
                  new Ended(
                      judge,
                      rival,
                      new Result(
                          answer.getMillis(), answer.getPausedPercent(), answer.getSlowdown())));
            },
            _ -> endedTrials.add(new Ended(judge, rival, null)));
    TrialRequest request =
        TrialRequest.newBuilder()
            .setBytes(trial.bytes())
            .setWithLeader(withLeader)
            .setWithWork(trial.withWork())
            .build();
    peers
        .link(rival, Lane.CONTROL)
        .call(Kind.KIND_TRIAL, request.toByteString(), PeerTimings.CALL_TIMEOUT, reply);
  }
}
