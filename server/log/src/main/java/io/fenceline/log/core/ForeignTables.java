package io.fenceline.log.core;

import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.log.seal.HostState;
import io.fenceline.log.seal.HostStates;
import io.fenceline.protocol.pb.HostStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The hosts whose agents have come with another cluster's table, as after a restore. Such a table
 * never joins, so it is in the registry only if the backup knew it.
 */
final class ForeignTables {
  private static final String TROUBLE =
      "its table is another cluster's, as after a restore. Stop its agent and remove the table";

  /** An agent that is still running tries again well within this time. */
  private static final long SHOWN_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Heard(long firstNanos, long lastNanos) {}

  private final HostStates hosts;
  private final Map<String, Heard> unregistered = new TreeMap<>();

  ForeignTables(HostStates hosts) {
    this.hosts = hosts;
  }

  void heard(TableKey key, long nowNanos) {
    HostState table = hosts.get(key);
    if (table != null) {
      table.trouble(TROUBLE);
    } else {
      unregistered.merge(
          key.host(),
          new Heard(nowNanos, nowNanos),
          (was, _) -> new Heard(was.firstNanos, nowNanos));
    }
  }

  /** The host has come with a table of this cluster. */
  void joined(String host) {
    unregistered.remove(host);
  }

  /** Those that the registry lacks. They have no table's number, and have never had a lease. */
  List<HostStatus> unregistered(long nowNanos) {
    unregistered.values().removeIf(heard -> nowNanos - heard.lastNanos > SHOWN_NANOS);
    return unregistered.entrySet().stream()
        .map(each ->
            HostStatus.newBuilder()
                .setHost(each.getKey())
                .setMillisSinceRenewal(
                    TimeUnit.NANOSECONDS.toMillis(nowNanos - each.getValue().firstNanos))
                .setLeaseExpired(true)
                .setTrouble(TROUBLE)
                .build())
        .toList();
  }
}
