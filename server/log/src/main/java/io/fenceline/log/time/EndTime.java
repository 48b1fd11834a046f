package io.fenceline.log.time;

import io.fenceline.protocol.pb.Settling;
import java.util.concurrent.TimeUnit;

/**
 * The time as end dates see it, in microseconds since 1970.
 *
 * @param passedMicros ends up to here have surely come, and are revoked
 * @param likelyMicros no earlier than that. Withholding a lease can be undone, so it goes by this.
 * @param jumpMicros as {@link ClockJumps} gives it. Unless it is 0, those ends are only held.
 */
public record EndTime(long passedMicros, long likelyMicros, long jumpMicros) {
  /** A hold is not lifted for an end that is about to come anyway. */
  private static final long SOON_MICROS = TimeUnit.SECONDS.toMicros(5);

  public EndTime(long passedMicros, long likelyMicros) {
    this(passedMicros, likelyMicros, 0);
  }

  /** Goes by the later of the times before and after the jump. */
  public EndTime afterJump(long micros) {
    long back = Math.min(0, micros);
    return new EndTime(passedMicros - back, likelyMicros - back, micros);
  }

  public Settling settling() {
    return Settling.newBuilder()
        .setEndedMicros(passedMicros - Math.abs(jumpMicros))
        .setStandingMicros(likelyMicros + SOON_MICROS)
        .build();
  }
}
