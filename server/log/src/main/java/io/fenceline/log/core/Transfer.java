package io.fenceline.log.core;

import io.fenceline.log.core.Backlog.Edition;
import io.fenceline.log.ledger.Cells;
import io.fenceline.log.ledger.Ledger;
import org.jspecify.annotations.Nullable;

/** Brings one subscriber from far behind to the ledger's position, a packet at a time. */
final class Transfer {
  /** Shorter messages are sent together. */
  private static final int PACKET_BYTES = 16 << 10;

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
        || ledger.recent().changesAfter(position) > Backlog.stepRevokes(ledger);
  }

  Subscriber subscriber() {
    return subscriber;
  }

  /**
   * Roughly, and packed: a change takes two bytes of the feed, and a cell two bits of the table.
   */
  long bytesLeft() {
    return ledger.recent().reaches(subscriber.position())
        ? 2 * ledger.recent().changesAfter(subscriber.position())
        : ledger.grantCount() / 4;
  }

  boolean isDone() {
    return edition == null && subscriber.position() == ledger.position();
  }

  /**
   * Sends a packet, and returns its bytes. It is a short one if the backlog's work reaches the
   * limit.
   */
  int sendNext(long workLimit, long nowNanos) {
    do {
      addNext(nowNanos);
    } while (!isDone() && subscriber.heldBytes() < PACKET_BYTES && backlog.work() < workLimit);
    int bytes = subscriber.heldBytes();
    subscriber.flush();
    return bytes;
  }

  private void addNext(long nowNanos) {
    if (edition == null && ledger.recent().reaches(subscriber.position())) {
      backlog.addBlock(subscriber);
      return;
    }
    if (edition == null) {
      edition = backlog.edition(nowNanos);
      nextPage = 0;
      nextApp = 0;
    }
    int page = nextApp > 0 ? -1 : backlog.nextPage(edition, nextPage);
    if (page < 0) {
      addApps(edition);
    } else {
      nextPage = page + 1;
      backlog.addPage(subscriber, edition, page);
    }
  }

  private void addApps(Edition of) {
    byte[] frame = backlog.apps(of, nextApp);
    nextApp += Cells.PAGE_CELLS;
    if (nextApp < of.extent().appCount()) {
      subscriber.hold(frame);
    } else {
      subscriber.hold(frame, of.extent());
      edition = null;
    }
  }
}
