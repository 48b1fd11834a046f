package io.fenceline.log.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Multiset;
import io.fenceline.log.seal.Cohorts;
import io.fenceline.log.seal.HostState;
import io.fenceline.log.seal.HostStates;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.Laggard;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One revoke on its way to a receipt. It reads the hosts' states, and is told of no report, so an
 * untraced round costs nothing.
 */
final class TracedRound {
  /** The three of the hosts are counted from the start of the gathering, and are parts of it. */
  enum Phase {
    INTAKE,
    COMMIT,
    HALF_OF_HOSTS,
    MOST_HOSTS,
    LAST_HOST,
    GATHER,
    SEAL,
    REPLY
  }

  /** Looks are spaced by this part of the round's age, which is then also their error. */
  private static final int LOOKS_PER_AGE = 16;

  private static final long LEAST_SPACING_NANOS = 250_000;

  final long position;
  final Map<Phase, Long> nanos = new EnumMap<>(Phase.class);

  /** How long each {@linkplain SlowHosts late} host took, by the number of its table. */
  final Map<Integer, Long> late = new HashMap<>();

  final long appliedNanos;
  private long lookedNanos;

  /** Whom the last look waited for, if there was one. A host may count for all of its parent's. */
  private @Nullable Multiset<HostState> awaited;

  private int hostCount;
  private String last = "";

  TracedRound(long position, long intakeNanos, long commitNanos, long nowNanos) {
    this.position = position;
    nanos.put(Phase.INTAKE, intakeNanos);
    nanos.put(Phase.COMMIT, commitNanos);
    appliedNanos = nowNanos;
    lookedNanos = nowNanos;
  }

  void lookIfDue(HostStates hosts, long nowNanos) {
    long spacingNanos = Math.max(LEAST_SPACING_NANOS, (nowNanos - appliedNanos) / LOOKS_PER_AGE);
    if (awaited == null || nowNanos - lookedNanos >= spacingNanos) {
      look(hosts, nowNanos);
    }
  }

  void sealProposed(HostStates hosts, long nowNanos) {
    look(hosts, nowNanos);
    nanos.put(Phase.GATHER, nowNanos - appliedNanos);
  }

  /** Returns whether this node proposed the seal, and so saw the gathering. */
  boolean sealed(long nowNanos) {
    Long gather = nanos.get(Phase.GATHER);
    if (gather != null) {
      nanos.put(Phase.SEAL, nowNanos - appliedNanos - gather);
    }
    return gather != null;
  }

  /** From the request's arrival to its seal. */
  long totalNanos() {
    return of(Phase.INTAKE) + of(Phase.COMMIT) + of(Phase.GATHER) + of(Phase.SEAL);
  }

  String describe() {
    return ("revoke %d was sealed after %d ms: intake %d, commit %d, gather %d, seal %d."
            + " Of %d hosts, half had stopped %d ms into the gathering, 90%% after %d, and all after %d%s")
        .formatted(
            position,
            NANOSECONDS.toMillis(totalNanos()),
            millis(Phase.INTAKE),
            millis(Phase.COMMIT),
            millis(Phase.GATHER),
            millis(Phase.SEAL),
            hostCount,
            millis(Phase.HALF_OF_HOSTS),
            millis(Phase.MOST_HOSTS),
            millis(Phase.LAST_HOST),
            last.isEmpty() ? "" : ". The last was " + last);
  }

  private void look(HostStates hosts, long nowNanos) {
    lookedNanos = nowNanos;
    long ageNanos = nowNanos - appliedNanos;
    long sinceHalfNanos = ageNanos - nanos.getOrDefault(Phase.HALF_OF_HOSTS, ageNanos);
    Cohorts cohorts = hosts.cohorts();
    Multiset<HostState> before = awaited;
    boolean singly = sinceHalfNanos >= SlowHosts.LATE_NANOS / 2;
    awaited = cohorts.awaited(position, singly, host -> isAwaited(host, nowNanos));
    if (before == null) {
      hostCount = cohorts.followers();
      for (HostState host : cohorts.apart()) {
        hostCount += host.expiredThrough(nowNanos) < position ? 1 : 0;
      }
    } else if (awaited.isEmpty() && !before.isEmpty()) {
      last = name(before.iterator().next(), before.size() - 1);
    }
    if (before != null && sinceHalfNanos >= SlowHosts.LATE_NANOS) {
      before.elementSet().stream()
          .filter(host -> before.count(host) == 1 && !isAwaited(host, nowNanos))
          .forEach(host -> late.put(host.row().getNumber(), ageNanos));
    }
    if (awaited.size() <= hostCount / 2) {
      nanos.putIfAbsent(Phase.HALF_OF_HOSTS, ageNanos);
    }
    if (awaited.size() <= hostCount / 10) {
      nanos.putIfAbsent(Phase.MOST_HOSTS, ageNanos);
    }
    if (awaited.isEmpty()) {
      nanos.putIfAbsent(Phase.LAST_HOST, ageNanos);
    }
  }

  private boolean isAwaited(HostState host, long nowNanos) {
    return !hasStopped(host) && host.expiredThrough(nowNanos) < position;
  }

  private boolean hasStopped(HostState host) {
    return host.reportedThrough() >= position && host.laggards().stream().noneMatch(this::holds);
  }

  private boolean holds(Laggard laggard) {
    return (laggard.getCause() == Cause.CAUSE_UNSPECIFIED && laggard.getBlockedThrough() < position)
        || laggard.getHeldList().contains(position);
  }

  private String name(HostState host, int others) {
    return host.row().getHost()
        + (host.site().isEmpty() ? "" : " at " + host.site())
        + (hasStopped(host) ? "" : ", whose lease ran out")
        + (others == 0 ? "" : ", with " + others + " more");
  }

  private long of(Phase phase) {
    return nanos.getOrDefault(phase, 0L);
  }

  /** A host that no receipt lists need never report, so the gathering can end before it does. */
  private long millis(Phase phase) {
    return NANOSECONDS.toMillis(nanos.getOrDefault(phase, of(Phase.GATHER)));
  }
}
