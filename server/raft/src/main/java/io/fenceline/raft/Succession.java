package io.fenceline.raft;

import com.alipay.sofa.jraft.core.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands the lead on when this node is unfit for it or is closing, and another is fit. */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
  private static final long HAND_OVER_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Disks that stall together recover at nearly the same time, and that calls for no election. */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private final Member self;
  private final Engine engine;

  private final Pulses pulses;
  private @Nullable Long outdoneSinceNanos;
  private final AtomicReference<List<String>> offeredTo = new AtomicReference<>(List.of());

  Succession(Member self, Engine engine, Pulses pulses) {
    this.self = self;
    this.engine = engine;

    this.pulses = pulses;
  }

  /** Any thread may call. It counts for one try. */
  void offerTo(List<String> nodes) {
    offeredTo.set(nodes);
  }

  /** One thread calls this, often. */
  void leaveIfUnfit() {
    List<String> wanted = offeredTo.getAndSet(List.of());
    if (!wanted.isEmpty()
        && engine.isLeading()
        && handOver(successors().stream().filter(next -> wanted.contains(next.name())).toList())) {
      LOG.info("{}: handing the lead to one of {}", self.name(), wanted);
    }
    String trouble = engine.isLeading() ? pulses.reasonToResign() : null;
    List<Member> better = trouble == null ? List.of() : successors();
    long nowNanos = System.nanoTime();
    if (better.isEmpty()) {
      outdoneSinceNanos = null;
    } else if (outdoneSinceNanos == null) {
      outdoneSinceNanos = nowNanos;
    } else if (nowNanos - outdoneSinceNanos > PATIENCE_NANOS && handOver(better)) {
      LOG.warn("{}: giving up the lead: {}", self.name(), trouble);
    }
  }

  /** Waits up to a second, as the successor may need this node's vote. */
  void leaveForGood() throws InterruptedException {
    long startNanos = System.nanoTime();
    long term = engine.term();
    if (!engine.isLeading() || !handOver(successors())) {
      return;
    }
    while (System.nanoTime() - startNanos < HAND_OVER_NANOS
        && engine.node().getNodeState() != State.STATE_LEADER
        && engine.logEnd().term() == term) {
      Thread.sleep(2);
    }
  }

  private List<Member> successors() {
    List<Member> fit = new ArrayList<>(engine.membership().current());
    fit.removeIf(member -> !pulses.isFitToSucceed(member));
    // If one is behind and the hand-over times out, the next try may pick another.
    Collections.shuffle(fit);
    return fit;
  }

  private boolean handOver(List<Member> successors) {
    return successors.stream()
        .anyMatch(next -> engine.node().transferLeadershipTo(next.peerId()).isOk());
  }
}
