package io.fenceline.guard.intercept;

import io.fenceline.guard.host.OpenEffect;
import io.fenceline.guard.sink.HandOff;
import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link HandOff} of each task of the effect's own code that it gives to another thread.
 * The threads that pools and libraries happen to start during an effect serve everyone, and must
 * not come under its tickets.
 */
final class BareTasks {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** Beneath these, a thread is being made for a pool or for a class, and not for the effect. */
  private static final Set<String> SHARED_START = Set.of("addWorker", "createWorker", "<clinit>");

  private BareTasks() {}

  /** A pool's queue and subclass may cast its tasks, which they cannot do to a nameless class. */
  static @Nullable Object queueing(@Nullable Object unused, @Nullable Object task) {
    boolean nameless =
        task != null
            && OpenEffect.inProgress() != null
            && (task.getClass().isHidden() || task.getClass().isAnonymousClass())
            && task.getClass().getSuperclass() == Object.class;
    return nameless ? handingOff(null, task) : task;
  }

  static @Nullable Object handingOff(@Nullable Object unused, @Nullable Object task) {
    OpenEffect effect = OpenEffect.inProgress();
    if (effect == null || !effect.isDirect() || task == null || !isEffectsOwn(task.getClass())) {
      return task;
    }
    // Nothing says which type the caller needs, so a task that has two is left alone.
    if (task instanceof Runnable runnable) {
      return task instanceof Callable || task instanceof Supplier
          ? task
          : HandOff.runnable(runnable);
    }
    if (task instanceof Callable<?> callable) {
      return task instanceof Supplier ? task : HandOff.callable(callable);
    }
    return HandOff.supplier((Supplier<?>) task);
  }

  private static boolean isEffectsOwn(Class<?> task) {
    if (isPlumbing(task)) {
      return false;
    }
    List<StackFrame> frames =
        STACK.walk(
            all -> all.takeWhile(frame -> frame.getDeclaringClass() != OpenEffect.class).toList());
    Class<?> effect = null;
    for (StackFrame frame : frames) {
      if (SHARED_START.contains(frame.getMethodName())) {
        return false;
      }
      effect = isPlumbing(frame.getDeclaringClass()) ? effect : frame.getDeclaringClass();
    }
    // One jar may hold an application and its libraries, which their package names tell apart.
    return effect != null
        && Objects.equals(
            effect.getProtectionDomain().getCodeSource(),
            task.getProtectionDomain().getCodeSource())
        && organisation(effect).equals(organisation(task));
  }

  private static boolean isPlumbing(Class<?> type) {
    return type.getClassLoader() == null || type.getName().startsWith("io.fenceline.guard.");
  }

  /** The first two parts of its package's name. */
  private static String organisation(Class<?> type) {
    String name = type.getPackageName();
    int end = name.indexOf('.', name.indexOf('.') + 1);
    return end < 0 ? name : name.substring(0, end);
  }
}
