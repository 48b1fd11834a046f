package io.fenceline.log.feed;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.fenceline.log.feed.Subscriber.Extent;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.pacing.TokenBucket;
import io.fenceline.protocol.pb.ToAgent;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Brings each subscriber's table up to the ledger. Nothing is queued for a slow one: it keeps a
 * cursor, and is sent more when its connection has room.
 *
 * <p>Live subscribers are served round robin, at a limited rate. A few are all served as soon as a
 * revoke is applied. Among thousands, each gets several revokes at once, one cycle apart.
 */
public final class Feeder {
  /** What a feed and its report cost the node and the network. It sets the length of a cycle. */
  private static final long NANOS_PER_FEED = 30_000;

  /** A burst of a thousand packets would be partly dropped by the network. */
  static final int FEEDS_PER_ROUND = 64;

  /** A large batch goes out over several rounds, and leaves the network room for Raft. */
  private static final int BYTES_PER_ROUND = 2 << 20;

  /** The size of the token bucket, and the cost of a round of the most bytes. */
  private static final long BURST_NANOS = 4_000_000;

  /**
   * A host that has two feeds unanswered gets the next when it answers, or after this long. More
   * would only queue there, but a later packet is how TCP finds out that one was lost.
   */
  private static final long UNANSWERED_NANOS = 4_000_000;

  /**
   * With so many hosts yet to answer, the next round waits. The rate then falls to what the network
   * carries, and no queue builds up there in front of Raft's packets.
   */
  private static final int WINDOW = 128;

  /** A host that is dead or slow holds its place in the window for no longer than this. */
  private static final long WINDOW_NANOS = 30_000_000;

  private final Ledger ledger;
  private final BiConsumer<AgentConnection, String> otherHistory;
  private final TokenBucket rate;

  // A subscriber is in one of these three.
  private final Set<Subscriber> unchecked = new LinkedHashSet<>();
  private final SequencedSet<Subscriber> live = new LinkedHashSet<>();
  private final Transfers transfers;

  /** When each subscriber that has yet to answer was last fed, oldest first. */
  private final SequencedMap<Subscriber, Long> unanswered = new LinkedHashMap<>();

  /** How many subscribers have not been visited since the ledger last changed. */
  private int unvisited;

  /** Whether some subscriber was skipped, and when to try it again. */
  private boolean retrying;

  private long retryNanos;

  Feeder(Ledger ledger, BiConsumer<AgentConnection, String> otherHistory, long nowNanos) {
    this.ledger = ledger;
    this.otherHistory = otherHistory;
    rate = new TokenBucket(BURST_NANOS, nowNanos);
    transfers = new Transfers(ledger, this::addLive, nowNanos);
  }

  void subscribe(Subscriber subscriber) {
    unchecked.add(subscriber);
    ledgerChanged();
  }

  /** Starts the live feed for a subscriber whose history is known to be this log's. */
  void addLive(Subscriber subscriber) {
    verify(subscriber.position() <= ledger.position(), "a subscriber is ahead of the log");
    verify(!unchecked.contains(subscriber), "a subscriber is fed before its history is checked");
    verify(live.add(subscriber), "a subscriber is fed twice");
    ledgerChanged();
  }

  void unsubscribe(Subscriber subscriber) {
    subscriber.flush();
    unchecked.remove(subscriber);
    live.remove(subscriber);
    transfers.remove(subscriber);
  }

  /** Its agent asks for a lease, which it does only once it has caught up. */
  void renewing(Subscriber subscriber) {
    transfers.confirm(subscriber);
  }

  void reported(Subscriber subscriber, long through) {
    subscriber.reported(through);
    unanswered.remove(subscriber);
    if (retrying && subscriber.position() < ledger.position()) {
      ledgerChanged();
    }
  }

  void fetch(AgentConnection link, ByteString name) {
    transfers.fetch(link, name);
  }

  /** Sends a message with the feed that the subscriber is waiting for, or now if there is none. */
  void sendWithFeed(Subscriber subscriber, ToAgent message) {
    subscriber.hold(message);
    if (subscriber.position() >= ledger.position() || !live.contains(subscriber)) {
      subscriber.flush();
    }
  }

  public void ledgerChanged() {
    unvisited = live.size() + unchecked.size();
  }

  /** Zero or less if a round is due. */
  public long nanosUntilDue(long nowNanos) {
    long untilWanted = unvisited > 0 ? 0 : retrying ? retryNanos - nowNanos : Long.MAX_VALUE;
    return Math.min(
        Math.max(untilWanted, nanosUntilAllowed(nowNanos)), transfers.nanosUntilDue(nowNanos));
  }

  private long nanosUntilAllowed(long nowNanos) {
    while (!unanswered.isEmpty() && nowNanos - unanswered.firstEntry().getValue() >= WINDOW_NANOS) {
      unanswered.pollFirstEntry();
    }
    boolean full = unanswered.size() > WINDOW - FEEDS_PER_ROUND;
    return Math.max(
        rate.nanosUntilReady(nowNanos),
        full ? unanswered.firstEntry().getValue() + WINDOW_NANOS - nowNanos : 0);
  }

  public void step(long nowNanos) {
    if (nanosUntilDue(nowNanos) > 0) {
      return;
    }
    if (!unchecked.isEmpty()) {
      List.copyOf(unchecked).forEach(subscriber -> check(subscriber, nowNanos));
    }
    if (retrying && nowNanos - retryNanos >= 0) {
      retrying = false;
      ledgerChanged();
    }
    if (unvisited > 0 && nanosUntilAllowed(nowNanos) <= 0) {
      rate.spend(Math.min(round(nowNanos), BURST_NANOS), nowNanos);
    }
    transfers.round(nowNanos);
  }

  /** A subscriber from beyond this node's position stays unchecked until the node gets there. */
  private void check(Subscriber subscriber, long nowNanos) {
    long position = subscriber.position();
    if (position > ledger.position()) {
      return;
    }
    unchecked.remove(subscriber);
    if (ledger.recent().contradicts(position, subscriber.request().getDigest())) {
      String reason = "the log holds other revokes up to position " + position;
      otherHistory.accept(subscriber.link(), reason);
    } else if (Transfer.isNeeded(ledger, position)) {
      transfers.add(subscriber, nowNanos);
    } else {
      addLive(subscriber);
    }
  }

  /** Serves the next few subscribers, and returns what that cost. */
  private long round(long nowNanos) {
    Extent whole = Extent.of(ledger);
    Map<Long, FeedBatch> encoded = new HashMap<>();
    int bytes = 0;
    int feeds = 0;
    for (int left = Math.min(live.size(), FEEDS_PER_ROUND);
        left > 0 && bytes < BYTES_PER_ROUND;
        left--) {
      Subscriber subscriber = live.removeFirst();
      unvisited--;
      if (ledger.recent().reaches(subscriber.position())) {
        live.addLast(subscriber);
        int sent = serve(subscriber, whole, encoded, nowNanos);
        bytes += sent;
        feeds += sent > 0 ? 1 : 0;
      } else if (!subscriber.isHedge()) {
        transfers.add(subscriber, nowNanos);
      }
    }
    unvisited = Math.clamp(unvisited, 0, live.size());
    return Math.max(feeds * NANOS_PER_FEED, bytes * BURST_NANOS / BYTES_PER_ROUND);
  }

  /** Returns the bytes sent. */
  private int serve(
      Subscriber subscriber, Extent whole, Map<Long, FeedBatch> encoded, long nowNanos) {
    if (subscriber.has(whole)) {
      return 0;
    }
    if (subscriber.owesTwoReportsSince(nowNanos - UNANSWERED_NANOS)
        || !subscriber.link().writable()) {
      retryNanos = retrying ? retryNanos : nowNanos + UNANSWERED_NANOS / 2;
      retrying = true;
      return 0;
    }
    FeedBatch batch =
        encoded.computeIfAbsent(subscriber.position(), after -> new FeedBatch(ledger, after));
    batch.sendTo(subscriber);
    subscriber.fed(nowNanos);
    if (!subscriber.isHedge() && subscriber.hasAnswered()) {
      unanswered.putLast(subscriber, nowNanos);
    }
    if (!subscriber.has(whole)) {
      ledgerChanged();
    }
    return batch.bytes();
  }
}
