package io.fenceline.log.feed;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.Subscribe;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A link that takes a feed from this node, and how much of the ledger it has been sent. */
final class Subscriber {
  /** How much of the ledger a table holds. */
  record Extent(long position, int grantCount, int appCount) {
    static Extent of(Ledger ledger) {
      return new Extent(ledger.position(), ledger.grantCount(), ledger.apps().count());
    }

    Extent at(long earlier) {
      return new Extent(earlier, grantCount, appCount);
    }

    Feed.Builder label(Feed.Builder feed) {
      return feed.setGrantCount(grantCount).setAppCount(appCount);
    }
  }

  private final AgentConnection link;
  private final Subscribe request;
  private final List<byte[]> held = new ArrayList<>();
  private int heldBytes;
  private byte @Nullable [] owedLease;
  private Extent sent;

  /** Set while it takes the live feed. */
  @Nullable FeedGroup group;

  /** Whether it has a catch-up or an old feed to answer, so that no round waits for it. */
  boolean silent;

  /** The position that its agent has last shown on this link. It only paces the feed. */
  long reportedThrough;

  /** The position that it had been sent when a round last began to await it. */
  long awaitedThrough = -1;

  /** The link's shortest recent round trip, or {@code Long.MAX_VALUE} before the first. */
  long roundTripNanos = Long.MAX_VALUE;

  /** For a backup: whether it is to be fed in the next round, and when that was last decided. */
  boolean wanted;

  OptionalLong backedUpNanos = OptionalLong.empty();

  /** How many hosts it stands for. */
  int hosts = 1;

  Subscriber(AgentConnection link, Subscribe subscribe) {
    this(link, subscribe, new Extent(subscribe.getPosition(), -1, -1));
  }

  Subscriber(AgentConnection link, Subscribe subscribe, Extent sent) {
    this.link = link;
    request = subscribe;
    reportedThrough = subscribe.getPosition();
    this.sent = sent;
  }

  boolean isBackup() {
    return request.getBackup();
  }

  /** The feeder that carries its link, if one does. */
  @Nullable FeederLink feeder() {
    return link instanceof ChildLink child ? child.feeder : null;
  }

  boolean hasRoomForCatchUp() {
    FeederLink feeder = feeder();
    return link.writable() && (feeder == null || feeder.hasRoomForCatchUp());
  }

  AgentConnection link() {
    return link;
  }

  long position() {
    return sent.position();
  }

  Subscribe request() {
    return request;
  }

  Extent sent() {
    return sent;
  }

  boolean has(Extent extent) {
    return sent.equals(extent);
  }

  /** Keeps a frame to go in one packet with the others, at the next {@link #flush}. */
  void hold(byte[] frame) {
    held.add(frame);
    heldBytes += frame.length;
  }

  /** Keeps a frame that brings the table to an extent. */
  void hold(byte[] frame, Extent reached) {
    hold(frame);
    sent = reached;
  }

  /** Keeps a lease for which the link has no room, in place of any earlier one. */
  void oweLease(byte[] frame) {
    owedLease = frame;
  }

  int heldBytes() {
    return heldBytes;
  }

  void flush() {
    if (!held.isEmpty()) {
      if (owedLease != null) {
        held.add(owedLease);
        owedLease = null;
      }
      link.send(held);
      held.clear();
      heldBytes = 0;
    }
  }
}
