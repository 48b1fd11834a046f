package io.fenceline.client;

/** The timings of a client's link to a node, in milliseconds. None of them bears on safety. */
final class ClientTimings {
  /**
   * A node that leaves a probe unanswered for this long loses its calls. Followers give a silent
   * leader up after as long, so there is no new leader to move to any sooner.
   */
  static final long SILENCE = 250;

  /** The same for large requests, whose probes may queue behind megabytes. */
  static final long BULK_SILENCE = 600;

  /** A leader that has been silent for this long may be gone, so the search for the next begins. */
  static final long SUSPECT = SILENCE * 2 / 5;

  /** A longer outage is no election, and its end should not meet a flood of probes. */
  static final long SEARCH = 4 * SILENCE;

  /** After a long silence a new connection recovers sooner than TCP's backed-off resends do. */
  static final long HANG_UP = 8 * SILENCE;

  static final long CONNECT_TIMEOUT = HANG_UP / 2;

  /** How often the links' timers are checked. */
  static final long TICK = SILENCE / 10;

  /** Looking at every open call costs too much for each tick, unless a node has just failed. */
  static final long SWEEP = 8 * TICK;

  /** Between probes, and between attempts to connect, while no call is stalled. */
  static final long IDLE_PROBE = 1_000;

  /** Calls are stalled once none has succeeded for this long. Nodes are then probed as often. */
  static final long STALL = 40;

  static final long STALLED_REDIAL = SUSPECT;

  /** Between probes while calls are stalled and no leader answers. */
  static final long SEARCH_PROBE = STALL / 4;

  static final long SEARCH_TICK = SEARCH_PROBE / 2;

  /** A receipt that a follower has not given by now is asked of the leader, which has it first. */
  static final long LATE_RECEIPT = 1_000;

  /**
   * How long an accepted revoke waits at least, if its patience is as long: two fence waits and
   * more.
   */
  static final long RECEIPT = 10_000;

  /**
   * How long this client's revokes may queue at a node before their window narrows. A longer queue
   * makes the log no faster, and takes the leader's cores from its receipts and heartbeats.
   */
  static final long REVOKES_SLACK = 80;

  /** The same for grants and lookups, which also wait behind every caller's revokes. */
  static final long GRANTS_SLACK = 600;

  private ClientTimings() {}
}
