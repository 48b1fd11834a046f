package io.fenceline.client;

import io.vertx.core.Context;
import java.util.concurrent.ThreadLocalRandom;

/** A lane's thread, clock and source of jitter. */
interface Scheduler {
  long nanoTime();

  /** Any thread may call. */
  void execute(Runnable task);

  void schedule(long millis, Runnable task);

  /** A random number from 0 to {@code most}. */
  long jitter(long most);

  static Scheduler of(Context loop) {
    return new Scheduler() {
      @Override
      public long nanoTime() {
        return System.nanoTime();
      }

      @Override
      public void execute(Runnable task) {
        loop.runOnContext(unused -> task.run());
      }

      @Override
      public void schedule(long millis, Runnable task) {
        loop.owner().setTimer(millis, unused -> task.run());
      }

      @Override
      public long jitter(long most) {
        return ThreadLocalRandom.current().nextLong(1 + most);
      }
    };
  }
}
