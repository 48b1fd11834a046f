package io.fenceline.log.core;

import io.fenceline.log.core.Subscriber.Extent;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.ToAgent;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Brings each subscriber's table up to the ledger. Nothing is queued for a slow one: it keeps a
 * cursor, and is sent more when its link has room.
 */
final class Feeder {
  /**
   * A larger fleet is served in turns. That caps this node's messages a second, and spares the
   * network a burst of a thousand packets, some of which it would drop.
   */
  static final int SUBSCRIBERS_PER_ROUND = 64;

  private static final int ROUNDS_PER_LAP = Integer.getInteger("fenceline.lap", 16);
  private static final int LEAST = Integer.getInteger("fenceline.least", 64);

  /**
   * Spacing rounds here keeps the hosts in step; if each agent spaced its own, every receipt would
   * wait for whichever host had just begun its pause.
   */
  private static final long MOST_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long LEAST_SPACING_NANOS = 500_000;

  // A round is followed by a pause in proportion to its cost, to this node or to the largest host.
  private static final long NANOS_PER_SUBSCRIBER = 4_000_000 / SUBSCRIBERS_PER_ROUND;
  private static final long NANOS_PER_GUARD = 20_000;

  private final Ledger ledger;
  private final BiConsumer<Link, String> otherHistory;

  // A subscriber is in one of these three.
  private final Set<Subscriber> unchecked = new LinkedHashSet<>();
  private final SequencedSet<Subscriber> turns = new LinkedHashSet<>();
  private final Transfers transfers;

  private int turnsOwed;
  private long nextRoundNanos;

  Feeder(Ledger ledger, BiConsumer<Link, String> otherHistory, long nowNanos) {
    this.ledger = ledger;
    this.otherHistory = otherHistory;
    nextRoundNanos = nowNanos;
    transfers = new Transfers(ledger, this::takeTurns, nowNanos);
  }

  void subscribe(Subscriber subscriber) {
    unchecked.add(subscriber);
    ledgerChanged();
  }

  void unsubscribe(Subscriber subscriber) {
    subscriber.flush();
    unchecked.remove(subscriber);
    turns.remove(subscriber);
    transfers.remove(subscriber);
  }

  /** Its agent asks for a lease, which it does only once it has caught up. */
  void renewing(Subscriber subscriber) {
    transfers.confirm(subscriber);
  }

  /** Sends a message with the feed that the subscriber is waiting for, or now if there is none. */
  void sendWithFeed(Subscriber subscriber, ToAgent message) {
    subscriber.hold(message);
    if (subscriber.position() >= ledger.position() || !turns.contains(subscriber)) {
      subscriber.flush();
    }
  }

  void ledgerChanged() {
    turnsOwed = turns.size() + unchecked.size();
  }

  /** Zero or less if a round is due. */
  long nanosUntilDue(long nowNanos) {
    boolean idle = turnsOwed == 0 && transfers.isIdle();
    return idle ? Long.MAX_VALUE : nextRoundNanos - nowNanos;
  }

  void step(long nowNanos) {
    if (nanosUntilDue(nowNanos) > 0) {
      return;
    }
    if (!unchecked.isEmpty()) {
      List.copyOf(unchecked).forEach(subscriber -> check(subscriber, nowNanos));
    }
    long costNanos = serveTurns(nowNanos);
    nextRoundNanos = nowNanos + Math.clamp(costNanos, LEAST_SPACING_NANOS, MOST_SPACING_NANOS);
    transfers.round(nowNanos);
  }

  /** A subscriber from beyond this node's position stays unchecked until the node gets there. */
  private void check(Subscriber subscriber, long nowNanos) {
    long position = subscriber.position();
    if (position > ledger.position()) {
      return;
    }
    unchecked.remove(subscriber);
    if (ledger.recent().contradicts(position, subscriber.firstDigest())) {
      String reason = "the log holds other revokes up to position " + position;
      otherHistory.accept(subscriber.link(), reason);
    } else if (Transfer.isNeeded(ledger, position)) {
      transfers.add(subscriber, nowNanos);
    } else {
      takeTurns(subscriber);
    }
  }

  private void takeTurns(Subscriber subscriber) {
    turns.addLast(subscriber);
    ledgerChanged();
  }

  /** Returns the round's cost. */
  private long serveTurns(long nowNanos) {
    int share = Math.max(LEAST, Math.ceilDiv(turns.size(), ROUNDS_PER_LAP));
    turnsOwed = Math.max(0, turnsOwed - share);
    Extent whole = Extent.of(ledger);
    Map<Long, Stretch> encoded = new HashMap<>();
    int served = Math.min(share, turns.size());
    int mostGuards = 0;
    for (int i = 0; i < served; i++) {
      Subscriber subscriber = turns.removeFirst();
      if (!ledger.recent().reaches(subscriber.position())) {
        transfers.add(subscriber, nowNanos);
        continue;
      }
      turns.addLast(subscriber);
      mostGuards = Math.max(mostGuards, subscriber.guards());
      if (!subscriber.has(whole) && subscriber.link().writable()) {
        encoded
            .computeIfAbsent(
                subscriber.position(), after -> new Stretch(ledger, after, whole.position()))
            .sendTo(subscriber);
      }
      if (!subscriber.has(whole)) {
        ledgerChanged();
      }
    }
    return Math.max(
        Math.min(served, SUBSCRIBERS_PER_ROUND) * NANOS_PER_SUBSCRIBER,
        mostGuards * NANOS_PER_GUARD);
  }
}
