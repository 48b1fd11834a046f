package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A timer for the Raft library that ignores delays, and runs its one task when it is told to. */
final class ManualTimer implements Timer {
  private final AtomicReference<@Nullable Pending> pending = new AtomicReference<>();

  /** Runs the task, unless the library has cancelled it. */
  void fire() {
    Pending due = pending.getAndSet(null);
    if (due != null) {
      try {
        due.task.run(due);
      } catch (Exception e) {
        throw new IllegalStateException("a timer of the Raft library failed", e);
      }
    }
  }

  @Override
  public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
    Pending next = new Pending(task);
    pending.set(next);
    return next;
  }

  @Override
  public Set<Timeout> stop() {
    pending.set(null);
    return Set.of();
  }

  private final class Pending implements Timeout {
    private final TimerTask task;
    private volatile boolean cancelled;

    Pending(TimerTask task) {
      this.task = task;
    }

    @Override
    public Timer timer() {
      return ManualTimer.this;
    }

    @Override
    public TimerTask task() {
      return task;
    }

    @Override
    public boolean isExpired() {
      return !cancelled && !equals(pending.get());
    }

    @Override
    public boolean isCancelled() {
      return cancelled;
    }

    @Override
    public boolean cancel() {
      boolean inTime = pending.compareAndSet(this, null);
      if (inTime) {
        cancelled = true;
      }
      return inTime;
    }
  }
}
