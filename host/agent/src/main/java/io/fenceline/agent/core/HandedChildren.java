package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.MILLIS;
import static io.fenceline.agent.core.Times.NEVER;

import io.fenceline.agent.core.FeederCore.Link;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.Lease;
import io.fenceline.protocol.pb.Leases;
import io.fenceline.protocol.pb.NodeState;
import io.fenceline.protocol.pb.ToAgent;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The children that a node has handed over, and the heartbeats and leases that the feeder makes for
 * them. While the node is ahead of its last feed another is coming, and those wait for it, so that
 * they cost no packet and no wake-up.
 */
final class HandedChildren {
  /** The longest time between two rounds, and well within a heartbeat's slack. */
  private static final long LONGEST_WAIT_NANOS = 100 * MILLIS;

  final Set<Link> links = new LinkedHashSet<>();
  private final BiConsumer<Link, Long> flush;
  private NodeState state = NodeState.getDefaultInstance();
  private long fedThrough;
  private long flushAtNanos = NEVER;

  /** The consumer sends a child all that is held for it. */
  HandedChildren(BiConsumer<Link, Long> flush) {
    this.flush = flush;
  }

  /** They have been sent the feed up to here, with all that waited if that is news. */
  void fed(long through) {
    flushAtNanos = through > fedThrough ? NEVER : flushAtNanos;
    fedThrough = through;
  }

  /** Passes on what the node has said to the feeder itself. */
  void announce(NodeState next, long nowNanos) {
    boolean urgent = next.getTerm() != state.getTerm() || next.getInTouch() != state.getInTouch();
    state = next;
    NodeState.Builder own = next.toBuilder().clearBackup().clearQuiet();
    byte[] near = Framing.frame(ToAgent.newBuilder().setNodeState(own.setPreferred(true)).build());
    byte[] far = Framing.frame(ToAgent.newBuilder().setNodeState(own.setPreferred(false)).build());
    for (Link link : links) {
      boolean isNear =
          link.hello != null
              && !next.getSite().isEmpty()
              && next.getSite().equals(link.hello.getHello().getSite());
      send(link, isNear ? near : far, urgent ? 0 : next.getPosition(), nowNanos);
    }
  }

  void deliver(Leases leases, IntFunction<@Nullable Link> children, long nowNanos) {
    Lease.Builder lease = leases.getShared().toBuilder();
    for (int i = 0; i < leases.getChildrenCount(); i++) {
      Link link = children.apply(leases.getChildren(i));
      if (link != null) {
        lease
            .setIncarnation(leases.getIncarnations(i))
            .setRequest(leases.getRequests(i))
            .setRosterVersion(leases.getRosterVersions(i));
        byte[] frame = Framing.frame(ToAgent.newBuilder().setLease(lease).build());
        send(link, frame, lease.getPosition(), nowNanos);
      }
    }
  }

  private void send(Link link, byte[] frame, long nodePosition, long nowNanos) {
    link.held.add(frame);
    if (link.isHanded && nodePosition > fedThrough) {
      flushAtNanos = Math.min(flushAtNanos, nowNanos + LONGEST_WAIT_NANOS);
    } else {
      flush.accept(link, nowNanos);
    }
  }

  /** Sends what has waited long enough, and returns when more will have. */
  long step(long nowNanos) {
    if (nowNanos >= flushAtNanos) {
      flushAtNanos = NEVER;
      links.forEach(link -> flush.accept(link, nowNanos));
    }
    return flushAtNanos;
  }
}
