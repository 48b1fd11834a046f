package io.fenceline.guard.internal.core;

import io.fenceline.guard.Refused;

/**
 * A permit's {@linkplain NestedPermit#owner owner} that answers for the tasks which it hands off.
 */
public interface TaskOwner {
  /** A task did not run or may be half done, even if it caught the refusal. Any thread calls it. */
  void taskRefused(Refused why);
}
