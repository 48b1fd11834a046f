package io.fenceline.log.feed;

import io.fenceline.log.feed.Subscriber.Extent;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.ToAgent;

/** A run of revokes, encoded once for all the subscribers that are at its start. */
final class FeedBatch {
  private final byte[] frame;
  private final Extent end;

  /** The revokes after a position, or as many of them as suit one message. */
  FeedBatch(Ledger ledger, long after) {
    end = Extent.of(ledger).at(ledger.recent().endOfMessage(after, ledger.position()));
    Feed.Builder feed = ledger.recent().inOrder(after, end.position());
    frame = Framing.frame(ToAgent.newBuilder().setFeed(end.label(feed)).build());
  }

  int bytes() {
    return frame.length;
  }

  void sendTo(Subscriber subscriber) {
    subscriber.hold(frame, end);
    subscriber.flush();
  }
}
