package io.fenceline.guard.internal.core;

import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.TaskOwner;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tells a task's first run, which is part of the job that gave it, from the runs that a JDK
 * scheduler adds. Those can go on for months after the job. It is made at the hand-off.
 */
public final class TaskRuns {
  private static final Set<String> REPEATERS =
      Set.of(
          "java.util.concurrent.FutureTask.runAndReset",
          "java.util.concurrent.DelayScheduler$ScheduledForkJoinTask.compute",
          "java.util.TimerThread.mainLoop");

  /** Set from the start of a repeat until its hand-off has asked for its owner. */
  private static final ThreadLocal<Boolean> REPEATING = ThreadLocal.withInitial(() -> false);

  private final AtomicBoolean hasRun = new AtomicBoolean();

  /** Nobody else asks, so the mark would be left for the next task. */
  private final boolean isAnsweredFor =
      Permit.current() instanceof NestedPermit giver
          && giver.owner() instanceof TaskOwner owner
          && owner.answersForEveryTask();

  /** Called on the task's thread, around each of its runs. */
  public Permit.Scope begin() {
    if (!isAnsweredFor || !hasRun.getAndSet(true) || !isCalledByRepeater()) {
      return NestedPermit.NOTHING_TO_UNDO;
    }
    REPEATING.set(true);
    return () -> REPEATING.set(false);
  }

  /**
   * The owner of the run that is starting on this thread. A repeat may go on to run other tasks,
   * such as the stages of a future that it completes, and those are no repeats.
   */
  public static TaskOwner ownerOfRun(TaskOwner ofTask) {
    boolean isRepeat = REPEATING.get();
    REPEATING.set(false);
    return isRepeat ? ofTask.ofRepeats() : ofTask;
  }

  /** Any other second run may be a retry of the job. A stage that a run sets off is no run. */
  public static boolean isCalledByRepeater() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames
                .takeWhile(
                    frame -> !frame.getClassName().startsWith(CompletableFuture.class.getName()))
                .anyMatch(frame ->
                    REPEATERS.contains(frame.getClassName() + "." + frame.getMethodName())));
  }
}
