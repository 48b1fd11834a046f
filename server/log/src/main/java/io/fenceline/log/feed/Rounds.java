package io.fenceline.log.feed;

import static com.google.common.base.Verify.verify;

import io.fenceline.log.feed.Subscriber.Extent;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.FeedWindow;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.ToAgent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Sends the live feed to some subscribers, in rounds.
 *
 * <p>Every revoke must reach every host, and a packet costs the same whether it holds one revoke or
 * a thousand. So feeds are cumulative: a round sends each connection everything after its position.
 * A link gets that once its {@link FeedWindow} is open. A feeder's opens after each interval, so it
 * closes only if the rounds have stopped waiting for that feeder.
 *
 * <p>A receipt waits for the last host, so feeding the others more often would only take time from
 * it. The rounds therefore keep to a {@link Pace}.
 *
 * <p>Invariant: each group is either {@link #served} or {@link #queued}.
 */
final class Rounds {
  /** A longer burst would be partly dropped by the network, and would delay Raft's packets. */
  private static final int PACKETS_AT_ONCE = 100;

  private static final long BETWEEN_BURSTS_NANOS = 1_000_000;

  /** 500 MB a second, so that a large batch leaves the network room for Raft. */
  private static final long NANOS_PER_BYTE = 2;

  /** When a link that is backed up is looked at again. */
  private static final long RETRY_NANOS = 2_000_000;

  /** A round does not wait for two stragglers, and one more among each so many hosts. */
  private static final int HOSTS_PER_STRAGGLER = 100;

  /** A run of revokes, encoded once for all the subscribers that are at its start. */
  @SuppressWarnings("ArrayRecordComponent") // Feeders are sent each array once, by identity.
  private record Batch(byte[] frame, Extent end) {}

  private final Ledger ledger;
  private final Consumer<Subscriber> tooFarBehind;
  private final Map<AgentConnection, FeedGroup> groups = new HashMap<>();
  private final Set<FeedGroup> served = new LinkedHashSet<>();
  private final NavigableSet<FeedGroup> queued = new TreeSet<>();
  private final Answers answers = new Answers();
  private final Map<Long, Batch> encoded = new HashMap<>();
  private final List<Subscriber> behind = new ArrayList<>();
  private final Pace pace = new Pace();

  /** The longest distance in this round so far, and in the last. */
  private long farthestNanos;

  private long lastFarthestNanos;

  /** The most hosts that one subscriber has stood for, in this round so far. */
  private int widestFeeder;

  private int subscribers;
  private long turns;
  private long readyNanos;

  Rounds(Ledger ledger, Consumer<Subscriber> tooFarBehind, long nowNanos) {
    this.ledger = ledger;
    this.tooFarBehind = tooFarBehind;
    readyNanos = nowNanos;
  }

  void add(Subscriber subscriber, long nowNanos) {
    verify(subscriber.group == null, "a subscriber is fed twice");
    FeederLink feeder = subscriber.feeder();
    FeedGroup group =
        groups.computeIfAbsent(
            feeder == null ? subscriber.link() : feeder.connection(), FeedGroup::new);
    subscriber.group = group;
    group.members.add(subscriber);
    subscribers += subscriber.hosts;
    if (served.remove(group) || group.members.size() == 1) {
      queue(group, nowNanos);
    }
  }

  void remove(Subscriber subscriber) {
    FeedGroup group = subscriber.group;
    if (group != null) {
      subscriber.group = null;
      group.members.remove(subscriber);
      subscribers -= subscriber.hosts;
      if (group.members.isEmpty()) {
        groups.remove(group.connection);
        verify(served.remove(group) || queued.remove(group), "a group was in no round");
      }
    }
  }

  void resize(Subscriber subscriber, int hosts) {
    subscribers += subscriber.group == null ? 0 : hosts - subscriber.hosts;
    subscriber.hosts = hosts;
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  /** Takes a member's report, which may open its window. */
  void reported(FeedGroup group, long through, boolean isNews, long nowNanos) {
    if (isNews) {
      pace.timed(through, nowNanos);
    }
    if (group.window.answered(through) && group.dueNanos - nowNanos > 0 && queued.remove(group)) {
      queue(group, nowNanos);
    }
  }

  /** Every host but the silent has answered the rounds up to here. */
  long answeredThrough() {
    return answers.through();
  }

  /** Zero or less if the next round need not wait for answers. */
  long nanosUntilOpen(boolean atCommit, long nowNanos) {
    return pace.nanosUntilOpen(atCommit, nowNanos);
  }

  /** Begins a round, for the ledger as it will be when each connection's turn comes. */
  void begin(long nowNanos) {
    if (subscribers > FeedWindow.FEW_HOSTS) {
      pace.begun(ledger.position(), Math.max(groups.size(), widestFeeder), farthestNanos, nowNanos);
    }
    lastFarthestNanos = farthestNanos;
    farthestNanos = 0;
    widestFeeder = 0;
    answers.begin(ledger.position(), nowNanos);
    served.forEach(group -> queue(group, nowNanos));
    served.clear();
  }

  private void queue(FeedGroup group, long dueNanos) {
    group.dueNanos = dueNanos;
    group.turn = ++turns;
    queued.add(group);
  }

  /** Zero or less if a feed is due. */
  long nanosUntilDue(long nowNanos) {
    return queued.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(queued.first().dueNanos - nowNanos, readyNanos - nowNanos);
  }

  void step(long nowNanos) {
    if (nanosUntilDue(nowNanos) <= 0) {
      sendBurst(nowNanos);
    }
    answers.settle(2 + subscribers / HOSTS_PER_STRAGGLER, isAnyDue(nowNanos), nowNanos);
    pace.answered(answers.nearlyThrough());
  }

  private boolean isAnyDue(long nowNanos) {
    return !queued.isEmpty() && queued.first().dueNanos - nowNanos <= 0;
  }

  private void sendBurst(long nowNanos) {
    Extent whole = Extent.of(ledger);
    long lastTurn = turns;
    long bytes = 0;
    int packets = 0;
    while (packets < PACKETS_AT_ONCE && isAnyDue(nowNanos) && queued.first().turn <= lastTurn) {
      FeedGroup group = queued.removeFirst();
      long closedNanos =
          group.window.nanosUntilOpen(
              group.connection.isFeeder() ? pace.intervalNanos() : FeedWindow.SILENT_NANOS,
              nowNanos);
      if (closedNanos > 0) {
        queue(group, nowNanos + closedNanos);
      } else {
        long sent = feed(group, whole, nowNanos);
        bytes += sent;
        packets += sent > 0 ? 1 : 0;
      }
    }
    readyNanos =
        nowNanos
            + Math.max(
                bytes * NANOS_PER_BYTE, packets == PACKETS_AT_ONCE ? BETWEEN_BURSTS_NANOS : 0);
    encoded.clear();
    List<Subscriber> lost = List.copyOf(behind);
    behind.clear();
    lost.forEach(this::remove);
    lost.forEach(tooFarBehind);
  }

  /** Returns the size of its longest frame, which is about that of its packet. */
  private int feed(FeedGroup group, Extent whole, long nowNanos) {
    OptionalLong timed = group.distanceNanos();
    farthestNanos = Math.max(farthestNanos, timed.orElse(0));
    long distanceNanos = timed.orElse(lastFarthestNanos);
    boolean writable = group.connection.writable();
    boolean hasAll = true;
    long through = whole.position();
    int feeds = 0;
    int bytes = 0;
    // Every host that a receipt waits for has these, so a backup need not send them.
    long sealed = ledger.firstOpen() - 1;
    for (Subscriber subscriber : group.members) {
      long after = Math.max(subscriber.position(), subscriber.isBackup() ? sealed : 0);
      if (!ledger.recent().reaches(after)) {
        behind.add(subscriber);
      } else if (!writable) {
        hasAll = false;
      } else if (subscriber.isBackup()
          ? subscriber.wanted && after < whole.position()
          : !subscriber.has(whole)) {
        Batch batch = encoded.computeIfAbsent(after, _ -> encode(after, whole));
        send(batch, subscriber);
        answers.await(subscriber, distanceNanos + pace.patienceNanos(), nowNanos);
        subscriber.wanted &= !batch.end.equals(whole);
        hasAll &= batch.end.equals(whole);
        through = Math.min(through, batch.end.position());
        feeds++;
        widestFeeder = Math.max(widestFeeder, subscriber.hosts);
        bytes = Math.max(bytes, batch.frame.length);
      }
    }
    // The window must not close on a newcomer's answer alone.
    if (feeds == group.members.size() && subscribers > FeedWindow.FEW_HOSTS) {
      group.window.sent(through, distanceNanos, nowNanos);
    }
    if (hasAll) {
      served.add(group);
    } else {
      queue(group, nowNanos + (writable ? 0 : RETRY_NANOS));
    }
    return bytes;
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
