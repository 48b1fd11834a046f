package io.fenceline.history;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The newest records, ready for use, so that a fresh receipt needs no read of the store. */
final class RecordCache {
  /** The largest chunk that is kept when it is recorded. Any single revoke is smaller. */
  static final int CHUNK_BYTES = 16 << 10;

  /** A chunk with long names counts as a revoke for each so many bytes. */
  static final int REVOKE_BYTES = 256;

  static final int SEAL_BYTES = 32 << 10;

  /** Larger entries are batches, whose receipts nobody is about to read. */
  static final int ENTRY_REVOKES = 512;

  /** The last values put, by key. Any thread may call. */
  static final class Window<T> {
    private final ConcurrentSkipListMap<Long, T> values = new ConcurrentSkipListMap<>();
    private final Deque<Map.Entry<Long, Integer>> weights = new ArrayDeque<>();
    private final int limit;
    private int total;

    Window(int limit) {
      this.limit = limit;
    }

    void put(long key, T value) {
      put(key, value, 1);
    }

    synchronized void put(long key, T value, int weight) {
      values.put(key, value);
      weights.add(Map.entry(key, weight));
      for (total += weight; total > limit; total -= weights.remove().getValue()) {
        values.remove(weights.element().getKey());
      }
    }

    /** The value with the lowest key at or above this one. */
    Optional<T> ceiling(long key) {
      return Optional.ofNullable(values.ceilingEntry(key)).map(Map.Entry::getValue);
    }
  }

  /**
   * Of small requests only: copying a batch's revokes would be most of the collector's work. It
   * counts revokes, and holds those that wait out a lease at 10,000 a second.
   */
  final Window<Chunk> chunks = new Window<>(48_000);

  /** Chunks that were read back from the store, since a batch's receipts are read in a row. */
  final Window<Chunk> rereadChunks = new Window<>(64);

  /** A seal can name every component, so it counts as one more for each {@link #SEAL_BYTES}. */
  final Window<StoredSeal> seals = new Window<>(512);

  /** These share nearly all of their memory. */
  final Window<RegistryVersion> versions = new Window<>(512);

  /** Versions that were read back from the store, which share little. */
  final Cache<Long, RegistryVersion> reread =
      CacheBuilder.newBuilder().maximumSize(4).concurrencyLevel(1).build();

  /** The last summary worked out. The revokes of a batch nearly all have the same one. */
  final AtomicReference<ReceiptBuilder.@Nullable Memo> summary = new AtomicReference<>();
}
