package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UncheckedRefused;
import io.fenceline.guard.internal.gate.WriteGate;
import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.List;
import java.util.TimerTask;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands off the tasks that cannot be wrapped: a thread, a timer's task, and one that its pool may
 * cast. The task's own {@code run} method gets a hook, which finds the tickets by its identity.
 */
final class NamedTasks {
  /** One entry for each time that the task was handed off and has not yet run. */
  private static final WeakIdentityMap<Deque<Entry>> WAITING = new WeakIdentityMap<>();

  private static final class Entry {
    final TaskWrapper carried = new TaskWrapper();
    final List<Ticket> tickets = WriteGate.tickets();
    final WeakReference<Thread> submitter = new WeakReference<>(Thread.currentThread());

    /** Whether its pool has either dropped the task, or is just about to run it. */
    volatile boolean doubted;
  }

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
        waiting.add(new Entry());
      }
    }
  }

  /** Undoes this thread's last {@link #carry} of the task. */
  static void takeBack(Object task) {
    withLastEntry(task, Deque::removeLastOccurrence);
  }

  /** Has that last only until the task is given to a pool under other tickets. */
  static void doubt(Object task) {
    withLastEntry(task, (waiting, entry) -> entry.doubted = true);
  }

  private static void withLastEntry(Object task, BiConsumer<Deque<Entry>, Entry> step) {
    Deque<Entry> waiting = WAITING.get(task);
    if (waiting != null) {
      for (var each = waiting.descendingIterator(); each.hasNext(); ) {
        Entry entry = each.next();
        if (entry.submitter.refersTo(Thread.currentThread())) {
          step.accept(waiting, entry);
          return;
        }
      }
    }
  }

  /**
   * Call it as a task is given to a pool. Returns whether a handler is trying again, in which case
   * the task has its tickets already.
   */
  static boolean isResubmitted(Object task) {
    Deque<Entry> waiting = WAITING.get(task);
    if (waiting == null) {
      return false;
    }
    waiting.removeIf(entry -> entry.doubted && !entry.tickets.equals(WriteGate.tickets()));
    return Rejections.isHandling(task);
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
      entry.carried.run(task);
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
