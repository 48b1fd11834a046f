package io.fenceline.log.core;

import io.fenceline.base.Clock;
import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Seal;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Times a revoke's stages on the leader: commit, gathering acknowledgements, and the seal. */
final class StageTimers {
  private final Clock clock;
  private final RoundTraces traces;
  private final Timer commit;
  private final Timer gather;
  private final Timer seal;
  private final Counter overloads;
  private final NavigableMap<Long, Long> appliedNanos = new TreeMap<>();

  StageTimers(Clock clock, MeterRegistry meters, RoundTraces traces) {
    this.clock = clock;
    this.traces = traces;
    commit = stage("commit", meters);
    gather = stage("gather", meters);
    seal = stage("seal", meters);
    overloads = meters.counter("fenceline.log.overloads");
  }

  /** Returns what to run when the request has been applied. */
  Runnable startCommit(Request request) {
    return Requests.revokes(request) ? start(commit) : () -> {};
  }

  /** A request's revokes, from this position on, have been applied. */
  void applied(long first, long nowNanos) {
    appliedNanos.put(first, nowNanos);
  }

  /** Returns what to run when the seals have been applied. */
  Runnable startSeal(List<Seal> seals) {
    long nowNanos = clock.bootNanos();
    for (Seal each : seals) {
      for (long nanos : appliedNanos.subMap(each.getFirst(), each.getLast() + 1).values()) {
        gather.record(nowNanos - nanos, TimeUnit.NANOSECONDS);
      }
    }
    traces.sealsProposed(seals, nowNanos);
    return start(seal);
  }

  void overloaded() {
    overloads.increment();
  }

  /** How long ago the request with this position was applied, if it was on this node. */
  long nanosOpen(long position, long nowNanos) {
    Map.Entry<Long, Long> request = appliedNanos.floorEntry(position);
    return request == null ? 0 : nowNanos - request.getValue();
  }

  void forgetBefore(long position) {
    Long request = appliedNanos.floorKey(position);
    if (request != null) {
      appliedNanos.headMap(request).clear();
    }
  }

  private Runnable start(Timer timer) {
    long startNanos = clock.bootNanos();
    return () -> timer.record(clock.bootNanos() - startNanos, TimeUnit.NANOSECONDS);
  }

  private static Timer stage(String name, MeterRegistry meters) {
    return Timer.builder("fenceline.revoke.stage")
        .tag("stage", name)
        .publishPercentiles(0.5, 0.99)
        .percentilePrecision(2)
        .minimumExpectedValue(Duration.ofNanos(100_000))
        .register(meters);
  }
}
