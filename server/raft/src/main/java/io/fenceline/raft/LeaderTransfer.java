package io.fenceline.raft;

import static java.util.Comparator.comparing;

import com.alipay.sofa.jraft.core.State;
import com.google.common.base.Functions;
import com.google.common.collect.Maps;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.jraft.JRaftNode;
import io.fenceline.raft.service.ServiceJudge;
import io.fenceline.raft.transport.PeerTimings;
import io.fenceline.raft.transport.Peers;
import io.fenceline.raft.transport.ReplyHandler;
import io.fenceline.raft.transport.pb.Kind;
import io.fenceline.raft.transport.pb.ProbeReply;
import io.fenceline.raft.transport.pb.Prospects;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Transfers leadership when this node serves badly, has a bad disk or clock, or is stopping. */
final class LeaderTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderTransfer.class);
  private static final long HAND_OVER_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Disks that stall together recover at nearly the same time, so it waits before a transfer. */
  private static final long UNFIT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /**
   * The library waits for the successor to catch up, which a bad link may never let it. It also
   * refuses to hand over until the leader has replayed its log.
   */
  private static final long INSIST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Resignation(long term, Member successor, long nanos) {}

  private final Member self;
  private final JRaftNode jraft;
  private final Peers peers;
  private final PeerProbes probes;
  private final Candidacy candidacy;
  private @Nullable Long unfitSinceNanos;
  private final AtomicReference<List<String>> offeredTo = new AtomicReference<>(List.of());

  /** Only the thread that calls {@link #resign} and {@link #insist} uses these. */
  private @Nullable Resignation resignation;

  private boolean mustInsist;

  LeaderTransfer(
      Member self, JRaftNode jraft, Peers peers, PeerProbes probes, Candidacy candidacy) {
    this.self = self;
    this.jraft = jraft;
    this.peers = peers;
    this.probes = probes;
    this.candidacy = candidacy;
  }

  /** Any thread may call. It counts for one try. */
  void offerTo(List<String> nodes) {
    offeredTo.set(nodes);
  }

  /** Offers the lead to the successor with the longest log. It does not wait. */
  void resign(long term, ServiceJudge.Verdict verdict, boolean dispensable) {
    long nowNanos = System.nanoTime();
    if (resignation != null && nowNanos - resignation.nanos() < HAND_OVER_NANOS) {
      return;
    }
    Member successor = Collections.max(verdict.successors(), comparing(this::syncedIndex));
    resignation = new Resignation(term, successor, nowNanos);
    boolean faulty = verdict.ground() != ServiceJudge.Ground.AWAY;
    // A successor that needs this node's vote must first have all of its entries.
    mustInsist = faulty && (dispensable || syncedIndex(successor) >= jraft.syncedIndex());
    if (faulty) {
      candidacy.resigned(verdict.ground());
    }
    offerTo(List.of(successor.name()));
    LOG.atLevel(faulty ? Level.WARN : Level.INFO)
        .log("{}: giving up the lead: {}", self.name(), verdict.ground().reason());
  }

  /** Has the successor of a faulty leader campaign, if the library has not done that in time. */
  void insist() {
    if (mustInsist
        && resignation != null
        && System.nanoTime() - resignation.nanos() >= INSIST_NANOS) {
      mustInsist = false;
      Member successor = resignation.successor();
      peers
          .link(successor, Peers.Lane.CONTROL)
          .call(
              Kind.KIND_TIMEOUT_NOW,
              jraft.callToCampaign(successor, resignation.term()).toByteString(),
              PeerTimings.CALL_TIMEOUT,
              new ReplyHandler(
                  _ -> {}, reason -> LOG.debug("{} does not campaign: {}", successor, reason)));
    }
  }

  /** One thread calls this, often. */
  void transferIfUnfit() {
    List<String> wanted = offeredTo.getAndSet(List.of());
    if (!wanted.isEmpty()
        && jraft.isLeading()
        && handOver(successors().stream().filter(next -> wanted.contains(next.name())).toList())) {
      LOG.info("{}: handing the lead to one of {}", self.name(), wanted);
    }
    String trouble = jraft.isLeading() ? probes.reasonToResign() : null;
    List<Member> better = trouble == null ? List.of() : successors();
    long nowNanos = System.nanoTime();
    if (better.isEmpty()) {
      unfitSinceNanos = null;
    } else if (unfitSinceNanos == null) {
      unfitSinceNanos = nowNanos;
    } else if (nowNanos - unfitSinceNanos > UNFIT_NANOS && handOver(better)) {
      LOG.warn("{}: giving up the lead: {}", self.name(), trouble);
    }
  }

  /** Waits up to a second, as the successor may need this node's vote. */
  void transferBeforeStop() throws InterruptedException {
    long startNanos = System.nanoTime();
    long term = jraft.term();
    if (!jraft.isLeading() || !handOver(successors())) {
      return;
    }
    while (System.nanoTime() - startNanos < HAND_OVER_NANOS
        && jraft.node().getNodeState() != State.STATE_LEADER
        && jraft.logEnd().term() == term) {
      Thread.sleep(2);
    }
  }

  private long syncedIndex(Member member) {
    return probes.recent(member).map(ProbeReply::getSyncedIndex).orElse(0L);
  }

  private List<Member> successors() {
    List<Member> fit = new ArrayList<>(jraft.membership().current());
    fit.removeIf(member -> !probes.canTakeOver(member));
    // If one is behind and the hand-over times out, the next try may pick another.
    Collections.shuffle(fit);
    Map<Member, Prospects> prospects =
        Maps.toMap(
            fit,
            each -> probes.recent(each).orElse(ProbeReply.getDefaultInstance()).getProspects());
    fit.sort(
        comparing(
            Functions.forMap(prospects),
            comparing(Prospects::getReluctant)
                .thenComparing(each -> !candidacy.isLeadingSite(each.getSite()))));
    return fit;
  }

  private boolean handOver(List<Member> successors) {
    return successors.stream()
        .anyMatch(next -> jraft.node().transferLeadershipTo(next.peerId()).isOk());
  }
}
