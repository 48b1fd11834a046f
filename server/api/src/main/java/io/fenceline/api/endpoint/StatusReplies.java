package io.fenceline.api.endpoint;

import static com.google.common.base.Strings.emptyToNull;

import io.fenceline.api.http.CredentialReport;
import io.fenceline.base.LeaseTerms;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Status;
import io.fenceline.log.LogNode;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.HostStatus;
import io.fenceline.protocol.pb.LaggardStatus;
import io.fenceline.protocol.pb.LogTime;
import io.fenceline.protocol.pb.NodeStatus;
import io.fenceline.receipt.Absent;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Puts the log's status into the API's form. */
final class StatusReplies {
  private StatusReplies() {}

  static Status of(
      String node,
      ClusterStatus status,
      @Nullable Absent absent,
      CredentialReport credentials,
      Map<String, String> settings) {
    int leaseMillis = status.getLeaseMillis();
    return new Status(
        HexFormat.of().toHexDigits(status.getCluster()),
        node,
        emptyToNull(status.getLeader()),
        status.getTerm(),
        leaseMillis,
        leaseMillis == 0 ? 0 : new LeaseTerms(leaseMillis).boundMillis(),
        status.getPosition(),
        status.getRevokes(),
        status.getOpenReceipts(),
        status.getGrants(),
        status.getRegistryVersion(),
        status.getNodesList().stream().map(StatusReplies::node).toList(),
        status.getHostsList().stream().map(StatusReplies::host).toList(),
        absent,
        credentials.list(status.getNodesList().stream().map(NodeStatus::getName).toList()),
        holds(status),
        status.hasDoubtedTime() ? doubt(status.getDoubtedTime(), status.getHeldEnds()) : null,
        setAside(settings));
  }

  private static @Nullable List<String> setAside(Map<String, String> settings) {
    List<String> hosts =
        settings.keySet().stream()
            .filter(key -> key.startsWith(LogNode.SET_ASIDE))
            .map(key -> key.substring(LogNode.SET_ASIDE.length()))
            .sorted()
            .toList();
    return hosts.isEmpty() ? null : hosts;
  }

  private static Status.TimeInDoubt doubt(LogTime time, long heldEnds) {
    return new Status.TimeInDoubt(
        instant(time.getWallMicros()),
        instant(time.getLeastMicros()),
        instant(time.getMostMicros()),
        heldEnds);
  }

  private static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  private static Status.Holds holds(ClusterStatus status) {
    return new Status.Holds(
        status.getHoldsStage().name().replace("HOLDS_STAGE_", "").toLowerCase(Locale.ROOT),
        status.getOpenHolds(),
        ApiProtocol.end(status.getOldestHoldMicros()));
  }

  private static Status.Node node(NodeStatus node) {
    return new Status.Node(
        node.getName(),
        node.getAddress(),
        node.getReachable(),
        emptyToNull(node.getTrouble()),
        emptyToNull(node.getSite()));
  }

  private static Status.Host host(HostStatus host) {
    return new Status.Host(
        host.getHost(),
        host.getTable(),
        host.getComponents(),
        host.getMillisSinceRenewal(),
        host.getLeaseExpired(),
        host.getReportedThrough(),
        emptyToNull(host.getTrouble()),
        host.getLaggardsList().stream().map(StatusReplies::laggard).toList(),
        host.getMoreLaggards(),
        emptyToNull(host.getSite()));
  }

  private static Status.Laggard laggard(LaggardStatus laggard) {
    Cause cause = laggard.getCause();
    return new Status.Laggard(
        laggard.getComponent(),
        laggard.getAcknowledgedThrough(),
        cause == Cause.CAUSE_UNSPECIFIED
            ? null
            : cause.name().replace("CAUSE_", "").toLowerCase(Locale.ROOT),
        laggard.getHeldList());
  }
}
