package io.fenceline.log.feed;

import io.fenceline.log.feed.Subscriber.Extent;
import io.fenceline.log.ledger.Cells;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.RecentRevokes;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.PackedCells;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The whole table as of a position, packed once for all the hosts that fetch it. They are all sent
 * the very same frames, so a feeder that still has one is sent only its name.
 *
 * <p>Another thread packs each page when the first host comes near it. A page may therefore hold
 * later revokes too, which does no harm, since cells only rise.
 */
final class TableImage {
  private static final int PAGES_AT_ONCE = 64;

  /** Transfers that start within this time of each other get the pages in the same order. */
  private static final long TOGETHER_NANOS = TimeUnit.SECONDS.toNanos(2);

  final Extent extent;
  private final Ledger ledger;
  private final long digest;
  private final Map<Integer, byte[]> frames = new HashMap<>();
  private final Map<Integer, byte[]> framesOfApps = new HashMap<>();
  private @Nullable CompletableFuture<Map<Integer, byte[]>> packing;

  /** The last page that any host was sent. */
  int pageReached;

  private int firstPage;
  private long firstPageNanos;

  TableImage(Ledger ledger) {
    this.ledger = ledger;
    extent = Extent.of(ledger);
    digest = ledger.recent().digest();
  }

  /** Whether a host that begins to fetch it now has time to do so before the feed leaves it. */
  boolean isFresh() {
    RecentRevokes recent = ledger.recent();
    long at = extent.position();
    return recent.reaches(at)
        && Math.max(recent.position() - at, recent.changesAfter(at)) <= recent.capacity() / 4;
  }

  /** A transfer begins where the others are and wraps round, as a feeder may not keep all pages. */
  int firstPage(long nowNanos) {
    if (Math.abs(nowNanos - firstPageNanos) > TOGETHER_NANOS) {
      firstPage = pageReached;
      firstPageNanos = nowNanos;
    }
    return firstPage;
  }

  /** The first page from this one on that it needs, or -1. */
  int nextPage(int page) {
    int next = ledger.endDates().fedCells().nextPage(page);
    return (long) next * Cells.PAGE_CELLS < extent.grantCount() ? next : -1;
  }

  /** Null while it is being packed. */
  byte @Nullable [] frame(int page) {
    collect();
    if (packing == null && !frames.containsKey(page)) {
      packFrom(page);
      collect();
    }
    return frames.get(page);
  }

  /**
   * The apps' cells from {@code first} on, a page of them at most. The last page ends the table.
   */
  byte[] frameOfApps(int first) {
    return framesOfApps.computeIfAbsent(first, this::encodeApps);
  }

  private byte[] encodeApps(int first) {
    int end = Math.min(extent.appCount(), first + Cells.PAGE_CELLS);
    TablePart.Builder part = TablePart.newBuilder().setApps(true).setFirst(first);
    for (int app = first; app < end; app++) {
      part.addEpochs(ledger.apps().revokes(app));
    }
    return labelled(part.setLast(end == extent.appCount()));
  }

  private void packFrom(int first) {
    Map<Integer, Supplier<PackedCells>> copies = new HashMap<>();
    for (int page = first;
        page >= 0 && !frames.containsKey(page) && copies.size() < PAGES_AT_ONCE;
        page = nextPage(page + 1)) {
      copies.put(page, ledger.endDates().fedCells().copy(page, extent.grantCount()));
    }
    packing = CompletableFuture.supplyAsync(() -> pack(copies), ledger.readers());
  }

  private Map<Integer, byte[]> pack(Map<Integer, Supplier<PackedCells>> copies) {
    Map<Integer, byte[]> packed = new HashMap<>();
    copies.forEach(
        (page, cells) -> packed.put(page, labelled(TablePart.newBuilder().setPacked(cells.get()))));
    return packed;
  }

  private void collect() {
    if (packing != null && packing.isDone()) {
      frames.putAll(packing.join());
      packing = null;
    }
  }

  private byte[] labelled(TablePart.Builder part) {
    part.setPosition(extent.position()).setDigest(digest);
    part.setGrantCount(extent.grantCount()).setAppCount(extent.appCount());
    return Framing.frame(ToAgent.newBuilder().setTablePart(part).build());
  }
}
