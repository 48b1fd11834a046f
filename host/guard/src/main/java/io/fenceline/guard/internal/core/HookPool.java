package io.fenceline.guard.internal.core;

import io.fenceline.guard.spi.Daemons;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs abort hooks, of which thousands may come at once and any may block. While hooks are queued,
 * one spare thread is always on its way. So no hook waits for another, a few threads serve a crowd
 * of quick ones, and the caller starts one thread at most.
 */
public final class HookPool implements Executor {
  private final Executor threads = Executors.newCachedThreadPool(Daemons.named("fenceline-abort"));
  private final Queue<Runnable> queued = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean spareIsComing = new AtomicBoolean();

  @Override
  public void execute(Runnable hook) {
    queued.add(hook);
    callSpare();
  }

  private void callSpare() {
    if (!queued.isEmpty() && spareIsComing.compareAndSet(false, true)) {
      try {
        threads.execute(this::work);
      } catch (OutOfMemoryError noMoreThreads) {
        // Those that exist go on with the queue.
        spareIsComing.set(false);
      }
    }
  }

  private void work() {
    spareIsComing.set(false);
    for (Runnable hook = queued.poll(); hook != null; hook = queued.poll()) {
      callSpare();
      hook.run();
    }
  }
}
