package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.protocol.AgentLinkTimings;
import io.fenceline.protocol.pb.NodeState;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the agent knows of each log node, and which should feed it. Any choice is safe. */
final class Nodes {
  static final int NONE = -1;

  private static final long LAG_NANOS = 300 * MILLIS;
  private static final long FIRST_TIMEOUT_NANOS = 1_000 * MILLIS;
  private static final long MAX_TIMEOUT_NANOS = 4_000 * MILLIS;

  /** A returning fleet gets its leases first, and moves to the nodes that it belongs on later. */
  private static final long SETTLE_NANOS = 1_000 * MILLIS;

  /** Moves to a preferred node are spread over this long, so a fleet does not move at once. */
  private static final long SPREAD_NANOS = 1_000 * MILLIS;

  /** The followers of a lost leader all find that out within this long of each other. */
  private static final long ELECTION_NANOS = 300 * MILLIS;

  /** A node that failed as the feeder is chosen last for this long, doubled at each repeat. */
  private static final long BACK_OFF_NANOS = 10_000 * MILLIS;

  private static final long MAX_BACK_OFF_NANOS = 32 * BACK_OFF_NANOS;

  private static final class Node {
    final int number;
    NodeState state = NodeState.getDefaultInstance();
    boolean introduced;
    boolean rejected;
    boolean behind;
    boolean otherHistory;
    long heardNanos = LONG_AGO;
    long changedNanos = LONG_AGO;
    long busyUntilNanos = LONG_AGO;
    long avoidUntilNanos = LONG_AGO;
    long backOffNanos;

    Node(int number) {
      this.number = number;
    }

    void backOff(long nowNanos) {
      boolean again = nowNanos - avoidUntilNanos < BACK_OFF_NANOS;
      backOffNanos = again ? Math.min(2 * backOffNanos, MAX_BACK_OFF_NANOS) : BACK_OFF_NANOS;
      avoidUntilNanos = nowNanos + backOffNanos;
    }

    boolean inTouch(long nowNanos) {
      return speaks(nowNanos) && state.getInTouch();
    }

    boolean speaks(long nowNanos) {
      return introduced && nowNanos - heardNanos < silentNanos();
    }

    boolean spokeLately(long nowNanos) {
      return nowNanos - heardNanos < silentNanos() / 2;
    }

    private long silentNanos() {
      return AgentLinkTimings.silentAfterNanos(state.getQuiet());
    }

    void said(NodeState next) {
      if (!introduced
          || next.getInTouch() != state.getInTouch()
          || next.getTerm() != state.getTerm()
          || (next.getInTouch() && next.getPreferred() != state.getPreferred())) {
        changedNanos = heardNanos;
      }
      state = next;
      introduced = true;
    }
  }

  private final List<Node> nodes;
  private final Stagger stagger;
  private @Nullable Node feeder;

  private long chosenNanos = LONG_AGO;
  private long progressNanos = LONG_AGO;
  private boolean loadingTable;
  private long target;
  private long targetSeenNanos;
  private long unansweredSinceNanos = NEVER;
  private int unansweredNodes;
  private long timeoutNanos = FIRST_TIMEOUT_NANOS;

  Nodes(int count, Stagger stagger) {
    this.stagger = stagger;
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
    if (node == feeder() && state.getTerm() > feederState().getTerm()) {
      // What a lost leader left unanswered is no fault of this node's.
      unansweredSinceNanos = NEVER;
    }
    nodes.get(node).said(state);
  }

  void lost(int node) {
    nodes.get(node).introduced = false;
    nodes.get(node).rejected = false;
    if (node == feeder()) {
      feeder = null;
    }
  }

  /** Nothing more on this connection counts, and the next one feeds no sooner than that. */
  void reject(int node, long untilNanos) {
    lost(node);
    nodes.get(node).rejected = true;
    nodes.get(node).busyUntilNanos = untilNanos;
  }

  boolean isRejected(int node) {
    return nodes.get(node).rejected;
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
    timeoutNanos = FIRST_TIMEOUT_NANOS;
  }

  /** Picks the feeder; true if it is another one now. */
  boolean choose(long nowNanos, long position) {
    if (position >= target) {
      noteTarget(nowNanos);
    }
    Node current = feeder;
    boolean failing = current == null || isFailing(current, nowNanos, position);
    if (current != null && !failing && (loadingTable || !isMisplaced(current))) {
      return false;
    }
    Node best = bestOther(nowNanos);
    if (best == null || !(failing || isTimeToJoin(best, nowNanos))) {
      return false;
    }
    if (current != null && failing) {
      current.backOff(nowNanos);
    }
    if (nowNanos - unansweredSinceNanos > timeoutNanos && ++unansweredNodes >= nodes.size()) {
      // No node has answered in time, so the network may just be slow.
      timeoutNanos = Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS);
    }
    feeder = best;
    chosenNanos = nowNanos;
    unansweredSinceNanos = NEVER;
    fed(nowNanos, false);
    noteTarget(nowNanos);
    return true;
  }

  private static boolean isMisplaced(Node node) {
    return node.state.getInTouch() && !node.state.getPreferred();
  }

  private boolean isTimeToJoin(Node node, long nowNanos) {
    long fromNanos = Math.max(chosenNanos + SETTLE_NANOS, node.changedNanos);
    return node.state.getPreferred()
        && nowNanos >= node.avoidUntilNanos
        && nowNanos >= fromNanos + stagger.within(SPREAD_NANOS);
  }

  private void noteTarget(long nowNanos) {
    targetSeenNanos = nowNanos;
    target = 0;
    for (Node node : nodes) {
      target = Math.max(target, node.inTouch(nowNanos) ? node.state.getPosition() : 0);
    }
  }

  private boolean isFailing(Node node, long nowNanos, long position) {
    boolean stalled =
        nowNanos - Math.max(progressNanos, targetSeenNanos) > AgentLinkTimings.STALL_NANOS;
    if (loadingTable) {
      return nowNanos - progressNanos > AgentLinkTimings.STALL_NANOS;
    }
    boolean lags = node.state.getPosition() < target && nowNanos - targetSeenNanos > LAG_NANOS;
    return !node.speaks(nowNanos)
        || (!node.state.getInTouch() && isLeftOut(node, nowNanos))
        || (position < target && (lags || stalled))
        || nowNanos - unansweredSinceNanos > timeoutNanos;
  }

  /** Whether others have a leader that this node lacks, and are not just late to miss theirs. */
  private boolean isLeftOut(Node node, long nowNanos) {
    return nodes.stream()
        .filter(other -> other.inTouch(nowNanos))
        .anyMatch(other ->
            other.state.getTerm() > node.state.getTerm()
                || nowNanos - Math.max(node.changedNanos, other.changedNanos) > ELECTION_NANOS);
  }

  private @Nullable Node bestOther(long nowNanos) {
    // If the agent itself is cut off, trying the other nodes would back off from them all.
    boolean maybeCutOff = feeder != null && !feeder.speaks(nowNanos);
    return nodes.stream()
        .filter(node -> node.number != feeder() && (!maybeCutOff || node.spokeLately(nowNanos)))
        .filter(node -> node.inTouch(nowNanos) && nowNanos >= node.busyUntilNanos)
        .max(
            // Among avoided nodes, the one whose back-off ends first, so that all are tried in
            // turn.
            Comparator.<Node>comparingLong(node -> -Math.max(nowNanos, node.avoidUntilNanos))
                .thenComparingLong(node -> node.state.getTerm())
                .thenComparing(node -> node.state.getPreferred())
                .thenComparingLong(node -> node.state.getPosition()))
        .orElse(null);
  }
}
