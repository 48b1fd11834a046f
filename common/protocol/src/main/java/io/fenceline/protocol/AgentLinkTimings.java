package io.fenceline.protocol;

/**
 * The timings that both ends of an agent's link rely on. Each timeout is derived from the interval
 * at which the other end speaks. They decide only which node feeds an agent, never what is safe.
 */
public final class AgentLinkTimings {
  private static final long MILLIS = 1_000_000;
  private static final long HEARTBEAT_NANOS = 200 * MILLIS;
  private static final long QUIET_HEARTBEAT_NANOS = 4 * HEARTBEAT_NANOS;

  /** How late a heartbeat may be: enough for TCP to resend it once. */
  private static final long SLACK_NANOS = 250 * MILLIS;

  /** An agent that no parent serves closes a connection that has been silent for this long. */
  public static final long HANG_UP_NANOS = silentAfterNanos(true) + silentAfterNanos(false);

  /** An agent changes node if its catch-up makes no progress for this long. */
  public static final long STALL_NANOS = 10 * HEARTBEAT_NANOS;

  /** A node tells a queued agent this often that it still has its place. One may be skipped. */
  public static final long REMINDER_NANOS = STALL_NANOS / 3;

  /**
   * A node closes a connection whose packets go unacknowledged for this long. The agent has left it
   * by then, and TCP alone would keep the node's end and its buffers for 15 minutes.
   */
  public static final long UNREACHABLE_NANOS = 2 * STALL_NANOS;

  private AgentLinkTimings() {}

  /** The interval between a node's heartbeats. A quiet link is one that carries no feed. */
  public static long heartbeatNanos(boolean quiet) {
    return quiet ? QUIET_HEARTBEAT_NANOS : HEARTBEAT_NANOS;
  }

  /** An agent counts a node as unreachable after this long without a message. */
  public static long silentAfterNanos(boolean quiet) {
    return heartbeatNanos(quiet) + SLACK_NANOS;
  }
}
