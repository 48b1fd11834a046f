package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.internal.gate.Callers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * A named task that a pool has rejected. If it is dropped, its next run must not get this
 * submitter's tickets. But a program's own handler may wait for room, and queue it after all.
 */
final class Rejections {
  private static final ThreadLocal<Deque<Rejection>> CALLS =
      ThreadLocal.withInitial(ArrayDeque::new);

  /**
   * @param kept whether the task has kept its tickets for the handler
   */
  private record Rejection(ThreadPoolExecutor pool, Object task, boolean kept) {}

  private Rejections() {}

  static @Nullable Object entering(@Nullable Object subject, @Nullable Object task) {
    if (subject instanceof ThreadPoolExecutor pool && task != null) {
      boolean carried = TaskHooks.isHandedOff(task) && !isHandling(task);
      boolean kept = carried && !Callers.isJdk(pool.getRejectedExecutionHandler().getClass());
      if (carried && !kept) {
        NamedTasks.takeBack(task);
      }
      CALLS.get().push(new Rejection(pool, task, kept));
    }
    return task;
  }

  @SuppressWarnings("ReferenceEquality")
  static void leaving(@Nullable Object result) {
    Rejection call = CALLS.get().poll();
    if (call != null
        && call.kept()
        && call.pool().getQueue().stream().noneMatch(queued -> queued == call.task())) {
      NamedTasks.doubt(call.task());
    }
  }

  /** Whether this thread is in a handler of that task, which may submit it again. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isHandling(Object task) {
    return CALLS.get().stream().anyMatch(call -> call.kept() && call.task() == task);
  }
}
