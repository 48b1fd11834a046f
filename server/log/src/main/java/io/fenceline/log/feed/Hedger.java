package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.seal.HostState;
import io.fenceline.log.seal.HostStates;
import io.fenceline.protocol.pb.Subscribe;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Has the leader itself feed a host whose report is late through a follower. A majority hides one
 * stalled path between log nodes from a commit, but not from the hosts behind it.
 */
public final class Hedger {
  /** A larger fleet is fed in laps that take longer than this waits. */
  private static final int MOST_TABLES = 4 * Feeder.SUBSCRIBERS_PER_ROUND;

  /** Several times what a report takes, so that few healthy hosts are fed twice. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(10);

  /** A stall lasts, and the revokes that follow should not each have to be late first. */
  private static final long HEDGE_NANOS = MILLISECONDS.toNanos(100);

  /** A host that is further behind is catching up, or gone. */
  private static final long HOPELESS_NANOS = MILLISECONDS.toNanos(1_000);

  private record Sample(long position, long nanos) {}

  private record Hedge(Subscriber subscriber, long untilNanos) {}

  private final Ledger ledger;
  private final HostStates hosts;
  private final Deque<Sample> notYetLate = new ArrayDeque<>();
  private final Deque<Sample> late = new ArrayDeque<>();
  private final Map<AgentConnection, Hedge> hedges = new HashMap<>();
  private long sampled;
  private long dueThrough;
  private long hopelessBelow;

  public Hedger(Ledger ledger, HostStates hosts) {
    this.ledger = ledger;
    this.hosts = hosts;
  }

  public void step(AgentSessions agents, long nowNanos) {
    if (hosts.all().size() > MOST_TABLES || !advance(nowNanos)) {
      return;
    }
    hedges.values().removeIf(hedge -> nowNanos - hedge.untilNanos > 0);
    Map<Long, FeedBatch> encoded = new HashMap<>();
    agents.forEachFedElsewhere((link, key) -> {
      HostState table = hosts.get(key);
      // No Subscribe has vouched for its history, and a log that went back must not extend it.
      if (table != null && table.sharesHistory()) {
        hedgeIfLate(link, table.reportedThrough(), nowNanos);
        feed(link, encoded);
      }
    });
  }

  /** Returns whether a revoke has been applied, or has become due, since the last call. */
  private boolean advance(long nowNanos) {
    boolean changed = ledger.position() > sampled;
    if (changed) {
      sampled = ledger.position();
      notYetLate.addLast(new Sample(sampled, nowNanos));
    }
    while (!notYetLate.isEmpty() && nowNanos - notYetLate.getFirst().nanos > LATE_NANOS) {
      late.addLast(notYetLate.removeFirst());
      dueThrough = late.getLast().position;
      changed = true;
    }
    while (!late.isEmpty() && nowNanos - late.getFirst().nanos > HOPELESS_NANOS) {
      hopelessBelow = late.removeFirst().position;
    }
    return changed;
  }

  private void hedgeIfLate(AgentConnection link, long reported, long nowNanos) {
    if (reported < dueThrough && reported >= hopelessBelow) {
      Hedge earlier = hedges.get(link);
      Subscriber subscriber =
          earlier != null
              ? earlier.subscriber
              : new Subscriber(link, Subscribe.newBuilder().setPosition(reported).build());
      hedges.put(link, new Hedge(subscriber, nowNanos + HEDGE_NANOS));
    }
  }

  private void feed(AgentConnection link, Map<Long, FeedBatch> encoded) {
    Hedge hedge = hedges.get(link);
    if (hedge == null || !link.writable()) {
      return;
    }
    long position = hedge.subscriber.position();
    if (position < ledger.position() && !Transfer.isNeeded(ledger, position)) {
      encoded
          .computeIfAbsent(position, after -> new FeedBatch(ledger, after))
          .sendTo(hedge.subscriber);
    }
  }
}
