package io.fenceline.guard.internal.linux;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** The guard's helper threads. They start on first use, and never keep a process alive. */
public final class Daemons {
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(named("fenceline-timer"));

  private Daemons() {}

  public static ThreadFactory named(String name) {
    return task -> {
      Thread thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Runs a short task later. All such tasks share one thread. */
  public static void schedule(Runnable task, long delayNanos) {
    var unused = TIMER.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }
}
