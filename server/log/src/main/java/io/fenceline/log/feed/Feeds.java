package io.fenceline.log.feed;

import static com.google.common.base.Verify.verify;

import io.fenceline.log.feed.Subscriber.Extent;
import io.fenceline.log.ledger.Ledger;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Brings each subscriber's table up to the ledger.
 *
 * <p>A receipt waits for every host, so one stalled path would hold them all. Each host therefore
 * has two parents, on different paths. The primary begins a round when the ledger has changed and
 * its {@link Pace} allows. The backup feeds only a host that the leader names for lacking an {@link
 * Overdue} revoke, and sends all later ones too. Its feeds to one host are further apart than a
 * receipt usually takes, so lateness cannot feed on itself.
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
  private final Overdue overdue;
  private Extent begun = new Extent(-1, -1, -1);
  private Extent seen = begun;
  private long steppedNanos;

  Feeds(Ledger ledger, BiConsumer<AgentConnection, String> otherHistory, long nowNanos) {
    this.ledger = ledger;
    this.otherHistory = otherHistory;
    steppedNanos = nowNanos;
    transfers = new Transfers(ledger, this::addReturning, nowNanos);
    primaries = new Rounds(ledger, this::fellBehind, nowNanos);
    backups = new Rounds(ledger, this::fellBehind, nowNanos);
    overdue = new Overdue(ledger.firstOpen() - 1, nowNanos);
  }

  /** Only the primary brings a host back from so far behind. */
  private void fellBehind(Subscriber subscriber) {
    if (subscriber.isBackup()) {
      subscriber.link().close();
    } else {
      transfers.add(subscriber, steppedNanos);
    }
  }

  /** No round waits for it until it has answered, so it delays no host that is serving. */
  private void addReturning(Subscriber subscriber) {
    subscriber.silent = true;
    addLive(subscriber);
  }

  void subscribe(Subscriber subscriber) {
    unchecked.add(subscriber);
  }

  /** The subscriber, which has this node as its primary, now stands for so many hosts. */
  void resize(Subscriber subscriber, int hosts) {
    primaries.resize(subscriber, hosts);
  }

  /** It takes the live feed from now on. Its history must be known to be this log's. */
  void addLive(Subscriber subscriber) {
    verify(subscriber.position() <= ledger.position(), "a subscriber is ahead of the log");
    verify(!unchecked.contains(subscriber), "a subscriber is fed before its history is checked");
    roundsOf(subscriber).add(subscriber, steppedNanos);
  }

  private Rounds roundsOf(Subscriber subscriber) {
    return subscriber.isBackup() ? backups : primaries;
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
  }

  /** Returns whether it is news that no round of this node's waits for. */
  boolean reported(Subscriber subscriber, long through) {
    boolean news = through > subscriber.reportedThrough;
    boolean awaited = !subscriber.silent && through > primaries.answeredThrough();
    subscriber.reportedThrough = Math.max(subscriber.reportedThrough, through);
    subscriber.silent &= !news;
    if (subscriber.group == null) {
      return news;
    }
    roundsOf(subscriber).reported(subscriber.group, through, news, steppedNanos);
    return news && (subscriber.isBackup() || !awaited);
  }

  /**
   * The hosts that have this node as their primary have answered up to here, but for the silent.
   */
  public long answeredThrough() {
    return primaries.answeredThrough();
  }

  /** A host is late if it lacks what another reported so long ago. */
  public long lateNanos() {
    return overdue.lateNanos();
  }

  /** The fleet has so many hosts. */
  public void expectHosts(int hosts) {
    overdue.hosts = hosts;
  }

  public boolean hasPrimaries() {
    return !primaries.isEmpty();
  }

  /** A seal that ends at this position has been applied. */
  public void sealed(long position, long nowNanos) {
    overdue.sealed(position, nowNanos);
  }

  /** Sends a frame with the feed that the subscriber is waiting for, or now if there is none. */
  void sendWithFeed(Subscriber subscriber, byte[] frame) {
    subscriber.hold(frame);
    if (subscriber.position() >= ledger.position()
        || subscriber.group == null
        || subscriber.isBackup()) {
      subscriber.flush();
    }
  }

  /** Zero or less if a round is due. */
  public long nanosUntilDue(long nowNanos) {
    long untilPrimaries =
        Extent.of(ledger).equals(begun)
            ? Long.MAX_VALUE
            : primaries.nanosUntilOpen(false, nowNanos);
    long untilRound = Math.min(untilPrimaries, overdue.nanosUntil(nowNanos));
    return Math.min(
        Math.min(primaries.nanosUntilDue(nowNanos), backups.nanosUntilDue(nowNanos)),
        Math.min(untilRound, transfers.nanosUntilDue(nowNanos)));
  }

  public void step(long nowNanos) {
    steppedNanos = nowNanos;
    if (!unchecked.isEmpty()) {
      List.copyOf(unchecked).forEach(this::check);
    }
    transfers.round(nowNanos);
    primaries.step(nowNanos);
    Extent whole = Extent.of(ledger);
    boolean atCommit = !whole.equals(seen);
    seen = whole;
    if (!whole.equals(begun) && primaries.nanosUntilOpen(atCommit, nowNanos) <= 0) {
      begun = whole;
      primaries.begin(nowNanos);
      primaries.step(nowNanos);
    }
    overdue.applied(whole.position(), nowNanos);
    backups.step(nowNanos);
  }

  /** The latest overdue revoke, every so often while there is one, and otherwise 0. */
  public long lookForOverdue(long nowNanos) {
    return overdue.look(nowNanos);
  }

  /** Feeds the hosts that have this node as their backup, but for those that it has just fed. */
  void backUp(List<Subscriber> late, long nowNanos) {
    for (Subscriber host : late) {
      if (!host.wanted
          && host.backedUpNanos.stream()
              .allMatch(last -> nowNanos - last >= overdue.patienceNanos())) {
        host.wanted = true;
        host.backedUpNanos = OptionalLong.of(nowNanos);
      }
    }
    if (late.stream().anyMatch(host -> host.wanted)) {
      backups.begin(nowNanos);
      backups.step(nowNanos);
    }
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
