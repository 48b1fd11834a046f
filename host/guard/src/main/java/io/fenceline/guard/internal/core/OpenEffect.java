package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A permit. The lane's monitor guards the fields that the core uses. */
public final class OpenEffect extends NestedPermit {
  private static final int[] NO_ENTRIES = {};

  final List<Ticket> tickets;
  final boolean direct;
  final boolean sends;
  int[] entries = NO_ENTRIES;

  /** Its place in the lane, or -1 once it can no longer land. */
  int index = -1;

  volatile long deadlineNanos;

  /** For an effect under every grant: the table's position from before it was shown. */
  long positionAtStart;

  /** When an effect that no timer holds is surely over, even by a receiver's slow clock. */
  long overNanos = Long.MAX_VALUE;

  volatile boolean closed;
  volatile boolean outcomeUnknown;
  volatile @Nullable Refused abortedBy;
  volatile boolean hookStarted;
  volatile long abortedAtNanos;

  volatile boolean interruptsDeferred;
  volatile @Nullable Runnable lastResort;

  final GuardCore core;
  final @Nullable Runnable hook;
  final Thread beginner = Thread.currentThread();

  /** Made on first use, under this permit's lock, as most effects never need it. */
  private volatile @Nullable Abort abort;

  private Scope enclosingAbort = NOTHING_TO_UNDO;

  // Only the beginner uses these.
  private boolean performing;
  private boolean coversThread;
  private @Nullable Object attachment;
  private @Nullable Deque<Finisher> finishers;
  private @Nullable Deque<Runnable> endings;

  OpenEffect(GuardCore core, List<Ticket> tickets, EffectOptions options) {
    this.core = core;
    this.tickets = tickets;
    direct = options.enforcement() == Enforcement.KERNEL_TIMER;
    sends = options.sends();
    hook = options.abort();
  }

  /** Runs the effect and its finishers as the current permit. The caller then closes it. */
  public <T extends @Nullable Object, X extends Exception> T perform(Guard.Call<T, X> effect)
      throws X, Refused {
    uncoverThread();
    Scope scope = makeCurrent();
    performing = true;
    try {
      T result = effect.perform(this);
      finish();
      return result;
    } finally {
      try {
        end();
      } finally {
        performing = false;
        scope.close();
      }
    }
  }

  /**
   * Has it cover what its thread does until it is closed or performed. Only a direct permit that is
   * aborted by an interrupt belongs to one thread.
   */
  public void coverThread() {
    if (direct && hook == null) {
      coversThread = true;
      BegunPermits.add(this);
      announce();
    }
  }

  private void uncoverThread() {
    if (coversThread && beginner.equals(Thread.currentThread())) {
      try {
        end();
      } finally {
        coversThread = false;
        BegunPermits.remove(this);
      }
    }
  }

  private void end() {
    while (endings != null && !endings.isEmpty()) {
      endings.remove().run();
    }
  }

  /** The innermost open effect that this thread is performing, or null. */
  public static @Nullable OpenEffect inProgress() {
    for (NestedPermit permit = current(); permit != null; permit = permit.enclosing()) {
      if (permit instanceof OpenEffect effect
          && (effect.isPerformedHere() || effect.coversThisThread())) {
        return effect;
      }
    }
    return null;
  }

  private boolean coversThisThread() {
    return beginner.equals(Thread.currentThread()) && coversThread && !closed;
  }

  private boolean isPerformedHere() {
    return beginner.equals(Thread.currentThread()) && performing && !closed;
  }

  /** Adds a step for the end of an effect in progress, whether it succeeds or fails. */
  public void atEnd(Runnable step) {
    if (endings == null) {
      endings = new ArrayDeque<>();
    }
    endings.add(step);
  }

  /**
   * Keeps the guard's interrupts from this thread while it uses a file channel. They could not end
   * the disk's wait, and would close the channel.
   */
  public static void deferInterrupts(boolean deferred) {
    for (NestedPermit permit = current(); permit != null; permit = permit.enclosing()) {
      if (permit instanceof OpenEffect effect && effect.beginner.equals(Thread.currentThread())) {
        effect.interruptsDeferred = deferred;
        Abort started = effect.abort;
        if (deferred && started != null) {
          started.takeInterruptBack();
        }
      }
    }
  }

  /** How long ago the guard began to abort it, or a negative number. */
  public long abortedForNanos() {
    Abort started = abort;
    return started == null ? -1 : started.elapsedNanos();
  }

  /** How long an abort asks before it insists. */
  public long graceNanos() {
    return core.abortLeadNanos() / 2;
  }

  /** What the interception of I/O keeps about an effect in progress. */
  public @Nullable Object attachment() {
    return attachment;
  }

  public void attach(@Nullable Object state) {
    attachment = state;
  }

  /** Whether the kernel holds its deadline. */
  public boolean isDirect() {
    return direct;
  }

  /** Whether it left its abort to the guard. */
  public boolean hasDefaultAbort() {
    return hook == null;
  }

  /** Whether neither it nor a sink has said how to abort what it is doing now. */
  public boolean isLeftToGuard() {
    Abort made = abort;
    return hook == null && (made == null || !made.hasSinks());
  }

  /** Names what to try just before the kill, in place of any earlier one. Null for nothing. */
  public void setLastResort(@Nullable Runnable step) {
    lastResort = step;
  }

  @Override
  public boolean onFinish(Finisher step) {
    if (!isPerformedHere()) {
      return false;
    }
    if (finishers == null) {
      finishers = new ArrayDeque<>();
    }
    return finishers.add(step);
  }

  private void finish() throws Refused {
    try {
      while (finishers != null && !finishers.isEmpty()) {
        finishers.remove().finish();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The grace period counts from here, however long its hook then waits for a thread. */
  void markAborted() {
    abortedAtNanos = System.nanoTime();
    hookStarted = true;
  }

  boolean mayActAt(long nowNanos) {
    return !closed && nowNanos < deadlineNanos;
  }

  boolean needsTimer() {
    return direct && !closed;
  }

  @Override
  protected List<Ticket> ownTickets() {
    return tickets;
  }

  @Override
  void nestedIn(NestedPermit outer) {
    enclosingAbort = outer.onAbort(() -> core.abort(this, enclosingReason()));
  }

  private Refused enclosingReason() {
    try {
      checkEnclosing();
      return Refused.leaseExpired("the effect that it was part of has been aborted");
    } catch (Refused why) {
      return why;
    }
  }

  @Override
  public Scope onAbort(Runnable sinkHook) {
    return closed ? super.onAbort(sinkHook) : abort().add(sinkHook);
  }

  void runHook() {
    if (!closed) {
      abort().start();
    }
  }

  private synchronized Abort abort() {
    Abort made = abort;
    if (made == null) {
      made = new Abort(this);
      abort = made;
    }
    return made;
  }

  @Override
  public Duration remaining() {
    return Duration.ofNanos(core.remainingNanos(this));
  }

  @Override
  public void check() throws Refused {
    if (closed) {
      throw new IllegalStateException("the permit is closed");
    }
    checkIfOpen();
    try {
      checkEnclosing();
    } catch (Refused why) {
      core.abort(this, why);
      throw why;
    }
  }

  void checkIfOpen() throws Refused {
    core.check(this);
  }

  @Override
  public @Nullable Refused abortedBy() {
    return abortedBy;
  }

  /** Tells the enclosing units of work that this effect may be half done. */
  public void failed(Refused why) {
    reportAbort(why);
  }

  @Override
  public void outcomeUnknown() {
    outcomeUnknown = true;
  }

  @Override
  public void close() {
    try {
      uncoverThread();
    } finally {
      release();
    }
  }

  private void release() {
    Refused why = abortedBy;
    if (why != null && !closed) {
      Counts.ABORTS.add(why);
    }
    core.close(this);
    Abort started = abort;
    if (started != null) {
      started.end();
    }
    enclosingAbort.close();
  }
}
