package io.fenceline.log.time;

import io.fenceline.protocol.pb.Settling;
import java.util.concurrent.TimeUnit;

/**
 * The time as end dates see it, in microseconds since 1970.
 *
 * @param passedMicros ends up to here have come, and are revoked
 * @param likelyMicros withholding a lease can be undone, so it goes by this
 * @param jump as {@link ClockJumps} gives it. If there is one, those ends are only held.
 * @param surelyMicros this has passed by the times both before and after the jump
 */
public record EndTime(long passedMicros, long likelyMicros, Jump jump, long surelyMicros) {
  /** A hold is not lifted for an end that is about to come anyway. */
  private static final long SOON_MICROS = TimeUnit.SECONDS.toMicros(5);

  public EndTime(long passedMicros, long likelyMicros) {
    this(passedMicros, likelyMicros, Jump.NONE, passedMicros);
  }

  public long jumpMicros() {
    return jump.micros();
  }

  /**
   * Goes by the later of the times before and after the jump. After a jump ahead, this time may be
   * either: a node allows for its old reading until it restarts, and hosts may not have jumped.
   */
  EndTime after(Jump doubted, long wallMicros) {
    long micros = doubted.micros();
    return micros > 0
        ? new EndTime(
            Math.max(passedMicros, wallMicros) + doubted.backMicros(),
            likelyMicros + doubted.backMicros(),
            doubted,
            Math.min(passedMicros, wallMicros - micros))
        : new EndTime(passedMicros - micros, likelyMicros - micros, doubted, passedMicros);
  }

  /** For a log that cannot hold, and would revoke an end that is in doubt. */
  public EndTime withEndsAsOf(EndTime unadjusted) {
    return new EndTime(unadjusted.passedMicros, unadjusted.likelyMicros, jump, surelyMicros);
  }

  public Settling settling() {
    return Settling.newBuilder()
        .setEndedMicros(surelyMicros)
        .setStandingMicros(Math.max(passedMicros, likelyMicros) + SOON_MICROS)
        .build();
  }
}
