package io.fenceline.guard.internal.core;

import io.fenceline.guard.Permit;
import io.fenceline.guard.spi.Daemons;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Stops one effect by the gentlest means that works. The hooks of its sinks run at once, and so
 * does its own. Without a hook of its own its thread is interrupted: as soon as that would only end
 * a wait, and otherwise after a grace period, since an interrupt closes any channel that the thread
 * goes on to use, and other jobs may share that.
 */
final class Abort {
  private static final long MIN_POLL_NANOS = 500_000;

  /** An effect may swallow an interrupt, and the kill would follow. */
  private static final long REPEAT_NANOS = 50_000_000;

  private final OpenEffect effect;
  private final Executor executor;
  private final long graceNanos;

  private final Object runningHook = new Object();

  /**
   * The effect's thread takes this inside a file read, where it may hold a class loader's lock. So
   * nothing that could load a class, or wait, may run under it.
   */
  private final Object interrupting = new Object();

  private final List<SinkHook> sinks = new ArrayList<>();
  private volatile boolean started;
  private volatile boolean interrupted;

  Abort(OpenEffect effect) {
    this.effect = effect;
    executor = effect.core.hooks();
    graceNanos = effect.graceNanos();
  }

  Permit.Scope add(Runnable hook) {
    SinkHook sink = new SinkHook(hook);
    boolean due;
    synchronized (this) {
      sinks.add(sink);
      due = started;
    }
    if (due) {
      executor.execute(sink);
    }
    return sink;
  }

  void start() {
    List<SinkHook> due;
    synchronized (this) {
      started = true;
      due = List.copyOf(sinks);
    }
    due.forEach(executor::execute);
    Runnable ownHook = effect.hook;
    if (ownHook == null) {
      look();
      return;
    }
    synchronized (runningHook) {
      if (!effect.closed) {
        ownHook.run();
      }
    }
  }

  long elapsedNanos() {
    return started ? System.nanoTime() - effect.abortedAtNanos : -1;
  }

  private void look() {
    if (effect.closed) {
      return;
    }
    long waitedNanos = elapsedNanos();
    boolean late = waitedNanos >= graceNanos;
    boolean killIsNear = late && effect.remaining().toNanos() <= graceNanos;
    boolean due = late || (!interrupted && !hasSinks() && Waits.endsOnInterrupt(effect.beginner));
    synchronized (interrupting) {
      if (effect.closed) {
        return;
      }
      if (killIsNear || (due && !effect.interruptsDeferred)) {
        interrupted = true;
        effect.beginner.interrupt();
      }
    }
    Runnable lastResort = effect.lastResort;
    if (killIsNear && lastResort != null) {
      executor.execute(lastResort);
    }
    long pauseNanos =
        late
            ? REPEAT_NANOS
            : Math.min(Math.max(MIN_POLL_NANOS, waitedNanos / 8), graceNanos - waitedNanos);
    Daemons.schedule(this::look, pauseNanos);
  }

  synchronized boolean hasSinks() {
    return !sinks.isEmpty();
  }

  /** For an effect that has closed: waits for its hook, if that is running. */
  void end() {
    synchronized (runningHook) {
      takeInterruptBack();
    }
  }

  /** Clears the calling thread's interrupt if it is ours. */
  void takeInterruptBack() {
    synchronized (interrupting) {
      if (interrupted && Thread.currentThread().equals(effect.beginner)) {
        interrupted = false;
        Thread.interrupted();
      }
    }
  }

  private final class SinkHook implements Runnable, Permit.Scope {
    private @Nullable Runnable hook;

    SinkHook(Runnable hook) {
      this.hook = hook;
    }

    @Override
    public synchronized void run() {
      if (hook != null) {
        hook.run();
      }
    }

    @Override
    public void close() {
      synchronized (this) {
        hook = null;
      }
      synchronized (Abort.this) {
        sinks.remove(this);
      }
    }
  }
}
