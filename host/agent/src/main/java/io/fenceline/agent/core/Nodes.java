package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;
import static java.util.Objects.requireNonNull;

import io.fenceline.protocol.AgentLinkTimings;
import io.fenceline.protocol.pb.NodeState;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What an agent or a feeder knows of each possible parent, and which two it should have. Any choice
 * is safe. The primary is left when it fails. The backup takes its place, and already has the feed.
 */
final class Nodes {
  static final int NONE = -1;

  private static final long LAG_NANOS = 300 * MILLIS;

  /**
   * A node that trails does so for all the hosts and feeders of its site, and most often catches up
   * within seconds. Backups serve the receipts meanwhile. So where there are feeders, each waits
   * for its own share of this time before it leaves, unless the lag endangers leases.
   */
  private static final long TRAILING_NANOS = 5_000 * MILLIS;

  private static final long GRAVE_LAG_NANOS = 1_000 * MILLIS;

  /** A guard needs 1.1 s of a lease to begin an effect, and a move may take half a second. */
  private static final long GRAVE_LEASE_LEFT_NANOS = 2_100 * MILLIS;

  /** Even the moves that cannot wait are spread over this long. */
  private static final long GRAVE_SPREAD_NANOS = 300 * MILLIS;

  /** Two heartbeats. A log whose hosts ask for leases applies an entry in less time. */
  private static final long STILL_NANOS = 350 * MILLIS;

  /**
   * While the log stands still, no other path would bring a lease. But it also stands still if no
   * request reaches it, so feeders are excused only for this much longer.
   */
  private static final long STILL_LOG_EXCUSE_NANOS = 550 * MILLIS;

  private static final long FIRST_TIMEOUT_NANOS = 1_000 * MILLIS;
  private static final long MAX_TIMEOUT_NANOS = 4_000 * MILLIS;

  /** A returning fleet gets its leases first, and moves to the nodes that it belongs on later. */
  private static final long SETTLE_NANOS = 1_000 * MILLIS;

  /** Moves to a preferred node are spread over this long, so a fleet does not move at once. */
  private static final long SPREAD_NANOS = 1_000 * MILLIS;

  /** The followers of a lost leader all find that out within this long of each other. */
  private static final long ELECTION_NANOS = 300 * MILLIS;

  /** Healthy nodes all tell of a new leader within this long of each other. */
  private static final long NEWS_NANOS = 80 * MILLIS;

  /** A leader is silent for this long before it is replaced, and a healthy node seldom is. */
  private static final long DEPOSED_NANOS = 250 * MILLIS;

  /** A node that failed as the primary is chosen last for this long, doubled at each repeat. */
  private static final long BACK_OFF_NANOS = 10_000 * MILLIS;

  private static final long MAX_BACK_OFF_NANOS = 32 * BACK_OFF_NANOS;

  /**
   * A feeder stays away for up to this much longer. Its move opens hundreds of links, and all that
   * left an overloaded log's nodes together would overload it again by returning together.
   */
  private static final long FEEDERS_RETURN_NANOS = 10_000 * MILLIS;

  /**
   * {@link #BACK_OFF_NANOS} for a node that was only cut off. Its hosts would meanwhile be fed from
   * another site.
   */
  private static final long RECOVERY_NANOS = 1_500 * MILLIS;

  /** After an outage, this gives a host's feeders the time to return before it goes to the log. */
  private static final long FALLBACK_NANOS = 500 * MILLIS;

  /** About the length of a lease. */
  private static final long JUST_DIED_NANOS = 3_000 * MILLIS;

  /** Its owner calls more often than this, unless the process is held up. */
  private static final long OWN_PAUSE_NANOS = 100 * MILLIS;

  private static final class Node {
    final int number;
    NodeState state = NodeState.getDefaultInstance();
    boolean introduced;
    boolean rejected;
    boolean behind;
    boolean caughtUp;
    long tableAtLastState;
    boolean otherHistory;
    long heardNanos = LONG_AGO;

    /** When this connection last carried anything, if only a feeder's word to start over. */
    long aliveNanos = LONG_AGO;

    long changedNanos = LONG_AGO;
    long busyUntilNanos = LONG_AGO;
    long avoidUntilNanos = LONG_AGO;
    long backOffNanos;

    Node(int number) {
      this.number = number;
    }

    void backOff(long extraNanos, long nowNanos) {
      boolean again = nowNanos - avoidUntilNanos < BACK_OFF_NANOS;
      backOffNanos =
          again ? Math.clamp(2 * backOffNanos, BACK_OFF_NANOS, MAX_BACK_OFF_NANOS) : BACK_OFF_NANOS;
      avoidUntilNanos = nowNanos + backOffNanos + extraNanos;
    }

    boolean inTouch(long nowNanos) {
      return speaks(nowNanos) && state.getInTouch();
    }

    boolean speaks(long nowNanos) {
      return introduced && nowNanos - heardNanos < silentNanos();
    }

    boolean spokeLately(long nowNanos) {
      return nowNanos - heardNanos < AgentLinkTimings.silentAfterNanos(false) / 2;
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
  private final int feeders;
  private @Nullable Node primary;
  private NodeState furthest = NodeState.getDefaultInstance();
  private @Nullable Node backup;

  /** The primary that the backup has just replaced, though nothing was wrong with it. */
  private @Nullable Node relieved;

  /** It has feeders, and its last primary was not a log node. */
  private boolean expectsFeeder;

  private long awakeNanos = NEVER;
  private long chosenNanos = LONG_AGO;
  private long progressNanos = LONG_AGO;
  private boolean loadingTable;

  /** The highest term in which a connected node has a leader, and when that was first heard. */
  private long newestTerm;

  private long newestTermNanos;
  private long target;
  private long targetSeenNanos;
  private long trailingSinceNanos = NEVER;

  /** When a parent last told of a new entry, and when the primary last said that there is none. */
  private long advancedNanos = LONG_AGO;

  private long stoodStillNanos = LONG_AGO;
  private long unansweredSinceNanos = NEVER;
  private int unansweredNodes;
  private long timeoutNanos = FIRST_TIMEOUT_NANOS;

  /** Leases are late, so no time may be spent on trying feeders or waiting for them. */
  private boolean pressed;

  /** Zero for a feeder, which has no lease. */
  private long leaseLeftNanos;

  /** The first few may be feeders, in order of preference. The log's nodes are then a fallback. */
  Nodes(int count, int feeders, Stagger stagger) {
    this.feeders = feeders;
    expectsFeeder = feeders > 0;
    this.stagger = stagger;
    nodes = IntStream.range(0, count).mapToObj(Node::new).toList();
  }

  int primary() {
    return primary == null ? NONE : primary.number;
  }

  /** The primary's last word about itself; empty if there is no primary. */
  NodeState primaryState() {
    return primary == null ? NodeState.getDefaultInstance() : primary.state;
  }

  int backup() {
    return backup == null ? NONE : backup.number;
  }

  boolean isFeeder(int node) {
    return node < feeders;
  }

  boolean speaks(int node, long nowNanos) {
    return node != NONE && nodes.get(node).speaks(nowNanos);
  }

  boolean hearsPrimary(long nowNanos) {
    return primary != null && primary.inTouch(nowNanos);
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
    excuseOwnPause(nowNanos);
    nodes.get(node).heardNanos = nowNanos;
    nodes.get(node).aliveNanos = nowNanos;
  }

  /** A feeder has changed its node, or has none. */
  void startedOver(int node, long nowNanos) {
    lost(node);
    nodes.get(node).aliveNanos = nowNanos;
  }

  /** What came while this process stood still has yet to be read, so no parent was late then. */
  private void excuseOwnPause(long nowNanos) {
    long pausedNanos = awakeNanos == NEVER ? 0 : nowNanos - awakeNanos - OWN_PAUSE_NANOS;
    awakeNanos = nowNanos;
    if (pausedNanos > 0) {
      for (Node node : nodes) {
        node.heardNanos += node.introduced ? pausedNanos : 0;
      }
      progressNanos += pausedNanos;
      targetSeenNanos += pausedNanos;
      unansweredSinceNanos += unansweredSinceNanos == NEVER ? 0 : pausedNanos;
    }
  }

  /** Whether the primary's last word put it behind what the table held at that moment. */
  boolean primaryWasBehind() {
    return primary != null && primary.behind;
  }

  void introduced(int node, NodeState state, long tablePosition) {
    Node speaker = nodes.get(node);
    speaker.behind = state.getPosition() < tablePosition;
    speaker.caughtUp =
        state.getPosition() >= (speaker.introduced ? speaker.tableAtLastState : tablePosition);
    speaker.tableAtLastState = tablePosition;
    boolean returned = state.getInTouch() && !(speaker.introduced && speaker.state.getInTouch());
    if (returned && expectsFeeder && !isFeeder(node) && !isInAHurry(speaker.heardNanos)) {
      speaker.busyUntilNanos =
          Math.max(speaker.busyUntilNanos, speaker.heardNanos + FALLBACK_NANOS);
    }
    if (node == primary() && state.getTerm() > primaryState().getTerm()) {
      // What a lost leader left unanswered is no fault of this node's.
      unansweredSinceNanos = NEVER;
    }
    nodes.get(node).said(state);
    if (state.getInTouch() && state.getTerm() > newestTerm) {
      newestTermNanos = speaker.heardNanos;
    }
    countTerms();
    if (state.getCluster() != furthest.getCluster()
        || state.getAppliedIndex() > furthest.getAppliedIndex()) {
      furthest = state;
      advancedNanos = speaker.heardNanos;
    } else if (node == primary()
        && state.getInTouch()
        && speaker.heardNanos - advancedNanos > STILL_NANOS) {
      stoodStillNanos = speaker.heardNanos;
    }
  }

  /** How much later than usual a feeder's leases may be just now, through no fault of its own. */
  long excuseNanos(long nowNanos) {
    return expectsFeeder && nowNanos - stoodStillNanos < 2 * STILL_NANOS
        ? STILL_LOG_EXCUSE_NANOS + stagger.within(GRAVE_SPREAD_NANOS)
        : 0;
  }

  private void countTerms() {
    newestTerm = 0;
    for (Node node : nodes) {
      newestTerm =
          Math.max(
              newestTerm, node.introduced && node.state.getInTouch() ? node.state.getTerm() : 0);
    }
  }

  private boolean isInAHurry(long nowNanos) {
    return feedersJustStopped(nowNanos) || (pressed && !feedersLackTheLog());
  }

  /** They then say so, and return as soon as the log does. */
  private boolean feedersLackTheLog() {
    return nodes.subList(0, feeders).stream()
        .noneMatch(feeder -> feeder.introduced && feeder.state.getInTouch());
  }

  /** Then there was no outage of the log for them to return from, and the lease is running out. */
  private boolean feedersJustStopped(long nowNanos) {
    List<Node> own = nodes.subList(0, feeders);
    // A spare's heartbeats are too far apart to show that it has stopped.
    return own.stream().noneMatch(feeder -> feeder.introduced && feeder.spokeLately(nowNanos))
        && !hearsPrimary(nowNanos)
        && own.stream()
            .anyMatch(feeder ->
                feeder.state.getInTouch() && nowNanos - feeder.heardNanos < JUST_DIED_NANOS);
  }

  /** How far any node has said that the log goes, which a log that has lost entries must hear. */
  NodeState furthest() {
    return NodeState.newBuilder()
        .setCluster(furthest.getCluster())
        .setAppliedIndex(furthest.getAppliedIndex())
        .build();
  }

  void lost(int node) {
    nodes.get(node).introduced = false;
    nodes.get(node).aliveNanos = LONG_AGO;
    nodes.get(node).rejected = false;
    countTerms();
    if (node == primary()) {
      primary = null;
    }
    if (node == backup()) {
      backup = null;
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

  /** A far host allows its next parent the time that this one has needed. */
  void answered(long tookNanos) {
    unansweredNodes = 0;
    unansweredSinceNanos = NEVER;
    timeoutNanos = Math.clamp(tookNanos * 3 / 2, FIRST_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }

  void setLease(boolean isLate, long leftNanos) {
    pressed = isLate;
    leaseLeftNanos = leftNanos;
  }

  /** Whether it relies on a log node, and its feeders trail that. */
  boolean outrunsFeeders(long nowNanos) {
    return primary != null
        && !isFeeder(primary.number)
        && nodes.subList(0, feeders).stream()
            .noneMatch(feeder -> feeder.inTouch(nowNanos) && feeder.caughtUp);
  }

  /** Picks the primary; true if it is another one now. */
  boolean choose(long nowNanos, long position) {
    return choose(nowNanos, position, LAG_NANOS, expectsFeeder ? TRAILING_NANOS : 0, 0);
  }

  /** A feeder knows its node's position only from heartbeats, and one of those may be late. */
  void chooseForFeeder(long nowNanos) {
    choose(
        nowNanos,
        primaryState().getPosition(),
        LAG_NANOS + AgentLinkTimings.silentAfterNanos(false),
        TRAILING_NANOS,
        FEEDERS_RETURN_NANOS);
  }

  private boolean choose(
      long nowNanos, long position, long lagNanos, long trailingNanos, long returnNanos) {
    excuseOwnPause(nowNanos);
    if (position >= target) {
      trailingSinceNanos = nowNanos - targetSeenNanos > lagNanos ? trailingSinceNanos : NEVER;
      noteTarget(nowNanos);
    }
    boolean lags = hasTrailedTooLong(nowNanos, lagNanos, trailingNanos);
    Node current = primary;
    boolean failing = current == null || isFailing(current, nowNanos, position, lags);
    if (current != null && !failing && (loadingTable || !isMisplaced(current, nowNanos))) {
      return false;
    }
    Node best = bestOther(failing, nowNanos);
    if (best == null || !(failing || isTimeToJoin(best, nowNanos))) {
      return false;
    }
    if (current != null && failing && isRecovering(current, nowNanos)) {
      current.avoidUntilNanos = Math.max(current.avoidUntilNanos, nowNanos + RECOVERY_NANOS);
    } else if (current != null && failing) {
      current.backOff(stagger.within(returnNanos), nowNanos);
    }
    if (nowNanos - unansweredSinceNanos > timeoutNanos && ++unansweredNodes >= nodes.size()) {
      // No node has answered in time, so the network may just be slow.
      timeoutNanos = Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS);
    }
    relieved = !failing && best.equals(backup) ? current : null;
    primary = best;
    expectsFeeder = isFeeder(best.number);
    backup = best.equals(backup) ? null : backup;
    chosenNanos = nowNanos;
    unansweredSinceNanos = NEVER;
    trailingSinceNanos = NEVER;
    fed(nowNanos, false);
    noteTarget(nowNanos);
    return true;
  }

  private boolean hasTrailedTooLong(long nowNanos, long lagNanos, long trailingNanos) {
    long behindNanos = nowNanos - targetSeenNanos;
    // If the parent has had the target all along, the delay is the host's own, or a catch-up's.
    if (behindNanos > lagNanos && primaryState().getPosition() < target) {
      trailingSinceNanos = Math.min(trailingSinceNanos, nowNanos);
    }
    if (behindNanos <= lagNanos || trailingSinceNanos == NEVER) {
      return false;
    }
    return nowNanos - trailingSinceNanos >= stagger.within(trailingNanos)
        || (feeders > 0
            && leaseLeftNanos < GRAVE_LEASE_LEFT_NANOS - stagger.within(GRAVE_SPREAD_NANOS))
        || behindNanos > GRAVE_LAG_NANOS + stagger.within(GRAVE_SPREAD_NANOS);
  }

  /** Picks the backup, if some node should be that; true if it is another one now. */
  boolean chooseBackup(long nowNanos) {
    Node before = backup;
    // In an election no node is in touch, and what they advise means nothing.
    if (before != null
        && before.speaks(nowNanos)
        && (!before.state.getInTouch() || suitsAsBackup(before, nowNanos))) {
      return false;
    }
    for (Node node : nodes) {
      if (node.inTouch(nowNanos)
          && nowNanos >= node.busyUntilNanos
          && suitsAsBackup(node, nowNanos)) {
        backup = node;
        relieved = null;
        return true;
      }
    }
    if (backup == null && relieved != null && relieved.inTouch(nowNanos)) {
      // The nodes' advice does not change at one moment, and a stall may come in between.
      backup = relieved;
    }
    relieved = null;
    return !Objects.equals(backup, before);
  }

  private boolean suitsAsBackup(Node node, long nowNanos) {
    if (primary == null || node.equals(primary) || !node.caughtUp) {
      return false;
    }
    return feeders > 0
        ? node.equals(firstFeederInTouch(primary, nowNanos))
        : node.state.getBackup() || node.state.getPreferred();
  }

  private @Nullable Node firstFeederInTouch(@Nullable Node except, long nowNanos) {
    for (Node node : nodes.subList(0, feeders)) {
      if (!node.equals(except) && node.inTouch(nowNanos)) {
        return node;
      }
    }
    return null;
  }

  private boolean isPreferred(Node node, long nowNanos) {
    // A feeder that was once asked to avoid the site's only node brings the feed from afar.
    for (Node feeder : nodes.subList(0, feeders)) {
      if (feeder.state.getPreferred() && feeder.inTouch(nowNanos)) {
        return node.equals(feeder);
      }
    }
    Node first = firstFeederInTouch(null, nowNanos);
    return first == null ? node.state.getPreferred() : node.equals(first);
  }

  private boolean isMisplaced(Node node, long nowNanos) {
    return node.state.getInTouch() && !isPreferred(node, nowNanos);
  }

  private boolean isTimeToJoin(Node node, long nowNanos) {
    long fromNanos = Math.max(chosenNanos + SETTLE_NANOS, node.changedNanos);
    return isPreferred(node, nowNanos)
        && node.caughtUp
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

  /** Whether it says itself that it lacks the leader, or is catching up after having done so. */
  private boolean isRecovering(Node node, long nowNanos) {
    return node.speaks(nowNanos)
        && (!node.state.getInTouch()
            || node.state.getTerm() < newestTerm
            || (node.state.getPosition() < target
                && nowNanos - node.changedNanos < BACK_OFF_NANOS));
  }

  private boolean isFailing(Node node, long nowNanos, long position, boolean lags) {
    boolean stalled =
        nowNanos - Math.max(progressNanos, targetSeenNanos) > AgentLinkTimings.STALL_NANOS;
    if (loadingTable) {
      return nowNanos - progressNanos > AgentLinkTimings.STALL_NANOS;
    }
    return !node.speaks(nowNanos)
        || (node.state.getInTouch()
            ? hasMissedAnElection(node, nowNanos)
            : isLeftOut(node, nowNanos))
        || (position < target && (stalled || (lags && hasUntriedOther(nowNanos))))
        || nowNanos - unansweredSinceNanos > timeoutNanos + excuseNanos(nowNanos);
  }

  /** When all are slow, going to and fro among them would only add to their work. */
  private boolean hasUntriedOther(long nowNanos) {
    Node next = bestOther(true, nowNanos);
    return next != null && nowNanos >= next.avoidUntilNanos;
  }

  /**
   * A leader that has been paused never says that it has lost the lead. Only a move to a later term
   * helps.
   */
  private boolean hasMissedAnElection(Node node, long nowNanos) {
    boolean mayYetTell =
        nowNanos - newestTermNanos <= NEWS_NANOS && nowNanos - node.heardNanos < DEPOSED_NANOS;
    if (node.state.getTerm() >= newestTerm || mayYetTell) {
      return false;
    }
    Node next = bestOther(true, nowNanos);
    return next != null && next.state.getTerm() > node.state.getTerm();
  }

  /** Whether others have a leader that this node lacks, and are not just late to miss theirs. */
  private boolean isLeftOut(Node node, long nowNanos) {
    return nodes.stream()
        .filter(other -> other.inTouch(nowNanos))
        .anyMatch(other ->
            other.state.getTerm() > node.state.getTerm()
                || nowNanos - Math.max(node.changedNanos, other.changedNanos) > ELECTION_NANOS);
  }

  private boolean haveFeedersFallenSilent(long nowNanos) {
    return nodes.subList(0, feeders).stream()
        .noneMatch(
            feeder -> nowNanos - feeder.aliveNanos < AgentLinkTimings.silentAfterNanos(false));
  }

  private boolean isBackupAhead(long nowNanos) {
    return backup != null
        && backup.inTouch(nowNanos)
        && backup.state.getPosition() > primaryState().getPosition()
        && nodes.stream()
            .filter(node -> !isFeeder(node.number) && node.inTouch(nowNanos))
            .allMatch(
                node -> node.state.getPosition() <= requireNonNull(backup).state.getPosition());
  }

  private @Nullable Node bestOther(boolean failing, long nowNanos) {
    // If the agent itself is cut off, trying the other nodes would back off from them all.
    boolean maybeCutOff = primary != null && !primary.speaks(nowNanos);
    // But once its feeders have all stopped, a lease cannot wait for an idle link's next heartbeat.
    boolean triesTheLog = expectsFeeder && haveFeedersFallenSilent(nowNanos);
    // The news of an election may come by that link first, and must not bring the fleet to the log.
    boolean keepsToFeeders = expectsFeeder && !triesTheLog && !pressed && leaseLeftNanos > 0;
    // Feeders are most often slow together, unless the backup shows otherwise.
    boolean prefersTheLog = failing && pressed && !isBackupAhead(nowNanos);
    return nodes.stream()
        .filter(node -> node.number != primary() && (!keepsToFeeders || isFeeder(node.number)))
        .filter(node ->
            !maybeCutOff || node.spokeLately(nowNanos) || (triesTheLog && !isFeeder(node.number)))
        .filter(node -> node.inTouch(nowNanos) && nowNanos >= node.busyUntilNanos)
        .max(
            // Among avoided nodes, the one whose back-off ends first, so that all are tried in
            // turn.
            Comparator.<Node>comparingLong(node -> -Math.max(nowNanos, node.avoidUntilNanos))
                .thenComparingLong(node -> node.state.getTerm())
                .thenComparing(node -> prefersTheLog && !isFeeder(node.number))
                .thenComparing(node -> failing && node.equals(backup))
                .thenComparing(node -> isPreferred(node, nowNanos))
                .thenComparing(node -> isFeeder(node.number))
                .thenComparingLong(node -> node.state.getPosition()))
        .orElse(null);
  }
}
