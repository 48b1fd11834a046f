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
    try {
      generation.requireUnchanged();
      checkState(
          !mark.voidIfBehind(seen, isTimed && missedNanos(seen) > SLACK_NANOS),
          "%s has seen this node at a later point, or has counted time that this machine has not, so it may have been resumed from an old image. Start it again, and it catches up before it votes",
          by);
      return true;
    } catch (IllegalStateException | UncheckedIOException e) {
      fatal.accept(e);
      return false;
    }
  }

  /** For at least this long since the sighting, this machine has not run. */
  private double missedNanos(Sighting seen) {
    return seen.getAgeNanos() / LeaseTerms.FASTEST_RATE
        - (runningNanos.getAsLong() - seen.getRunningNanos()) / LeaseTerms.SLOWEST_RATE;
  }
}
