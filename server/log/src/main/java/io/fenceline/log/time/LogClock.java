package io.fenceline.log.time;

import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.LogTime;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The log's time advances only by what was measured. A wall clock may be set to anything, and a
 * boot clock starts again at each reboot, so neither alone says when a grant has ended.
 *
 * <p>Each node carries two bounds forward from the last committed time, by its own boot clock. Time
 * that no node has measured adds only to the upper one. No time is believed for having stood long,
 * or because all nodes agree on it. So if the time was right when it was last trusted, the lower
 * bound is never over a minute ahead of it. verification/models/time.pml checks the rule.
 */
public final class LogClock {
  /** A smaller difference is an ordinary correction. */
  public static final long TOLERANCE_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** The times at one reading of this node's boot clock. */
  public record Measured(long bootNanos, LogTime time) {}

  private @Nullable Measured own;

  /** The last committed time that it has taken over. */
  private @Nullable LogTime adopted;

  /** The highest bounds that other members have told of. */
  private LogTime told = LogTime.getDefaultInstance();

  /** Takes what an earlier start in this boot had {@link #measured}. */
  public LogClock(@Nullable Measured earlier) {
    own = earlier;
  }

  public Optional<Measured> measured() {
    return Optional.ofNullable(own);
  }

  public static boolean isInDoubt(LogTime time) {
    return !isNear(time.getLeastMicros(), time.getWallMicros())
        || !isNear(time.getMostMicros(), time.getWallMicros());
  }

  public static boolean isNear(long micros, long otherMicros) {
    return Math.abs(micros - otherMicros) < TOLERANCE_MICROS;
  }

  /** Taking the maximum makes late and repeated messages harmless. */
  public void hear(LogTime ofMember) {
    LogTime known = isSameTrust(ofMember, told) ? told : ofMember;
    told =
        at(
            ofMember,
            ofMember.getWallMicros(),
            Math.max(known.getLeastMicros(), ofMember.getLeastMicros()),
            Math.max(known.getMostMicros(), ofMember.getMostMicros()));
  }

  /**
   * The time now. Later readings go on from it only if most nodes' clocks are known, and a
   * follower's only if it rests on a measurement, since it may yet replay a later committed time.
   */
  public LogTime read(
      long bootNanos, long wallMicros, boolean clocksAreKnown, LogTime logged, boolean leads) {
    Measured from = own != null && isSameTrust(own.time(), logged) ? own : null;
    long gap = wallMicros - logged.getWallMicros();
    boolean isFresh = isNear(gap, 0);
    long least = logged.getLeastMicros();
    long most = logged.getMostMicros();
    if (isFresh && (from == null || !logged.equals(adopted))) {
      least += gap;
      most += gap;
      if (from != null) {
        // An outage and a step back of the same length make an old time look fresh.
        LogTime measured = advanced(from, bootNanos, wallMicros);
        least = Math.max(least, measured.getLeastMicros());
        boolean knowsMore = !isNear(least, logged.getLeastMicros() + gap);
        most = leads || knowsMore ? Math.max(most, measured.getMostMicros()) : most;
      } else if (leads) {
        most = Math.max(most, wallMicros);
      }
    } else if (from != null) {
      LogTime measured = advanced(from, bootNanos, wallMicros);
      least = Math.max(least, measured.getLeastMicros());
      most = Math.max(most, measured.getMostMicros());
    } else {
      most = Math.max(most + Math.max(0, gap), wallMicros);
    }
    if (isSameTrust(told, logged)) {
      least = Math.max(least, told.getLeastMicros());
      most = Math.max(most, told.getMostMicros());
    }
    LogTime now = at(logged, wallMicros, least, Math.max(most, least));
    now = isInDoubt(now) ? now : at(logged, wallMicros, wallMicros, wallMicros);
    if (clocksAreKnown && (leads || isFresh || from != null)) {
      own = new Measured(bootNanos, now);
      adopted = isFresh ? logged : adopted;
    }
    return now;
  }

  /** By the wall clocks if the boot clock bears them out, and otherwise at any allowed rate. */
  private static LogTime advanced(Measured from, long bootNanos, long wallMicros) {
    LogTime then = from.time();
    long elapsed = TimeUnit.NANOSECONDS.toMicros(bootNanos - from.bootNanos());
    long seen = wallMicros - then.getWallMicros();
    boolean agree = bearsOut(elapsed, seen);
    long least = agree ? seen : shortest(elapsed);
    long most = agree ? seen : longest(elapsed);
    return at(then, wallMicros, then.getLeastMicros() + least, then.getMostMicros() + most);
  }

  /**
   * Whether the wall clocks' progress is right at whatever rate the boot clock ran. No span of over
   * about nine minutes is, since a step can then equal that clock's drift.
   */
  public static boolean bearsOut(long elapsedMicros, long seenMicros) {
    return isNear(seenMicros, shortest(elapsedMicros))
        && isNear(seenMicros, longest(elapsedMicros));
  }

  private static long shortest(long elapsedMicros) {
    return (long) (elapsedMicros / LeaseTerms.FASTEST_RATE);
  }

  private static long longest(long elapsedMicros) {
    return (long) Math.ceil(elapsedMicros / LeaseTerms.SLOWEST_RATE);
  }

  private static boolean isSameTrust(LogTime one, LogTime other) {
    return one.getTrustedMicros() == other.getTrustedMicros();
  }

  private static LogTime at(LogTime trust, long wall, long least, long most) {
    return trust.toBuilder().setWallMicros(wall).setLeastMicros(least).setMostMicros(most).build();
  }
}
