package io.fenceline.log.core;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.seal.HostState;
import io.fenceline.log.seal.HostStates;
import io.fenceline.protocol.pb.Cause;
import io.fenceline.protocol.pb.ClusterStatus;
import io.fenceline.protocol.pb.HostStatus;
import io.fenceline.protocol.pb.Laggard;
import io.fenceline.protocol.pb.LaggardStatus;
import io.fenceline.protocol.pb.NodeStatus;
import io.fenceline.protocol.pb.Silence;
import io.fenceline.raft.ReplicatedLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Describes the cluster for operators, in a size that does not grow with its trouble. */
public final class StatusReport {
  /** A node's warning while its check of readiness fails. Any trouble that it has says more. */
  public static final String NOT_READY = "not ready: it has no leader, or lags behind it";

  /** Shared evenly among the hosts that have any. A host lists at least one. */
  private static final int LAGGARDS = 10_000;

  private static final int HELD_PER_LAGGARD = 16;
  private static final int TROUBLE_CHARACTERS = 500;

  private static final String ON_TWO_MACHINES =
      "its credential or its name is in use on two machines, which receipts cannot tell apart.";

  private static final String SLOW = "it is slow, and most receipts wait %d ms for it.";

  private StatusReport() {}

  static ClusterStatus.Builder of(
      ReplicatedLog log, Ledger ledger, HostStates hosts, SlowHosts slow, long nowNanos) {
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setCluster(ledger.cluster())
            .setTerm(log.term())
            .setLeaseMillis(ledger.founded() ? ledger.terms().leaseMillis() : 0)
            .setPosition(ledger.position())
            .setOpenReceipts(ledger.openCount())
            .setGrants(ledger.apps().liveGrants())
            .setRevokes(ledger.revokeCount())
            .setHoldsStage(ledger.holds().stage())
            .setOpenHolds(ledger.holds().count())
            .setOldestHoldMicros(ledger.holds().oldestMicros())
            .setOldestConnectorsHoldMicros(ledger.holds().oldestOfConnectorsMicros())
            .setRegistryVersion(ledger.registry().version());
    ledger
        .time()
        .doubt()
        .ifPresent(time ->
            status
                .setDoubtedTime(time)
                .setHeldEnds(ledger.doubtedEnds().mostBy(time.getWallMicros())));
    hosts
        .lastKillNanos()
        .ifPresent(
            nanos -> status.setMillisSinceKill(TimeUnit.NANOSECONDS.toMillis(nowNanos - nanos)));
    for (ReplicatedLog.NodeView node : log.nodes()) {
      status.addNodes(
          NodeStatus.newBuilder()
              .setName(node.name())
              .setAddress(node.address())
              .setSite(node.site())
              .setReachable(node.reachable())
              .setTrouble(trouble(node))
              .addAllWarnings(node.warnings()));
    }
    long lagging =
        hosts.all().stream()
            .filter(table -> !table.laggards().isEmpty() || !table.silent().isEmpty())
            .count();
    long share = Math.max(1, LAGGARDS / Math.max(1, lagging));
    Map<Integer, Long> waitNanos = slow.waitNanos(nowNanos);
    for (HostState table : hosts.all()) {
      if (table.row().getRecalled()) {
        continue; // Its agent stopped in order, which is no trouble, and nothing waits for it.
      }
      HostStatus.Builder host = host(table, share, nowNanos);
      List<HostState> namesakes = hosts.namesakes(table);
      if (namesakes.size() > 1
          && namesakes.stream().anyMatch(other -> table.runsBeside(other, nowNanos))) {
        host.setTrouble((ON_TWO_MACHINES + " " + host.getTrouble()).strip());
      }
      Long nanos = waitNanos.get(host.getTable());
      if (nanos != null && !host.getLeaseExpired()) {
        host.setReceiptsWaitMillis(TimeUnit.NANOSECONDS.toMillis(nanos));
        host.setTrouble(
            (SLOW.formatted(host.getReceiptsWaitMillis()) + " " + host.getTrouble()).strip());
      }
      status.addHosts(host);
    }
    return status;
  }

  private static String trouble(ReplicatedLog.NodeView node) {
    return Stream.concat(
            Stream.ofNullable(node.trouble()),
            node.warnings().stream()
                .filter(each -> node.trouble() == null || !each.equals(NOT_READY)))
        .collect(joining("; "));
  }

  private static HostStatus.Builder host(HostState table, long share, long nowNanos) {
    HostStatus.Builder host =
        HostStatus.newBuilder()
            .setHost(table.row().getHost())
            .setSite(table.site())
            .setTable(table.row().getNumber())
            .setComponents(table.row().getMembersCount())
            .setMillisSinceRenewal(TimeUnit.NANOSECONDS.toMillis(table.nanosSinceRenewal(nowNanos)))
            .setLeaseExpired(table.expiredThrough(nowNanos) == Long.MAX_VALUE)
            .setReportedThrough(table.reportedThrough())
            .setTrouble(Ascii.truncate(table.trouble(), TROUBLE_CHARACTERS, "..."))
            .setSite(table.site())
            .setDeadlineKills(table.deadlineKills());
    if (table.laggards().isEmpty() && table.silent().isEmpty()) {
      return host;
    }
    List<LaggardStatus.Builder> listed = behind(table);
    if (listed.size() > share) {
      host.setMoreLaggards(listed.size() - (int) share);
      listed = listed.stream().sorted(comparing(StatusReport::holdsNothing)).limit(share).toList();
    }
    listed.forEach(host::addLaggards);
    return host;
  }

  /** The components that are silent or hold a receipt. */
  private static List<LaggardStatus.Builder> behind(HostState table) {
    Map<Integer, LaggardStatus.Builder> behind = new TreeMap<>();
    for (Silence silence : table.silent()) {
      behind.put(
          silence.getComponent(),
          LaggardStatus.newBuilder()
              .setComponent(silence.getComponent())
              .setAcknowledgedThrough(silence.getAcknowledgedThrough())
              .setCause(silence.getCause()));
    }
    for (Laggard laggard : table.laggards()) {
      long acknowledged = Math.min(laggard.getBlockedThrough(), table.answeredThrough());
      LaggardStatus.Builder status =
          behind.computeIfAbsent(
              laggard.getComponent(),
              component ->
                  LaggardStatus.newBuilder()
                      .setComponent(component)
                      .setAcknowledgedThrough(acknowledged)
                      .setCause(laggard.getCause()));
      status.addAllHeld(Iterables.limit(laggard.getHeldList(), HELD_PER_LAGGARD));
      if (laggard.getCause() == Cause.CAUSE_UNSPECIFIED) {
        status.clearCause();
      }
    }
    return List.copyOf(behind.values());
  }

  private static boolean holdsNothing(LaggardStatus.Builder laggard) {
    return laggard.getCause() != Cause.CAUSE_UNSPECIFIED && laggard.getHeldCount() == 0;
  }
}
