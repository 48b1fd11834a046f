package io.fenceline.log.core;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.HostStatus;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.LaggardStatus;
import io.fenceline.protocol.pb.NodeStatus;
import io.fenceline.raft.ReplicatedLog;
import java.util.concurrent.TimeUnit;

/** Describes the cluster for operators. */
final class StatusReport {
  private StatusReport() {}

  static ClusterStatus.Builder of(ReplicatedLog log, Ledger ledger, Fleet fleet, long nowNanos) {
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setCluster(ledger.cluster())
            .setTerm(log.term())
            .setLeaseMillis(ledger.founded() ? ledger.terms().leaseMillis() : 0)
            .setPosition(ledger.position())
            .setOpenReceipts(ledger.openCount())
            .setGrants(ledger.apps().liveGrants())
            .setRevokes(ledger.revokeCount())
            .setRegistryVersion(ledger.registry().version());
    for (ReplicatedLog.NodeView node : log.nodes()) {
      status.addNodes(
          NodeStatus.newBuilder()
              .setName(node.name())
              .setAddress(node.address())
              .setReachable(node.reachable())
              .setTrouble(requireNonNullElse(node.trouble(), "")));
    }
    fleet.all().forEach(table -> status.addHosts(host(table, nowNanos)));
    return status;
  }

  private static HostStatus.Builder host(TableWatch table, long nowNanos) {
    HostStatus.Builder host =
        HostStatus.newBuilder()
            .setHost(table.row().getHost())
            .setTable(table.row().getNumber())
            .setComponents(table.row().getMembersCount())
            .setMillisSinceRenewal(TimeUnit.NANOSECONDS.toMillis(table.nanosSinceRenewal(nowNanos)))
            .setLeaseExpired(table.expiredThrough(nowNanos) == Long.MAX_VALUE)
            .setReportedThrough(table.reportedThrough())
            .setTrouble(table.trouble())
            .setDeadlineKills(table.deadlineKills());
    for (Laggard laggard : table.laggards()) {
      host.addLaggards(
          LaggardStatus.newBuilder()
              .setComponent(laggard.getComponent())
              .setAcknowledgedThrough(laggard.getAcknowledgedThrough())
              .setCause(laggard.getCause())
              .addAllHeld(laggard.getHeldList()));
    }
    return host;
  }
}
