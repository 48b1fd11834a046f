package io.fenceline.log;

import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.HostStatus;
import io.fenceline.protocol.pb.NodeStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Publishes a node's latest view of the cluster as metrics. */
final class Gauges {
  /** Only the slowest are named, since each is a series of its own. */
  private static final int NAMED_HOSTS = 10;

  private volatile ClusterStatus status = ClusterStatus.getDefaultInstance();
  private volatile long oldestOpenNanos;
  private volatile int appsLeft = Limits.APPS;
  private final Set<String> sites = new HashSet<>();
  private volatile @Nullable MeterRegistry registry;
  private volatile @Nullable MultiGauge slowHosts;

  void update(ClusterStatus latest, long latestOldestOpenNanos, int latestAppsLeft) {
    appsLeft = latestAppsLeft;
    status = latest;
    oldestOpenNanos = latestOldestOpenNanos;
    nameSlowHosts();
    MeterRegistry meters = registry;
    // Only the log nodes' sites, since a host may name any.
    for (NodeStatus node : latest.getNodesList()) {
      if (meters != null && !node.getSite().isEmpty() && sites.add(node.getSite())) {
        registerSite(meters, node.getSite());
      }
    }
  }

  /** While no host is slow, one series with an empty name says so. */
  private void nameSlowHosts() {
    List<MultiGauge.Row<?>> rows =
        hosts()
            .filter(host -> host.getReceiptsWaitMillis() > 0)
            .sorted(Comparator.comparingLong(HostStatus::getReceiptsWaitMillis).reversed())
            .map(HostStatus::getHost)
            .distinct()
            .limit(NAMED_HOSTS)
            .<MultiGauge.Row<?>>map(this::waitFor)
            .toList();
    MultiGauge gauge = slowHosts;
    if (gauge != null) {
      gauge.register(rows.isEmpty() ? List.of(waitFor("")) : rows);
    }
  }

  private MultiGauge.Row<?> waitFor(String name) {
    Supplier<Number> seconds =
        () ->
            hosts()
                    .filter(host -> host.getHost().equals(name))
                    .mapToLong(HostStatus::getReceiptsWaitMillis)
                    .max()
                    .orElse(0)
                / 1e3;
    return MultiGauge.Row.of(Tags.of("host", name), seconds);
  }

  private void registerSite(MeterRegistry meters, String site) {
    Supplier<Stream<NodeStatus>> nodes =
        () -> status.getNodesList().stream().filter(node -> node.getSite().equals(site));
    Predicate<HostStatus> there = host -> host.getSite().equals(site);
    Map.<String, Supplier<Number>>of(
            "nodes", () -> nodes.get().count(),
            "nodes.unreachable", () -> nodes.get().filter(node -> !node.getReachable()).count(),
            "hosts", () -> count(there),
            "hosts.expired", () -> count(there.and(HostStatus::getLeaseExpired)))
        .forEach((name, value) ->
            Gauge.builder("fenceline.site." + name, value).tag("site", site).register(meters));
  }

  void register(MeterRegistry meters) {
    registry = meters;
    slowHosts = MultiGauge.builder("fenceline.slow.host.wait.seconds").register(meters);
    nameSlowHosts();
    gauge(meters, "position", () -> status.getPosition());
    gauge(meters, "term", () -> status.getTerm());
    gauge(meters, "grants", () -> status.getGrants());
    gauge(meters, "apps.left", () -> appsLeft);
    gauge(meters, "receipts.open", () -> status.getOpenReceipts());
    gauge(meters, "receipts.oldest.open.seconds", () -> oldestOpenNanos / 1e9);
    gauge(meters, "holds.open", () -> status.getOpenHolds());
    gauge(
        meters, "holds.oldest.placed.timestamp.seconds", () -> status.getOldestHoldMicros() / 1e6);
    gauge(
        meters,
        "holds.oldest.of.connectors.timestamp.seconds",
        () -> status.getOldestConnectorsHoldMicros() / 1e6);
    gauge(meters, "time.in.doubt", () -> status.hasDoubtedTime() ? 1 : 0);
    gauge(meters, "components", () -> hosts().mapToInt(HostStatus::getComponents).sum());
    gauge(meters, "hosts", this::hostCount);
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

  int hostCount() {
    return status.getHostsCount();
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
