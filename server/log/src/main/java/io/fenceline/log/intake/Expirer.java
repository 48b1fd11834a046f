package io.fenceline.log.intake;

import io.fenceline.log.ledger.EndDates;
import io.fenceline.log.time.EndTime;
import io.fenceline.protocol.pb.Expiry;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Has grants revoked as their ends come. An end has come once the cluster's time is surely past it:
 * a revoke cannot be taken back, so one wrong clock must not bring it early.
 *
 * <p>Its entries name only a time, and one that finds nothing to do is harmless. So it proposes one
 * at each step until the ends are gone, and waits for no commit. A renewal follows such an entry,
 * and is void unless every overdue end is in the feed by then. verification/models/ends.pml checks
 * this.
 */
public record Expirer(EndDates ends, Supplier<EndTime> time, Consumer<Expiry.Builder> propose) {
  /** Ends can come without a gap, so only those that are older than this stop a renewal. */
  private static final long OVERDUE_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

  /**
   * Proposes what is due, and returns the time before which no end may be left for a renewal. It is
   * empty while an end is overdue and yet not sure to have come, since any renewal would be void.
   */
  public OptionalLong step() {
    if (ends.nextMicros() == Long.MAX_VALUE) {
      return OptionalLong.of(0);
    }
    EndTime now = time.get();
    if (ends.hasDue(now.passedMicros())) {
      propose.accept(Expiry.newBuilder().setPassedMicros(now.passedMicros()));
    }
    long overdueMicros = now.likelyMicros() - OVERDUE_MICROS;
    if (ends.fedBeforeMicros() >= overdueMicros) {
      return OptionalLong.of(0);
    }
    return overdueMicros <= now.passedMicros()
        ? OptionalLong.of(overdueMicros)
        : OptionalLong.empty();
  }
}
