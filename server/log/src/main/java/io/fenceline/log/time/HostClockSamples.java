package io.fenceline.log.time;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.fenceline.protocol.pb.ClockSample;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.raft.time.ClusterTime;
import io.fenceline.raft.time.ClusterTime.Reading;
import io.fenceline.raft.time.Interval;
import io.fenceline.raft.time.Stamp;
import io.fenceline.raft.time.WallClocks;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The wall clocks of the hosts that were read last, by this node or another. It outlives a {@code
 * Core}. One thread adds to it, and any may read. Times are on this node's boot clock.
 */
public final class HostClockSamples {
  private static final Logger LOG = LoggerFactory.getLogger(HostClockSamples.class);

  /** A receipt's time is checked against only the newest samples, since older ones are wider. */
  private static final int NEWEST = 5;

  /** Three wrong clocks among the newest say little about the fleet, so a dispute looks at more. */
  private static final int MAX_HOSTS = 32;

  private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long WANTED_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A reading widens by a fifth of its age, so this caps what silent hosts cost a receipt. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** After a dispute no clock is trusted for this long, and each may have drifted for as long. */
  private static final long DISTRUST_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Linux keeps the time as signed nanoseconds since 1970. */
  private static final long LAST_MICROS = Long.MAX_VALUE / 1_000;

  /** The host was asked at {@code askedNanos}, which is before a second-hand reading began. */
  private record Sample(String host, long askedNanos, Reading reading) {
    boolean counts(long nowNanos) {
      return nowNanos - askedNanos < MAX_AGE_NANOS;
    }

    boolean isRecent(long nowNanos) {
      return nowNanos - askedNanos < RECENT_NANOS;
    }

    /** An old sample that allows the nodes' time would only add its width. */
    boolean isInformative(Stamp nodes) {
      return isRecent(nodes.bootNanos()) || !reading.at(nodes.bootNanos()).overlaps(nodes.time());
    }
  }

  private volatile List<Sample> latest = List.of();
  private volatile Set<String> departed = Set.of();
  private Set<String> registered = Set.of();
  private final AtomicLong distrustEndsNanos = new AtomicLong(Long.MIN_VALUE);
  private volatile LogClock.@Nullable Measured measured;
  private volatile long wantedUntilNanos = Long.MIN_VALUE;

  /** The log's time as this node last measured it in this boot, for the next {@code Core}. */
  public LogClock.@Nullable Measured measured() {
    return measured;
  }

  public void keep(LogClock.Measured time) {
    measured = time;
  }

  /**
   * The time to print in a receipt. The thread may be held up anywhere, so the hosts are compared
   * with the nodes as of the stamp's own moment, and only by readings from before it.
   *
   * @param nodesNow gives the time on which the log nodes agree
   */
  public Moment check(Supplier<Stamp> nodesNow) {
    List<Sample> earlier = latest;
    Stamp nodes = nodesNow.get();
    long nowNanos = nodes.bootNanos();
    wantedUntilNanos = nowNanos + WANTED_NANOS;
    List<Sample> newest = newest(earlier, nowNanos);
    List<Interval> hosts = times(newest, _ -> true, nowNanos);
    boolean disputed = ClusterTime.isDisputed(nodes.time(), hosts) && !isOutvoted(nodes, earlier);
    if (disputed
        && distrustEndsNanos.getAndAccumulate(nowNanos + DISTRUST_NANOS, Math::max) < nowNanos) {
      LOG.warn(
          "most hosts' clocks are far from the log nodes', so receipts' times are 6 s wider: nodes {}, hosts {}",
          nodes.time(),
          hosts);
    }
    List<Interval> recent = times(newest, each -> each.isRecent(nowNanos), nowNanos);
    boolean confirmed = !recent.isEmpty() && !ClusterTime.isDisputed(nodes.time(), recent);
    Interval time =
        ClusterTime.combine(
            nodes.time(),
            confirmed ? times(newest, each -> each.isInformative(nodes), nowNanos) : hosts);
    boolean distrusted = nowNanos < distrustEndsNanos.get();
    Moment moment = (distrusted ? ClusterTime.withDrift(time, DISTRUST_NANOS) : time).toMoment();
    return disputed && hosts.size() > 1 ? moment.toBuilder().setDisputed(true).build() : moment;
  }

  /**
   * What most of the newest samples say, however far the rest are from them. Old samples that agree
   * with the nodes count only for want of recent ones. Call it on the thread that adds samples.
   */
  public HostsTime against(Stamp nodes) {
    long nowNanos = nodes.bootNanos();
    List<Sample> newest = newest(latest, nowNanos);
    boolean anyRecent = newest.stream().anyMatch(each -> each.isRecent(nowNanos));
    List<Interval> hosts = times(newest, each -> !anyRecent || each.isInformative(nodes), nowNanos);
    if (hosts.isEmpty()) {
      return HostsTime.UNKNOWN;
    }
    long[] starts = hosts.stream().mapToLong(Interval::earliestMicros).sorted().toArray();
    long[] ends = hosts.stream().mapToLong(Interval::latestMicros).sorted().toArray();
    int most = hosts.size() / 2;
    boolean behind = nodes.time().earliestMicros() - ends[most] > WallClocks.SAME_MICROS;
    return new HostsTime(
        starts[most],
        starts[hosts.size() - 1 - most],
        behind && !isOutvoted(nodes, latest),
        anyRecent);
  }

  /** A host that is between two agents is still read, and so still counts. */
  private List<Sample> newest(List<Sample> samples, long nowNanos) {
    return samples.stream()
        .filter(each -> each.counts(nowNanos))
        .filter(each -> each.isRecent(nowNanos) || !departed.contains(each.host()))
        .limit(NEWEST)
        .toList();
  }

  private static List<Interval> times(List<Sample> samples, Predicate<Sample> used, long nowNanos) {
    return samples.stream().filter(used).map(each -> each.reading().at(nowNanos)).toList();
  }

  /**
   * Notes which hosts the registry has now. Only one that was seen to leave it counts as departed,
   * since a node that is replaying its log has yet to learn of some.
   */
  public void setRegistered(Set<String> hosts) {
    departed =
        latest.stream()
            .map(Sample::host)
            .filter(host -> registered.contains(host) || departed.contains(host))
            .filter(host -> !hosts.contains(host))
            .collect(toUnmodifiableSet());
    registered = hosts;
  }

  /**
   * Whether the newest samples only happened to be of a minority. The others are compared by their
   * midpoints, since an interval that has widened with age would agree with a wrong time too.
   */
  private static boolean isOutvoted(Stamp nodes, List<Sample> samples) {
    List<Interval> recent =
        samples.stream()
            .filter(each -> each.isRecent(nodes.bootNanos()))
            .map(each -> each.reading().at(nodes.bootNanos()).midpoint())
            .toList();
    return recent.size() > NEWEST && !ClusterTime.isDisputed(nodes.time(), recent);
  }

  /** What is known at {@code nowNanos}, for another node or a later start to {@link #add}. */
  public List<ClockSample> samples(long nowNanos) {
    return current(nowNanos)
        .filter(each -> each.reading().answeredNanos() <= nowNanos)
        .filter(each -> !departed.contains(each.host()))
        .map(each ->
            ClockSample.newBuilder()
                .setHost(each.host())
                .setTime(each.reading().at(nowNanos).toMoment())
                .setAgeNanos(Math.max(0, nowNanos - each.askedNanos()))
                .build())
        .toList();
  }

  /** Takes in what held at some moment between two readings of the boot clock. */
  public void add(List<ClockSample> hostClocks, long fromNanos, long toNanos) {
    Stream<Sample> added =
        hostClocks.stream()
            .filter(sample -> fromNanos <= toNanos && isPossible(sample))
            .map(sample ->
                new Sample(
                    sample.getHost(),
                    fromNanos - sample.getAgeNanos(),
                    new Reading(fromNanos, toNanos, Interval.of(sample.getTime()))));
    Set<String> hosts = new HashSet<>();
    latest =
        Stream.concat(latest.stream(), added)
            .sorted(comparingLong(Sample::askedNanos).reversed())
            .filter(each -> hosts.add(each.host()))
            .limit(MAX_HOSTS)
            .toList();
  }

  /** Whether this node has lately given a receipt its time. */
  boolean areWanted(long nowNanos) {
    return nowNanos < wantedUntilNanos;
  }

  public boolean isEmpty(long nowNanos) {
    return current(nowNanos).findAny().isEmpty();
  }

  private Stream<Sample> current(long nowNanos) {
    return latest.stream().filter(each -> each.counts(nowNanos));
  }

  private static boolean isPossible(ClockSample sample) {
    Moment time = sample.getTime();
    return sample.getAgeNanos() >= 0
        && time.getEarliestMicros() >= 0
        && time.getEarliestMicros() <= time.getLatestMicros()
        && time.getLatestMicros() <= LAST_MICROS;
  }
}
