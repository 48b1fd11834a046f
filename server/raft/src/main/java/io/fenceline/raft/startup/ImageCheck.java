package io.fenceline.raft.startup;

import static com.google.common.base.Preconditions.checkState;

import io.fenceline.base.LeaseTerms;
import io.fenceline.raft.storage.RestartMark;
import io.fenceline.raft.storage.VmGeneration;
import io.fenceline.raft.transport.Sightings;
import io.fenceline.raft.transport.pb.Sighting;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a node whose machine was resumed from an old image. Its disk and its {@link RestartMark}
 * then agree, so only the hypervisor or a peer can tell. The peer may have seen a later mark, or
 * have counted time in which this machine did not run. No connection outlives such a step back, and
 * each new one begins with this check. verification/models/image.pml checks the rule about time.
 */
public final class ImageCheck implements Sightings {
  /** A live migration stops a machine for less than this, and hosts' leases do not last as long. */
  private static final long SLACK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Seen(Sighting sighting, long nanos, boolean isTimed) {}

  /** An answer that was on its way when an image was taken has been read by then. */
  private static final long IN_FLIGHT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A peer has said since then that this machine missed time after the sighting with this reading.
   */
  private record Charge(long runningNanos, long sinceNanos) {}

  private final Map<String, Charge> charges = new ConcurrentHashMap<>();
  private final Map<String, Seen> latest = new ConcurrentHashMap<>();
  private final RestartMark mark;
  private final VmGeneration generation;
  private final LongSupplier runningNanos;
  private final long startedNanos;
  private final Consumer<Throwable> fatal;
  private volatile boolean seenLately;

  public ImageCheck(
      RestartMark mark,
      VmGeneration generation,
      LongSupplier runningNanos,
      Consumer<Throwable> fatal) {
    this.generation = generation;
    this.mark = mark;
    this.runningNanos = runningNanos;
    this.startedNanos = runningNanos.getAsLong();
    this.fatal = fatal;
  }

  public Sighting own() {
    return mark.sighting().toBuilder().setRunningNanos(runningNanos.getAsLong()).build();
  }

  /** A clock whose rate is at fault must not stop the other node, so it then times nothing. */
  public void saw(String node, Sighting sighting, boolean ratesAgree) {
    latest.put(node, new Seen(sighting, runningNanos.getAsLong(), ratesAgree));
  }

  /** Whether another node had heard from this one's last run just before this run greeted it. */
  public boolean wasSeenLately() {
    return seenLately;
  }

  @Override
  public Sighting of(String node) {
    Seen seen = latest.get(node);
    if (seen == null) {
      return Sighting.getDefaultInstance();
    }
    return seen.isTimed
        ? seen.sighting.toBuilder().setAgeNanos(runningNanos.getAsLong() - seen.nanos).build()
        : seen.sighting;
  }

  @Override
  public boolean admits(String by, Sighting seen) {
    boolean isTimed = seen.hasRunningNanos() && seen.hasAgeNanos();
    if (isTimed && seen.getRunningNanos() < startedNanos && seen.getAgeNanos() < SLACK_NANOS) {
      seenLately = true;
    }
    Charge charge = isTimed ? unansweredCharge(by, seen) : null;
    boolean lacksTime =
        charge != null && runningNanos.getAsLong() - charge.sinceNanos > SLACK_NANOS;
    try {
      generation.requireUnchanged();
      checkState(
          !mark.voidIfBehind(seen, lacksTime),
          "%s has seen this node at a later point, or has counted time that this machine has not, so it may have been resumed from an old image. Start it again, and it catches up before it votes",
          by);
      return charge == null;
    } catch (IllegalStateException | UncheckedIOException e) {
      fatal.accept(e);
      return false;
    }
  }

  /**
   * It may be that peer's clock which is wrong. So the node only keeps away from it at first, and
   * is cleared by any other peer that goes on answering, since that one has found nothing missing.
   */
  private @Nullable Charge unansweredCharge(String by, Sighting seen) {
    if (seen.getLineage() != mark.lineage() || missedNanos(seen) <= SLACK_NANOS) {
      return null;
    }
    Charge charge =
        charges.merge(
            by,
            new Charge(seen.getRunningNanos(), runningNanos.getAsLong()),
            (first, next) -> first.runningNanos == next.runningNanos ? first : next);
    boolean cleared =
        latest.entrySet().stream()
            .anyMatch(other ->
                !other.getKey().equals(by)
                    && other.getValue().nanos - charge.sinceNanos > IN_FLIGHT_NANOS);
    return cleared ? null : charge;
  }

  /** For at least this long since the sighting, this machine has not run. */
  private double missedNanos(Sighting seen) {
    return seen.getAgeNanos() / LeaseTerms.FASTEST_RATE
        - (runningNanos.getAsLong() - seen.getRunningNanos()) / LeaseTerms.SLOWEST_RATE;
  }
}
