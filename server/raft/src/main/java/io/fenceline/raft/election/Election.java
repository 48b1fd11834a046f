package io.fenceline.raft.election;

import static com.google.common.base.Verify.verify;

import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.PeerTimings;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this node campaigns, and whether it supports another's campaign.
 *
 * <p><b>The problem.</b> Nothing commits between a leader's failure and the end of the next
 * election. Raft's usual remedy for split votes is a random timeout, which must be several times
 * the time that an election takes. It may also wake a node whose log is too short to win. And a
 * timeout that is short enough for a quick failover deposes a sound leader when the network slows.
 *
 * <p><b>The algorithm</b> is Raft's election with a pre-vote (Ongaro's thesis, section 9.6), with
 * ranked turns in place of random timeouts, as in Redis Cluster's election of a replica. Followers
 * that stop hearing their leader ask each other where their logs end. Each sorts the answers in the
 * same way, those that can win first, and waits one turn for each node that is before it. So the
 * first campaign usually succeeds. Each election that fails doubles the waits, for slow disks.
 *
 * <p><b>Invariants,</b> which each step checks:
 *
 * <ol>
 *   <li>A node that leads, or whose start gate is shut, is {@link State#SETTLED}.
 *   <li>A node campaigns, or grants pre-votes, only if it has no leader or has given its leader up.
 *   <li>The term never falls.
 * </ol>
 *
 * <p>None of this bears on safety, which rests on the Raft library's rules for votes. The class has
 * no thread, socket or timer, so that a seeded test can run it.
 */
public final class Election {
  public static final int PERIOD_MILLIS = 5;
  public static final int LONGEST_VOTE_MILLIS = 3_840;
  private static final int QUICK_VOTE_MILLIS = 120;

  /** A node's first election runs cold code, and one that is given up costs a whole further one. */
  private static final int COLD_VOTE_MILLIS = 240;

  /** Long enough for one node's request for votes to arrive before the next node's turn. */
  private static final int TURN_MILLIS = 80;

  /** Over two heartbeats. Asking from then on has the answers in by the time they are needed. */
  private static final int ASK_AFTER_MILLIS = 100;

  /** How long an answer counts, and the longest wait for one. */
  private static final int ANSWER_MILLIS = 120;

  /** The least wait for a connected node's answer, to which its round trips are added. */
  private static final int QUICK_ANSWER_MILLIS = 20;

  /**
   * Voters may give the leader up a little later than this node, so the first retries come soon.
   */
  private static final int QUICK_RETRY_MILLIS = 10;

  private static final int SLOW_RETRY_MILLIS = 50;

  /** What a later turn adds to a retry, which keeps nodes apart once all are due. */
  private static final int RETRY_TURN_MILLIS = 25;

  /** A longer gap between steps is this node's own delay. */
  private static final int LATE_MILLIS = 4 * PERIOD_MILLIS;

  public enum Role {
    /** The start gate keeps it out of Raft. */
    STARTING,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /**
   * What a node last said of itself, and when.
   *
   * @param fit nothing is known to be wrong with it
   * @param preferred it is at the leading site
   */
  public record Report(
      LogEnd last,
      boolean fit,
      boolean preferred,
      long askedMillis,
      long answeredMillis,
      int roundTripMillis) {}

  /** The node that an election runs on. None of the queries may block. */
  public interface Node {
    Role role();

    long term();

    Membership membership();

    /** From its {@link AdaptiveTimeout}. */
    int extraMillis();

    boolean isConnected(Member other);

    Report own();

    @Nullable Report report(Member other);

    /** Asks every connected member for a new report. */
    void askAll();

    /** Gives up any candidacy, and asks for pre-votes, unless it has left that role by now. */
    void campaign(Role role);
  }

  private enum State {
    /** The node leads, has just heard its leader, or is kept out of Raft by the start gate. */
    SETTLED,
    /** The leader is late, or there is none. The node asks where the others' logs end. */
    POLLING,
    /** An election is due. The node waits for its turn, and then asks for pre-votes repeatedly. */
    CAMPAIGNING
  }

  private final Member self;
  private final Node node;
  private final LongSupplier millis;
  private final FailureDetector detector = new FailureDetector();

  private State state = State.SETTLED;
  private volatile boolean leaderless = true;
  private volatile boolean grantsPreVotes = true;

  /** The node's role, term and extra timeout, as of the last step. */
  private Role role = Role.STARTING;

  private long term;
  private int extraMillis;
  private long steppedMillis;

  /** Until then, an election that began with that role or term is left to finish. */
  private long undisturbedUntilMillis;

  /** When the node last left {@link State#SETTLED}. Only later questions' answers count. */
  private long pollingSinceMillis;

  /** When the node last entered {@link State#CAMPAIGNING}. Turns are counted from then. */
  private long dueSinceMillis;

  private long campaignedMillis;

  public Election(Member self, Node node, LongSupplier millis) {
    this.self = self;
    this.node = node;
    this.millis = millis;
    steppedMillis = millis.getAsLong();
  }

  /** Whether this node knows no leader of its term, or has given that one up. */
  public boolean isLeaderless() {
    return leaderless;
  }

  /** Whether this node is leaderless, and not merely because the whole network has slowed. */
  public boolean grantsPreVotes() {
    return grantsPreVotes;
  }

  /** Any thread calls this for each of a leader's requests. */
  public synchronized void heard(Member leader, long leaderTerm) {
    if (leaderTerm >= node.term() && leaderTerm >= detector.term()) {
      detector.heard(leader, leaderTerm, millis.getAsLong());
      leaderless = false;
      grantsPreVotes = false;
    }
  }

  /** One thread calls this every period. */
  public void step() {
    if (isTimeToCampaign()) {
      node.campaign(role);
    }
  }

  private synchronized boolean isTimeToCampaign() {
    long nowMillis = millis.getAsLong();
    detector.discountOwnPause(Math.max(0, nowMillis - steppedMillis - LATE_MILLIS), nowMillis);
    steppedMillis = nowMillis;
    noteChange(nowMillis);
    judgeLeader(nowMillis);
    boolean campaign =
        switch (state) {
          case SETTLED -> settled(nowMillis);
          case POLLING -> polling(nowMillis);
          case CAMPAIGNING -> campaigning(nowMillis);
        };
    verify(state == State.SETTLED || role == Role.FOLLOWER || role == Role.CANDIDATE);
    verify(leaderless || !(grantsPreVotes || state == State.CAMPAIGNING));
    return campaign;
  }

  private boolean settled(long nowMillis) {
    state = State.SETTLED;
    if (isSettled(nowMillis)) {
      return false;
    }
    pollingSinceMillis = nowMillis;
    return polling(nowMillis);
  }

  private boolean polling(long nowMillis) {
    if (isSettled(nowMillis)) {
      return settled(nowMillis);
    }
    state = State.POLLING;
    if (!isDue(nowMillis)) {
      node.askAll();
      return false;
    }
    dueSinceMillis = nowMillis;
    campaignedMillis = nowMillis - LONGEST_VOTE_MILLIS;
    return campaigning(nowMillis);
  }

  private boolean campaigning(long nowMillis) {
    if (!isDue(nowMillis)) {
      return polling(nowMillis);
    }
    state = State.CAMPAIGNING;
    node.askAll();
    int rank = rank(pollingSinceMillis, nowMillis);
    long inTurnMillis = nowMillis - dueSinceMillis - rank * turnMillis(nowMillis);
    int retryMillis =
        Math.clamp(inTurnMillis / 4, QUICK_RETRY_MILLIS, SLOW_RETRY_MILLIS)
            + rank * RETRY_TURN_MILLIS;
    if (inTurnMillis < 0 || nowMillis - campaignedMillis < retryMillis) {
      return false;
    }
    campaignedMillis = nowMillis;
    return true;
  }

  /**
   * The farthest voter gives the leader up half a round trip late. A pre-vote takes a whole one,
   * and the request for votes another half.
   */
  private long turnMillis(long nowMillis) {
    return TURN_MILLIS + 2L * majorityRoundTripMillis(nowMillis);
  }

  private boolean isSettled(long nowMillis) {
    return role == Role.STARTING
        || (!leaderless && nowMillis - detector.heardMillis() < ASK_AFTER_MILLIS);
  }

  private boolean isDue(long nowMillis) {
    return role != Role.STARTING
        && leaderless
        && (hadLeader() || nowMillis >= undisturbedUntilMillis + extraMillis)
        && !awaitsAnswers(pollingSinceMillis, nowMillis);
  }

  /** Whether a leader has been heard in this term. */
  private boolean hadLeader() {
    return role != Role.CANDIDATE && detector.leader() != null && detector.term() >= term;
  }

  /**
   * When every path slows at once, the leader is overdue before any round trip has shown why. So
   * its silence counts against it only once a majority has answered questions that were sent as its
   * time ran out. On a good network those answers are already there.
   */
  private void judgeLeader(long nowMillis) {
    extraMillis = node.extraMillis();
    if (role == Role.LEADER) {
      detector.heard(self, term, nowMillis);
    }
    if (!hadLeader() || detector.hasDied(this::isConnected, nowMillis)) {
      leaderless = true;
      grantsPreVotes = true;
      return;
    }
    long overdueMillis = detector.overdueAtMillis() + extraMillis;
    leaderless = nowMillis >= overdueMillis;
    // One question is out at a time, so the latest answer is to one of up to two round trips ago.
    grantsPreVotes =
        leaderless
            && majorityAnsweredSince(
                overdueMillis
                    - Math.min(
                        QUICK_ANSWER_MILLIS + 2 * majorityRoundTripMillis(nowMillis),
                        ANSWER_MILLIS));
  }

  private boolean majorityAnsweredSince(long askedMillis) {
    return node.membership()
        .isQuorum(member -> {
          Report report = node.report(member);
          return member.equals(self) || (report != null && report.askedMillis() >= askedMillis);
        });
  }

  private void noteChange(long nowMillis) {
    Role nextRole = node.role();
    long nextTerm = node.term();
    if (nextRole == role && nextTerm == term) {
      return;
    }
    verify(nextTerm >= term, "the term fell from %s to %s", term, nextTerm);
    int doublings = Math.clamp(nextTerm - node.own().last().term() - 1, 0, 10);
    int voteMillis = Math.min(QUICK_VOTE_MILLIS << doublings, LONGEST_VOTE_MILLIS);
    int waitMillis;
    if (role == Role.STARTING) {
      waitMillis = 0;
    } else if (nextRole == Role.CANDIDATE) {
      waitMillis = Math.max(voteMillis, COLD_VOTE_MILLIS) + 2 * majorityRoundTripMillis(nowMillis);
    } else if (role == Role.CANDIDATE && nextTerm == term) {
      // It has given its candidacy up, and goes on asking for pre-votes.
      waitMillis = 0;
    } else {
      waitMillis = Math.max(voteMillis, PeerTimings.LONGEST_LEADER_SILENCE);
    }
    role = nextRole;
    term = nextTerm;
    undisturbedUntilMillis = nowMillis + waitMillis;
    if (state == State.CAMPAIGNING) {
      state = State.POLLING;
    }
  }

  /** Among the nodes that still answer. A candidate may need two, as it confirms its votes. */
  private int majorityRoundTripMillis(long nowMillis) {
    Set<Member> members = node.membership().current();
    return members.stream()
        .map(node::report)
        .filter(Objects::nonNull)
        .filter(report ->
            nowMillis - report.answeredMillis() < PeerTimings.LEADER_SILENCE + extraMillis)
        .mapToInt(Report::roundTripMillis)
        .sorted()
        .limit(members.size() / 2)
        .max()
        .orElse(0);
  }

  private boolean isConnected(Member member) {
    return member.equals(self) || node.isConnected(member);
  }

  /** Whether a node that can be expected to answer has not had the time to yet. */
  private boolean awaitsAnswers(long sinceMillis, long nowMillis) {
    for (Member other : node.membership().all()) {
      if (!other.equals(self) && !other.equals(detector.leader()) && node.isConnected(other)) {
        Report report = node.report(other);
        int usualMillis = QUICK_ANSWER_MILLIS + (report == null ? 0 : 2 * report.roundTripMillis());
        if ((report == null || report.askedMillis() < sinceMillis)
            && nowMillis - sinceMillis < Math.min(usualMillis, ANSWER_MILLIS + extraMillis)) {
          return true;
        }
      }
    }
    return false;
  }

  /** How many nodes go before this one. Those that do not answer are given no turn. */
  private int rank(long sinceMillis, long nowMillis) {
    Membership membership = node.membership();
    Map<Member, Report> reports = new HashMap<>(Map.of(self, node.own()));
    for (Member other : membership.all()) {
      Report report = other.equals(self) ? null : node.report(other);
      if (report != null
          && report.askedMillis() >= sinceMillis
          && nowMillis - report.answeredMillis() < ANSWER_MILLIS + extraMillis) {
        reports.put(other, report);
      }
    }
    record Candidate(Member member, Report report, boolean canWin) {}
    Comparator<Candidate> order =
        Comparator.<Candidate, Boolean>comparing(candidate -> !candidate.canWin())
            .thenComparing(candidate -> !candidate.report().fit())
            .thenComparing(candidate -> !candidate.report().preferred())
            .thenComparing(candidate -> candidate.member().name());
    return reports.entrySet().stream()
        .map(each -> {
          LogEnd last = each.getValue().last();
          boolean canWin =
              membership.isQuorum(voter -> {
                Report report = reports.get(voter);
                return report != null && last.reaches(report.last());
              });
          return new Candidate(each.getKey(), each.getValue(), canWin);
        })
        .sorted(order)
        .map(Candidate::member)
        .toList()
        .indexOf(self);
  }
}
