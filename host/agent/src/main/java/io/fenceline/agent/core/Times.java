package io.fenceline.agent.core;

/** Moments and spans on the agent's clock. */
final class Times {
  static final long MILLIS = 1_000_000;

  /** Before any reading, and far enough from the limit that no subtraction overflows. */
  static final long LONG_AGO = Long.MIN_VALUE / 4;

  /** After any reading. */
  static final long NEVER = Long.MAX_VALUE / 4;

  private Times() {}
}
