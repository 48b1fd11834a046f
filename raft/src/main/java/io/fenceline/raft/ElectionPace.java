package io.fenceline.raft;

/**
 * How eagerly a node campaigns, given how many terms have passed without a leader. A split vote
 * should be retried at once, but on slow disks every vote needs more time than that.
 *
 * @param pollMillis how often a follower checks whether the leader has been silent too long. The
 *     library's own way is once per timeout, which can double the wait.
 * @param voteMillis how long a candidate waits for votes
 */
record ElectionPace(int pollMillis, int voteMillis) {
  /** The library adds up to this much, at random, to both. */
  static final int SPREAD_MILLIS = 150;

  static final int LONGEST_VOTE_MILLIS = 3_840;

  private static final int QUICK_POLL_MILLIS = 20;
  private static final int QUICK_VOTE_MILLIS = 120;

  static ElectionPace after(long termsWithoutLeader) {
    int doublings = Math.clamp(termsWithoutLeader - 1, 0, 10);
    int voteMillis = Math.min(QUICK_VOTE_MILLIS << doublings, LONGEST_VOTE_MILLIS);
    return new ElectionPace(doublings < 2 ? QUICK_POLL_MILLIS : voteMillis, voteMillis);
  }
}
