package io.fenceline.guard.host;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A permit. Its core's lock guards the fields that the core uses. */
final class OpenEffect implements Permit {
  final List<Ticket> tickets;
  final boolean direct;
  final boolean sends;
  int[] entries = {};

  /** Its place in the core's list, or -1 once it can no longer land. */
  int index = -1;

  long deadlineNanos;

  /** When an effect that no timer holds is surely over, even by a receiver's slow clock. */
  long overNanos = Long.MAX_VALUE;

  volatile boolean closed;
  volatile boolean outcomeUnknown;
  volatile @Nullable Refused abortedBy;
  volatile boolean hookStarted;

  private final GuardCore core;
  private final @Nullable Runnable hook;
  private final Thread beginner = Thread.currentThread();

  /** Guarded by this permit's lock, which is held while the hook runs. */
  private boolean interrupted;

  OpenEffect(GuardCore core, List<Ticket> tickets, EffectOptions options) {
    this.core = core;
    this.tickets = tickets;
    direct = options.enforcement() == Enforcement.KERNEL_TIMER;
    sends = options.sends();
    hook = options.abort();
  }

  boolean needsTimer() {
    return direct && !closed;
  }

  synchronized void runHook() {
    if (closed) {
      return;
    }
    if (hook != null) {
      hook.run();
    } else {
      interrupted = true;
      beginner.interrupt();
    }
  }

  @Override
  public Duration remaining() {
    return Duration.ofNanos(core.remainingNanos(this));
  }

  @Override
  public void check() throws Refused {
    core.check(this);
  }

  @Override
  public @Nullable Refused abortedBy() {
    return abortedBy;
  }

  @Override
  public void outcomeUnknown() {
    outcomeUnknown = true;
  }

  @Override
  public void close() {
    core.close(this);
    if (hookStarted) {
      awaitHook();
    }
  }

  /** Keeps a late hook, or the interrupt that it left, from hitting the thread's next job. */
  private synchronized void awaitHook() {
    if (interrupted && Thread.currentThread().equals(beginner)) {
      interrupted = false;
      Thread.interrupted();
    }
  }
}
