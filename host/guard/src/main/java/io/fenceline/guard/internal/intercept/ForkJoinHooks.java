package io.fenceline.guard.internal.intercept;

import java.lang.reflect.Method;
import java.util.concurrent.CountedCompleter;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.RecursiveAction;
import java.util.concurrent.RecursiveTask;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands off fork-join tasks, which cannot be wrapped as their caller joins them. */
final class ForkJoinHooks {
  private static final WeakIdentityMap<Function<Supplier<@Nullable Object>, @Nullable Object>>
      WAITING = new WeakIdentityMap<>();

  private ForkJoinHooks() {}

  static void forking(@Nullable Object task) {
    if (task != null && TaskHooks.isHandedOff(task)) {
      if (!isHooked(task)) {
        throw new UnsupportedOperationException(
            "the guard cannot follow a direct subclass of ForkJoinTask; extend RecursiveTask");
      }
      WAITING.put(task, new TaskWrapper(true, TaskHooks.isStreamPart(task.getClass()))::get);
    }
  }

  private static boolean isHooked(Object task) {
    return task instanceof RecursiveAction
        || task instanceof RecursiveTask
        || task instanceof CountedCompleter;
  }

  /** Runs the task's body as an effect. A refusal completes the task exceptionally. */
  static @Nullable Object executing(@Nullable Object task, @Nullable Object unused) {
    var wrapper = task == null ? null : WAITING.remove(task);
    if (task == null || wrapper == null) {
      return null;
    }
    return wrapper.apply(() -> Interception.callTask(Exec.EXEC, task));
  }

  /** Loaded on first use, once the JDK's package can be opened. */
  private static final class Exec {
    private static final Method EXEC = Interception.method(ForkJoinTask.class, "exec");
  }
}
