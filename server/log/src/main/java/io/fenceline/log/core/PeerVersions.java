package io.fenceline.log.core;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.raft.ReplicatedLog;
import io.fenceline.raft.ReplicatedLog.NodeView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Which release each other node runs. A node writes only its own release's entries, so the first
 * one that it proposes raises the cluster's version, and ends every older node.
 */
final class PeerVersions {
  /** An older node that has not taken the lead by then is unfit for it, or is stopping. */
  private static final long HANDOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String self;
  private final ReplicatedLog log;
  private final Map<String, Integer> versions = new HashMap<>();

  PeerVersions(String self, ReplicatedLog log) {
    this.self = self;
    this.log = log;
  }

  /** Returns the message without the parts that two releases may read differently. */
  PeerMessage received(String node, PeerMessage message) {
    int version = Math.max(message.getVersion(), message.getSenderVersion());
    versions.put(node, version);
    return version == Ledger.FORMAT_VERSION
        ? message
        : message.toBuilder()
            .clearSummaries()
            .clearRenewals()
            .clearReports()
            .clearClean()
            .clearFromAgents()
            .clearCall()
            .build();
  }

  void send(String node, PeerMessage.Builder message) {
    int version = isOlder(node) ? versions.getOrDefault(node, 0) : Ledger.FORMAT_VERSION;
    // An older node drops a newer sender's calls, and is only sent those that it reads alike.
    int sender = message.hasCall() ? version : Ledger.FORMAT_VERSION;
    log.send(node, message.setVersion(version).setSenderVersion(sender).build().toByteArray());
  }

  /** Later versions only added to the calls, and {@link Core#call} keeps those parts back. */
  boolean readsCallsAlike(String node) {
    return !isBefore(node, 4);
  }

  boolean isOlder(String node) {
    return isBefore(node, Ledger.FORMAT_VERSION);
  }

  boolean isBefore(String node, int version) {
    return versions.getOrDefault(node, Ledger.FORMAT_VERSION) < version;
  }

  /**
   * Whether this node, which was elected so long ago, may raise the cluster's version. If not, it
   * hands the lead to an older node. It never ends a majority.
   */
  boolean mayRaise(long sinceElectedNanos) {
    List<NodeView> nodes = log.nodes();
    List<NodeView> others = nodes.stream().filter(node -> !isNew(node.name())).toList();
    boolean majority = others.size() <= (nodes.size() - 1) / 2;
    if (majority
        && (sinceElectedNanos >= HANDOVER_TIMEOUT_NANOS
            || others.stream().noneMatch(NodeView::reachable))) {
      return true;
    }
    log.handOver(others.stream().map(NodeView::name).filter(this::isOlder).toList());
    return false;
  }

  private boolean isNew(String node) {
    return node.equals(self) || versions.getOrDefault(node, 0) >= Ledger.FORMAT_VERSION;
  }
}
