package io.fenceline.log.ledger;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Rows in memory. It counts the reads of each family of keys. */
final class CountingStore implements Store {
  final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  final Multiset<Byte> reads = ConcurrentHashMultiset.create();

  @Override
  public byte[] get(byte[] key) {
    reads.add(key[0]);
    return rows.get(key);
  }

  @Override
  public void scan(byte family, BiConsumer<byte[], byte[]> visitor) {
    rows.subMap(new byte[] {family}, new byte[] {(byte) (family + 1)}).forEach(visitor);
  }

  @Override
  public List<Put> range(byte[] from, byte[] to, int most) {
    reads.add(from[0]);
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
