package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.LONG_AGO;
import static io.fenceline.agent.core.Times.NEVER;

/** When one guard is to be woken, and since when it owes an answer. */
final class Wakeups {
  private long dueNanos = NEVER;
  private long lastNanos = LONG_AGO;
  private long lastPosition;
  private long owedSinceNanos = NEVER;
  private long owedPosition;
  private long owedSerial;

  long dueNanos() {
    return dueNanos;
  }

  void dueBy(long nanos) {
    dueNanos = Math.min(dueNanos, nanos);
  }

  /** Unless it has been woken at that position, it is due so long after its last wake-up. */
  void dueForNews(long position, long spacingNanos) {
    if (lastPosition < position) {
      dueBy(lastNanos + spacingNanos);
    }
  }

  /** The clock must have been read after the wake-up, which the agent's own pause may delay. */
  void woken(long position, long leaseSerial, long nowNanos) {
    dueNanos = NEVER;
    lastNanos = nowNanos;
    lastPosition = position;
    if (owedSinceNanos == NEVER) {
      owedSinceNanos = nowNanos;
      owedPosition = position;
      owedSerial = leaseSerial;
    }
  }

  void heard(long acknowledged, long asked) {
    if (acknowledged >= owedPosition && asked >= owedSerial) {
      owedSinceNanos = NEVER;
    }
  }

  /** {@link Times#NEVER} if it owes nothing. */
  long silentSinceNanos() {
    return owedSinceNanos;
  }
}
