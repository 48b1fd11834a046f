package io.fenceline.log.time;

import com.google.common.primitives.Longs;
import io.fenceline.protocol.pb.LogTime;
import io.fenceline.protocol.pb.Settling;
import java.util.concurrent.TimeUnit;

/**
 * The time as end dates see it, in microseconds since 1970.
 *
 * @param passedMicros ends up to here have come, and are revoked
 * @param likelyMicros withholding a lease can be undone, so it goes by this
 * @param inDoubt whether those ends are only held, since they may not have come
 * @param surelyMicros this has passed whichever time is right
 * @param wallMicros what most nodes' wall clocks read; no hold of an earlier end is lifted
 */
public record EndTime(
    long passedMicros, long likelyMicros, boolean inDoubt, long surelyMicros, long wallMicros) {
  /** A hold is not lifted for an end that is about to come anyway. */
  private static final long SOON_MICROS = TimeUnit.SECONDS.toMicros(5);

  public EndTime(long passedMicros, long likelyMicros) {
    this(passedMicros, likelyMicros, false, passedMicros, passedMicros);
  }

  /**
   * An end is held by the latest time that may be right, and revoked by the earliest. This time may
   * lag wall clocks that have stepped ahead, since a node allows for its old reading too.
   */
  public EndTime within(LogTime time) {
    if (!LogClock.isInDoubt(time)) {
      return new EndTime(passedMicros, likelyMicros, false, surelyMicros, time.getWallMicros());
    }
    long behindMicros = Math.max(0, time.getMostMicros() - time.getWallMicros());
    return new EndTime(
        Math.max(passedMicros, time.getWallMicros()) + behindMicros,
        likelyMicros + behindMicros,
        true,
        Math.min(passedMicros, time.getLeastMicros()),
        time.getWallMicros());
  }

  /** A log that cannot hold leaves an end that is in doubt, and so withholds every lease for it. */
  public EndTime withoutHolds() {
    return new EndTime(surelyMicros, likelyMicros, inDoubt, surelyMicros, wallMicros);
  }

  public Settling settling() {
    return Settling.newBuilder()
        .setEndedMicros(surelyMicros)
        .setStandingMicros(Longs.max(passedMicros, likelyMicros, wallMicros) + SOON_MICROS)
        .build();
  }
}
