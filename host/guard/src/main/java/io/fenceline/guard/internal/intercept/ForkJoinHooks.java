package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.core.GiverLink;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.UndeclaredThrowableException;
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
      WAITING.put(task, new TaskWrapper()::get);
    } else if (task != null && isPartOfStream(task)) {
      // Nothing says whose code a stream's part runs, so it gets no tickets, but its result is
      // used.
      var link = new GiverLink(Permit.current());
      if (link.isHeard()) {
        WAITING.put(task, body -> link.<@Nullable Object, RuntimeException>report(body::get));
      }
    } else if (task != null && isHooked(task) && TaskHooks.isFromStream(task)) {
      WAITING.put(task, new TaskWrapper()::get);
    }
  }

  private static boolean isHooked(Object task) {
    return task instanceof RecursiveAction
        || task instanceof RecursiveTask
        || task instanceof CountedCompleter;
  }

  static boolean isPartOfStream(Object task) {
    return task.getClass().getName().startsWith("java.util.stream.");
  }

  /** Runs the task's body as an effect. A refusal completes the task exceptionally. */
  static @Nullable Object executing(@Nullable Object task, @Nullable Object unused) {
    var wrapper = task == null ? null : WAITING.remove(task);
    if (task == null || wrapper == null) {
      return null;
    }
    return wrapper.apply(() -> Exec.call(task));
  }

  /** Loaded on first use, once the JDK's package can be opened. */
  private static final class Exec {
    private static final Method EXEC = Interception.method(ForkJoinTask.class, "exec");

    static Object call(Object task) {
      try {
        return EXEC.invoke(task);
      } catch (InvocationTargetException e) {
        if (e.getCause() instanceof Error error) {
          throw error;
        }
        throw e.getCause() instanceof RuntimeException failure
            ? failure
            : new UndeclaredThrowableException(e.getCause());
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot call " + EXEC, e);
      }
    }
  }
}
