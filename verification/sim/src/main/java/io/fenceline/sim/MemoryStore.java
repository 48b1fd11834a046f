package io.fenceline.sim;

import io.fenceline.log.ledger.Store;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The ledger's rows, in a map that is cheap to copy. */
final class MemoryStore implements Store {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  MemoryStore copy() {
    MemoryStore copy = new MemoryStore();
    copy.rows.putAll(rows);
    return copy;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void scan(byte family, BiConsumer<byte[], byte[]> visitor) {
    rows.subMap(new byte[] {family}, new byte[] {(byte) (family + 1)}).forEach(visitor);
  }

  @Override
  public List<Put> range(byte[] from, byte[] to, int most) {
    return rows.subMap(from, to).entrySet().stream()
        .limit(most)
        .map(row -> new Put(row.getKey(), row.getValue()))
        .toList();
  }

  @Override
  public void write(List<Change> changes) {
    for (Change change : changes) {
      switch (change) {
        case Put(byte[] key, byte[] value) -> rows.put(key, value);
        case Delete(byte[] key) -> rows.remove(key);
        case DeleteRange(byte[] from, byte[] to) -> rows.subMap(from, to).clear();
      }
    }
  }
}
