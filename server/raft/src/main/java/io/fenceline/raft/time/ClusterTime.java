package io.fenceline.raft.time;

import static com.google.common.base.Verify.verify;
import static io.fenceline.base.LeaseTerms.FASTEST_RATE;
import static io.fenceline.base.LeaseTerms.SLOWEST_RATE;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Works out the time from the wall clocks of nodes and hosts. It reads no clock itself.
 *
 * <p><b>The problem.</b> A receipt states when a revoke was accepted and when it was complete. Any
 * machine's wall clock can be wrong, or can step, and a receipt must not be false because of it. So
 * the time is never one clock's reading, but an interval that holds the true time. Leases do not
 * use it: they count on each machine's boot clock. Nor do end dates, which go by {@link
 * WallClocks}.
 *
 * <p><b>The algorithm</b> is Marzullo's fault-tolerant intersection of intervals ("Tolerating
 * failures of continuous-valued sensors", 1990), from which NTP's clock selection also comes. Each
 * clock is read as an interval, which is widened by the round trip and by the drift since. If at
 * least k of the intervals hold the true time, it lies between the k-th earliest start and the k-th
 * latest end. Here k is a majority of the members, less those that have not been heard. If no
 * majority overlaps, k is 1, and the result covers every clock.
 *
 * <p><b>Invariants.</b> The code checks the first two, and {@code ClusterTimeTest} the third.
 *
 * <ol>
 *   <li>At least one clock is heard, and no more than there are members.
 *   <li>The hosts' clocks can widen the nodes' interval, and never narrow or move it.
 *   <li>The result holds the true time if most clocks are right. If no majority agrees, it does so
 *       if any one clock is right.
 * </ol>
 */
public final class ClusterTime {
  /** Clocks this close count as agreeing. */
  static final long AGREEMENT_MICROS = 2_000;

  /** How far a well-kept clock is taken to be from the true time. */
  static final long CLOCK_ERROR_MICROS = 100;

  private static final long FRESH_NANOS = 1_000_000_000;

  /** An interval that is wider than this would agree with too much to confirm anything. */
  private static final long NARROW_MICROS = 250_000;

  /** Clocks that a time daemon keeps are never this far apart. */
  private static final long DISPUTE_MICROS = 50_000;

  /**
   * One node's wall clock, watched for steps against its boot clock, which never steps.
   *
   * @param offsetMicros wall time less boot time, when the node started
   */
  public record Anchor(long offsetMicros) {
    /** A step either made the clock wrong or put it right, so both readings are allowed for. */
    public Interval read(long bootNanos, long wallMicros) {
      return Interval.between(wallMicros, Math.floorDiv(bootNanos, 1_000) + offsetMicros);
    }
  }

  /** What another machine's clock said at some moment between two readings of our boot clock. */
  public record Reading(long askedNanos, long answeredNanos, Interval said) {
    /** Where the time is by now if that clock was right, at any allowed rate of our own clock. */
    public Interval at(long nowNanos) {
      double leastMicros = Math.max(0, nowNanos - answeredNanos) / FASTEST_RATE / 1_000;
      double mostMicros = Math.max(0, nowNanos - askedNanos) / SLOWEST_RATE / 1_000;
      return new Interval(
          said.earliestMicros() + (long) leastMicros,
          said.latestMicros() + (long) Math.ceil(mostMicros));
    }
  }

  private ClusterTime() {}

  /** The time at {@code nowNanos}, given this node's own clock and the latest from the others. */
  public static Interval now(long nowNanos, Interval own, List<Reading> others, int members) {
    WallClocks clocks = heard(nowNanos, own, others, members);
    return agree(clocks.heard(), clocks.members());
  }

  /** The clocks that count at {@code nowNanos}. */
  public static WallClocks heard(long nowNanos, Interval own, List<Reading> others, int members) {
    List<Interval> fresh = new ArrayList<>(List.of(own));
    List<Interval> all = new ArrayList<>(fresh);
    for (Reading reading : others) {
      Interval clock = reading.at(nowNanos);
      all.add(clock);
      if (nowNanos - reading.askedNanos() < FRESH_NANOS) {
        fresh.add(clock);
      }
    }
    // An old reading is wide enough to agree with anything, so it is used only for want of others.
    return new WallClocks(
        nowNanos, fresh.size() > members / 2 ? fresh : all, Math.max(members, all.size()));
  }

  /**
   * Checks the nodes' time against hosts, since nodes whose clocks go wrong together cannot tell.
   * If most hosts confirm it, the rest are ignored. Otherwise nobody knows whom to believe, and the
   * result covers them all. Either way it holds the true time if the nodes' time does, or if most
   * of the hosts were right.
   */
  public static Interval combine(Interval nodes, List<Interval> hosts) {
    List<Interval> narrow = new ArrayList<>();
    Interval everyone = nodes;
    for (Interval clock : hosts) {
      everyone = everyone.span(withClockError(clock.earliestMicros(), clock.latestMicros()));
      if (isNarrow(clock)) {
        narrow.add(clock);
      }
    }
    Interval time = everyone;
    if (isNarrow(nodes) && largestAgreement(narrow) > hosts.size() / 2) {
      Interval most = agree(narrow, hosts.size());
      time = most.gapMicros(nodes) <= AGREEMENT_MICROS ? most.span(nodes) : everyone;
    }
    verify(time.span(nodes).equals(time), "%s does not hold the nodes' %s", time, nodes);
    return time;
  }

  /**
   * Whether most hosts are surely far from the nodes. Then many clocks have gone wrong at once, and
   * whatever did that may have reached the rest too.
   */
  public static boolean isDisputed(Interval nodes, List<Interval> hosts) {
    long far = hosts.stream().filter(clock -> clock.gapMicros(nodes) > DISPUTE_MICROS).count();
    return far > hosts.size() / 2;
  }

  /** Where the time is if the interval's clocks have run at any allowed rate for that long. */
  public static Interval withDrift(Interval time, long nanos) {
    double micros = nanos / 1_000.0;
    return new Interval(
        time.earliestMicros() - (long) Math.ceil(micros * (FASTEST_RATE - 1)),
        time.latestMicros() + (long) Math.ceil(micros * (1 - SLOWEST_RATE)));
  }

  /**
   * An interval that holds the true time if a majority of the clocks are right. If no majority
   * agrees, it holds the true time if any one clock is right.
   *
   * @param clocks what each machine that has been heard from allows the time to be
   */
  private static Interval agree(List<Interval> clocks, int members) {
    verify(
        !clocks.isEmpty() && clocks.size() <= members, "%s of %s clocks", clocks.size(), members);
    long[] earliest = clocks.stream().mapToLong(Interval::earliestMicros).sorted().toArray();
    long[] latest = clocks.stream().mapToLong(Interval::latestMicros).sorted().toArray();
    int majority = members / 2 + 1;
    // If so many clocks are right, so many start before the true time, and so many end after it.
    // The unheard nodes may all be among the right ones.
    int unheard = members - clocks.size();
    int right = largestAgreement(clocks) >= majority ? Math.max(1, majority - unheard) : 1;
    // Clocks that agree can still miss each other by a little, and then the two ends cross.
    Interval time = Interval.between(earliest[right - 1], latest[clocks.size() - right]);
    return withClockError(time.earliestMicros(), time.latestMicros());
  }

  private static boolean isNarrow(Interval time) {
    return time.widthMicros() <= NARROW_MICROS;
  }

  private static Interval withClockError(long earliestMicros, long latestMicros) {
    return new Interval(earliestMicros - CLOCK_ERROR_MICROS, latestMicros + CLOCK_ERROR_MICROS);
  }

  private static int largestAgreement(Collection<Interval> clocks) {
    int largest = 0;
    for (Interval candidate : clocks) {
      long micros = candidate.earliestMicros();
      int agreeing = 0;
      for (Interval clock : clocks) {
        if (clock.earliestMicros() <= micros && micros <= clock.latestMicros() + AGREEMENT_MICROS) {
          agreeing++;
        }
      }
      largest = Math.max(largest, agreeing);
    }
    return largest;
  }
}
