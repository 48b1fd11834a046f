package io.fenceline.raft.transport;

/**
 * The timings of the link between log nodes, in milliseconds. None of them bears on safety. On a
 * slow network, {@link AdaptiveTimeout} adds to those that wait for another node.
 */
public final class PeerTimings {
  /**
   * A follower gives its leader up after this much silence. It is longer than a lost packet takes
   * to be sent again, which is 200 ms and a round trip.
   */
  public static final int LEADER_SILENCE = 250;

  /**
   * The same for a leader that has recently come back from long silences. It is also the Raft
   * library's election timeout, after which a leader that hears nothing from a majority steps down.
   */
  public static final int LONGEST_LEADER_SILENCE = 400;

  /** A connection is closed, and its node counts as unreachable, after this much silence. */
  public static final int CONNECTION_SILENCE = 4 * LEADER_SILENCE;

  /** Between keep-alives, and between checks of a connection's timeouts. */
  static final int KEEPALIVE = CONNECTION_SILENCE / 10;

  /** The same for a connection that has lately carried nothing else, as most never do. */
  static final int UNUSED_KEEPALIVE = 3 * KEEPALIVE;

  /** Shorter than TCP's first retransmission of a SYN, so that a healed split is found sooner. */
  static final int CONNECT_TIMEOUT = LONGEST_LEADER_SILENCE;

  /** A handshake's limit starts at the connection's silence, and doubles up to this. */
  static final int LONGEST_HANDSHAKE = 4 * CONNECTION_SILENCE;

  static final int REDIAL = KEEPALIVE / 2;

  /** After a refusal that dialling again at once will not cure. */
  static final int REDIAL_REJECTED = 2 * CONNECTION_SILENCE;

  /** For an append or a probe. A link that has really gone silent closes long before this. */
  public static final int CALL_TIMEOUT = 5 * CONNECTION_SILENCE;

  /** For a few megabytes, on the slowest link that is of any use. */
  public static final int BULK_TIMEOUT = 600_000;

  /** Connections to a node that has had no call for this long are closed. */
  static final int IDLE = 2 * CALL_TIMEOUT;

  private PeerTimings() {}
}
