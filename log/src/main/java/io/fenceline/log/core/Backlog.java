package io.fenceline.log.core;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.fenceline.log.core.Subscriber.Extent;
import io.fenceline.log.ledger.Cells;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what subscribers that are far behind need: blocks of the feed, and pages of the whole
 * table. A returning fleet all needs the same ones, so the latest are kept.
 */
final class Backlog {
  private static final int MOST_BLOCK_REVOKES = 4_096;
  private static final long KEPT_BYTES = 16 << 20;

  /** Transfers that start within this time of each other share their pages. */
  private static final long EDITION_NANOS = SECONDS.toNanos(2);

  /** The whole table as of a position. Its pages may hold later revokes too. */
  record Edition(Extent extent, long digest) {
    TablePart.Builder label(TablePart.Builder part) {
      part.setPosition(extent.position()).setDigest(digest);
      return part.setGrantCount(extent.grantCount()).setAppCount(extent.appCount());
    }
  }

  private record Block(long after, long upTo, boolean withGaps) {}

  private record Page(Edition edition, int number) {}

  private final Ledger ledger;
  private final Cache<Block, Stretch> blocks =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(KEPT_BYTES)
          .<Block, Stretch>weigher((_, block) -> block.bytes())
          .build();
  private final Cache<Page, byte[]> pages =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(KEPT_BYTES)
          .<Page, byte[]>weigher((_, frame) -> frame.length)
          .build();
  private @Nullable Edition edition;
  private long editionNanos;
  private long encodedBytes;

  Backlog(Ledger ledger) {
    this.ledger = ledger;
  }

  /** How much it has had to encode so far, which is what it costs the core's thread. */
  long encodedBytes() {
    return encodedBytes;
  }

  /** The feed is cut at multiples of this position, so that all subscribers fall into step. */
  static int blockRevokes(Ledger ledger) {
    return Math.clamp(ledger.recent().capacity() / 8, 1, MOST_BLOCK_REVOKES);
  }

  /**
   * The feed from a position that it reaches, to the end of that block or of the ledger. With gaps
   * it starts where the block does, which an agent takes as a repeat.
   */
  Stretch block(long after, boolean withGaps) {
    int size = blockRevokes(ledger);
    long start = after / size * size;
    long upTo = Math.min(start + size, ledger.position());
    boolean whole =
        withGaps && ledger.recent().reaches(start) && ledger.recent().fitsOneMessage(start, upTo);
    Block block = new Block(whole ? start : after, upTo, withGaps);
    return blocks.asMap().computeIfAbsent(block, this::encode);
  }

  /** An edition that the feed can go on from. */
  Edition edition(long nowNanos) {
    if (edition == null
        || nowNanos - editionNanos > EDITION_NANOS
        || !ledger.recent().reaches(edition.extent().position())) {
      edition = new Edition(Extent.of(ledger), ledger.recent().digest());
      editionNanos = nowNanos;
    }
    return edition;
  }

  /** The first page from this one on that the edition needs, or -1. */
  int nextPage(Edition of, int page) {
    int next = ledger.cells().nextPage(page);
    return (long) next * Cells.PAGE_CELLS < of.extent().grantCount() ? next : -1;
  }

  byte[] page(Edition of, int number) {
    return pages
        .asMap()
        .computeIfAbsent(
            new Page(of, number),
            _ -> encode(of, ledger.cells().part(number, of.extent().grantCount())));
  }

  /**
   * The apps' cells from {@code first} on, a page of them at most. The last page ends the table.
   */
  byte[] apps(Edition of, int first) {
    int end = Math.min(of.extent().appCount(), first + Cells.PAGE_CELLS);
    TablePart.Builder part = TablePart.newBuilder().setApps(true).setFirst(first);
    for (int app = first; app < end; app++) {
      part.addEpochs(ledger.apps().revokes(app));
    }
    return encode(of, part.setLast(end == of.extent().appCount()));
  }

  private Stretch encode(Block block) {
    Stretch stretch =
        block.withGaps()
            ? Stretch.withGaps(ledger, block.after(), block.upTo())
            : Stretch.inOrder(ledger, block.after(), block.upTo());
    encodedBytes += stretch.bytes();
    return stretch;
  }

  private byte[] encode(Edition of, TablePart.Builder part) {
    byte[] frame = Framing.frame(ToAgent.newBuilder().setTablePart(of.label(part)).build());
    encodedBytes += frame.length;
    return frame;
  }
}
