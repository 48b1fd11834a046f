package io.fenceline.raft;

import com.alipay.sofa.jraft.core.State;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.jraft.JRaftNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Transfers leadership to a healthy node when this one has a bad disk or clock, or is stopping. */
final class LeaderTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderTransfer.class);
  private static final long HAND_OVER_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Disks that stall together recover at nearly the same time, so it waits before a transfer. */
  private static final long UNFIT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private final Member self;
  private final JRaftNode jraft;

  private final PeerProbes probes;
  private @Nullable Long unfitSinceNanos;
  private final AtomicReference<List<String>> offeredTo = new AtomicReference<>(List.of());

  LeaderTransfer(Member self, JRaftNode jraft, PeerProbes probes) {
    this.self = self;
    this.jraft = jraft;

    this.probes = probes;
  }

  /** Any thread may call. It counts for one try. */
  void offerTo(List<String> nodes) {
    offeredTo.set(nodes);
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

  private List<Member> successors() {
    List<Member> fit = new ArrayList<>(jraft.membership().current());
    fit.removeIf(member -> !probes.canTakeOver(member));
    // If one is behind and the hand-over times out, the next try may pick another.
    Collections.shuffle(fit);
    return fit;
  }

  private boolean handOver(List<Member> successors) {
    return successors.stream()
        .anyMatch(next -> jraft.node().transferLeadershipTo(next.peerId()).isOk());
  }
}
