package io.fenceline.log.ledger;

import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The ledger's rows. It need not be durable: a node starts from a snapshot and the log. */
public interface Store {
  /** One write. */
  sealed interface Change {}

  /** A write of one key. */
  sealed interface RowChange extends Change {
    byte[] key();
  }

  @SuppressWarnings("ArrayRecordComponent") // Handed over, never compared.
  record Put(byte[] key, byte[] value) implements RowChange {}

  @SuppressWarnings("ArrayRecordComponent")
  record Delete(byte[] key) implements RowChange {}

  /** Deletes the keys from {@code from} up to but not including {@code to}. */
  @SuppressWarnings("ArrayRecordComponent")
  record DeleteRange(byte[] from, byte[] to) implements Change {}

  /** The key's value, or null. Any thread may call. The ledger never asks for a deleted key. */
  byte @Nullable [] get(byte[] key);

  /** Visits every key that starts with this byte, and its value, in key order. */
  void scan(byte family, BiConsumer<byte[], byte[]> visitor);

  /**
   * The first rows from {@code from} up to but not including {@code to}, in key order. The ledger
   * never asks for keys that a {@link DeleteRange} has covered.
   */
  List<Put> range(byte[] from, byte[] to, int most);

  /**
   * The same, for rows that may be large. It ends with the row that takes it to so many bytes, or
   * sooner, so only an empty page shows that no row is left.
   */
  default List<Put> page(byte[] from, byte[] to, int most, int mostBytes) {
    return within(range(from, to, most), mostBytes);
  }

  /** The first rows, up to the one that takes them to so many bytes. */
  static List<Put> within(List<Put> rows, int mostBytes) {
    int count = 0;
    for (long bytes = 0; count < rows.size() && bytes < mostBytes; count++) {
      bytes += rows.get(count).value().length;
    }
    return rows.subList(0, count);
  }

  /** Makes all the changes, in order, as one. */
  void write(List<Change> changes);
}
