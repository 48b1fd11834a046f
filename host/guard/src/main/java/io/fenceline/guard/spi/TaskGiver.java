package io.fenceline.guard.spi;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.core.GiverLink;
import org.jspecify.annotations.Nullable;

/** The work that has handed one task off. The task's thread calls it. */
public interface TaskGiver {
  /** That of this thread's task, if the task is no work of its own. */
  static @Nullable TaskGiver ofThisThread() {
    return GiverLink.hearer();
  }

  /** Keeps that one from hearing of this thread, until the scope is closed. */
  static Permit.Scope leave() {
    return GiverLink.leave();
  }

  /** An effect has begun in a task that is no work of its own, and whose result it may use. */
  void effectBegan(Permit effect);

  /** As {@link TaskOwner#callingService}, for such a task. */
  void callingService();

  /** The same object for all tasks of one work, which it does not keep alive. */
  Object workIdentity();

  /** Whether this thread is in that work already, or in none and under no permit. */
  boolean hasThread();

  /**
   * Whether an executor has set this thread up for someone else, or for everyone.
   *
   * @param isGivenValue whether the task has an argument, which may be that other's data
   */
  boolean mayTakeThread(boolean isGivenValue);

  /**
   * Sets such a thread up as the executor would have for this giver, until the scope is closed.
   *
   * @param bare the permit that the task was given under, or null if it enters work by itself
   */
  Permit.Scope takeThread(@Nullable Permit bare);

  /** The task stays in whatever work this thread has, until the scope is closed. */
  Permit.Scope shareThread();
}
