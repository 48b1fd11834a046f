package io.fenceline.log.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fenceline.log.feed.Subscriber.Extent;
import io.fenceline.log.ledger.Cells;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.RecentRevokes;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.LruCache;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what subscribers that are far behind need: blocks of the feed, and pages of the whole
 * table. A returning fleet all needs the same ones, so the latest are kept.
 *
 * <p>A large table takes many seconds to encode, and is too large to keep. So its pages go round
 * like a carousel: a transfer begins at the page that the others have reached, and shares each with
 * them.
 */
final class CatchUpEncoder {
  private static final int MOST_STEP_REVOKES = 4_096;

  /** A longer block packs better, and holds up the core's thread for longer. */
  private static final int STEPS_PER_BLOCK = 16;

  /** A change has to be sorted, and a page's cell only read. */
  private static final int WORK_PER_CHANGE = 4;

  private static final long KEPT_BYTES = 32 << 20;

  /** Transfers that start within this time of each other get the same pages in the same order. */
  private static final long SNAPSHOT_NANOS = SECONDS.toNanos(2);

  /**
   * The whole table as of a position. Its pages may hold later revokes too.
   *
   * @param firstPage where its transfers begin, before they wrap round to page 0
   */
  record TableSnapshot(Extent extent, long digest, int firstPage) {
    ToAgent label(TablePart.Builder part) {
      part.setPosition(extent.position()).setDigest(digest);
      part.setGrantCount(extent.grantCount()).setAppCount(extent.appCount());
      return ToAgent.newBuilder().setTablePart(part).build();
    }
  }

  private record Block(long after, long through) {}

  private record Page(TableSnapshot snapshot, int number) {}

  private final Ledger ledger;
  private final Map<Record, byte[]> kept = LruCache.weighing(KEPT_BYTES, frame -> frame.length);
  private @Nullable TableSnapshot snapshot;
  private long snapshotNanos;
  private long work;
  private int pageReached;

  CatchUpEncoder(Ledger ledger) {
    this.ledger = ledger;
  }

  /** What encoding has cost the core's thread so far, in cells of a page. */
  long work() {
    return work;
  }

  /** The feed is cut at multiples of this position, so that subscribers can share blocks. */
  static int stepRevokes(Ledger ledger) {
    return Math.clamp(ledger.recent().capacity() / 8, 1, MOST_STEP_REVOKES);
  }

  /** Adds the next block of the feed, which must reach back to the subscriber's position. */
  void addBlock(Subscriber subscriber) {
    Block block = nextBlock(subscriber.position());
    // The counts may have grown since the block was encoded.
    subscriber.hold(frame(block, () -> encode(block)), new Extent(block.through(), -1, -1));
  }

  /** A block starts at a multiple of the step, to be shared. The agent ignores what it has. */
  private Block nextBlock(long after) {
    RecentRevokes recent = ledger.recent();
    long step = stepRevokes(ledger);
    long size = STEPS_PER_BLOCK * step;
    long wholeSteps = Math.min(after / size * size + size, recent.position() / step * step);
    long upTo = wholeSteps > after ? wholeSteps : recent.position();
    long start = after / step * step;
    if (!recent.reaches(start) || recent.endOfMessage(start, upTo) <= after) {
      start = after;
    }
    return new Block(start, recent.endOfMessage(start, upTo));
  }

  private ToAgent encode(Block block) {
    RecentRevokes recent = ledger.recent();
    work +=
        WORK_PER_CHANGE
            * (recent.changesAfter(block.after()) - recent.changesAfter(block.through()));
    Feed.Builder feed = recent.packed(block.after(), block.through());
    return ToAgent.newBuilder().setFeed(Extent.of(ledger).label(feed)).build();
  }

  /** A snapshot that the feed can go on from. */
  TableSnapshot snapshot(long nowNanos) {
    if (snapshot == null
        || nowNanos - snapshotNanos > SNAPSHOT_NANOS
        || !ledger.recent().reaches(snapshot.extent().position())) {
      snapshot = new TableSnapshot(Extent.of(ledger), ledger.recent().digest(), pageReached);
      snapshotNanos = nowNanos;
    }
    return snapshot;
  }

  /** The first page from this one on that the snapshot needs, or -1. */
  int nextPage(TableSnapshot of, int page) {
    int next = ledger.cells().nextPage(page);
    return (long) next * Cells.PAGE_CELLS < of.extent().grantCount() ? next : -1;
  }

  /** A page of the latest snapshot will do for every earlier one, since cells only rise. */
  void addPage(Subscriber subscriber, int number) {
    Page page = new Page(requireNonNull(snapshot), number);
    subscriber.hold(frame(page, () -> encode(page)));
  }

  private ToAgent encode(Page page) {
    int grants = page.snapshot().extent().grantCount();
    work += Math.min(Cells.PAGE_CELLS, grants);
    pageReached = page.number();
    return page.snapshot().label(ledger.cells().packed(page.number(), grants));
  }

  /**
   * The apps' cells from {@code first} on, a page of them at most. The last page ends the table.
   */
  byte[] apps(TableSnapshot of, int first) {
    int end = Math.min(of.extent().appCount(), first + Cells.PAGE_CELLS);
    TablePart.Builder part = TablePart.newBuilder().setApps(true).setFirst(first);
    for (int app = first; app < end; app++) {
      part.addEpochs(ledger.apps().revokes(app));
    }
    work += end - first;
    return Framing.frame(of.label(part.setLast(end == of.extent().appCount())));
  }

  private byte[] frame(Record key, Supplier<ToAgent> encode) {
    return kept.computeIfAbsent(key, _ -> Framing.frame(encode.get()));
  }
}
