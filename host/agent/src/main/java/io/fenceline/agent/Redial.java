package io.fenceline.agent;

import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.AgentLinkTimings;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * When to give a connection up, and when to try another. In a silent cut-off, TCP's own retries
 * soon come a minute apart, so a cut-off agent keeps starting afresh. It dials one node at a time,
 * and the others only slowly once one has answered, so that a fleet's return costs the log about
 * one handshake an agent.
 *
 * <p>An agent with feeders dials the log's nodes only while no feeder serves it in time, to keep
 * one link ready for that, or to renew its credential. In an election no feeder serves the whole
 * fleet, whose handshakes would cause the next election. So while any of its feeders answers, it
 * dials the log at random times, which are further apart in a larger fleet. Meanwhile it knocks at
 * the nodes, and at once dials one that has a leader and room for it.
 *
 * <p>Late leases too may be the log's fault, and then reach the whole fleet at once. So only a host
 * whose feeders have stopped serving knocks at once. The others take their turns.
 */
final class Redial {
  private static final long MILLIS = 1_000_000;

  private static final long CUT_OFF_GAP_NANOS = 240 * MILLIS;
  private static final long HANDSHAKE_NANOS = 360 * MILLIS;
  private static final long SERVED_GAP_NANOS = 1_500 * MILLIS;

  /** An attempt that has had no byte back is replaced after this long. */
  private static final long SHORT_TIMEOUT_NANOS = 200 * MILLIS;

  /** One attempt at a time waits this long, for a slow network; so does any that has had a byte. */
  private static final long LONG_TIMEOUT_NANOS = 5_000 * MILLIS;

  /**
   * While another parent serves, a silent one is kept for this long. It is most often just slow,
   * and a handshake from each of its hosts would slow it further.
   */
  private static final long SERVED_HANG_UP_NANOS = 10_000 * MILLIS;

  /** A longer gap between calls was this process's own pause, and says nothing about a node. */
  private static final long OWN_PAUSE_NANOS = 500 * MILLIS;

  /** How long links to the log's nodes outlast their need. The agent has left them by then. */
  private static final long VISIT_NANOS = 5_000 * MILLIS;

  /** An election is over by then. */
  private static final long FALLBACK_AFTER_NANOS = 500 * MILLIS;

  /** With a hundred hosts to a feeder, the whole fleet makes at most 1,000 attempts a second. */
  private static final long FALLBACK_SPREAD_PER_FEEDER_NANOS = 200 * MILLIS;

  /**
   * After its last feeder has gone, a host makes this many attempts on the log before any other.
   */
  private static final int LOG_ATTEMPTS_FIRST = 2;

  /** A parent, and a spare. */
  private static final int FALLBACK_LINKS = 2;

  /** Two heartbeats, and some slack. */
  private static final long FEEDER_STALLED_NANOS = 600 * MILLIS;

  private static final long KNOCK_GAP_NANOS = 200 * MILLIS;

  /** With a hundred hosts to a feeder, 2,000 a second knock if all their leases are late. */
  private static final long LATE_SPREAD_PER_FEEDER_NANOS = 50 * MILLIS;

  /** And 200 a second if they are in no hurry. */
  private static final long SOMETIME_SPREAD_PER_FEEDER_NANOS = 500 * MILLIS;

  /** A host that has gone unserved for a whole lease has nothing to lose by waiting. */
  private static final long OUTAGE_NANOS = LeaseTerms.DEFAULT.leaseNanos();

  /** After an outage, feeders are back this soon after the log is. */
  private static final long FEEDERS_RETURN_NANOS = 500 * MILLIS;

  /** Only a node that is nearer than this can be found by a probe. */
  private static final long PROBE_GAP_NANOS = 80 * MILLIS;

  /** Nodes of one site answer their probes within this long of each other. */
  private static final long HOME_HEAD_START_NANOS = 15 * MILLIS;

  private static final int NONE = -1;

  /** One node lets in the hosts of so many feeders within a second, so they need not queue. */
  private static final int FEEDERS_OF_A_SMALL_FLEET = 5;

  /**
   * The hosts of more feeders than a small fleet's cannot all shake hands within what is left of
   * their leases, so each keeps a link to one node ready. Beyond this many, the log could not feed
   * them all at once, and idle links would cost it too much.
   */
  private static final int MOST_FEEDERS_WITH_READY_LINKS = 32;

  /** A host that is in no hurry then leaves the queues, and takes a new turn. */
  private static final long SOMETIME_KNOCK_NANOS = 2_000 * MILLIS;

  /** An election is over by then. The wait doubles while no node has the majority. */
  private static final long FIRST_STAY_NANOS = 750 * MILLIS;

  private static final long LONGEST_STAY_NANOS = 6_000 * MILLIS;

  /** Opens and closes connections. Either call may report {@link #ended} before it returns. */
  interface Dialler {
    void dial(int node);

    /**
     * Queues at the node, unless it does already. May lead to {@link #reached} and then {@link
     * #welcomed} later.
     */
    void knock(int node);

    /** The same, at the address where the node was last found, if it ever was. */
    void probe(int node);

    /** Leaves every queue. */
    void stopKnocking();

    void hangUp(int node);
  }

  /** A reason to dial the log, which counts once it has lasted for this host's own wait. */
  private static final class Wish {
    private final long waitNanos;
    private long sinceNanos;
    boolean isHeld;

    Wish(long waitNanos) {
      this.waitNanos = waitNanos;
    }

    boolean isRipe(boolean afresh, long nowNanos) {
      sinceNanos = isHeld && !afresh ? sinceNanos : nowNanos;
      return isHeld && nowNanos - sinceNanos >= waitNanos;
    }

    boolean hasBeenRipeFor(long nanos, long nowNanos) {
      return nowNanos - sinceNanos - waitNanos > nanos;
    }
  }

  private enum Phase {
    IDLE,
    SHORT_DIAL,
    LONG_DIAL,
    ANSWERING,
    UP
  }

  private final Dialler dialler;
  private final RandomGenerator random;
  private final Phase[] phases;
  private final long[] sinceNanos;
  private final boolean[] noQuorum;

  /** The attempts that were made only to find any node at all. */
  private final boolean[] probes;

  /** If such an attempt is refused, one more is made at once, without waiting for the gap. */
  private final boolean[] searching;

  private final int feeders;
  private final long fallbackSpreadNanos;
  private final boolean smallFleet;
  private final boolean keepsLinkReady;

  /** Where it begins among the log's nodes, so that a fleet spreads evenly. */
  private final int ownLogNode;

  private final Wish forLateness;
  private final Wish forSometime;
  private boolean feedersFallShort;
  private boolean hurriesBack;

  /**
   * Whether the latest probes have reached no node so far, and whether those before them did not.
   */
  private boolean probesUnanswered;

  private boolean wasCutOff;
  private int home = NONE;

  /** Whether a knock has found the way to the log open since a feeder last served. */
  private boolean logIsReachable;

  /** The node that it found first after an outage, and when. It waits a little for a better way. */
  private int welcomedBy = NONE;

  private long welcomedNanos;
  private long strandedNanos;
  private long stayNanos = FIRST_STAY_NANOS;
  private long fallbackAtNanos;
  private long fedNanos;
  private long knockedNanos;
  private boolean visiting;
  private long visitedNanos;
  private long unservedNanos;

  /** When its feeders last failed to serve it in time. */
  private long lateNanos;

  private boolean failedEarly;
  private boolean started;
  private int turn;
  private int knocks;
  private boolean knocking;
  private int logAttemptsFirst;
  private long tendedNanos;
  private long gapFromNanos;
  private double jitter = 1;

  /** The first few nodes may be feeders, which are this agent's share of the fleet's. */
  Redial(int nodes, int feeders, int fleetFeeders, Dialler dialler, RandomGenerator random) {
    fallbackSpreadNanos = fleetFeeders * FALLBACK_SPREAD_PER_FEEDER_NANOS;
    smallFleet = fleetFeeders <= FEEDERS_OF_A_SMALL_FLEET;
    keepsLinkReady = !smallFleet && fleetFeeders <= MOST_FEEDERS_WITH_READY_LINKS;
    this.feeders = feeders;
    this.dialler = dialler;
    this.random = random;
    phases = new Phase[nodes];
    sinceNanos = new long[nodes];
    noQuorum = new boolean[nodes];
    probes = new boolean[nodes];
    searching = new boolean[nodes];
    Arrays.fill(phases, Phase.IDLE);
    turn = random.nextInt(nodes);
    ownLogNode = random.nextInt(Math.max(1, nodes - feeders));
    double place = smallFleet ? 0 : fleetFeeders * random.nextDouble();
    forLateness = new Wish((long) (place * LATE_SPREAD_PER_FEEDER_NANOS));
    forSometime = new Wish((long) (place * SOMETIME_SPREAD_PER_FEEDER_NANOS));
    forSometime.isHeld = keepsLinkReady;
  }

  /** Some bytes have arrived, such as part of a handshake or of a long message. */
  void gotBytes(int node, long nowNanos) {
    if (isUnanswered(node)) {
      phases[node] = Phase.ANSWERING;
      // A second handshake would only slow a log that the whole fleet is returning to.
      gapFromNanos = nowNanos + HANDSHAKE_NANOS;
      for (int other = 0; other < phases.length; other++) {
        if (isUnanswered(other) && probes[other]) {
          hangUp(other);
        }
      }
    }
    sinceNanos[node] = nowNanos;
  }

  void heard(int node, long nowNanos) {
    gotBytes(node, nowNanos);
    phases[node] = Phase.UP;
  }

  /** A node without the majority is no reason to stop looking for one that has it. */
  void toldInTouch(int node, boolean inTouch) {
    noQuorum[node] = !inTouch;
    failedEarly |= !inTouch && searching[node];
    searching[node] = false;
  }

  /**
   * Heartbeats do not show that leases come through a feeder in time, so the agent says that.
   *
   * @param sometime a link to the log would be of use, but no lease depends on it yet
   */
  void setFeedersFallShort(boolean now, boolean sometime) {
    forLateness.isHeld = now;
    forSometime.isHeld = sometime || keepsLinkReady;
  }

  /**
   * For a feeder, whose hosts all wait for it, and of which there are few. While it has no link it
   * probes every node, and so dials the nearest one as soon as a cut-off ends.
   */
  void hurryBack() {
    hurriesBack = true;
  }

  /** A node's machine has accepted a knock or a probe. */
  void reached(int node, long nowNanos) {
    logIsReachable = true;
    probesUnanswered = false;
    if (!wasCutOff || hasAnswer()) {
      return;
    }
    if (home == NONE || node == home) {
      returnTo(node, nowNanos);
    } else if (welcomedBy == NONE) {
      welcomedBy = node;
      welcomedNanos = nowNanos;
    }
  }

  /** This node advises a feeder to use it. Else a site's feeders would all return to one node. */
  void toldPreferred(int node) {
    home = node;
  }

  /** An attempt from before this moment would wait for TCP's next retry. */
  private void returnTo(int node, long nowNanos) {
    wasCutOff = false;
    enter(node, nowNanos);
  }

  private void probeIfCutOff(long nowNanos) {
    if (hasAnswer()) {
      probesUnanswered = false;
      wasCutOff = false;
      welcomedBy = NONE;
      stopKnocking();
    } else if (welcomedBy != NONE) {
      if (nowNanos - welcomedNanos >= HOME_HEAD_START_NANOS) {
        returnTo(welcomedBy, nowNanos);
      }
    } else if (!knocking || nowNanos - knockedNanos >= PROBE_GAP_NANOS) {
      stopKnocking();
      wasCutOff = probesUnanswered;
      probesUnanswered = true;
      knocking = true;
      knockedNanos = nowNanos;
      IntStream.range(0, phases.length).forEach(dialler::probe);
    }
  }

  private boolean hasAnswer() {
    return any(Phase.UP) || any(Phase.ANSWERING);
  }

  /** An attempt that ends by itself was refused: the network is there, and that node is not. */
  void ended(int node) {
    failedEarly |= searching[node] && isUnanswered(node);
    searching[node] = false;
    boolean wasFeeder = node < feeders && phases[node] == Phase.UP && !noQuorum[node];
    phases[node] = Phase.IDLE;
    if (wasFeeder && !isServed()) {
      logAttemptsFirst = Math.min(LOG_ATTEMPTS_FIRST, phases.length - feeders);
    }
  }

  /** A log node has answered a knock. */
  void welcomed(int node, long nowNanos) {
    if (!needsLogNode(nowNanos) || !isDue(node, nowNanos)) {
      return;
    }
    if (nowNanos - fedNanos > OUTAGE_NANOS && anyFeederLacksTheLog()) {
      stopKnocking();
      welcomedBy = node;
      welcomedNanos = nowNanos;
    } else {
      enter(node, nowNanos);
    }
  }

  private void enter(int node, long nowNanos) {
    unservedNanos = nowNanos;
    welcomedBy = NONE;
    stopKnocking();
    postponeFallback(nowNanos);
    hangUp(node);
    probes[node] = false;
    dial(node, Phase.LONG_DIAL, nowNanos);
  }

  private boolean anyFeederLacksTheLog() {
    return IntStream.range(0, feeders).anyMatch(node -> phases[node] == Phase.UP && noQuorum[node]);
  }

  private void knockIfUnserved(boolean afresh, long nowNanos) {
    if (afresh) {
      fedNanos = nowNanos;
      knockedNanos = nowNanos;
    }
    for (int feeder = 0; feeder < feeders; feeder++) {
      if (phases[feeder] == Phase.UP && !noQuorum[feeder] && sinceNanos[feeder] - fedNanos > 0) {
        fedNanos = sinceNanos[feeder];
        logIsReachable = false;
      }
    }
    if (!needsLogNode(nowNanos)) {
      welcomedBy = NONE;
      stopKnocking();
    } else if (welcomedBy != NONE) {
      if (nowNanos - welcomedNanos >= FEEDERS_RETURN_NANOS) {
        enter(welcomedBy, nowNanos);
      }
    } else if (nowNanos - knockedNanos >= KNOCK_GAP_NANOS) {
      int node = feeders + Math.floorMod(ownLogNode + knocks++, phases.length - feeders);
      // A knock costs two round trips, which a far host's lease cannot spare.
      if (smallFleet && !knocking && areFeedersStalled(nowNanos)) {
        welcomed(node, nowNanos);
      } else {
        dialler.knock(node);
      }
      knocking = true;
      knockedNanos = nowNanos;
    }
  }

  /** Whether they have fallen silent, where an election would have them say so. */
  private boolean areFeedersStalled(long nowNanos) {
    return nowNanos - fedNanos > FEEDER_STALLED_NANOS
        && IntStream.range(0, feeders).anyMatch(node -> phases[node] == Phase.UP)
        && !anyFeederLacksTheLog()
        && IntStream.range(feeders, phases.length).allMatch(node -> phases[node] == Phase.IDLE);
  }

  /**
   * A log has three nodes at least, unless it is a trial. With fewer addresses, one may be a
   * balancer's, and lead to a node with the majority if it is dialled again.
   */
  private void leaveIfStranded(long nowNanos) {
    List<Integer> stranded =
        IntStream.range(feeders, phases.length)
            .filter(node -> phases[node] == Phase.UP && noQuorum[node])
            .boxed()
            .toList();
    if (isServed() || stranded.isEmpty()) {
      strandedNanos = nowNanos;
      stayNanos = isServed() ? FIRST_STAY_NANOS : stayNanos;
    } else if (nowNanos - strandedNanos > jitter * stayNanos) {
      stayNanos = Math.min(2 * stayNanos, LONGEST_STAY_NANOS);
      stranded.forEach(this::hangUp);
      failedEarly = true;
    }
  }

  private void stopKnocking() {
    if (knocking) {
      knocking = false;
      dialler.stopKnocking();
    }
  }

  private boolean needsLogNode(long nowNanos) {
    return feeders > 0
        && (feedersFallShort || nowNanos - fedNanos > FEEDER_STALLED_NANOS)
        && IntStream.range(feeders, phases.length).noneMatch(node -> isPromising(node, nowNanos));
  }

  private boolean isPromising(int node, long nowNanos) {
    return switch (phases[node]) {
      case IDLE -> false;
      case SHORT_DIAL, LONG_DIAL -> nowNanos - sinceNanos[node] < HANDSHAKE_NANOS;
      case ANSWERING -> true;
      case UP -> serves(node);
    };
  }

  void visitLogNodes(long nowNanos) {
    visiting = true;
    visitedNanos = nowNanos;
  }

  void tend(long nowNanos) {
    boolean paused = nowNanos - tendedNanos > OWN_PAUSE_NANOS;
    if (paused) {
      Arrays.fill(sinceNanos, nowNanos);
    }
    tendedNanos = nowNanos;
    boolean isLate = forLateness.isRipe(!started, nowNanos);
    // When a node goes, all its hosts lose their links together. So each waits its turn again.
    boolean takesNewTurn =
        !started
            || !isServedBy(feeders)
            || IntStream.range(feeders, phases.length).anyMatch(this::serves)
            || forSometime.hasBeenRipeFor(SOMETIME_KNOCK_NANOS, nowNanos);
    feedersFallShort = forSometime.isRipe(takesNewTurn, nowNanos) || isLate;
    visiting &= nowNanos - visitedNanos < VISIT_NANOS;
    lateNanos = started && isServedBy(feeders) && !forLateness.isHeld ? lateNanos : nowNanos;
    boolean wishes = forLateness.isHeld || forSometime.isHeld;
    unservedNanos = started && isServedBy(feeders) && !wishes ? unservedNanos : nowNanos;
    if (!started || isServedBy(feeders)) {
      postponeFallback(nowNanos);
    }
    long silenceNanos =
        isServed() || isQueuing(nowNanos) ? SERVED_HANG_UP_NANOS : AgentLinkTimings.HANG_UP_NANOS;
    for (int node = 0; node < phases.length; node++) {
      if (!isWanted(node) && nowNanos - unservedNanos > VISIT_NANOS && phases[node] != Phase.IDLE) {
        hangUp(node);
      } else if (!started && (feeders == 0 || node < feeders)) {
        dial(node, Phase.LONG_DIAL, nowNanos);
      } else if (phases[node] == Phase.UP && nowNanos - sinceNanos[node] > silenceNanos) {
        hangUp(node);
      }
    }
    if (phases.length - feeders < 3) {
      leaveIfStranded(nowNanos);
    }
    if (feeders > 0 && !visiting && nowNanos - lateNanos > VISIT_NANOS) {
      keepOneLinkToTheLog();
    }
    if (hurriesBack) {
      probeIfCutOff(nowNanos);
    } else {
      knockIfUnserved(!started || paused, nowNanos);
    }
    started = true;
    boolean early = failedEarly;
    failedEarly = false;
    // Feeders that are up and cut off will return sooner than a fleet's own handshakes could.
    boolean calm =
        isServed() || IntStream.range(0, feeders).anyMatch(node -> phases[node] == Phase.UP);
    if (nowNanos - gapFromNanos >= jitter * (calm ? SERVED_GAP_NANOS : CUT_OFF_GAP_NANOS)) {
      dialNext(nowNanos, true);
    } else if (early && !calm) {
      dialNext(nowNanos, false);
    }
  }

  /**
   * Whether its feeders have stopped while the way to the log is open. It is then not cut off, and
   * starting afresh would only have the whole fleet pass the nodes' queues by.
   */
  private boolean isQueuing(long nowNanos) {
    return feeders > 0
        && logIsReachable
        && nowNanos - fedNanos < LONG_TIMEOUT_NANOS
        && IntStream.range(feeders, phases.length).noneMatch(node -> phases[node] == Phase.UP);
  }

  private void keepOneLinkToTheLog() {
    boolean hasOne = false;
    for (int i = 0; i < phases.length - feeders; i++) {
      int node = feeders + (ownLogNode + i) % (phases.length - feeders);
      if (hasOne && phases[node] == Phase.UP) {
        hangUp(node);
      }
      hasOne |= serves(node);
    }
  }

  private void dialNext(long nowNanos, boolean inTurn) {
    boolean logFirst =
        logAttemptsFirst > 0
            && !isServed()
            && IntStream.range(feeders, phases.length).anyMatch(node -> mayDial(node, nowNanos));
    for (int i = 0; i < phases.length; i++) {
      int node = (turn + i) % phases.length;
      if (mayDial(node, nowNanos) && (node >= feeders || !logFirst)) {
        if (node >= feeders) {
          logAttemptsFirst--;
          postponeFallback(nowNanos);
        }
        boolean wasLong = phases[node] == Phase.LONG_DIAL;
        turn = node + 1;
        hangUp(node);
        searching[node] = inTurn && !isServed();
        // With fewer than three nodes, an attempt with the long timeout would leave too few to try.
        boolean waitLong =
            phases.length >= 3 ? !wasLong && !any(Phase.LONG_DIAL) : random.nextInt(16) == 0;
        probes[node] = !any(Phase.UP);
        dial(node, waitLong || any(Phase.UP) ? Phase.LONG_DIAL : Phase.SHORT_DIAL, nowNanos);
        return;
      }
    }
  }

  private boolean mayDial(int node, long nowNanos) {
    return isWanted(node)
        && isDue(node, nowNanos)
        && !mustWaitForFeeders(node, nowNanos)
        && !hasEnoughLogNodes(node);
  }

  /** Further links would cost handshakes just when the log has to feed the fleet by itself. */
  private boolean hasEnoughLogNodes(int node) {
    return feeders > 0
        && node >= feeders
        && !visiting
        && IntStream.range(feeders, phases.length).filter(this::serves).count() >= FALLBACK_LINKS;
  }

  /** A feeder that answers and does not serve means that the log is in trouble. */
  private boolean mustWaitForFeeders(int node, long nowNanos) {
    return node >= feeders
        && !visiting
        && nowNanos - fallbackAtNanos < 0
        && IntStream.range(0, feeders)
            .anyMatch(each -> phases[each] == Phase.UP || phases[each] == Phase.ANSWERING);
  }

  private void postponeFallback(long nowNanos) {
    fallbackAtNanos = nowNanos + FALLBACK_AFTER_NANOS + random.nextLong(fallbackSpreadNanos + 1);
  }

  private void hangUp(int node) {
    searching[node] = false;
    dialler.hangUp(node);
  }

  private boolean isDue(int node, long nowNanos) {
    long age = nowNanos - sinceNanos[node];
    return switch (phases[node]) {
      case IDLE -> true;
      case SHORT_DIAL -> age > SHORT_TIMEOUT_NANOS;
      case LONG_DIAL, ANSWERING -> age > LONG_TIMEOUT_NANOS;
      case UP -> false;
    };
  }

  private void dial(int node, Phase phase, long nowNanos) {
    phases[node] = phase;
    sinceNanos[node] = nowNanos;
    gapFromNanos = nowNanos;
    jitter = random.nextDouble(0.7, 1.3);
    dialler.dial(node);
  }

  private boolean isUnanswered(int node) {
    return phases[node] == Phase.SHORT_DIAL || phases[node] == Phase.LONG_DIAL;
  }

  private boolean isServed() {
    return isServedBy(phases.length);
  }

  private boolean isServedBy(int first) {
    for (int node = 0; node < first; node++) {
      if (serves(node)) {
        return true;
      }
    }
    return false;
  }

  private boolean serves(int node) {
    return phases[node] == Phase.UP
        && !noQuorum[node]
        && tendedNanos - sinceNanos[node] <= AgentLinkTimings.HANG_UP_NANOS;
  }

  private boolean isWanted(int node) {
    return node < feeders || visiting || !isServedBy(feeders);
  }

  private boolean any(Phase phase) {
    return Arrays.asList(phases).contains(phase);
  }
}
