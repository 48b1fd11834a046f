package io.fenceline.guard.spi;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.NestedPermit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A permit's {@linkplain NestedPermit#owner owner} that answers for the tasks which it hands off.
 */
public interface TaskOwner {
  /** The end of a task that nobody waits for. */
  Runnable UNAWAITED = () -> {};

  /** A task's code. */
  interface Task<T extends @Nullable Object, X extends Exception> {
    T run() throws X;
  }

  /** The owner of a task that this thread hands off now. It keeps what holds for the giver. */
  TaskOwner atHandOff();

  /** The same object for all tasks of one work, which it does not keep alive. */
  Object workIdentity();

  /** All that the giver depends on by now. */
  List<Ticket> tickets();

  /** Those of the values that other work has given the giver by now. */
  List<Ticket> ticketsOfOthers();

  /** The task is about to be given a value that may hold data of these tickets. */
  void mayBeGiven(List<Ticket> tickets);

  /** Whether this thread is the giver's own, or is in no work and under no permit. */
  boolean hasThread();

  /** Whether this thread is in work that reports to the same one as the giver. */
  boolean hasThreadInWhole();

  /**
   * Takes this thread out of its work, until the scope is closed.
   *
   * @param isGivenValue whether the task has an argument that may be that work's data
   */
  Permit.Scope takeThread(boolean isGivenValue);

  /** As {@link #enterTask}, for a library's stage, which always runs and is never an effect. */
  Permit.Scope enterStage(Permit addedUnder);

  /** The owner of a recurring task's runs after the first, and of the tasks that those give. */
  TaskOwner ofRepeats();

  /** The owner of a part of a parallel stream, for which its giver waits. */
  TaskOwner ofStreamPart();

  /**
   * This thread is making a future for the result of a task of the application's.
   *
   * @return the step for any thread that has taken that result. It must not lead to the future.
   */
  Runnable expectResult();

  /** Whether its job runs again if any task of it is refused. */
  boolean answersForEveryTask();

  /** A task did not run or may be half done, even if it caught the refusal. Any thread calls it. */
  void taskRefused(Refused why);

  /** A task has thrown this, which may or may not come from a refusal. */
  default void taskFailed(Exception failure) {
    Refused why = Refused.find(failure);
    if (why != null) {
      taskRefused(why);
    }
  }

  /**
   * A task has been handed off.
   *
   * @return the step to run at the task's end, after any {@link #taskRefused}. Only the task may
   *     keep it, so that it is collected along with a task that will never run.
   */
  Runnable taskGiven();

  /** A future has been made of a task, whose refusal completes it if anything runs it. */
  default void futureMade(Runnable future) {}

  /**
   * Follows {@link #taskRefused} for a task that has run nothing, and so no future that it wraps.
   */
  default void taskNeverStarted() {}

  /** An effect on this thread is given a value that came under just these tickets. */
  default void dataHandedOver(List<Ticket> tickets) {}

  /** An effect of the application's has returned a value, which may hold data of these tickets. */
  void valueReturned(List<Ticket> tickets);

  /** This thread is calling another service, under no effect of its own. It may keep the answer. */
  default void callingService() {}

  /** Called on a task's thread, for as long as it runs under these tickets. */
  Permit.Scope enterTask(List<Ticket> tickets, boolean isEffect);

  /** Runs a task that is no effect as part of the owner's work. */
  default <T extends @Nullable Object, X extends Exception> T runTask(
      List<Ticket> tickets, Task<T, X> task) throws X {
    Runnable atEnd = taskGiven();
    try (Permit.Scope work = enterTask(tickets, false)) {
      return task.run();
    } catch (Exception failure) {
      taskFailed(failure);
      throw failure;
    } finally {
      atEnd.run();
    }
  }

  /** The owner of that permit, or of the nearest around it that has one. */
  static @Nullable TaskOwner of(@Nullable Permit permit) {
    return permit instanceof NestedPermit nested && nested.owner() instanceof TaskOwner owner
        ? owner
        : null;
  }

  /** Calls {@link #taskGiven} on the current permit's owner, if it has one. */
  static Runnable announceTask() {
    NestedPermit permit = NestedPermit.current();
    return permit != null && permit.owner() instanceof TaskOwner owner
        ? owner.taskGiven()
        : UNAWAITED;
  }
}
