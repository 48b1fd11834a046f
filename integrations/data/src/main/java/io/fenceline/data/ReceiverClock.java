package io.fenceline.data;

import io.fenceline.base.LeaseTerms;
import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Lease;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Ties a guard's lease to one receiver's clock. A paused virtual machine's own clock can leave the
 * pause out, so that an old lease looks live. The receiver's clock has counted it.
 *
 * <p>A lease is measured from a reading of that clock that was taken before the lease was asked
 * for. A pause before the reading is also before the lease, and a later one shows as time passed.
 */
public final class ReceiverClock {
  /** How long to wait before the next reading, when the lease does not cover a deadline. */
  public static final Duration RETRY = Duration.ofMillis(50);

  private static final long LONGEST_LEASE_NANOS = LeaseTerms.MAX_LEASE_MILLIS * 1_000_000L;

  /**
   * A host that can reach the log has a newer lease well within this, whatever the lease's length.
   */
  private static final long TIMEOUT_NANOS = 2_500_000_000L;

  private static final long LEAST_GAP_NANOS = 50_000_000;

  /**
   * The share of this clock's time that the receiver's may not have counted, if one is 10% fast and
   * the other 10% slow. So an old reading proves little, and the caller waits for a newer lease.
   */
  private static final double DRIFT = 1 - 0.9 / 1.1;

  private record Reading(long receiverMillis, long answeredNanos) {}

  private final Guard guard;

  /** Oldest first, back to the last that is older than any live lease. */
  private final List<Reading> readings = new ArrayList<>();

  public ReceiverClock(Guard guard) {
    this.guard = guard;
  }

  /** Starts a receiver's time limit, or starts it afresh. */
  @FunctionalInterface
  public interface Countdown<X extends Exception> {
    /**
     * Returns a time, in milliseconds, by which the limit had begun to run. It is read on the
     * receiver's clock, or on any one clock that is not paused with this machine.
     */
    long start() throws X;
  }

  /**
   * Starts the countdown, and opens a receiver-enforced permit if the lease outlasts it on the
   * receiver's clock. At first and after a pause, that takes several starts and a new lease.
   */
  public <X extends Exception> Permit begin(
      List<Ticket> tickets, Duration limit, Countdown<X> countdown) throws X, Refused {
    return this.<X>begin(tickets, EffectOptions.receiverEnforced(limit), countdown);
  }

  /** The same, with receiver-enforced options whose budget is the limit. */
  public <X extends Exception> Permit begin(
      List<Ticket> tickets, EffectOptions options, Countdown<X> countdown) throws X, Refused {
    for (long since = System.nanoTime(); ; LockSupport.parkNanos(RETRY.toNanos())) {
      long startedMillis = countdown.start();
      observe(startedMillis);
      if (covers(startedMillis + options.budget().toMillis())) {
        return guard.begin(tickets, options.withReceiverClock());
      }
      guard.check(tickets);
      requireWithinTimeout(since);
    }
  }

  /** Takes a time that the receiver has just answered with. */
  public synchronized void observe(long receiverMillis) {
    long now = guard.lease().nowNanos();
    if (readings.isEmpty()
        || now - readings.get(readings.size() - 1).answeredNanos >= LEAST_GAP_NANOS) {
      readings.add(new Reading(receiverMillis, now));
    }
    while (readings.size() > 1 && now - readings.get(1).answeredNanos >= LONGEST_LEASE_NANOS) {
      readings.remove(0);
    }
  }

  /**
   * Whether the lease lasts until the receiver's clock shows that time. Ask before the check of the
   * tickets. It is false at first and after a pause, until a lease comes that is newer than a
   * reading: observe again after {@link #RETRY}, for as long as {@link #requireWithinTimeout}
   * allows.
   */
  public boolean covers(long receiverMillis) {
    Lease lease = guard.lease();
    long askedNanos = lease.endNanos() - LONGEST_LEASE_NANOS;
    Reading before = lastBefore(askedNanos);
    if (before == null) {
      return false;
    }
    long driftNanos = (long) ((askedNanos - before.answeredNanos) * DRIFT);
    long leftMillis = (lease.endNanos() - before.answeredNanos - driftNanos) / 1_000_000;
    return receiverMillis <= before.receiverMillis + leftMillis;
  }

  /** Throws once a wait that began at that {@link System#nanoTime} has gone on for too long. */
  public static void requireWithinTimeout(long sinceNanos) throws Refused {
    if (System.nanoTime() - sinceNanos > TIMEOUT_NANOS) {
      throw Refused.leaseExpired("no lease is live by the receiver's clock");
    }
  }

  private synchronized @Nullable Reading lastBefore(long nanos) {
    for (int i = readings.size() - 1; i >= 0; i--) {
      if (readings.get(i).answeredNanos <= nanos) {
        return readings.get(i);
      }
    }
    return null;
  }
}
