package io.fenceline.harness;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;

/** Waits for conditions that nothing announces. */
public final class Wait {
  private Wait() {}

  /** Polls until the condition holds. An exception from it ends the wait. */
  public static void until(String what, Duration limit, Callable<Boolean> condition)
      throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > limit.toNanos()) {
        throw new TimeoutException("waited " + limit.toSeconds() + " s for " + what);
      }
      Thread.sleep(10);
    }
  }
}
