package io.fenceline.log.feed;

import io.fenceline.protocol.pb.FromChildren;
import io.fenceline.protocol.pb.RenewalRequests;
import io.fenceline.protocol.pb.Subscribe;
import org.jspecify.annotations.Nullable;

/**
 * The hosts that this node has handed over to one feeder, so that a round costs the node the same
 * however many they are. It feeds them as one {@link Subscriber}, and reads one summary.
 *
 * <p>The node still admits each host, checks its history and brings it up to date. A host is handed
 * over once it takes the live feed from this node as its primary, and is taken back when it
 * subscribes again or leaves.
 *
 * <p>Invariant: a host is handed over only while it has been sent just what {@link #all} has, and
 * its own subscriber is in no round from then on.
 */
final class Handover {
  private final FeederLink feeder;
  private final Feeds feeds;
  private final Forwarder forwarder;
  private final RelayedSummaries summaries;

  private int hosts;

  /** Null while it has no host. */
  private @Nullable Subscriber all;

  Handover(FeederLink feeder, Feeds feeds, Forwarder forwarder) {
    this.feeder = feeder;
    this.feeds = feeds;
    this.forwarder = forwarder;
    summaries = forwarder.relay(feeder::sessionOf);
  }

  /** Hands the host over, if it is ready for that. */
  void offer(Session host, ChildLink child) {
    Subscriber own = host.subscriber;
    Subscriber others = all;
    if (own == null
        || own.isBackup()
        || own.group == null
        || (others != null && (others.group == null || !own.has(others.sent())))) {
      return;
    }
    feeds.unsubscribe(own);
    if (others == null) {
      others = new Subscriber(child.siblings(), Subscribe.getDefaultInstance(), own.sent());
      others.roundTripNanos = own.roundTripNanos;
      others.reportedThrough = own.reportedThrough;
      all = others;
      feeds.addLive(others);
    }
    host.handedTo = this;
    feeds.resize(others, ++hosts);
    feeder.hand(child.number);
  }

  void takeBack(Session host, ChildLink child) {
    host.handedTo = null;
    hosts--;
    feeder.hand(-child.number);
    Subscriber others = all;
    if (others != null && hosts == 0) {
      all = null;
      feeds.unsubscribe(others);
    } else if (others != null) {
      feeds.resize(others, hosts);
    }
  }

  /** The position that they have been sent. */
  long position() {
    return all == null ? 0 : all.position();
  }

  long lateNanos() {
    return feeds.lateNanos();
  }

  /**
   * One of them has answered a question in this time. Only the shortest counts, since a queue at
   * the feeder that was taken for distance would bring it more rounds.
   */
  void timed(long sampleNanos) {
    if (all != null) {
      all.roundTripNanos = Math.min(all.roundTripNanos, sampleNanos);
    }
  }

  /** Takes what the feeder has merged. Returns false if no sound feeder would have sent it. */
  boolean received(FromChildren said, long nowNanos) {
    boolean outOfTurn = all != null && feeds.reported(all, said.getAnsweredThrough());
    if (said.hasSummary()) {
      if (!summaries.received(said.getSummary(), nowNanos)) {
        return false;
      }
      forwarder.relayed(outOfTurn, nowNanos);
    }
    for (RenewalRequests asked : said.getRenewalsList()) {
      if (asked.getRequestsCount() != asked.getTablesCount()) {
        return false;
      }
      for (int i = 0; i < asked.getTablesCount(); i++) {
        Session host = feeder.sessionOf(asked.getTables(i));
        if (host != null) {
          forwarder.addRenewal(host, asked.getRequests(i), asked.getShared(), nowNanos);
        }
      }
    }
    return true;
  }

  void closed() {
    forwarder.retire(summaries);
  }
}
