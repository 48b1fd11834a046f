package io.fenceline.guard.host;

import io.fenceline.guard.Permit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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
  private static final long REPEAT_NANOS = 100_000_000;

  private final @Nullable Runnable ownHook;
  private final Thread thread;
  private final Executor executor;
  private final long graceNanos;
  private final BooleanSupplier closed;

  /** Held while the effect's own hook runs, and while its thread is interrupted. */
  private final Object acting = new Object();

  private final List<SinkHook> sinks = new ArrayList<>();
  private boolean started;
  private boolean interrupted;

  Abort(
      @Nullable Runnable ownHook,
      Thread thread,
      Executor executor,
      long graceNanos,
      BooleanSupplier closed) {
    this.ownHook = ownHook;
    this.thread = thread;
    this.executor = executor;
    this.graceNanos = graceNanos;
    this.closed = closed;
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
    if (ownHook == null) {
      look(System.nanoTime());
      return;
    }
    synchronized (acting) {
      if (!closed.getAsBoolean()) {
        ownHook.run();
      }
    }
  }

  private void look(long startNanos) {
    long waitedNanos = System.nanoTime() - startNanos;
    boolean late = waitedNanos >= graceNanos;
    synchronized (acting) {
      if (closed.getAsBoolean()) {
        return;
      }
      if (late || (!interrupted && !hasSinks() && Waits.endsOnInterrupt(thread))) {
        interrupted = true;
        thread.interrupt();
      }
    }
    long pauseNanos =
        late
            ? REPEAT_NANOS
            : Math.min(Math.max(MIN_POLL_NANOS, waitedNanos / 8), graceNanos - waitedNanos);
    var unused = Timer.THREAD.schedule(() -> look(startNanos), pauseNanos, TimeUnit.NANOSECONDS);
  }

  private synchronized boolean hasSinks() {
    return !sinks.isEmpty();
  }

  /** Keeps a late hook, or the interrupt that it left, from hitting the thread's next job. */
  void awaitEnd() {
    synchronized (acting) {
      if (interrupted && Thread.currentThread().equals(thread)) {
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

  private static final class Timer {
    static final ScheduledExecutorService THREAD =
        Executors.newSingleThreadScheduledExecutor(Daemons.named("fenceline-interrupt"));
  }
}
