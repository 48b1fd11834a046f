package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.EvictingQueue;
import io.fenceline.log.ledger.Ledger;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The leader's verdict on which follower, if any, applies revokes too late to feed hosts.
 *
 * <p>A commit waits only for the quicker followers, but a receipt waits for every one that feeds a
 * host. So followers tell the leader when they have applied a <em>sample</em>, which is about one
 * batch of revokes in eight. Samples follow from the revokes' digest, so a follower's own stalls
 * cannot choose them.
 *
 * <p>A verdict moves hosts, so there is one at a time, and it stands for {@link #PROBATION_NANOS}
 * at least. A follower is compared with the middle one of its peers, because the quickest may be
 * quick only for having no hosts.
 */
public final class SlowFollower {
  /** Five seconds' worth. A leader with slow links has been replaced by then. */
  private static final int ROUND_TRIPS = 25;

  private static final int FEWEST_ROUND_TRIPS = 5;

  /** A sample counts as at most this late, so that one pause moves no host. */
  private static final long MOST_LATE_NANOS = MILLISECONDS.toNanos(8);

  /** Lateness is a mean over about so many samples. */
  private static final int SAMPLES = 32;

  /** A follower is slow at one and a half times the lateness of its peer, and this much more. */
  private static final long MARGIN_NANOS = 400_000;

  /** It must then be less late than that, or unmeasured, for this long to get its hosts back. */
  private static final long PROBATION_NANOS = MILLISECONDS.toNanos(15_000);

  private record Sample(long position, long nanos) {}

  private static final class Follower {
    final Queue<Long> roundTrips = EvictingQueue.create(ROUND_TRIPS);
    final Deque<Sample> unreached = new ArrayDeque<>();
    long distanceNanos;
    long reached;

    /** What its samples take on average. */
    long detourNanos;

    void add(long tookNanos) {
      detourNanos += (Math.min(tookNanos, distanceNanos + MOST_LATE_NANOS) - detourNanos) / SAMPLES;
    }
  }

  private final GatherMeters meters;
  private final Map<String, Follower> followers = new TreeMap<>();
  private long sampledNanos;
  private @Nullable String slow;
  private long slowNanos;

  public SlowFollower(GatherMeters meters, long nowNanos) {
    this.meters = meters;
    sampledNanos = nowNanos - PROBATION_NANOS;
    slowNanos = sampledNanos;
  }

  /** Whether the revokes that the ledger has just applied are a sample. */
  public static boolean isSample(Ledger ledger) {
    return (ledger.recent().digest() & 0x700) == 0;
  }

  public void timed(String node, long roundTripNanos) {
    Follower follower = follower(node);
    follower.roundTrips.add(roundTripNanos);
    if (follower.roundTrips.size() >= FEWEST_ROUND_TRIPS) {
      follower.distanceNanos = Collections.min(follower.roundTrips);
    }
  }

  /** The leader has applied a sample. */
  public void sampled(long position, long nowNanos) {
    boolean afresh = nowNanos - sampledNanos >= PROBATION_NANOS;
    sampledNanos = nowNanos;
    for (Follower follower : followers.values()) {
      if (afresh) {
        // Or each lone revoke would bring the verdict of the last storm back.
        follower.detourNanos = 0;
        follower.unreached.clear();
      }
      if (follower.reached >= position) {
        follower.add(0);
      } else {
        follower.unreached.addLast(new Sample(position, nowNanos));
      }
      if (follower.unreached.size() > SAMPLES) {
        follower.add(nowNanos - follower.unreached.removeFirst().nanos());
      }
    }
  }

  public void reached(String node, long position, long nowNanos) {
    Follower follower = follower(node);
    follower.reached = position;
    while (!follower.unreached.isEmpty() && follower.unreached.getFirst().position() <= position) {
      long tookNanos = nowNanos - follower.unreached.removeFirst().nanos();
      follower.add(tookNanos);
      meters.followerReached(node, tookNanos);
    }
  }

  /** Call this every so often. */
  public Optional<String> judge(Placement placement, long nowNanos) {
    List<String> feeding = placement.followers();
    if (slow == null || !feeding.contains(slow) || nowNanos - slowNanos >= PROBATION_NANOS) {
      slow = null;
      long worstNanos = 0;
      for (String node : feeding) {
        long excessNanos = excessNanos(node, placement);
        if (excessNanos > worstNanos && nowNanos - sampledNanos < PROBATION_NANOS) {
          worstNanos = excessNanos;
          slow = node;
        }
      }
    }
    if (slow != null && excessNanos(slow, placement) > 0) {
      slowNanos = sampledNanos;
    }
    return Optional.ofNullable(slow);
  }

  /** Positive if it is too late, beside the other followers of its site. */
  private long excessNanos(String node, Placement placement) {
    long[] peers =
        placement.followers().stream()
            .filter(other -> !other.equals(node) && placement.shareASite(node, other))
            .mapToLong(other -> follower(other).detourNanos)
            .sorted()
            .toArray();
    return peers.length == 0
        ? 0
        : follower(node).detourNanos - peers[(peers.length - 1) / 2] * 3 / 2 - MARGIN_NANOS;
  }

  private Follower follower(String node) {
    return followers.computeIfAbsent(node, _ -> new Follower());
  }
}
