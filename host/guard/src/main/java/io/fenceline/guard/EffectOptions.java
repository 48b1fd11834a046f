package io.fenceline.guard;

import io.fenceline.base.LeaseTerms;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long an effect takes, and how it is stopped.
 *
 * @param budget the time it needs; it is not started unless the lease has that much to spare
 * @param abort makes it end soon. It runs at most once, on another thread, and never after the
 *     permit has closed. Null interrupts the thread that began the effect: at once if it is only
 *     waiting, and otherwise after half the guard's abort lead.
 * @param sends whether it can still land until the process's sockets are closed
 * @param onReceiverClock whether the caller has {@linkplain #withReceiverClock measured the lease}
 *     on the receiver's clock
 */
public record EffectOptions(
    Enforcement enforcement,
    Duration budget,
    @Nullable Runnable abort,
    boolean sends,
    boolean onReceiverClock) {
  /** A direct effect of about 100 ms, aborted by an interrupt. */
  public static final EffectOptions DEFAULT = direct(Duration.ofMillis(100));

  public EffectOptions {
    if (budget.isNegative()
        || budget.isZero()
        || budget.toMillis() >= LeaseTerms.MAX_LEASE_MILLIS) {
      throw new IllegalArgumentException(
          "a budget of %d ms must be above zero and below the lease; for a long effect, give the time of one chunk"
              .formatted(budget.toMillis()));
    }
  }

  public EffectOptions(
      Enforcement enforcement, Duration budget, @Nullable Runnable abort, boolean sends) {
    this(enforcement, budget, abort, sends, false);
  }

  public EffectOptions(Enforcement enforcement, Duration budget, @Nullable Runnable abort) {
    this(enforcement, budget, abort, false);
  }

  /**
   * An effect that this process performs itself. It may outlast its budget for as long as its
   * tickets stay current and the lease is renewed.
   */
  public static EffectOptions direct(Duration budget) {
    return new EffectOptions(Enforcement.KERNEL_TIMER, budget, null);
  }

  /**
   * A direct effect whose bytes wait in the send queue of a socket with SO_LINGER 0. Linux frees a
   * killed process's memory before it closes its sockets, so the deadline is earlier by 0.1 s for
   * each GiB that is resident.
   */
  public static EffectOptions sending(Duration budget) {
    return new EffectOptions(Enforcement.KERNEL_TIMER, budget, null, true);
  }

  /**
   * An effect that the receiver rejects after {@code limit}, such as the commit of a transaction
   * with a server-side time limit. The receiver's countdown must be confirmed as running
   * <em>before</em> the permit is asked for. No kill timer is armed.
   *
   * <p>This machine's clock may have missed a pause, so the permit waits for the next lease, which
   * takes up to about 0.3 s of the limit. A permit from {@code ReceiverClock.begin} does not wait.
   */
  public static EffectOptions receiverEnforced(Duration limit) {
    return new EffectOptions(Enforcement.RECEIVER, limit, null);
  }

  /**
   * An effect that nothing stops at {@code limit} but its own good behaviour, such as one that
   * another process performs. Only a guard opened with {@link Enforcement#SELF_REPORTED} starts it.
   */
  public static EffectOptions selfReported(Duration limit) {
    return new EffectOptions(Enforcement.SELF_REPORTED, limit, null);
  }

  /** Aborts with this hook, such as closing a socket, and not with an interrupt. */
  public EffectOptions withAbort(Runnable hook) {
    return new EffectOptions(enforcement, budget, hook, sends, onReceiverClock);
  }

  /**
   * For sinks that ask {@code ReceiverClock.covers} before each permit. That shows any pause that
   * this machine's clock missed, so the permit need not wait for the next lease. It is also safe on
   * a machine whose boot clock counts every pause, which is what a direct effect assumes.
   *
   * <p>Without it, one thread gets about four permits a second. It is off because only the caller
   * knows whether either condition holds. See journal/hidden-pauses.md.
   */
  public EffectOptions withReceiverClock() {
    return new EffectOptions(enforcement, budget, abort, sends, true);
  }
}
