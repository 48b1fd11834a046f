package io.fenceline.log.time;

import io.fenceline.protocol.pb.Settling;
import java.util.concurrent.TimeUnit;

/**
 * The time as end dates see it, in microseconds since 1970.
 *
 * @param passedMicros ends up to here have come, and are revoked
 * @param likelyMicros withholding a lease can be undone, so it goes by this
 * @param jumpMicros as {@link ClockJumps} gives it. Unless it is 0, those ends are only held.
 * @param surelyMicros this has passed by the times both before and after the jump
 * @param silenceMicros the part of the jump that is only a guess
 */
public record EndTime(
    long passedMicros, long likelyMicros, long jumpMicros, long surelyMicros, long silenceMicros) {
  /** A hold is not lifted for an end that is about to come anyway. */
  private static final long SOON_MICROS = TimeUnit.SECONDS.toMicros(5);

  public EndTime(long passedMicros, long likelyMicros) {
    this(passedMicros, likelyMicros, 0, passedMicros, 0);
  }

  /**
   * Goes by the later of the times before and after the jump. After a jump ahead, this time may be
   * either: a node allows for its old reading until it restarts, and hosts may not have jumped.
   */
  EndTime afterJump(long micros, long silenceMicros, long wallMicros) {
    // A guess that outweighs a step back does not undo it.
    long backMicros = Math.max(0, silenceMicros - micros);
    return micros > 0
        ? new EndTime(
            Math.max(passedMicros, wallMicros) + backMicros,
            likelyMicros + backMicros,
            micros,
            Math.min(passedMicros, wallMicros - micros - backMicros),
            silenceMicros)
        : new EndTime(passedMicros - micros, likelyMicros - micros, micros, passedMicros, 0);
  }

  /** For a log that cannot hold, and would revoke an end that is in doubt. */
  public EndTime withEndsAsOf(EndTime unadjusted) {
    return new EndTime(
        unadjusted.passedMicros, unadjusted.likelyMicros, jumpMicros, surelyMicros, silenceMicros);
  }

  public Settling settling() {
    return Settling.newBuilder()
        .setEndedMicros(surelyMicros)
        .setStandingMicros(Math.max(passedMicros, likelyMicros) + SOON_MICROS)
        .build();
  }
}
