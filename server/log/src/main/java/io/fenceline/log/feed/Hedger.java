package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.pacing.DelayedPosition;
import io.fenceline.log.pacing.TokenBucket;
import io.fenceline.log.seal.HostState;
import io.fenceline.log.seal.HostStates;
import io.fenceline.protocol.AgentLinkTimings;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Has the leader itself feed a host whose report is late through a follower. A majority hides one
 * stalled path between log nodes from a commit, but not from the hosts behind it.
 */
public final class Hedger {
  /** Several times what a report takes, so that few healthy hosts are fed twice. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(10);

  /** A host that is further behind is catching up, or gone. */
  private static final long GIVE_UP_NANOS = MILLISECONDS.toNanos(1_000);

  /** Ten times the real cost, so that scans take a tenth of the core's thread at most. */
  private static final long SCAN_NANOS_PER_HOST = 10_000;

  private record Hedge(Subscriber subscriber, long untilNanos) {}

  private final Ledger ledger;
  private final HostStates hosts;
  private final AgentSessions agents;
  private final TokenBucket scans;
  private final DelayedPosition due = new DelayedPosition();
  private final DelayedPosition givenUp = new DelayedPosition();
  private Map<AgentConnection, Hedge> hedges = new LinkedHashMap<>();
  private long scannedPosition;
  private long scannedDue;

  public Hedger(Ledger ledger, HostStates hosts, AgentSessions agents, long nowNanos) {
    this.ledger = ledger;
    this.hosts = hosts;
    this.agents = agents;
    scans = new TokenBucket(LATE_NANOS, nowNanos);
  }

  /** On the leader, before the feeder's step. The fleet is shared among so many followers. */
  public void step(int followers, long nowNanos) {
    // The leader could not take over a share that needs several rounds.
    if (hosts.all().size() > Math.max(1, followers) * Feeder.FEEDS_PER_ROUND) {
      stop();
      return;
    }
    due.advance(ledger.position(), LATE_NANOS, nowNanos);
    givenUp.advance(ledger.position(), GIVE_UP_NANOS, nowNanos);
    if ((ledger.position() > scannedPosition || due.get() > scannedDue)
        && scans.isReady(nowNanos)) {
      scannedPosition = ledger.position();
      scannedDue = due.get();
      scans.spend(agents.links().size() * SCAN_NANOS_PER_HOST, nowNanos);
      scan(nowNanos);
    }
  }

  /** Ends every hedge. */
  public void stop() {
    hedges.values().forEach(hedge -> agents.feeder().unsubscribe(hedge.subscriber));
    hedges.clear();
  }

  private void scan(long nowNanos) {
    Map<AgentConnection, Hedge> kept = new LinkedHashMap<>();
    Map<AgentConnection, Long> late = new LinkedHashMap<>();
    agents.forEachFedElsewhere((link, key) -> {
      HostState host = hosts.get(key);
      // No Subscribe has vouched for its history, and a log that went back must not extend it.
      if (host == null || !host.sharesHistory()) {
        return;
      }
      long reported = host.reportedThrough();
      if (reported < due.get() && reported >= givenUp.get()) {
        late.put(link, reported);
      }
      Hedge hedge = hedges.get(link);
      if (hedge != null
          && nowNanos - hedge.untilNanos <= 0
          && !Transfer.isNeeded(ledger, hedge.subscriber.position())) {
        kept.put(link, hedges.remove(link));
      }
    });
    stop();
    hedges = kept;
    // A stall lasts, and the revokes that follow should not each have to be late first.
    late.forEach(
        (link, reported) -> hedge(link, reported, nowNanos + AgentLinkTimings.HEDGE_NANOS));
  }

  private void hedge(AgentConnection link, long reported, long untilNanos) {
    Hedge earlier = hedges.get(link);
    if (earlier != null) {
      hedges.put(link, new Hedge(earlier.subscriber, untilNanos));
    } else if (!Transfer.isNeeded(ledger, reported)) {
      Subscriber subscriber = Subscriber.hedge(link, reported);
      agents.feeder().addLive(subscriber);
      hedges.put(link, new Hedge(subscriber, untilNanos));
    }
  }
}
