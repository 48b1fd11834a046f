package io.fenceline.protocol;

import com.google.common.cache.CacheBuilder;
import java.util.Map;
import java.util.function.ToIntFunction;

/** Maps of limited size that evict the least recently used entry. */
public final class LruCache {
  /** Roughly what an entry takes besides its value, so that small ones cannot pile up. */
  private static final int ENTRY_BYTES = 256;

  private LruCache() {}

  public static <K, V> Map<K, V> weighing(long mostBytes, ToIntFunction<V> bytes) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(mostBytes)
        .<K, V>weigher((unused, value) -> ENTRY_BYTES + bytes.applyAsInt(value))
        .build()
        .asMap();
  }
}
