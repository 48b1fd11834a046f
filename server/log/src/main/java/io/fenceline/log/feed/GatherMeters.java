package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.fenceline.log.seal.HostState;
import io.fenceline.protocol.pb.PeerMessageOrBuilder;
import io.fenceline.protocol.pb.Summary;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Publishes where the gathering's time goes, and whose report each seal waited for last. */
public final class GatherMeters {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(10_000);

  /** Only so many hosts are named, since each is a series of its own. */
  private static final int NAMED_HOSTS = 5;

  private static final String RECEIVED = "fenceline.gather.received";

  private record Route(String host, String parent) {}

  private record Applied(long position, long nanos) {}

  private final MeterRegistry meters;
  private final Timer hostsHop;
  private final Counter summaries;
  private final Counter listedHosts;
  private final Counter reports;
  private final Counter renewals;
  private final Counter requests;
  private final Map<String, Timer> followerHops = new HashMap<>();
  private final Map<String, Counter> lastParents = new HashMap<>();
  private final MultiGauge lastHosts;
  private final Multiset<Route> lastInWindow = HashMultiset.create();
  private long windowNanos;

  /** The one batch of revokes whose way to this node's hosts and back is being timed. */
  private @Nullable Applied timing;

  private long sealedThrough;
  private @Nullable HostState lastHost;
  private String lastParent = "";

  public GatherMeters(String self, MeterRegistry meters, long nowNanos) {
    this.meters = meters;
    summaries = meters.counter(RECEIVED, "kind", "summary");
    listedHosts = meters.counter(RECEIVED, "kind", "listed_host");
    reports = meters.counter(RECEIVED, "kind", "report");
    renewals = meters.counter(RECEIVED, "kind", "renewals");
    requests = meters.counter(RECEIVED, "kind", "request");
    hostsHop = hop("hosts", self);
    lastHosts = MultiGauge.builder("fenceline.gather.last.host.share").register(meters);
    windowNanos = nowNanos;
  }

  public void applied(long position, long nowNanos) {
    if (timing == null) {
      timing = new Applied(position, nowNanos);
    }
  }

  public void answered(long through, long nowNanos) {
    if (timing != null && through >= timing.position()) {
      hostsHop.record(nowNanos - timing.nanos(), NANOSECONDS);
      timing = null;
    }
  }

  void followerReached(String node, long tookNanos) {
    followerHops.computeIfAbsent(node, _ -> hop("follower", node)).record(tookNanos, NANOSECONDS);
  }

  /** Counts what a parent has sent to this node as the leader. */
  public void received(PeerMessageOrBuilder gathered) {
    summaries.increment(gathered.getSummariesCount());
    for (Summary summary : gathered.getSummariesList()) {
      listedHosts.increment(summary.getList().getTablesCount());
    }
    reports.increment(gathered.getReportsCount() + gathered.getClean().getSendersCount());
    renewals.increment(gathered.getRenewalsCount());
    requests.increment(gathered.getFromAgentsCount());
  }

  /** A host's report has come through that node, and has moved it on from that position. */
  public void reported(HostState host, long before, String parent) {
    if (before <= sealedThrough && host.reportedThrough() > sealedThrough) {
      lastHost = host;
      lastParent = parent;
    }
  }

  /** A seal up to this position has been proposed here, or else applied. */
  public void sealed(long through) {
    if (through > sealedThrough) {
      sealedThrough = through;
      if (lastHost != null) {
        lastInWindow.add(new Route(lastHost.row().getHost(), lastParent));
        lastParents
            .computeIfAbsent(
                lastParent, node -> meters.counter("fenceline.gather.last", "parent", node))
            .increment();
        lastHost = null;
      }
    }
  }

  /** Call this every so often. */
  public void publish(long nowNanos) {
    if (nowNanos - windowNanos < WINDOW_NANOS) {
      return;
    }
    windowNanos = nowNanos;
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    for (Route each :
        Iterables.limit(Multisets.copyHighestCountFirst(lastInWindow).elementSet(), NAMED_HOSTS)) {
      Tags tags = Tags.of("host", each.host(), "parent", each.parent());
      rows.add(MultiGauge.Row.of(tags, (double) lastInWindow.count(each) / lastInWindow.size()));
    }
    lastHosts.register(rows, true);
    lastInWindow.clear();
  }

  private Timer hop(String name, String parent) {
    return Timer.builder("fenceline.gather.hop")
        .tags("hop", name, "parent", parent)
        .publishPercentiles(0.5, 0.99)
        .percentilePrecision(2)
        .minimumExpectedValue(Duration.ofNanos(100_000))
        .register(meters);
  }
}
