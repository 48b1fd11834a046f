package io.fenceline.agent.core;

import io.fenceline.guard.internal.shm.DamagedFileException;

/** A way for an agent to give its host's lease back. It reports all the while. */
sealed interface Leaving permits Shutdown, Drain {
  /** Outlasts an election. */
  long LOG_PATIENCE_NANOS = 700 * Times.MILLIS;

  /**
   * Call after each poll of the guards. Returns when to call again.
   *
   * @param joined whether the registry has this incarnation
   * @param inTouch whether the log could record a change now
   */
  long step(long nowNanos, boolean joined, boolean inTouch) throws DamagedFileException;

  /** Whether the log should be asked to take the host's lease back. */
  boolean isLeaving();

  boolean isOver();
}
