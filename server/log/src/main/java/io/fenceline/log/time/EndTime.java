package io.fenceline.log.time;

import com.google.common.primitives.Longs;
import io.fenceline.protocol.pb.Decided;
import io.fenceline.protocol.pb.LogTime;
import io.fenceline.protocol.pb.Settling;
import io.fenceline.raft.time.WallClocks;
import io.fenceline.raft.time.WallClocks.Majority;
import java.util.concurrent.TimeUnit;

/**
 * The time by which the leader decides, in microseconds since 1970. Access stops by the latest time
 * that is possible, and whatever cannot be undone waits for the earliest.
 *
 * @param passedMicros ends up to here are taken: revoked, or held in a doubt
 * @param likelyMicros withholding a lease can be undone, so it goes by this
 * @param inDoubt whether those ends are only held, since they may not have come
 * @param surelyMicros this has passed whichever time is right
 * @param wallMicros what most nodes' wall clocks read; no hold of an earlier end is lifted
 */
public record EndTime(
    long passedMicros, long likelyMicros, boolean inDoubt, long surelyMicros, long wallMicros) {
  /** A hold is not lifted for an end that is about to come anyway. */
  private static final long SOON_MICROS = TimeUnit.SECONDS.toMicros(5);

  /**
   * How far leases may go by a later time than revokes, when clocks are read with delay. Half a
   * second would let ends that keep coming withhold every lease.
   */
  private static final long LEAD_MICROS = TimeUnit.MILLISECONDS.toMicros(400);

  public EndTime(long passedMicros, long likelyMicros) {
    this(passedMicros, likelyMicros, false, passedMicros, passedMicros);
  }

  /**
   * Nothing is revoked early if most nodes or most sampled hosts are right, and nothing is stopped
   * late if most nodes are.
   *
   * @param takesHolds a log that cannot hold leaves an end that the nodes doubt, and so withholds
   *     every lease for it. It does not stop all work for its hosts' clocks.
   */
  public static EndTime of(Majority nodes, HostsTime hosts, LogTime measured, boolean takesHolds) {
    long wall = measured.getWallMicros();
    long surely =
        Longs.min(nodes.time().earliestMicros(), hosts.passedMicros(), measured.getLeastMicros());
    if (nodes.isSplit() || LogClock.isInDoubt(measured) || (takesHolds && hosts.areBehind())) {
      long possibly = Math.max(nodes.likelyMicros(), measured.getMostMicros());
      return new EndTime(takesHolds ? possibly : surely, possibly, true, surely, wall);
    }
    // A host that returns may ask for a lease just before its clock is read.
    long revocable =
        hosts.areRecent() || hosts.areBehind() ? Math.min(wall, hosts.passedMicros()) : wall;
    long likely =
        Math.min(
            nodes.likelyMicros(),
            revocable + (hosts.areBehind() ? WallClocks.SAME_MICROS : LEAD_MICROS));
    return new EndTime(surely, likely, false, surely, wall);
  }

  /** The same for a log that takes holds, and may revoke no end after that time. */
  public EndTime holdingFrom(long micros) {
    return surelyMicros <= micros
        ? this
        : new EndTime(Math.max(passedMicros, likelyMicros), likelyMicros, true, micros, wallMicros);
  }

  /** The same for a log that takes holds, if the time may also be as late as that. */
  public EndTime possiblyAt(long micros) {
    return micros <= likelyMicros
        ? this
        : new EndTime(micros, micros, true, surelyMicros, wallMicros);
  }

  /** For a request's entry. */
  public Decided decided() {
    return Decided.newBuilder()
        .setSurelyMicros(surelyMicros)
        .setWallMicros(wallMicros)
        .setPossiblyMicros(possiblyMicros())
        .build();
  }

  public Settling settling() {
    return Settling.newBuilder()
        .setEndedMicros(surelyMicros)
        .setStandingMicros(possiblyMicros() + SOON_MICROS)
        .build();
  }

  private long possiblyMicros() {
    return Math.max(likelyMicros, wallMicros);
  }
}
