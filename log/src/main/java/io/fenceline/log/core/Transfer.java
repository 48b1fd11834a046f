package io.fenceline.log.core;

import io.fenceline.log.core.Backlog.Edition;
import io.fenceline.log.ledger.Cells;
import io.fenceline.log.ledger.Ledger;
import org.jspecify.annotations.Nullable;

/** Brings one subscriber from far behind to the ledger's position, a message at a time. */
final class Transfer {
  private final Ledger ledger;
  private final Backlog backlog;
  private final Subscriber subscriber;

  /** Set while the whole table is being sent. */
  private @Nullable Edition edition;

  private int nextPage;
  private int nextApp;

  Transfer(Ledger ledger, Backlog backlog, Subscriber subscriber) {
    this.ledger = ledger;
    this.backlog = backlog;
    this.subscriber = subscriber;
  }

  /** Whether a subscriber at this position needs a transfer, and not just its turn at the feed. */
  static boolean isNeeded(Ledger ledger, long position) {
    return !ledger.recent().reaches(position)
        || ledger.recent().changesAfter(position) > Backlog.blockRevokes(ledger);
  }

  Subscriber subscriber() {
    return subscriber;
  }

  /** Roughly: a change takes four bytes of the feed, and a cell one byte of the table. */
  long bytesLeft() {
    return ledger.recent().reaches(subscriber.position())
        ? 4 * ledger.recent().changesAfter(subscriber.position())
        : ledger.grantCount();
  }

  boolean isDone() {
    return edition == null && subscriber.position() == ledger.position();
  }

  /** Returns the bytes sent. */
  int sendNext(long nowNanos) {
    if (edition == null && ledger.recent().reaches(subscriber.position())) {
      Stretch block = backlog.block(subscriber.position(), subscriber.request().getTakesGaps());
      block.sendTo(subscriber);
      return block.bytes();
    }
    if (edition == null) {
      edition = backlog.edition(nowNanos);
      nextPage = 0;
      nextApp = 0;
    }
    int page = nextApp > 0 ? -1 : backlog.nextPage(edition, nextPage);
    if (page < 0) {
      return sendApps(edition);
    }
    nextPage = page + 1;
    byte[] frame = backlog.page(edition, page);
    subscriber.send(frame);
    return frame.length;
  }

  private int sendApps(Edition of) {
    byte[] frame = backlog.apps(of, nextApp);
    nextApp += Cells.PAGE_CELLS;
    if (nextApp < of.extent().appCount()) {
      subscriber.send(frame);
    } else {
      subscriber.send(frame, of.extent());
      edition = null;
    }
    return frame.length;
  }
}
