package io.fenceline.guard.internal.core;

/** Ends the process at a deadline, whether or not it is running. One thread at a time. */
public interface KillTimer {
  /** Replaces any earlier deadline. The time is on the guard's clock. */
  void arm(long deadlineNanos);

  void disarm();

  /**
   * How long the process would take to close its sockets if it were killed now. Any thread may ask.
   */
  default long exitNanos() {
    return 0;
  }
}
