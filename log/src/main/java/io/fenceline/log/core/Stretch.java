package io.fenceline.log.core;

import io.fenceline.log.core.Subscriber.Extent;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.ToAgent;

/** A stretch of the feed, encoded once for all the subscribers that stand at its start. */
final class Stretch {
  private final byte[] frame;
  private final Extent end;

  /** The revokes after one position up to another, or as many of them as suit one message. */
  Stretch(Ledger ledger, long after, long upTo) {
    Feed.Builder feed = ledger.recent().between(after, upTo);
    end = new Extent(feed.getThrough(), ledger.grantCount(), ledger.apps().count());
    feed.setGrantCount(end.grantCount()).setAppCount(end.appCount());
    frame = Framing.frame(ToAgent.newBuilder().setFeed(feed).build());
  }

  int bytes() {
    return frame.length;
  }

  void sendTo(Subscriber subscriber) {
    subscriber.send(frame, end);
  }
}
