package io.fenceline.raft;

import java.util.Comparator;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * When a node campaigns. Nodes take turns by rank, so that votes seldom split. A split vote is
 * retried at once, but each further failure doubles the waits, since slow disks need more time.
 *
 * @param pollMillis how often a follower checks for the leader's silence, and asks for pre-votes
 * @param voteMillis how long a candidate waits for votes
 */
record ElectionPace(int pollMillis, int voteMillis) {
  /** The library adds up to this much, at random, to both. */
  static final int SPREAD_MILLIS = 10;

  static final int LONGEST_VOTE_MILLIS = 3_840;
  static final int NOT_YET_MILLIS = 60_000;

  private static final int QUICK_POLL_MILLIS = 20;
  private static final int QUICK_VOTE_MILLIS = 120;

  /** Long enough for one node's request for votes to arrive before the next node's turn. */
  private static final int TURN_MILLIS = 80;

  /** The part of a turn that goes into the poll, which keeps nodes apart once all are due. */
  private static final int POLL_TURN_MILLIS = 25;

  /** By name, but with nodes that are warming up later, and the leader that was lost at the end. */
  static int rank(
      Member self, Set<Member> members, @Nullable Member lost, Predicate<Member> warming) {
    Comparator<Member> order =
        Comparator.<Member, Boolean>comparing(member -> member.equals(lost))
            .thenComparing(warming::test)
            .thenComparing(Member::name);
    return (int) members.stream().filter(other -> order.compare(other, self) < 0).count();
  }

  /**
   * @param rank 0 for the node that goes first
   * @param silentMillis since the node last heard a leader, or voted
   * @param extraMillis from the node's {@link Patience}
   */
  static ElectionPace of(int rank, long termsWithoutLeader, long silentMillis, int extraMillis) {
    int doublings = Math.clamp(termsWithoutLeader - 1, 0, 10);
    int voteMillis = Math.min(QUICK_VOTE_MILLIS << doublings, LONGEST_VOTE_MILLIS);
    int pollMillis = QUICK_POLL_MILLIS + rank * POLL_TURN_MILLIS;
    int laterMillis = extraMillis + rank * (TURN_MILLIS + extraMillis / 2);
    int turnMillis = Math.max(Engine.ELECTION_TIMEOUT_MILLIS, voteMillis) + laterMillis;
    return new ElectionPace(
        silentMillis + pollMillis >= turnMillis ? pollMillis : NOT_YET_MILLIS,
        voteMillis + laterMillis);
  }
}
