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
 * Sends the live feed to some subscribers, as fast as they answer, up to a fixed limit.
 *
 * <p>Every revoke must reach every host, and a packet costs the same whether it holds one revoke or
 * a thousand. So feeds are cumulative, and groups take turns, round robin. After a round, the node
 * rests for a fixed price for each feed that it sent, and the {@link FeedGroup} waits for answers.
 * A lone revoke goes out at once. In a storm a host gets several at a time.
 */
final class Rounds {
  /** What one feed adds to the rest after its round, and to the longest wait for answers. */
  record Price(long restNanos, long waitNanos) {
    /** The least that a feed and its report cost a node, across its network threads. */
    static final Price FULL_PACE = new Price(10_000, 640_000);

    /** So slow that it cannot fill a link that the other feeds are already late on. */
    static final Price SPARE = new Price(640_000, 8 * 640_000);
  }

  /** A longer burst would be partly dropped by the network, and would delay Raft's packets. */
  private static final int PACKETS_AT_ONCE = 100;

  /**
   * Hosts behind a feeder share a packet, but the leader still reads a report from each. At this
   * share of the price, it gets at most 200,000 a second from each follower, whatever the fleet.
   */
  private static final int CHEAPER_BEHIND_FEEDER = 2;

  /** No further group is fed in a step that has earned this much rest. */
  private static final long LONGEST_REST_NANOS = 5_000_000;

  /** 500 MB a second, so that a large batch leaves the network room for Raft. */
  private static final long NANOS_PER_BYTE = 2;

  /** When a link that is backed up is looked at again. */
  private static final long RETRY_NANOS = 2_000_000;

  /** A run of revokes, encoded once for all the subscribers that are at its start. */
  @SuppressWarnings("ArrayRecordComponent") // Feeders are sent each array once, by identity.
  private record Batch(byte[] frame, Extent end) {}

  private final Ledger ledger;
  private final Price price;
  private final Consumer<Subscriber> tooFarBehind;
  private final Deque<FeedGroup> groups = new ArrayDeque<>();
  private final Map<Long, Batch> encoded = new HashMap<>();
  private long readyNanos;

  Rounds(Ledger ledger, Price price, Consumer<Subscriber> tooFarBehind, long nowNanos) {
    this.ledger = ledger;
    this.price = price;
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

  /** Every host but the silent has answered the rounds up to here. */
  long answeredThrough() {
    long through = ledger.position();
    for (FeedGroup group : groups) {
      through = Math.min(through, group.answeredThrough());
    }
    return through;
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  /** Zero or less if a round is due. */
  long nanosUntilDue(long nowNanos) {
    Extent whole = Extent.of(ledger);
    long until = Long.MAX_VALUE;
    for (FeedGroup group : groups) {
      until =
          whole.equals(group.served)
              ? until
              : Math.min(until, group.nanosUntilReady(whole, nowNanos));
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
    int packets = 0;
    for (int left = groups.size();
        left > 0 && packets < PACKETS_AT_ONCE / 2 && costNanos < LONGEST_REST_NANOS;
        left--) {
      FeedGroup group = groups.removeFirst();
      groups.addLast(group);
      if (!whole.equals(group.served) && group.nanosUntilReady(whole, nowNanos) <= 0) {
        packets += group.feeder == null ? group.members.size() : 1;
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
      if (!ledger.recent().reaches(after)) {
        behind.add(subscriber);
      } else if (!subscriber.link().writable()) {
        blocked = true;
        group.served = null;
      } else if (subscriber.isBackup() ? after < whole.position() : !subscriber.has(whole)) {
        Batch batch = encoded.computeIfAbsent(after, _ -> encode(after, whole));
        send(batch, subscriber);
        group.served = batch.end.equals(whole) ? group.served : null;
        feeds++;
        bytes =
            group.feeder == null ? bytes + batch.frame.length : Math.max(bytes, batch.frame.length);
      }
    }
    group.roundStarted(
        whole.position(),
        blocked && feeds == 0 ? RETRY_NANOS : feeds * price.restNanos(),
        feeds * price.waitNanos(),
        nowNanos);
    long restNanos = feeds * price.restNanos() / (group.feeder == null ? 1 : CHEAPER_BEHIND_FEEDER);
    return Math.max(restNanos, bytes * NANOS_PER_BYTE);
  }

  private static void send(Batch batch, Subscriber subscriber) {
    subscriber.link().expectAnswer();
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
