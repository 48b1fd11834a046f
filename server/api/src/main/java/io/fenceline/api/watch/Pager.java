package io.fenceline.api.watch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.fenceline.client.Change;
import io.fenceline.history.Changes.Entry;
import io.fenceline.history.Changes.Life;
import io.fenceline.history.Changes.Reach;
import io.fenceline.history.History;
import io.fenceline.history.HistoryException;
import io.fenceline.receipt.Revoke;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Fills readers' pages from the blocks that they share, one page at a time. */
public final class Pager {
  /** So many positions behind the head are still decoded when a reader comes for them. */
  public static final int POSITIONS_KEPT = 32 * Block.POSITIONS;

  /** Bounds one reader's turn, however few of the events are its own. */
  private static final int MAX_BLOCKS = 32;

  /** So does this, for what is decoded in that turn. */
  private static final long MAX_DECODED_BYTES = (long) MAX_BLOCKS * Block.FULL_BYTES;

  /** The blocks that are kept take no more. Each counts as a full one at least. */
  private static final long KEPT_BYTES = (POSITIONS_KEPT / Block.POSITIONS + 4L) * Block.FULL_BYTES;

  private static final int MAX_REPLY_BYTES = 1 << 20;

  /** An event's JSON without its names. */
  private static final int EVENT_BYTES = 160;

  /**
   * A page, and where the next one starts.
   *
   * @param news whether a reader who waits should have it now
   */
  public record Read(Change.Page page, Cursor next, boolean news) {}

  private final History history;
  private final Cache<Long, Block> blocks =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(KEPT_BYTES)
          .<Long, Block>weigher(
              (_, block) -> Math.clamp(block.bytes(), Block.FULL_BYTES, Integer.MAX_VALUE))
          .expireAfterAccess(Duration.ofSeconds(10))
          .build();

  public Pager(History history) {
    this.history = history;
  }

  /** The page after a cursor, of at most {@code limit} receipts. It may read the archive. */
  public synchronized Read read(Cursor from, Audience audience, int limit) {
    Reach reach = history.reach();
    int index = from.lifeIn(reach);
    Life life = reach.lives().get(index);
    Filling page = new Filling(audience, limit, from);
    page.fillThrough(life.last());
    String cluster = life.cluster();
    // A gap has a page of its own, so that its cursor is never past an event that was not sent.
    if (from.position() == life.last() && index + 1 < reach.lives().size()) {
      Life next = reach.lives().get(index + 1);
      Long closes = life.recovery() == null ? null : Long.valueOf(life.recovery().id());
      page.events.add(Change.gap(closes, life.lastAccepted(), next.recovery()));
      cluster = next.cluster();
    }
    boolean more =
        page.done < reach.position() || !cluster.equals(reach.lives().getLast().cluster());
    boolean completed = page.awaited != 0 && page.awaited <= reach.completeThrough();
    Cursor next = new Cursor(cluster, page.done, completed ? 0 : page.awaited);
    return new Read(
        new Change.Page(page.events, next.toString(), reach.completeThrough(), more),
        next,
        completed || more || !page.events.isEmpty());
  }

  private Block blockAfter(long done) {
    Block block = blocks.getIfPresent(Block.numberAfter(done));
    // A block starts where it is first needed, since what comes before may be lost or far away.
    return block != null && block.canReachPast(done) ? block : new Block(done);
  }

  /** One page, as it fills. */
  private final class Filling {
    final List<Change> events = new ArrayList<>();
    long done;
    long awaited;
    private final Audience audience;
    private int receiptsLeft;
    private long bytesLeft = MAX_REPLY_BYTES;
    private long decodedBytes;

    Filling(Audience audience, int limit, Cursor from) {
      this.audience = audience;
      receiptsLeft = limit;
      done = from.position();
      awaited = from.awaited();
    }

    void fillThrough(long end) {
      long start = done;
      try {
        for (int i = 0;
            i < MAX_BLOCKS && done < end && hasRoom() && decodedBytes < MAX_DECODED_BYTES;
            i++) {
          take(blockAfter(done), end);
        }
      } catch (HistoryException e) {
        // What comes before an unreadable part is still served, and the next page names that part.
        if (done == start) {
          throw e;
        }
      }
    }

    private void take(Block block, long end) {
      long through = Math.clamp(readOn(block), done, end);
      for (Entry entry : block.entriesFor(audience.apps(), done)) {
        if (entry.revoke().id() > through) {
          break;
        }
        if (!hasRoom()) {
          return;
        }
        List<Change> changes = audience.changes(entry);
        events.addAll(changes);
        receiptsLeft--;
        bytesLeft -= (long) changes.size() * bytesOf(entry.revoke());
        done = entry.revoke().id();
        awaited = done;
      }
      done = through;
    }

    /** The cache weighs a block only as it is put there. */
    private long readOn(Block block) {
      long before = block.bytes();
      long through = block.reachPast(done, history);
      decodedBytes += block.bytes() - before;
      blocks.put(Block.numberAfter(done), block);
      return through;
    }

    private boolean hasRoom() {
      return receiptsLeft > 0 && bytesLeft > 0;
    }

    private static int bytesOf(Revoke revoke) {
      return EVENT_BYTES
          + revoke.target().patient().length()
          + revoke.target().app().length()
          + revoke.target().scope().length()
          + Objects.requireNonNullElse(revoke.caseReference(), "").length();
    }
  }
}
