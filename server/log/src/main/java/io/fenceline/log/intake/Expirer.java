package io.fenceline.log.intake;

import io.fenceline.log.ledger.EndDates;
import io.fenceline.log.time.EndTime;
import io.fenceline.protocol.pb.Expiry;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has grants revoked as their ends come. An end has come once the cluster's time is surely past it:
 * a revoke cannot be taken back, so one wrong clock must not bring it early.
 *
 * <p>Its entries name only a time, and one that finds nothing to do is harmless. A renewal follows
 * such an entry, and is void unless every overdue end is in the feed by then, so it cannot always
 * wait for a commit. But each entry may make thousands of revokes, which renewals queue behind. So
 * while one is in flight it spaces the next, and sends one at a time once hosts know of all that is
 * due. verification/models/ends.pml checks the rule for renewals.
 */
public final class Expirer {
  /** Ends can come without a gap, so only those that are older than this stop a renewal. */
  private static final long OVERDUE_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

  private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long HARMLESS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EndDates ends;
  private final Supplier<EndTime> time;
  private final BiConsumer<Expiry.Builder, Runnable> propose;
  private int inFlight;
  private long proposedNanos;
  private long proposedThroughMicros;
  private @Nullable Long steppedNanos;

  /** Hosts get twice as long as their renewals were void to renew ahead of the mass's receipts. */
  private long calmNanos;

  /** Takes what proposes an entry, and then runs the task once it is applied or abandoned. */
  public Expirer(
      EndDates ends, Supplier<EndTime> time, BiConsumer<Expiry.Builder, Runnable> propose) {
    this.ends = ends;
    this.time = time;
    this.propose = propose;
  }

  /** Whether hosts have yet to hear of an end for which a renewal would wait. */
  public boolean isOverdue() {
    return ends.fedBeforeMicros() < time.get().likelyMicros() - OVERDUE_MICROS;
  }

  /**
   * Proposes what is due, and returns the time before which no end may be left for a renewal. It is
   * empty while an end is overdue and yet not sure to have come, since any renewal would be void.
   *
   * @param gently whether the receipts of announced ends should leave room for others
   */
  public OptionalLong step(long nowNanos, boolean gently) {
    if (ends.nextMicros() == Long.MAX_VALUE) {
      return OptionalLong.of(0);
    }
    EndTime now = time.get();
    long overdueMicros = now.likelyMicros() - OVERDUE_MICROS;
    boolean overdue = ends.fedBeforeMicros() < overdueMicros;
    boolean unfed = ends.fedBeforeMicros() <= now.passedMicros();
    long passedNanos =
        steppedNanos == null ? 0 : Math.min(nowNanos - steppedNanos, 2 * SPACING_NANOS);
    steppedNanos = nowNanos;
    calmNanos = Math.max(0, calmNanos + (overdue ? 2 * passedNanos : -passedNanos));
    boolean needed =
        inFlight == 0
            || (unfed && nowNanos - proposedNanos >= SPACING_NANOS)
            || (unfed && overdue && proposedThroughMicros < overdueMicros);
    if (needed && ends.hasDue(now.passedMicros())) {
      inFlight++;
      proposedNanos = nowNanos;
      proposedThroughMicros = now.passedMicros();
      propose.accept(
          Expiry.newBuilder()
              .setPassedMicros(now.passedMicros())
              .setInDoubt(now.inDoubt())
              .setGently(gently || calmNanos > HARMLESS_NANOS),
          () -> inFlight--);
    }
    if (!overdue) {
      return OptionalLong.of(0);
    }
    return overdueMicros <= now.passedMicros()
        ? OptionalLong.of(overdueMicros)
        : OptionalLong.empty();
  }
}
