package io.fenceline.api.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceline.history.History;
import io.fenceline.log.Service;
import io.fenceline.receipt.Absent;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The API's metrics. No label comes from a user. */
public final class ApiMeters {
  private static final Duration[] BUCKETS =
      IntStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1_000, 2_000, 5_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry;
  private final Map<String, Map<Integer, Counter>> requests = new ConcurrentHashMap<>();
  private final Service service;
  private final Counter revokes;
  private final Timer accept;
  private final Timer complete;

  public ApiMeters(
      PrometheusMeterRegistry registry, Service service, History history, Admission admission) {
    this.registry = registry;
    this.service = service;
    revokes = registry.counter("fenceline.api.revokes");
    accept = timer("fenceline.api.revoke.accept");
    complete = timer("fenceline.api.revoke.complete");
    Gauge.builder("fenceline.node.in.touch", () -> service.inTouch() ? 1 : 0).register(registry);
    Gauge.builder("fenceline.node.leads", () -> service.leads() ? 1 : 0).register(registry);
    Gauge.builder(
            "fenceline.components.absent",
            () -> Optional.ofNullable(history.roster().absent()).map(Absent::components).orElse(0))
        .register(registry);

    for (RequestKind kind : RequestKind.values()) {
      Gauge.builder("fenceline.api.open.requests", () -> admission.open(kind))
          .tag("kind", kind.label())
          .register(registry);
    }
    Map.of("calls", admission.calls, "batches", admission.batches)
        .forEach((name, budget) ->
            Gauge.builder("fenceline.api.held.bytes", budget::used)
                .tag("kind", name)
                .register(registry));
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
  }

  void answered(String endpoint, int status) {
    requests
        .computeIfAbsent(endpoint, _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(
            status,
            _ ->
                registry.counter(
                    "fenceline.api.requests", "endpoint", endpoint, "status", "" + status))
        .increment();
  }

  public void accepted(int count, long elapsedNanos) {
    revokes.increment(count);
    accept.record(elapsedNanos, NANOSECONDS);
  }

  public void completed(long position, long elapsedNanos) {
    service.replied(position);
    complete.record(elapsedNanos, NANOSECONDS);
  }

  public String scrape() {
    return registry.scrape();
  }

  private Timer timer(String name) {
    return Timer.builder(name).serviceLevelObjectives(BUCKETS).register(registry);
  }
}
