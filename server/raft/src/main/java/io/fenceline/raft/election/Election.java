package io.fenceline.raft.election;

import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.PeerTimings;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this node campaigns. It has no thread, socket or timer, so that a seeded test can
 * run it, and none of it bears on safety.
 *
 * <p>Nodes that stop hearing their leader first ask each other where their logs end. They then take
 * turns, those that can win first, so the first campaign usually succeeds. Each election that fails
 * doubles the waits, since slow disks need more time.
 */
public final class Election {
  public static final int PERIOD_MILLIS = 5;
  public static final int LONGEST_VOTE_MILLIS = 3_840;
  private static final int QUICK_VOTE_MILLIS = 120;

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
   */
  public record Report(
      LogEnd last, boolean fit, long askedMillis, long answeredMillis, int roundTripMillis) {}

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

  private final Member self;
  private final Node node;
  private final LongSupplier millis;
  private final FailureDetector detector = new FailureDetector();
  private volatile boolean leaderless = true;
  private Role role = Role.STARTING;
  private long term;
  private long steppedMillis;

  /** When the node took its role or its term. */
  private long changedMillis;

  /** How long after that it leaves an election that is under way to finish. */
  private long waitMillis;

  private @Nullable Long askingSinceMillis;
  private @Nullable Long dueSinceMillis;
  private long campaignedMillis;

  public Election(Member self, Node node, LongSupplier millis) {
    this.self = self;
    this.node = node;
    this.millis = millis;
    steppedMillis = millis.getAsLong();
  }

  /** Whether this node has given its leader up, and so may grant pre-votes. */
  public boolean isLeaderless() {
    return leaderless;
  }

  /** Any thread calls this for each of a leader's requests. */
  public synchronized void heard(Member leader, long leaderTerm) {
    if (leaderTerm >= node.term() && leaderTerm >= detector.term()) {
      detector.heard(leader, leaderTerm, millis.getAsLong());
      leaderless = false;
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
    int extraMillis = node.extraMillis();
    if (role == Role.LEADER) {
      detector.heard(self, term, nowMillis);
    }
    boolean led = role != Role.CANDIDATE && detector.leader() != null && detector.term() >= term;
    leaderless = !led || detector.isGone(this::isConnected, extraMillis, nowMillis);
    if (role == Role.STARTING
        || !(leaderless || nowMillis - detector.heardMillis() >= ASK_AFTER_MILLIS)) {
      askingSinceMillis = null;
      dueSinceMillis = null;
      return false;
    }
    node.askAll();
    if (askingSinceMillis == null) {
      askingSinceMillis = nowMillis;
    }
    boolean due = led ? leaderless : nowMillis - changedMillis >= waitMillis + extraMillis;
    if (!due || awaitsAnswers(askingSinceMillis, nowMillis)) {
      dueSinceMillis = null;
      return false;
    }
    if (dueSinceMillis == null) {
      dueSinceMillis = nowMillis;
      campaignedMillis = nowMillis - LONGEST_VOTE_MILLIS;
    }
    int rank = rank(askingSinceMillis, nowMillis);
    long inTurnMillis = nowMillis - dueSinceMillis - rank * (TURN_MILLIS + extraMillis / 2L);
    int retryMillis =
        Math.clamp(inTurnMillis / 4, QUICK_RETRY_MILLIS, SLOW_RETRY_MILLIS)
            + rank * RETRY_TURN_MILLIS;
    if (inTurnMillis < 0 || nowMillis - campaignedMillis < retryMillis) {
      return false;
    }
    campaignedMillis = nowMillis;
    return true;
  }

  private void noteChange(long nowMillis) {
    Role nextRole = node.role();
    long nextTerm = node.term();
    if (nextRole == role && nextTerm == term) {
      return;
    }
    int doublings = Math.clamp(nextTerm - node.own().last().term() - 1, 0, 10);
    int voteMillis = Math.min(QUICK_VOTE_MILLIS << doublings, LONGEST_VOTE_MILLIS);
    if (role == Role.STARTING) {
      waitMillis = 0;
    } else if (nextRole == Role.CANDIDATE) {
      waitMillis = voteMillis;
    } else if (role == Role.CANDIDATE && nextTerm == term) {
      // It has given its candidacy up, and goes on asking for pre-votes.
      waitMillis = 0;
    } else {
      waitMillis = Math.max(voteMillis, PeerTimings.LONGEST_LEADER_SILENCE);
    }
    role = nextRole;
    term = nextTerm;
    changedMillis = nowMillis;
    dueSinceMillis = null;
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
            && nowMillis - sinceMillis
                < Math.min(usualMillis, ANSWER_MILLIS + node.extraMillis())) {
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
          && nowMillis - report.answeredMillis() < ANSWER_MILLIS + node.extraMillis()) {
        reports.put(other, report);
      }
    }
    record Candidate(Member member, Report report, boolean canWin) {}
    Comparator<Candidate> order =
        Comparator.<Candidate, Boolean>comparing(candidate -> !candidate.canWin())
            .thenComparing(candidate -> !candidate.report().fit())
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
