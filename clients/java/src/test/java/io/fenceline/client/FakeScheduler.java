package io.fenceline.client;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;

/** Runs tasks on the caller's thread, on a clock that moves only when told to. */
final class FakeScheduler implements Scheduler {
  private record Task(long dueMillis, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::order));
  private final Random random = new Random(1);
  private long nowMillis;
  private long scheduled;

  long millis() {
    return nowMillis;
  }

  void pass(long millis) {
    long until = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.element().dueMillis() <= until) {
      Task task = tasks.remove();
      nowMillis = Math.max(nowMillis, task.dueMillis());
      task.action().run();
    }
    nowMillis = until;
  }

  /** The thread does not run for this long. */
  void freeze(long millis) {
    nowMillis += millis;
  }

  boolean isIdle() {
    return tasks.isEmpty();
  }

  /** It overflows after two seconds, as {@code System.nanoTime} may. */
  @Override
  public long nanoTime() {
    return Long.MAX_VALUE - 2_000_000_000L + nowMillis * 1_000_000;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long millis, Runnable task) {
    tasks.add(new Task(nowMillis + millis, scheduled++, task));
  }

  @Override
  public long jitter(long most) {
    return random.nextLong(1 + most);
  }
}
