package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Maps;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.FeedAdvice;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Measures what the detour through each follower costs a receipt, and turns that into the leader's
 * advice on {@link Placement}.
 *
 * <p>A commit waits only for the quicker followers, but a receipt waits for every one that feeds a
 * host. So followers tell the leader when they have applied a <em>mark</em>, which is about one
 * batch of revokes in eight, and one that is regularly late loses its hosts. It goes on being
 * measured, so no host has to return to it to find out that it is still slow. Marks follow from the
 * revokes' digest, so a follower's own stalls cannot choose them.
 */
public final class FeedAdviser {
  /**
   * Below this round trip, threads set a round's time and the link does not. On a slower network,
   * Raft's packets queue behind the leader's feeds, and two commits lose what the detour would.
   */
  private static final long FAST_LINK_NANOS = 600_000;

  /** On a fast link, the leader feeds the hosts that it can reach in this time. */
  private static final long LEADER_ROUND_NANOS = MILLISECONDS.toNanos(4);

  /** On any other, it feeds one for each such part of the detour, or fewer if it is slow. */
  private static final long DETOUR_PER_HOST_NANOS = 100_000;

  /** Once it has given hosts up, it takes no more for this long. */
  private static final long STAY_LOW_NANOS = MILLISECONDS.toNanos(60_000);

  /** Each large batch crosses the leader's link once for each of them. */
  private static final int MOST_LEADER_HOSTS = 300;

  /** Many times what a host behind a feeder costs the leader's core in a round. */
  private static final long DETOUR_PER_FED_HOST_NANOS = 10_000;

  private static final int MOST_LEADER_FED_HOSTS = 3_000;

  /** A host renews four times in this long, and only through its primary. */
  private static final long FEEDING_NANOS = MILLISECONDS.toNanos(1_000);

  /** Five seconds' worth. A leader with slow links has been replaced by then. */
  private static final int ROUND_TRIPS = 25;

  private static final int FEWEST_ROUND_TRIPS = 5;

  /** A mark counts as at most this late, so that one pause moves no host. */
  private static final long MOST_LATE_NANOS = MILLISECONDS.toNanos(8);

  /** Lateness is a mean over about so many marks. */
  private static final int MARKS = 32;

  /**
   * A follower is slow at one and a half times the lateness of its best peer, and this much more.
   */
  private static final long SLOW_MARGIN_NANOS = 400_000;

  /** It must then be half as far behind, or unmeasured, for this long to get its hosts back. */
  private static final long PROBATION_NANOS = MILLISECONDS.toNanos(5_000);

  private record Mark(long position, long nanos) {}

  private static final class Follower {
    final Queue<Long> roundTrips = EvictingQueue.create(ROUND_TRIPS);
    final Deque<Mark> unreached = new ArrayDeque<>();
    long distanceNanos;
    long reached;

    /** What its marks take on average. */
    long detourNanos;

    boolean slow;
    long slowNanos;

    void add(long tookNanos) {
      detourNanos += (Math.min(tookNanos, distanceNanos + MOST_LATE_NANOS) - detourNanos) / MARKS;
    }

    long detourNanos() {
      return detourNanos;
    }
  }

  private final String self;
  private final FanOutProbe probe;
  private final GatherMeters meters;
  private final Map<String, Follower> followers = new TreeMap<>();
  private long markedNanos;
  private long loweredNanos;
  private long followerFedNanos;

  public FeedAdviser(String self, FanOutProbe probe, GatherMeters meters, long nowNanos) {
    this.probe = probe;
    loweredNanos = nowNanos - STAY_LOW_NANOS;
    followerFedNanos = nowNanos;
    this.self = self;
    this.meters = meters;
    markedNanos = nowNanos - PROBATION_NANOS;
  }

  /** Whether the revokes that the ledger has just applied are a mark. */
  public static boolean isMark(Ledger ledger) {
    return (ledger.recent().digest() & 0x700) == 0;
  }

  public void timed(String node, long roundTripNanos) {
    Follower follower = followers.computeIfAbsent(node, _ -> new Follower());
    follower.roundTrips.add(roundTripNanos);
    if (follower.roundTrips.size() >= FEWEST_ROUND_TRIPS) {
      follower.distanceNanos = Collections.min(follower.roundTrips);
    }
  }

  /** A follower has passed on a host's request, or may be about to. */
  public void followerFeeds(long nowNanos) {
    followerFedNanos = nowNanos;
  }

  /** Whether receipts wait for some follower's feeds. */
  public boolean followersFeed(long nowNanos) {
    return nowNanos - followerFedNanos < FEEDING_NANOS;
  }

  /** The leader has applied a mark. */
  public void marked(long position, long nowNanos) {
    boolean afresh = nowNanos - markedNanos >= PROBATION_NANOS;
    markedNanos = nowNanos;
    for (Follower follower : followers.values()) {
      if (afresh) {
        // Or each lone revoke would bring the verdict of the last storm back.
        follower.detourNanos = 0;
        follower.unreached.clear();
      }
      if (follower.reached >= position) {
        follower.add(0);
      } else {
        follower.unreached.addLast(new Mark(position, nowNanos));
      }
      if (follower.unreached.size() > MARKS) {
        follower.add(nowNanos - follower.unreached.removeFirst().nanos());
      }
    }
  }

  public void reached(String node, long position, long nowNanos) {
    Follower follower = followers.computeIfAbsent(node, _ -> new Follower());
    follower.reached = position;
    while (!follower.unreached.isEmpty() && follower.unreached.getFirst().position() <= position) {
      long tookNanos = nowNanos - follower.unreached.removeFirst().nanos();
      follower.add(tookNanos);
      meters.followerReached(node, tookNanos);
    }
  }

  /** The round trip to the farthest node that can feed. */
  public long farthestNanos(Placement placement) {
    return among(placement, _ -> true).mapToLong(each -> each.distanceNanos).max().orElse(0);
  }

  public FeedAdvice advise(Placement placement, long nowNanos) {
    for (String site : Set.copyOf(placement.sites().values())) {
      judge(
          among(placement, site::equals)
              .sorted(Comparator.comparingLong(Follower::detourNanos))
              .toList(),
          nowNanos);
    }
    String ownSite = placement.sites().getOrDefault(self, "");
    long detourNanos =
        among(placement, ownSite::equals).mapToLong(each -> each.distanceNanos).min().orElse(0);
    FeedAdvice before = placement.advice();
    OptionalLong nanosPerHost = probe.nanosPerHost();
    int direct = before.getLeaderHosts();
    if (nanosPerHost.isPresent() && detourNanos > 0) {
      int measured = steadied(hostsFor(detourNanos, nanosPerHost.getAsLong()), direct);
      loweredNanos =
          measured < placement.hosts() && direct >= placement.hosts() ? nowNanos : loweredNanos;
      direct = nowNanos - loweredNanos < STAY_LOW_NANOS ? Math.min(direct, measured) : measured;
    }
    long fed = Math.min(detourNanos / DETOUR_PER_FED_HOST_NANOS, MOST_LEADER_FED_HOSTS);
    return FeedAdvice.newBuilder()
        .addAllSlow(Maps.filterValues(followers, each -> each.slow).keySet())
        .setLeaderHosts(direct)
        .setLeaderHostsBehindFeeders(steadied(fed, before.getLeaderHostsBehindFeeders()))
        .setFollowersFeed(followersFeed(nowNanos))
        .build();
  }

  /**
   * A share falls only by a large step, so that a fleet of about that size does not go to and fro.
   */
  private static int steadied(long measured, int before) {
    return measured > before || measured < before / 2 ? (int) measured : before;
  }

  private static long hostsFor(long detourNanos, long nanosPerHost) {
    return Math.min(
        MOST_LEADER_HOSTS,
        detourNanos < FAST_LINK_NANOS
            ? LEADER_ROUND_NANOS / nanosPerHost
            : detourNanos / Math.max(DETOUR_PER_HOST_NANOS, 2 * nanosPerHost));
  }

  /** The better half of a site's followers always feed. */
  private void judge(List<Follower> quickestFirst, long nowNanos) {
    for (int rank = 0; rank < quickestFirst.size(); rank++) {
      Follower follower = quickestFirst.get(rank);
      long bestNanos = quickestFirst.getFirst().detourNanos();
      long marginNanos = (bestNanos / 2 + SLOW_MARGIN_NANOS) / (follower.slow ? 2 : 1);
      if (follower.detourNanos() > bestNanos + marginNanos) {
        follower.slow = true;
        follower.slowNanos = markedNanos;
      }
      follower.slow &=
          2 * rank >= quickestFirst.size() && nowNanos - follower.slowNanos < PROBATION_NANOS;
    }
  }

  private Stream<Follower> among(Placement placement, Predicate<String> site) {
    return Maps.filterValues(placement.sites(), site::test).keySet().stream()
        .map(followers::get)
        .filter(Objects::nonNull);
  }
}
