package io.fenceline.history;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a history's damaged tables, and gives up nothing that is sound.
 *
 * <p>The bad blocks are cut out, which leaves ranges of keys that may lack records. Every replica
 * has the same records, so any other can supply those. Until one does, questions that need them
 * fail, and all else goes on. One thread makes the calls, unless a method says otherwise.
 */
public final class Mending {
  private static final Logger LOG = LoggerFactory.getLogger(Mending.class);
  private static final int RANGES_NAMED = 10;

  /** What was still lost after the other nodes had been asked, and the receipts that need it. */
  private record Loss(KeyRanges keys, RangeSet<Long> receipts) {}

  private final HistoryWriter writer;
  private final Archives archives;
  private volatile Loss loss = new Loss(KeyRanges.NONE, ImmutableRangeSet.of());

  Mending(HistoryWriter writer, Archives archives) {
    this.writer = writer;
    this.archives = archives;
  }

  /** Has the next {@link #salvageIfSuspect} read every table. Any thread may call. */
  public void suspect() {
    writer.store().suspect.set(true);
  }

  /** Cuts out any damage, if a read has failed. Returns whether one had. Slow if so. */
  public boolean salvageIfSuspect() throws IOException {
    HistoryStore store = writer.acquire();
    try {
      if (!store.suspect.getAndSet(false)) {
        return false;
      }
      if (!store.isSound()) {
        LOG.error(
            "the history is damaged. Keeping what is sound, and asking the other nodes for the rest");
        writer.salvage(store);
      }
      return true;
    } catch (RocksDBException e) {
      throw new IOException("cannot read the history: " + e.getMessage(), e);
    } finally {
      store.release();
    }
  }

  /** What to ask the other nodes to {@link #supply}, if anything. Any thread may call. */
  public Optional<ByteString> wanted() {
    KeyRanges lost = writer.head().lost();
    return lost.isEmpty()
        ? Optional.empty()
        : Optional.of(ByteString.copyFrom(lost.pack(new Packer()).finish()));
  }

  /** About a megabyte of what another node wants, if this one has any of it. */
  public Optional<ByteString> supply(ByteString wanted) {
    try (HistoryView view = new HistoryView(writer.acquire(), archives)) {
      Supply supply = Supply.of(view, KeyRanges.unpack(new Unpacker(wanted.toByteArray())));
      return supply.keys().isEmpty()
          ? Optional.empty()
          : Optional.of(ByteString.copyFrom(supply.pack()));
    }
  }

  /** Takes what another node has supplied, and returns whether less is lost now. */
  public boolean take(ByteString supplied) {
    return writer.take(Supply.unpack(new Unpacker(supplied.toByteArray()))).join();
  }

  /** Call when no other node supplies more. Computes lost tiles again from the records. Slow. */
  public void recompute() {
    Supply own;
    try (HistoryView view = new HistoryView(writer.acquire(), archives)) {
      if (view.head.lost().equals(loss.keys())) {
        return;
      }
      own = LostTiles.in(view);
    }
    if (!own.keys().isEmpty()) {
      var _ = writer.take(own).join();
    }
  }

  /** Call after that. Works out which receipts are lost. Slow. */
  public void countLoss() {
    try (HistoryView view = new HistoryView(writer.acquire(), archives)) {
      if (!view.head.lost().equals(loss.keys())) {
        loss = new Loss(view.head.lost(), LostReceipts.in(view));
        describeLoss().ifPresent(lost -> LOG.error("a damaged disk has lost {}", lost));
      }
    }
  }

  /** Whether records are missing that another node may be about to supply. Any thread may call. */
  public boolean isSeeking() {
    KeyRanges lost = writer.head().lost();
    return !lost.isEmpty() && !lost.equals(loss.keys());
  }

  /** Names what {@link #countLoss} found, if that is still lost. Any thread may call. */
  public Optional<String> describeLoss() {
    Loss counted = loss;
    if (counted.keys().isEmpty() || writer.head().lost().isEmpty()) {
      return Optional.empty();
    }
    Set<Range<Long>> ranges = counted.receipts().asRanges();
    if (ranges.isEmpty()) {
      return Optional.of("some roll calls or other records, but no receipt");
    }
    return Optional.of(
        ranges.stream()
                .limit(RANGES_NAMED)
                .map(range -> range.lowerEndpoint() + " to " + (range.upperEndpoint() - 1))
                .collect(joining(", ", "the receipts, or the proofs of the receipts, ", ""))
            + (ranges.size() > RANGES_NAMED
                ? ", and more up to " + (counted.receipts().span().upperEndpoint() - 1)
                : ""));
  }

  RangeSet<Long> lostReceipts() {
    return loss.receipts();
  }
}
