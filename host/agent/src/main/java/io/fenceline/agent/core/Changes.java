package io.fenceline.agent.core;

import io.fenceline.protocol.pb.Feed;
import java.util.BitSet;

/** The cells that one feed raised, prepared once for the scans of all slots. */
final class Changes {
  private final Feed feed;
  private final CellFilter filter;
  private final BitSet announced = new BitSet();
  private boolean anyApp;

  Changes(Feed feed) {
    this.feed = feed;
    filter = new CellFilter(count());
    for (int i = 0; i < count(); i++) {
      filter.add(cell(i));
      anyApp |= cell(i) < 0;
    }
    feed.getAnnouncedList().forEach(run -> announced.set(run.getFirst(), run.getLast() + 1));
  }

  int count() {
    return feed.getCellsCount();
  }

  int cell(int change) {
    return feed.getCells(change);
  }

  long revoke(int change) {
    return feed.getAfter() + feed.getOffsets(change);
  }

  /** Whether the change only rides on its revoke, which is another grant's. */
  boolean isAnnounced(int change) {
    return announced.get(change);
  }

  boolean mayRaise(int cell) {
    return filter.mayHold(cell);
  }

  boolean raisesAnApp() {
    return anyApp;
  }
}
