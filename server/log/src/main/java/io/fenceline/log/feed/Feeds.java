package io.fenceline.log.feed;

import static com.google.common.base.Verify.verify;

import io.fenceline.log.ledger.Ledger;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Brings each subscriber's table up to the ledger.
 *
 * <p>A receipt waits for every host, so one stalled path would hold them all. Each host therefore
 * has two parents, on different paths, and both feed it all the time: the primary as often as
 * {@link Rounds} allows, and the backup an eighth as often. A stall then costs one of the backup's
 * cycles. Nothing has to notice that a host is late, and a node that is slow is asked for nothing
 * more.
 *
 * <p>Nothing is queued for a slow subscriber: it keeps a cursor. Invariant: a subscriber is in at
 * most one of {@link #unchecked}, {@link #transfers} and a {@link FeedGroup}, and is sent nothing
 * until its history is known to be this log's.
 */
public final class Feeds {
  private final Ledger ledger;
  private final BiConsumer<AgentConnection, String> otherHistory;
  private final Set<Subscriber> unchecked = new LinkedHashSet<>();
  private final Transfers transfers;
  private final Rounds primaries;
  private final Rounds backups;
  private long steppedNanos;

  Feeds(Ledger ledger, BiConsumer<AgentConnection, String> otherHistory, long nowNanos) {
    this.ledger = ledger;
    this.otherHistory = otherHistory;
    steppedNanos = nowNanos;
    transfers = new Transfers(ledger, this::addReturning, nowNanos);
    primaries = new Rounds(ledger, Rounds.PRIMARY_FEED_NANOS, this::fellBehind, nowNanos);
    backups = new Rounds(ledger, Rounds.BACKUP_FEED_NANOS, this::fellBehind, nowNanos);
  }

  /** Only the primary brings a host back from so far behind. */
  private void fellBehind(Subscriber subscriber) {
    if (subscriber.isBackup()) {
      subscriber.link().close();
    } else {
      transfers.add(subscriber, steppedNanos);
    }
  }

  /** Until it has answered, it goes at the backups' pace, and so delays no host that is serving. */
  private void addReturning(Subscriber subscriber) {
    subscriber.returning = true;
    addLive(subscriber);
  }

  void subscribe(Subscriber subscriber) {
    unchecked.add(subscriber);
  }

  private void addLive(Subscriber subscriber) {
    verify(subscriber.position() <= ledger.position(), "a subscriber is ahead of the log");
    verify(!unchecked.contains(subscriber), "a subscriber is fed before its history is checked");
    roundsOf(subscriber).add(subscriber, steppedNanos);
  }

  private Rounds roundsOf(Subscriber subscriber) {
    return subscriber.isBackup() || subscriber.returning ? backups : primaries;
  }

  void unsubscribe(Subscriber subscriber) {
    subscriber.flush();
    unchecked.remove(subscriber);
    roundsOf(subscriber).remove(subscriber);
    transfers.remove(subscriber);
  }

  /** Its agent asks for a lease, which it does only once it has caught up. */
  void renewing(Subscriber subscriber) {
    transfers.confirm(subscriber);
    reported(subscriber);
  }

  void reported(Subscriber subscriber) {
    if (subscriber.group != null && subscriber.returning) {
      backups.remove(subscriber);
      subscriber.returning = false;
      addLive(subscriber);
    } else if (subscriber.group != null) {
      subscriber.group.setOwing(subscriber, false);
    }
  }

  /** Whether every host that has this node as its primary parent has answered its last round. */
  public boolean isAnswered() {
    return primaries.isAnswered();
  }

  /** Sends a frame with the feed that the subscriber is waiting for, or now if there is none. */
  void sendWithFeed(Subscriber subscriber, byte[] frame) {
    subscriber.hold(frame);
    if (subscriber.position() >= ledger.position()
        || subscriber.group == null
        || roundsOf(subscriber) == backups) {
      subscriber.flush();
    }
  }

  /** Zero or less if a round is due. */
  public long nanosUntilDue(long nowNanos) {
    return Math.min(
        Math.min(primaries.nanosUntilDue(nowNanos), backups.nanosUntilDue(nowNanos)),
        transfers.nanosUntilDue(nowNanos));
  }

  public void step(long nowNanos) {
    steppedNanos = nowNanos;
    if (!unchecked.isEmpty()) {
      List.copyOf(unchecked).forEach(this::check);
    }
    transfers.round(nowNanos);
    primaries.step(nowNanos);
    backups.step(nowNanos);
  }

  /** A subscriber from beyond this node's position stays unchecked until the node gets there. */
  private void check(Subscriber subscriber) {
    long position = subscriber.position();
    if (position > ledger.position()) {
      return;
    }
    unchecked.remove(subscriber);
    if (ledger.recent().contradicts(position, subscriber.request().getDigest())) {
      String reason = "the log holds other revokes up to position " + position;
      otherHistory.accept(subscriber.link(), reason);
    } else if (!subscriber.isBackup() && Transfer.isNeeded(ledger, position)) {
      transfers.add(subscriber, steppedNanos);
    } else {
      addLive(subscriber);
    }
  }
}
