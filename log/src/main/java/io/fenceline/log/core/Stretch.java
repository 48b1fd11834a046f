package io.fenceline.log.core;

import io.fenceline.log.core.Subscriber.Extent;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.ToAgent;
import java.util.Arrays;

/** A stretch of the feed, encoded once for all the subscribers that stand at its start. */
final class Stretch {
  private final byte[] frame;
  private final Extent end;

  private Stretch(Feed.Builder feed) {
    end = new Extent(feed.getThrough(), feed.getGrantCount(), feed.getAppCount());
    frame = Framing.frame(ToAgent.newBuilder().setFeed(feed).build());
  }

  /** The revokes after one position up to another, or as many of them as suit one message. */
  static Stretch inOrder(Ledger ledger, long after, long upTo) {
    return new Stretch(feed(ledger, after, upTo));
  }

  /** The same changes sorted by cell, with only the gaps between the cells. */
  static Stretch withGaps(Ledger ledger, long after, long upTo) {
    Feed.Builder feed = feed(ledger, after, upTo);
    long[] changes = new long[feed.getCellsCount()];
    Arrays.setAll(changes, i -> (long) feed.getCells(i) << 32 | feed.getEpochs(i));
    Arrays.sort(changes);
    feed.clearOffsets().clearCells().clearEpochs();
    int previous = -feed.getAppCount();
    for (long change : changes) {
      int cell = (int) (change >> 32);
      feed.addGaps(cell - previous).addEpochs((int) change);
      previous = cell;
    }
    return new Stretch(feed);
  }

  private static Feed.Builder feed(Ledger ledger, long after, long upTo) {
    Feed.Builder feed = ledger.recent().between(after, upTo);
    return feed.setGrantCount(ledger.grantCount()).setAppCount(ledger.apps().count());
  }

  int bytes() {
    return frame.length;
  }

  void sendTo(Subscriber subscriber) {
    subscriber.send(frame, end);
  }
}
