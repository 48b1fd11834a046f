package io.fenceline.log.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fenceline.log.feed.Subscriber.Extent;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.RecentRevokes;
import io.fenceline.protocol.Framing;
import io.fenceline.protocol.LruCache;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.ToAgent;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what subscribers that are far behind need: blocks of the feed, and an image of the whole
 * table. A returning fleet all needs the same ones, so the latest are kept.
 */
final class CatchUpEncoder {
  private static final int MOST_STEP_REVOKES = 4_096;

  /** A longer block packs better, and holds up the core's thread for longer. */
  private static final int STEPS_PER_BLOCK = 16;

  private static final long KEPT_BYTES = 32 << 20;

  /**
   * An image can take hundreds of megabytes, so it goes if no host has asked for it in this time.
   */
  private static final long UNWANTED_NANOS = SECONDS.toNanos(60);

  private record Block(long after, long through) {}

  private final Ledger ledger;
  private final Map<Block, byte[]> kept = LruCache.weighing(KEPT_BYTES, frame -> frame.length);
  private @Nullable TableImage image;
  private long wantedNanos;
  private long work;

  CatchUpEncoder(Ledger ledger) {
    this.ledger = ledger;
  }

  /** What encoding has cost the core's thread so far, in changes. */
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
    byte[] frame = kept.computeIfAbsent(block, _ -> Framing.frame(encode(block)));
    subscriber.hold(frame, new Extent(block.through(), -1, -1));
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
    work += recent.changesAfter(block.after()) - recent.changesAfter(block.through());
    Feed.Builder feed = recent.packed(block.after(), block.through());
    return ToAgent.newBuilder().setFeed(Extent.of(ledger).label(feed)).build();
  }

  /** An image that the feed can go on from. */
  TableImage image(long nowNanos) {
    if (image == null || !image.isFresh()) {
      image = new TableImage(ledger);
    }
    wantedNanos = nowNanos;
    return image;
  }

  void dropUnwantedImage(long nowNanos) {
    image = nowNanos - wantedNanos > UNWANTED_NANOS ? null : image;
  }
}
