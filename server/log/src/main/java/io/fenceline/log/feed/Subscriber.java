package io.fenceline.log.feed;

import com.google.common.primitives.Bytes;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.ToAgent;

/** A link that takes its feed from this node, and how much of the ledger it has been sent. */
final class Subscriber {
  private static final byte[] NOTHING = {};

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
  private final boolean hedge;
  private Extent sent;
  private byte[] held = NOTHING;

  // Where its last two live feeds ended, and what its agent has reported since.
  private long lastFedPosition;
  private long previousFedPosition;
  private long reported;
  private long lastFedNanos;

  Subscriber(AgentConnection link, Subscribe subscribe) {
    this(link, subscribe, false);
  }

  private Subscriber(AgentConnection link, Subscribe subscribe, boolean hedge) {
    this.link = link;
    this.hedge = hedge;
    request = subscribe;
    sent = new Extent(subscribe.getPosition(), -1, -1);
  }

  /** For an agent that subscribes at another node. It gets the live feed only, never a transfer. */
  static Subscriber hedge(AgentConnection link, long position) {
    return new Subscriber(link, Subscribe.newBuilder().setPosition(position).build(), true);
  }

  /** A withdrawn relay sees no further chunk, as its agents are told no further name. */
  boolean usesRelay(Ledger ledger) {
    return !request.getRelay().isEmpty() && !ledger.withdrawn(request.getRelay());
  }

  /** Whether it has reported past where it subscribed. Until then it may be busy catching up. */
  boolean hasAnswered() {
    return reported > request().getPosition();
  }

  boolean isHedge() {
    return hedge;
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

  void fed(long nowNanos) {
    lastFedNanos = nowNanos;
    if (position() > lastFedPosition) {
      previousFedPosition = lastFedPosition;
      lastFedPosition = position();
    }
  }

  void reported(long through) {
    reported = through;
  }

  /**
   * Whether its agent has answered neither of its last two feeds, the later one sent since then.
   */
  boolean owesTwoReportsSince(long nanos) {
    return !hedge && reported < previousFedPosition && lastFedNanos - nanos > 0;
  }

  boolean has(Extent extent) {
    return sent.equals(extent);
  }

  /** Keeps a message to go in one packet with the others, at the next {@link #flush}. */
  void hold(ToAgent message) {
    hold(Framing.frame(message));
  }

  void hold(byte[] frames) {
    held = held.length == 0 ? frames : Bytes.concat(held, frames);
  }

  /** Keeps frames that bring the table to an extent. */
  void hold(byte[] frames, Extent reached) {
    hold(frames);
    sent = reached;
  }

  int heldBytes() {
    return held.length;
  }

  void flush() {
    if (held.length > 0) {
      link.send(held);
      held = NOTHING;
    }
  }
}
