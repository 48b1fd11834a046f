package io.fenceline.log.feed;

import io.fenceline.log.feed.CatchUpEncoder.TableSnapshot;
import io.fenceline.log.ledger.Cells;
import io.fenceline.log.ledger.Ledger;
import org.jspecify.annotations.Nullable;

/** Brings one subscriber from far behind to the ledger's position, a packet at a time. */
final class Transfer {
  /** Shorter messages are sent together. */
  private static final int PACKET_BYTES = 16 << 10;

  private final Ledger ledger;
  private final CatchUpEncoder encoder;
  private final Subscriber subscriber;

  /** Set while the whole table is being sent. */
  private @Nullable TableSnapshot snapshot;

  private int nextPage;
  private boolean hasWrapped;
  private int nextApp;

  Transfer(Ledger ledger, CatchUpEncoder encoder, Subscriber subscriber) {
    this.ledger = ledger;
    this.encoder = encoder;
    this.subscriber = subscriber;
  }

  /** Whether a subscriber at this position needs a transfer, and not just the live feed. */
  static boolean isNeeded(Ledger ledger, long position) {
    return !ledger.recent().reaches(position)
        || ledger.recent().changesAfter(position) > CatchUpEncoder.stepRevokes(ledger);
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

  /** A whole table waits while ends are announced, since the ledger's cells lack them. */
  boolean canSend() {
    return snapshot != null
        || ledger.recent().reaches(subscriber.position())
        || !ledger.endDates().hasAnnounced();
  }

  boolean isDone() {
    return snapshot == null && subscriber.position() == ledger.position();
  }

  /**
   * Sends a packet, and returns its bytes. It is a short one if the encoder's work reaches the
   * limit.
   */
  int sendNext(long workLimit, long nowNanos) {
    do {
      addNext(nowNanos);
    } while (!isDone()
        && canSend()
        && subscriber.heldBytes() < PACKET_BYTES
        && encoder.work() < workLimit);
    int bytes = subscriber.heldBytes();
    subscriber.flush();
    return bytes;
  }

  private void addNext(long nowNanos) {
    if (snapshot == null && ledger.recent().reaches(subscriber.position())) {
      encoder.addBlock(subscriber);
      return;
    }
    if (snapshot == null) {
      snapshot = encoder.snapshot(nowNanos);
      nextPage = snapshot.firstPage();
      hasWrapped = false;
      nextApp = 0;
    }
    int page = nextApp > 0 ? -1 : nextPageOf(snapshot);
    if (page < 0) {
      addApps(snapshot);
    } else {
      nextPage = page + 1;
      encoder.addPage(subscriber, page);
    }
  }

  /** -1 once it has been all the way round. */
  private int nextPageOf(TableSnapshot of) {
    if (!hasWrapped && encoder.nextPage(of, nextPage) < 0) {
      hasWrapped = true;
      nextPage = 0;
    }
    int page = encoder.nextPage(of, nextPage);
    return hasWrapped && page >= of.firstPage() ? -1 : page;
  }

  private void addApps(TableSnapshot of) {
    byte[] frame = encoder.apps(of, nextApp);
    nextApp += Cells.PAGE_CELLS;
    if (nextApp < of.extent().appCount()) {
      subscriber.hold(frame);
    } else {
      subscriber.hold(frame, of.extent());
      snapshot = null;
    }
  }
}
