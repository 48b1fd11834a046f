package io.fenceline.history;

import com.google.protobuf.ByteString;
import io.fenceline.receipt.Sha256;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.rocksdb.AbstractRocksIterator;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Reads the sorted records of the store or of a segment. Each block's checksum is checked. */
final class Cursor implements AutoCloseable {
  /** A record, and the number in its key. */
  static final class Entry {
    final long number;
    final byte[] value;

    private Entry(long number, byte[] value) {
      this.number = number;
      this.value = value;
    }

    Unpacker unpacker() {
      return new Unpacker(value);
    }
  }

  /** Takes raw records. */
  interface Visitor {
    void visit(byte[] key, byte[] value) throws RocksDBException;
  }

  private final Function<RocksDBException, HistoryException> failure;
  private final AbstractRocksIterator<?> iterator;
  private final Supplier<byte[]> key;
  private final Supplier<byte[]> value;
  private final Runnable afterClose;

  private Cursor(
      Function<RocksDBException, HistoryException> failure,
      AbstractRocksIterator<?> iterator,
      Supplier<byte[]> key,
      Supplier<byte[]> value,
      Runnable afterClose) {
    this.failure = failure;
    this.iterator = iterator;
    this.key = key;
    this.value = value;
    this.afterClose = afterClose;
  }

  /** Sees the store as it is now, whatever is dropped from it later. */
  static Cursor over(RocksDB db, Runnable onFailure) {
    RocksIterator iterator = db.newIterator(StoreOptions.READ);
    return new Cursor(
        e -> {
          onFailure.run();
          return new HistoryException(
              HistoryException.Kind.PASSING, "the history in " + db.getName() + " is damaged", e);
        },
        iterator,
        iterator::key,
        iterator::value,
        () -> {});
  }

  static Cursor over(Path segment) {
    SstFileReader reader = new SstFileReader(StoreOptions.SEGMENT);
    try {
      reader.open(segment.toString());
    } catch (RocksDBException e) {
      reader.close();
      throw new HistoryException("the segment " + segment + " is missing or damaged", e);
    }
    SstFileReaderIterator iterator = reader.newIterator(StoreOptions.READ);
    return new Cursor(
        e -> new HistoryException("the segment " + segment + " is damaged", e),
        iterator,
        iterator::key,
        iterator::value,
        reader::close);
  }

  /** The first record at or after the key, of those that differ from it in number only. */
  Optional<Entry> ceiling(Key wanted) {
    byte[] bytes = wanted.bytes();
    iterator.seek(bytes);
    return current(bytes);
  }

  Optional<Entry> exactly(Key wanted) {
    return ceiling(wanted).filter(entry -> entry.number == wanted.number());
  }

  /** The last record at or before the key, of those that differ from it in number only. */
  Optional<Entry> floor(Key wanted) {
    byte[] bytes = wanted.bytes();
    iterator.seekForPrev(bytes);
    return current(bytes);
  }

  /** The first record of any kind at or after the key, with its own. */
  Optional<Map.Entry<ByteString, ByteString>> first(byte[] from) {
    iterator.seek(from);
    return isValid()
        ? Optional.of(Map.entry(ByteString.copyFrom(key.get()), ByteString.copyFrom(value.get())))
        : Optional.empty();
  }

  /** Visits all of an era's records in order, and returns their digest. Can be interrupted. */
  ByteString scan(int era, Visitor visitor) throws RocksDBException {
    MessageDigest sha = Sha256.start();
    byte[] end = Key.startOf(era + 1);
    for (iterator.seek(Key.startOf(era)); isValid(); iterator.next()) {
      byte[] found = key.get();
      if (Arrays.compareUnsigned(found, end) >= 0) {
        break;
      }
      if (Thread.currentThread().isInterrupted()) {
        throw new java.util.concurrent.CancellationException();
      }
      byte[] record = value.get();
      sha.update(found);
      sha.update(ByteBuffer.allocate(Integer.BYTES).putInt(record.length).array());
      sha.update(record);
      visitor.visit(found, record);
    }
    return ByteString.copyFrom(sha.digest());
  }

  @Override
  public void close() {
    iterator.close();
    afterClose.run();
  }

  private Optional<Entry> current(byte[] wanted) {
    return isValid()
        ? Optional.of(key.get())
            .filter(found -> Key.inSameRun(found, wanted))
            .map(found -> new Entry(Key.numberOf(found), value.get()))
        : Optional.empty();
  }

  /** A bad block must be an error, and never look like the end of the records. */
  private boolean isValid() {
    try {
      iterator.status();
    } catch (RocksDBException e) {
      throw failure.apply(e);
    }
    return iterator.isValid();
  }
}
