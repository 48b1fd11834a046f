package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Refused;
import io.fenceline.guard.UncheckedRefused;
import java.util.Queue;
import java.util.TimerTask;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Hands off the tasks that cannot be wrapped: a thread, a timer's task, and one that its pool may
 * cast. The task's own {@code run} method gets a hook, which finds the tickets by its identity.
 */
final class NamedTasks {
  /** One entry for each time that the task was handed off and has not yet run. */
  private static final WeakIdentityMap<Queue<TaskWrapper>> WAITING = new WeakIdentityMap<>();

  /** The task whose own code this thread is running, which may call its superclass's. */
  private static final ThreadLocal<@Nullable Object> RUNNING = new ThreadLocal<>();

  /** Whether the class's {@code run} is the application's, and so has been given the hook. */
  private static final ClassValue<Boolean> HOOKED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            Class<?> declaring = type.getMethod("run").getDeclaringClass();
            if (declaring.getClassLoader() == null) {
              return false;
            }
            Interception.hookTask(declaring);
            return true;
          } catch (NoSuchMethodException e) {
            throw new IllegalArgumentException(type + " is no task", e);
          }
        }
      };

  private NamedTasks() {}

  static void carry(Runnable task) {
    if (HOOKED.get(task.getClass())) {
      Queue<TaskWrapper> waiting = WAITING.computeIfAbsent(task, ConcurrentLinkedQueue::new);
      // A thread runs once, though one overload of start may call another.
      if (!(task instanceof Thread) || waiting.isEmpty()) {
        waiting.add(new TaskWrapper());
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal tasks may be of different patients.
  static @Nullable Object running(@Nullable Object subject, @Nullable Object unused) {
    Queue<TaskWrapper> waiting = subject == null ? null : WAITING.get(subject);
    Object outer = RUNNING.get();
    if (waiting == null || outer == subject || !(subject instanceof Runnable task)) {
      return null;
    }
    TaskWrapper carried = task instanceof TimerTask ? waiting.peek() : waiting.poll();
    if (carried == null) {
      return null;
    }
    RUNNING.set(task);
    try {
      carried.run(task);
    } catch (UncheckedRefused refused) {
      if (!(task instanceof TimerTask timed)) {
        throw refused;
      }
      report(timed, refused);
    } finally {
      RUNNING.set(outer);
    }
    return true;
  }

  /** An exception would end the timer's thread, and with it every other patient's task. */
  private static void report(TimerTask task, UncheckedRefused refused) {
    if (refused.reason() == Refused.Reason.REVOKED) {
      task.cancel();
    }
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, refused);
  }
}
