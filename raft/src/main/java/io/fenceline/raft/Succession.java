package io.fenceline.raft;

import com.alipay.sofa.jraft.core.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands the lead on when this node is unfit for it or is closing, and another is fit. */
record Succession(Member self, Engine engine, Gate gate, Pulses pulses) {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
  private static final long HAND_OVER_NANOS = TimeUnit.SECONDS.toNanos(1);

  void leaveIfUnfit() {
    // A node that has won an election has reached its floor, so its gate is about to open.
    String trouble = gate.isOpen() ? pulses.ownTrouble() : null;
    if (trouble != null && engine.isLeading() && handOver()) {
      LOG.warn("{}: giving up the lead: {}", self.name(), trouble);
    }
  }

  /** Waits up to a second, as the successor may need this node's vote. */
  void leaveForGood() throws InterruptedException {
    long startNanos = System.nanoTime();
    if (!engine.isLeading() || !handOver()) {
      return;
    }
    while (System.nanoTime() - startNanos < HAND_OVER_NANOS
        && (engine.node().getNodeState() != State.STATE_FOLLOWER
            || engine.logEnd().term() < engine.term())) {
      Thread.sleep(2);
    }
  }

  private boolean handOver() {
    List<Member> fit = new ArrayList<>(engine.membership().current());
    fit.removeIf(member -> member.equals(self) || !isFit(pulses.view(member)));
    // If one is behind and the hand-over times out, the next try may pick another.
    Collections.shuffle(fit);
    return fit.stream().anyMatch(next -> engine.node().transferLeadershipTo(next.peerId()).isOk());
  }

  private static boolean isFit(ReplicatedLog.NodeView node) {
    return node.reachable() && node.trouble() == null;
  }
}
