package io.fenceline.log.feed;

import io.fenceline.log.feed.Subscriber.Extent;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends the live feed to some subscribers, at a rate that has a fixed limit.
 *
 * <p>Every revoke must reach every host, and a packet costs the same whether it holds one revoke or
 * a thousand. So feeds are cumulative, and groups take turns, round robin. After a round, the node
 * rests for a fixed price for each feed that it sent, and the group for that price for each of its
 * hosts. A lone revoke goes out at once. In a storm a host gets several at a time, one cycle apart.
 */
final class Rounds {
  /** The prices of a feed. With 200 hosts, a follower's cycles are 4 and 32 ms. */
  static final long PRIMARY_FEED_NANOS = 80_000;

  static final long BACKUP_FEED_NANOS = 8 * PRIMARY_FEED_NANOS;

  /** A longer burst would be partly dropped by the network, and would delay Raft's packets. */
  private static final int PACKETS_AT_ONCE = 100;

  /**
   * Hosts behind a feeder share a packet, but the leader still reads a report from each. At this
   * share of the price, it gets at most 62,500 a second from each follower, whatever the fleet.
   */
  private static final int CHEAPER_BEHIND_FEEDER = 4;

  /** 500 MB a second, so that a large batch leaves the network room for Raft. */
  private static final long NANOS_PER_BYTE = 2;

  /** When a link that is backed up is looked at again. */
  private static final long RETRY_NANOS = 2_000_000;

  /** A run of revokes, encoded once for all the subscribers that are at its start. */
  @SuppressWarnings("ArrayRecordComponent") // Feeders are sent each array once, by identity.
  private record Batch(byte[] frame, Extent end) {}

  private final Ledger ledger;
  private final long feedNanos;
  private final Consumer<Subscriber> tooFarBehind;
  private final Deque<FeedGroup> groups = new ArrayDeque<>();
  private final Map<Long, Batch> encoded = new HashMap<>();
  private long readyNanos;

  Rounds(Ledger ledger, long feedNanos, Consumer<Subscriber> tooFarBehind, long nowNanos) {
    this.ledger = ledger;
    this.feedNanos = feedNanos;
    this.tooFarBehind = tooFarBehind;
    readyNanos = nowNanos;
  }

  void add(Subscriber subscriber, long nowNanos) {
    FeederLink feeder = subscriber.feeder();
    for (FeedGroup group : groups) {
      if (group.feeder == feeder && (feeder != null || group.members.size() < PACKETS_AT_ONCE)) {
        group.add(subscriber);
        return;
      }
    }
    groups.addLast(new FeedGroup(feeder, nowNanos));
    groups.getLast().add(subscriber);
  }

  void remove(Subscriber subscriber) {
    FeedGroup group = subscriber.group;
    if (group != null) {
      group.remove(subscriber);
      if (group.members.isEmpty()) {
        groups.remove(group);
      }
    }
  }

  boolean isAnswered() {
    return groups.stream().allMatch(FeedGroup::isAnswered);
  }

  /** Zero or less if a round is due. */
  long nanosUntilDue(long nowNanos) {
    Extent whole = Extent.of(ledger);
    long until = Long.MAX_VALUE;
    for (FeedGroup group : groups) {
      until = whole.equals(group.served) ? until : Math.min(until, group.nanosUntilReady(nowNanos));
    }
    return Math.max(until, readyNanos - nowNanos);
  }

  void step(long nowNanos) {
    if (nanosUntilDue(nowNanos) > 0) {
      return;
    }
    Extent whole = Extent.of(ledger);
    List<Subscriber> behind = new ArrayList<>();
    long costNanos = 0;
    for (int left = groups.size();
        left > 0 && costNanos < PACKETS_AT_ONCE * feedNanos / 2;
        left--) {
      FeedGroup group = groups.removeFirst();
      groups.addLast(group);
      if (!whole.equals(group.served) && group.nanosUntilReady(nowNanos) <= 0) {
        costNanos += round(group, whole, behind, nowNanos);
      }
    }
    readyNanos = nowNanos + costNanos;
    encoded.clear();
    behind.forEach(this::remove);
    behind.forEach(tooFarBehind);
  }

  /** Returns how long the node must rest for it. */
  private long round(FeedGroup group, Extent whole, List<Subscriber> behind, long nowNanos) {
    group.served = whole;
    boolean blocked = false;
    int feeds = 0;
    long bytes = 0;
    // Every host that a receipt waits for has these, so a backup need not send them.
    long sealed = ledger.firstOpen() - 1;
    for (Subscriber subscriber : group.members) {
      long after = Math.max(subscriber.position(), subscriber.isBackup() ? sealed : 0);
      group.setOwing(subscriber, false);
      if (!ledger.recent().reaches(after)) {
        behind.add(subscriber);
      } else if (!subscriber.link().writable()) {
        blocked = true;
        group.served = null;
      } else if (subscriber.isBackup() ? after < whole.position() : !subscriber.has(whole)) {
        Batch batch = encoded.computeIfAbsent(after, _ -> encode(after, whole));
        send(batch, subscriber, group);
        group.served = batch.end.equals(whole) ? group.served : null;
        feeds++;
        bytes =
            group.feeder == null ? bytes + batch.frame.length : Math.max(bytes, batch.frame.length);
      }
    }
    group.roundStarted(
        nowNanos, Math.max(feeds * feedNanos, blocked && feeds == 0 ? RETRY_NANOS : 0));
    long restNanos = feeds * feedNanos / (group.feeder == null ? 1 : CHEAPER_BEHIND_FEEDER);
    return Math.max(restNanos, bytes * NANOS_PER_BYTE);
  }

  private static void send(Batch batch, Subscriber subscriber, FeedGroup group) {
    group.setOwing(subscriber, true);
    if (subscriber.link() instanceof ChildLink child) {
      child.feeder.expectAnswer(child);
    }
    subscriber.hold(batch.frame, batch.end);
    subscriber.flush();
  }

  /** The revokes after a position, or as many of them as suit one message. */
  private Batch encode(long after, Extent whole) {
    Extent end = whole.at(ledger.recent().endOfMessage(after, whole.position()));
    Feed.Builder feed = end.label(ledger.recent().inOrder(after, end.position()));
    return new Batch(Framing.frame(ToAgent.newBuilder().setFeed(feed).build()), end);
  }
}
