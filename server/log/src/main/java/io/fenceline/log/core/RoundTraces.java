package io.fenceline.log.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ascii;
import io.fenceline.base.Clock;
import io.fenceline.log.core.TracedRound.Phase;
import io.fenceline.log.seal.HostStates;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.raft.ReplicatedLog;
import io.fenceline.raft.time.Interval;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows ten revokes a second through every phase, publishes their times, and logs the slow ones.
 *
 * <p>A follower starts traces too, so that a new leader can explain the revokes that it inherits.
 * Only {@link #replied} may be called from another thread than the core's.
 */
public final class RoundTraces {
  private static final Logger LOG = LoggerFactory.getLogger(RoundTraces.class);
  private static final long SPACING_NANOS = MILLISECONDS.toNanos(100);
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(300);
  private static final long LOG_SPACING_NANOS = SECONDS.toNanos(1);

  /** Enough for all the traces of a fence wait. */
  private static final int MOST_OPEN = 64;

  /** A caller may wait at another node, or not at all. */
  private static final long REPLY_PATIENCE_NANOS = SECONDS.toNanos(10);

  private final String node;
  private final Clock clock;
  private final ReplicatedLog log;
  private final HostStates hosts;
  private final Map<Phase, Timer> timers = new EnumMap<>(Phase.class);
  private final NavigableMap<Long, TracedRound> open = new TreeMap<>();
  private final Map<Long, Long> sealedNanos = new ConcurrentHashMap<>();
  final SlowHosts slowHosts = new SlowHosts();
  private long startedNanos;
  private long loggedNanos;
  private long loggedTotalNanos;

  RoundTraces(Core.Setting setting, HostStates hosts) {
    node = setting.node();
    clock = setting.clock();
    log = setting.log();
    this.hosts = hosts;
    for (Phase phase : Phase.values()) {
      timers.put(
          phase,
          Timer.builder("fenceline.revoke.trace")
              .tag("phase", Ascii.toLowerCase(phase.name()))
              .publishPercentiles(0.5, 0.99)
              .percentilePrecision(2)
              .minimumExpectedValue(Duration.ofNanos(100_000))
              .register(setting.meters()));
    }
    startedNanos = clock.bootNanos() - SPACING_NANOS;
    loggedNanos = clock.bootNanos() - LOG_SPACING_NANOS;
  }

  /** A request has been applied, and took this position first. */
  void applied(Committed committed, long position, long nowNanos) {
    OrderedRequest ordered = committed.entry().getRequest();
    Request request = ordered.getRequest();
    if ((request.hasRevoke() || request.hasGroup())
        && nowNanos - startedNanos >= SPACING_NANOS
        && open.size() < MOST_OPEN) {
      startedNanos = nowNanos;
      Moment requested =
          request.hasGroup()
              ? request.getGroup().getRequested()
              : request.getRevoke().getRequested();
      long intakeNanos = nanosBetween(Interval.of(requested), Interval.of(ordered.getOrdered()));
      // An exact reading would have a follower probe the others' clocks as often as a leader.
      long commitNanos =
          committed.proposal() instanceof Leader.Proposal own
              ? nowNanos - own.sinceNanos()
              : nanosBetween(
                  Interval.of(ordered.getOrdered()).midpoint(), log.roughlyNow().time().midpoint());
      open.put(position, new TracedRound(position, intakeNanos, commitNanos, nowNanos));
    }
  }

  /** The leader calls this in each step, after it has taken the reports. */
  void look(long nowNanos) {
    open.values().forEach(round -> round.lookIfDue(hosts, nowNanos));
  }

  void sealsProposed(List<Seal> seals, long nowNanos) {
    seals.forEach(seal -> within(seal).forEach(round -> round.sealProposed(hosts, nowNanos)));
  }

  void sealsApplied(List<Seal> seals, long nowNanos) {
    for (Seal seal : seals) {
      Collection<TracedRound> rounds = within(seal);
      for (TracedRound round : rounds) {
        if (round.sealed(nowNanos)) {
          publish(round, nowNanos);
        }
      }
      rounds.clear();
    }
  }

  /** The receipt of the revoke at this position is about to be sent to its caller. */
  public void replied(long position) {
    Long sealed = sealedNanos.remove(position);
    if (sealed != null) {
      long nanos = clock.bootNanos() - sealed;
      record(Phase.REPLY, nanos);
      if (nanos >= SLOW_NANOS) {
        LOG.info(
            "{}: the receipt of revoke {} left {} ms after its seal",
            node,
            position,
            NANOSECONDS.toMillis(nanos));
      }
    }
  }

  private void publish(TracedRound round, long nowNanos) {
    round.nanos.forEach(this::record);
    slowHosts.add(round.appliedNanos, round.late);
    sealedNanos.values().removeIf(sealed -> nowNanos - sealed > REPLY_PATIENCE_NANOS);
    sealedNanos.put(round.position, nowNanos);
    long total = round.totalNanos();
    if (total >= SLOW_NANOS
        && (nowNanos - loggedNanos >= LOG_SPACING_NANOS || total > loggedTotalNanos)) {
      loggedNanos = nowNanos;
      loggedTotalNanos = total;
      LOG.info("{}: {}", node, round.describe());
    }
  }

  private void record(Phase phase, long nanos) {
    requireNonNull(timers.get(phase)).record(nanos, NANOSECONDS);
  }

  private Collection<TracedRound> within(Seal seal) {
    return open.subMap(seal.getFirst(), true, seal.getLast(), true).values();
  }

  /** A group's moment spans those of its members, so this is the time of the oldest. */
  private static long nanosBetween(Interval earlier, Interval later) {
    return MICROSECONDS.toNanos(Math.max(0, later.earliestMicros() - earlier.earliestMicros()));
  }
}
