package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.protocol.pb.NodeState;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the agent knows of each log node, and which one should feed it. None of it bears on safety.
 */
final class Nodes {
  static final int NONE = -1;

  /** A node speaks at least every 250 ms. */
  private static final long SILENT_NANOS = 450 * MILLIS;

  private static final long QUIET_SILENT_NANOS = 1_050 * MILLIS;
  private static final long LAG_NANOS = 300 * MILLIS;
  private static final long STALL_NANOS = 2_000 * MILLIS;
  private static final long FIRST_PATIENCE_NANOS = 1_000 * MILLIS;
  private static final long MAX_PATIENCE_NANOS = 4_000 * MILLIS;

  /** A returning fleet gets its leases first, and moves to the nodes that it belongs on later. */
  private static final long SETTLE_NANOS = 1_000 * MILLIS;

  /** A node that let the agent down is its last choice for this long, and longer each time. */
  private static final long SHUN_NANOS = 10_000 * MILLIS;

  private static final long MAX_SHUN_NANOS = 32 * SHUN_NANOS;

  private static final class Node {
    final int number;
    NodeState state = NodeState.getDefaultInstance();
    boolean introduced;
    boolean behind;
    boolean otherHistory;
    long heardNanos = LONG_AGO;
    long busyUntilNanos = LONG_AGO;
    long shunnedUntilNanos = LONG_AGO;
    long shunNanos;

    Node(int number) {
      this.number = number;
    }

    void shun(long nowNanos) {
      boolean again = nowNanos - shunnedUntilNanos < SHUN_NANOS;
      shunNanos = again ? Math.min(2 * shunNanos, MAX_SHUN_NANOS) : SHUN_NANOS;
      shunnedUntilNanos = nowNanos + shunNanos;
    }

    boolean inTouch(long nowNanos) {
      long silentNanos = state.getQuiet() ? QUIET_SILENT_NANOS : SILENT_NANOS;
      return introduced && state.getInTouch() && nowNanos - heardNanos < silentNanos;
    }
  }

  private final List<Node> nodes;
  private @Nullable Node feeder;

  private long chosenNanos = LONG_AGO;
  private long progressNanos = LONG_AGO;
  private boolean loadingTable;
  private long target;
  private long targetSeenNanos;
  private long unansweredSinceNanos = NEVER;
  private int unansweredNodes;
  private long patienceNanos = FIRST_PATIENCE_NANOS;

  Nodes(int count) {
    nodes = IntStream.range(0, count).mapToObj(Node::new).toList();
  }

  int feeder() {
    return feeder == null ? NONE : feeder.number;
  }

  /** The feeder's last word about itself; empty if there is no feeder. */
  NodeState feederState() {
    return feeder == null ? NodeState.getDefaultInstance() : feeder.state;
  }

  boolean hearsFeeder(long nowNanos) {
    return feeder != null && feeder.inTouch(nowNanos);
  }

  NodeState state(int node) {
    return nodes.get(node).state;
  }

  int countInTouch(long nowNanos) {
    return (int) nodes.stream().filter(node -> node.inTouch(nowNanos)).count();
  }

  /** Whether the node has said, on this connection, that it belongs to the table's cluster. */
  boolean isIntroduced(int node) {
    return nodes.get(node).introduced;
  }

  boolean hasOtherHistory(int node) {
    return nodes.get(node).otherHistory;
  }

  void setOtherHistory(int node, boolean value) {
    nodes.get(node).otherHistory = value;
  }

  void heard(int node, long nowNanos) {
    nodes.get(node).heardNanos = nowNanos;
  }

  /** Whether the feeder's last word put it behind what the table held at that moment. */
  boolean feederWasBehind() {
    return feeder != null && feeder.behind;
  }

  void introduced(int node, NodeState state, long tablePosition) {
    nodes.get(node).behind = state.getPosition() < tablePosition;
    nodes.get(node).state = state;
    nodes.get(node).introduced = true;
  }

  void lost(int node) {
    nodes.get(node).introduced = false;
    dropIfFeeder(node);
  }

  void busy(int node, long untilNanos) {
    nodes.get(node).busyUntilNanos = untilNanos;
    dropIfFeeder(node);
  }

  private void dropIfFeeder(int node) {
    if (node == feeder()) {
      feeder = null;
    }
  }

  void fed(long nowNanos, boolean moreTableToCome) {
    progressNanos = nowNanos;
    loadingTable = moreTableToCome;
  }

  void asked(long nowNanos) {
    unansweredSinceNanos = Math.min(unansweredSinceNanos, nowNanos);
  }

  void answered() {
    unansweredNodes = 0;
    unansweredSinceNanos = NEVER;
    patienceNanos = FIRST_PATIENCE_NANOS;
  }

  /** Picks the feeder; true if it is another one now. */
  boolean choose(long nowNanos, long position) {
    if (position >= target) {
      noteTarget(nowNanos);
    }
    Node current = feeder;
    boolean failing = current == null || isFailing(current, nowNanos, position);
    boolean settling = loadingTable || nowNanos - chosenNanos < SETTLE_NANOS;
    if (current != null && !failing && (current.state.getPreferred() || settling)) {
      return false;
    }
    Node best = bestOther(nowNanos);
    if (best == null
        || !(failing || (best.state.getPreferred() && nowNanos >= best.shunnedUntilNanos))) {
      return false;
    }
    if (current != null && failing) {
      current.shun(nowNanos);
    }
    if (nowNanos - unansweredSinceNanos > patienceNanos && ++unansweredNodes >= nodes.size()) {
      // No node has answered in time, so the network may just be slow.
      patienceNanos = Math.min(2 * patienceNanos, MAX_PATIENCE_NANOS);
    }
    feeder = best;
    chosenNanos = nowNanos;
    unansweredSinceNanos = NEVER;
    fed(nowNanos, false);
    noteTarget(nowNanos);
    return true;
  }

  private void noteTarget(long nowNanos) {
    targetSeenNanos = nowNanos;
    target = 0;
    for (Node node : nodes) {
      target = Math.max(target, node.inTouch(nowNanos) ? node.state.getPosition() : 0);
    }
  }

  private boolean isFailing(Node node, long nowNanos, long position) {
    boolean stalled = nowNanos - Math.max(progressNanos, targetSeenNanos) > STALL_NANOS;
    if (loadingTable) {
      return nowNanos - progressNanos > STALL_NANOS;
    }
    boolean lags = node.state.getPosition() < target && nowNanos - targetSeenNanos > LAG_NANOS;
    return !node.inTouch(nowNanos)
        || (position < target && (lags || stalled))
        || nowNanos - unansweredSinceNanos > patienceNanos;
  }

  private @Nullable Node bestOther(long nowNanos) {
    return nodes.stream()
        .filter(node -> node.number != feeder())
        .filter(node -> node.inTouch(nowNanos) && nowNanos >= node.busyUntilNanos)
        .max(
            // Among shunned nodes, the one shunned first, so that all are tried in turn.
            Comparator.<Node>comparingLong(node -> -Math.max(nowNanos, node.shunnedUntilNanos))
                .thenComparing(node -> node.state.getPreferred())
                .thenComparingLong(node -> node.state.getPosition()))
        .orElse(null);
  }
}
