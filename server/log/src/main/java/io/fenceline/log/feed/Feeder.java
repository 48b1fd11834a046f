package io.fenceline.log.feed;

import com.google.protobuf.ByteString;
import io.fenceline.log.feed.Subscriber.Extent;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.ToAgent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Brings each subscriber's table up to the ledger. Nothing is queued for a slow one: it keeps a
 * cursor, and is sent more when its link has room.
 */
public final class Feeder {
  /**
   * A larger fleet is served in turns. That caps this node's messages a second, and spares the
   * network a burst of a thousand packets, some of which it would drop.
   */
  static final int SUBSCRIBERS_PER_ROUND = 64;

  /** Beyond this, rounds grow instead, and a lap stays near 64 ms. */
  private static final int MOST_ROUNDS_PER_LAP = 16;

  /** A large batch goes out over several rounds, and leaves the network room for Raft. */
  private static final int BYTES_PER_ROUND = 2 << 20;

  /**
   * What a feed and its report cost the nodes and the network. Rounds go out at once while they
   * average less than all of the time at that price, so only a sustained load waits.
   */
  private static final long NANOS_PER_FEED = 30_000;

  /** The most that a calm spell saves up, and that one round costs. */
  private static final long MOST_COST_NANOS = 4_000_000;

  /**
   * A host that has two feeds unanswered gets the next when it answers, or after this long. More
   * would only queue there, but a later packet is how TCP finds out that one was lost.
   */
  private static final long UNANSWERED_NANOS = 4_000_000;

  private final Ledger ledger;
  private final BiConsumer<AgentConnection, String> otherHistory;

  // A subscriber is in one of these three.
  private final Set<Subscriber> unchecked = new LinkedHashSet<>();
  private final SequencedSet<Subscriber> turns = new LinkedHashSet<>();
  private final Transfers transfers;

  private int feedingNodes = 1;

  /** Those among the turns that came from a transfer, and have been sent no lease since. */
  private final Set<Subscriber> caughtUp = new HashSet<>();

  private int turnsOwed;
  private long nextRoundNanos;

  /** Whether some subscriber was passed over, and when to try it again. */
  private boolean retrying;

  private long retryNanos;

  Feeder(Ledger ledger, BiConsumer<AgentConnection, String> otherHistory, long nowNanos) {
    this.ledger = ledger;
    this.otherHistory = otherHistory;
    nextRoundNanos = nowNanos;
    transfers = new Transfers(ledger, this::transferred, nowNanos);
  }

  void subscribe(Subscriber subscriber) {
    unchecked.add(subscriber);
    ledgerChanged();
  }

  void unsubscribe(Subscriber subscriber) {
    subscriber.flush();
    unchecked.remove(subscriber);
    turns.remove(subscriber);
    caughtUp.remove(subscriber);
    transfers.remove(subscriber);
  }

  /** Its agent asks for a lease, which it does only once it has caught up. */
  void renewing(Subscriber subscriber) {
    transfers.confirm(subscriber);
  }

  public void reported(Subscriber subscriber, long through) {
    subscriber.reported(through);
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
    if (subscriber.position() >= ledger.position() || !turns.contains(subscriber)) {
      subscriber.flush();
    }
  }

  /** A large fleet is spread over so many nodes. */
  public void sharedAmong(int nodes) {
    feedingNodes = Math.max(1, nodes);
  }

  /** An agent that has just caught up has no lease yet, so its first does not wait for a turn. */
  public void sendLease(Subscriber subscriber, ToAgent lease) {
    sendWithFeed(subscriber, lease);
    if (caughtUp.remove(subscriber)
        && turns.contains(subscriber)
        && !subscriber.has(Extent.of(ledger))
        && ledger.recent().reaches(subscriber.position())) {
      send(subscriber, Extent.of(ledger), new HashMap<>());
    }
  }

  public void ledgerChanged() {
    turnsOwed = turns.size() + unchecked.size();
  }

  /** Zero or less if a round is due. */
  public long nanosUntilDue(long nowNanos) {
    long forTurns = turnsOwed > 0 ? 0 : retrying ? retryNanos - nowNanos : Long.MAX_VALUE;
    return Math.min(
        Math.max(forTurns, nextRoundNanos - nowNanos), transfers.nanosUntilDue(nowNanos));
  }

  public void step(long nowNanos) {
    // A small fleet has little to wait for on its return, and its receipts would feel the work.
    if (ledger.registry().tables().size() > SUBSCRIBERS_PER_ROUND) {
      transfers.prepare(nowNanos);
    }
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
    if (turnsOwed > 0 && nowNanos - nextRoundNanos >= 0) {
      long savedNanos = Math.min(nowNanos - nextRoundNanos, MOST_COST_NANOS);
      nextRoundNanos = nowNanos - savedNanos + Math.min(serveTurns(nowNanos), MOST_COST_NANOS);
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
      takeTurns(subscriber);
    }
  }

  private void transferred(Subscriber subscriber) {
    caughtUp.add(subscriber);
    takeTurns(subscriber);
  }

  private void takeTurns(Subscriber subscriber) {
    turns.addLast(subscriber);
    ledgerChanged();
  }

  /**
   * Returns the round's cost. A receipt waits for the slowest node's lap. So a node with few of a
   * large fleet's agents takes about as long, and does not load them for nothing.
   */
  private long serveTurns(long nowNanos) {
    int fleet = ledger.registry().tables().size();
    int own = Math.max(1, turns.size());
    int busiest = Math.max(own, fleet > SUBSCRIBERS_PER_ROUND ? fleet / feedingNodes : 0);
    int rounds = Math.min(Math.ceilDiv(busiest, SUBSCRIBERS_PER_ROUND), MOST_ROUNDS_PER_LAP);
    Extent whole = Extent.of(ledger);
    Map<Long, FeedBatch> encoded = new HashMap<>();
    int bytes = 0;
    int feeds = 0;
    for (int left = Math.ceilDiv(turns.size(), rounds);
        left > 0 && bytes < BYTES_PER_ROUND;
        left--) {
      Subscriber subscriber = turns.removeFirst();
      turnsOwed--;
      if (ledger.recent().reaches(subscriber.position())) {
        turns.addLast(subscriber);
        int sent = serve(subscriber, whole, encoded, nowNanos);
        bytes += sent;
        feeds += sent > 0 ? 1 : 0;
      } else {
        transfers.add(subscriber, nowNanos);
      }
    }
    turnsOwed = Math.clamp(turnsOwed, 0, turns.size());
    return Math.max(
        feeds * NANOS_PER_FEED * busiest / own, bytes * MOST_COST_NANOS / BYTES_PER_ROUND);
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
    int bytes = send(subscriber, whole, encoded);
    subscriber.tookTurn(nowNanos);
    return bytes;
  }

  private int send(Subscriber subscriber, Extent whole, Map<Long, FeedBatch> encoded) {
    FeedBatch batch =
        encoded.computeIfAbsent(subscriber.position(), after -> new FeedBatch(ledger, after));
    batch.sendTo(subscriber);
    if (!subscriber.has(whole)) {
      ledgerChanged();
    }
    return batch.bytes();
  }
}
