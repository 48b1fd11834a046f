package io.fenceline.log;

import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.HostStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Publishes a node's latest view of the cluster as metrics. */
final class Gauges {
  private volatile ClusterStatus status = ClusterStatus.getDefaultInstance();
  private volatile long oldestOpenNanos;

  void update(ClusterStatus latest, long latestOldestOpenNanos) {
    status = latest;
    oldestOpenNanos = latestOldestOpenNanos;
  }

  void register(MeterRegistry meters) {
    gauge(meters, "position", () -> status.getPosition());
    gauge(meters, "term", () -> status.getTerm());
    gauge(meters, "grants", () -> status.getGrants());
    gauge(meters, "receipts.open", () -> status.getOpenReceipts());
    gauge(meters, "receipts.oldest.open.seconds", () -> oldestOpenNanos / 1e9);
    gauge(meters, "holds.open", () -> status.getOpenHolds());
    gauge(
        meters, "holds.oldest.placed.timestamp.seconds", () -> status.getOldestHoldMicros() / 1e6);
    gauge(meters, "components", () -> hosts().mapToInt(HostStatus::getComponents).sum());
    gauge(meters, "hosts", () -> status.getHostsCount());
    gauge(meters, "hosts.expired", () -> count(HostStatus::getLeaseExpired));
    gauge(meters, "hosts.near.expiry", () -> count(this::nearExpiry));
    gauge(
        meters, "hosts.deadline.kills", () -> hosts().mapToInt(HostStatus::getDeadlineKills).sum());
    gauge(
        meters,
        "hosts.since.deadline.kill.seconds",
        () ->
            status.hasMillisSinceKill()
                ? status.getMillisSinceKill() / 1e3
                : Double.POSITIVE_INFINITY);
    gauge(meters, "hosts.in.trouble", () -> count(host -> !host.getTrouble().isEmpty()));
    gauge(
        meters,
        "nodes.unreachable",
        () -> status.getNodesList().stream().filter(n -> !n.getReachable()).count());
    gauge(
        meters,
        "nodes.in.trouble",
        () -> status.getNodesList().stream().filter(n -> !n.getTrouble().isEmpty()).count());
  }

  private boolean nearExpiry(HostStatus host) {
    return host.getComponents() > 0
        && !host.getLeaseExpired()
        && host.getMillisSinceRenewal() > status.getLeaseMillis() / 2;
  }

  private long count(Predicate<HostStatus> which) {
    return hosts().filter(which).count();
  }

  private Stream<HostStatus> hosts() {
    return status.getHostsList().stream();
  }

  private static void gauge(MeterRegistry meters, String name, Supplier<Number> value) {
    Gauge.builder("fenceline." + name, value).register(meters);
  }
}
