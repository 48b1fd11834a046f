package io.fenceline.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceline.client.Status;
import io.fenceline.log.Service;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The API's own metrics, and the cluster's as the status gives them. No label comes from a user.
 */
final class ApiMeters {
  private static final Duration[] BUCKETS =
      IntStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1_000, 2_000, 5_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry;
  private final AtomicReference<@Nullable Status> latest = new AtomicReference<>();
  private final Counter revokes;
  private final Timer accept;
  private final Timer complete;

  ApiMeters(PrometheusMeterRegistry registry, Service service, Admission admission) {
    this.registry = registry;
    revokes = registry.counter("fenceline.api.revokes");
    accept = timer("fenceline.api.revoke.accept");
    complete = timer("fenceline.api.revoke.complete");
    Gauge.builder("fenceline.node.in.touch", () -> service.inTouch() ? 1 : 0).register(registry);
    Gauge.builder("fenceline.node.leads", () -> service.leads() ? 1 : 0).register(registry);
    for (Traffic traffic : Traffic.values()) {
      Gauge.builder("fenceline.api.open.requests", () -> admission.open(traffic))
          .tag("kind", traffic.label())
          .register(registry);
    }
    registerCluster();
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
  }

  void answered(String endpoint, int status) {
    registry
        .counter("fenceline.api.requests", "endpoint", endpoint, "status", Integer.toString(status))
        .increment();
  }

  void accepted(int count, long elapsedNanos) {
    revokes.increment(count);
    accept.record(elapsedNanos, NANOSECONDS);
  }

  void completed(long elapsedNanos) {
    complete.record(elapsedNanos, NANOSECONDS);
  }

  String scrape(Status status) {
    latest.set(status);
    return registry.scrape();
  }

  private void registerCluster() {
    cluster("term", Status::term);
    cluster("position", Status::position);
    cluster("open.receipts", Status::openReceipts);
    cluster("grants", Status::grants);
    cluster("components", Status::countComponents);
    cluster("lease.seconds", status -> status.leaseMillis() / 1e3);
    cluster("hosts", status -> status.hosts().size());
    cluster("hosts.expired", status -> hosts(status, Status.Host::leaseExpired));
    cluster("hosts.near.expiry", status -> hosts(status, host -> nearExpiry(status, host)));
    cluster("hosts.in.trouble", status -> hosts(status, host -> host.trouble() != null));
    cluster("nodes.unreachable", status -> nodes(status, node -> !node.reachable()));
    cluster("nodes.in.trouble", status -> nodes(status, node -> node.trouble() != null));
  }

  private static boolean nearExpiry(Status status, Status.Host host) {
    return !host.leaseExpired() && host.millisSinceRenewal() > status.leaseMillis() / 2;
  }

  private static long hosts(Status status, Predicate<Status.Host> counted) {
    return status.hosts().stream().filter(counted).count();
  }

  private static long nodes(Status status, Predicate<Status.Node> counted) {
    return status.nodes().stream().filter(counted).count();
  }

  /** Without a leader's word the value is NaN: an old figure would look healthy. */
  private void cluster(String name, ToDoubleFunction<Status> value) {
    Gauge.builder(
            "fenceline.cluster." + name,
            () -> {
              Status status = latest.get();
              return status == null || status.leader() == null
                  ? Double.NaN
                  : value.applyAsDouble(status);
            })
        .register(registry);
  }

  private Timer timer(String name) {
    return Timer.builder(name).serviceLevelObjectives(BUCKETS).register(registry);
  }
}
