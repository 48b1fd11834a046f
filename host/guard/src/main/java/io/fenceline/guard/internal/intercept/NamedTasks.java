package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Refused;
import io.fenceline.guard.UncheckedRefused;
import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.TimerTask;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Hands off the tasks that cannot be wrapped: a thread, a timer's task, and one that its pool may
 * cast. The task's own {@code run} method gets a hook, which finds the tickets by its identity.
 */
final class NamedTasks {
  /** One entry for each time that the task was handed off and has not yet run. */
  private static final WeakIdentityMap<Deque<Entry>> WAITING = new WeakIdentityMap<>();

  private record Entry(TaskWrapper carried, WeakReference<Thread> submitter) {}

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
      Deque<Entry> waiting = WAITING.computeIfAbsent(task, ConcurrentLinkedDeque::new);
      // A thread runs once, though one overload of start may call another.
      if (!(task instanceof Thread) || waiting.isEmpty()) {
        waiting.add(new Entry(new TaskWrapper(), new WeakReference<>(Thread.currentThread())));
      }
    }
  }

  /** Undoes this thread's last {@link #carry} of the task. */
  static void takeBack(Object task) {
    Deque<Entry> waiting = WAITING.get(task);
    if (waiting != null) {
      for (var each = waiting.descendingIterator(); each.hasNext(); ) {
        if (each.next().submitter().refersTo(Thread.currentThread())) {
          each.remove();
          return;
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal tasks may be of different patients.
  static @Nullable Object running(@Nullable Object subject, @Nullable Object unused) {
    Deque<Entry> waiting = subject == null ? null : WAITING.get(subject);
    Object outer = RUNNING.get();
    if (waiting == null || outer == subject || !(subject instanceof Runnable task)) {
      return null;
    }
    Entry entry = task instanceof TimerTask ? waiting.peek() : waiting.poll();
    if (entry == null) {
      return null;
    }
    RUNNING.set(task);
    try {
      entry.carried().run(task);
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
