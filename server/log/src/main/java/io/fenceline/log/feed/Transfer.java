package io.fenceline.log.feed;

import static java.util.Objects.requireNonNull;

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
  private @Nullable TableImage image;

  private int firstPage;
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

  /** False while the next part of a whole table cannot be had. */
  boolean canSend() {
    if (image == null) {
      return ledger.recent().reaches(subscriber.position()) || ledger.endDates().knowsFedCells();
    }
    int page = nextPageOf(image);
    return page < 0 || image.frame(page) != null;
  }

  boolean isDone() {
    return image == null && subscriber.position() == ledger.position();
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
    if (image != null) {
      addPart(image);
    } else if (ledger.recent().reaches(subscriber.position())) {
      encoder.addBlock(subscriber);
    } else {
      image = encoder.image(nowNanos);
      firstPage = image.firstPage(nowNanos);
      nextPage = firstPage;
      hasWrapped = false;
      nextApp = 0;
    }
  }

  private void addPart(TableImage of) {
    int page = nextPageOf(of);
    if (page < 0) {
      addApps(of);
    } else {
      subscriber.hold(requireNonNull(of.frame(page)));
      of.pageReached = page;
      nextPage = page + 1;
    }
  }

  /** -1 once it has been all the way round. */
  private int nextPageOf(TableImage of) {
    if (!hasWrapped && of.nextPage(nextPage) < 0) {
      hasWrapped = true;
      nextPage = 0;
    }
    int page = of.nextPage(nextPage);
    return nextApp > 0 || (hasWrapped && page >= firstPage) ? -1 : page;
  }

  private void addApps(TableImage of) {
    byte[] frame = of.frameOfApps(nextApp);
    nextApp += Cells.PAGE_CELLS;
    if (nextApp < of.extent.appCount()) {
      subscriber.hold(frame);
    } else {
      subscriber.hold(frame, of.extent);
      image = null;
    }
  }
}
