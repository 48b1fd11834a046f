package io.fenceline.log;

import com.google.common.collect.Lists;
import io.fenceline.log.ledger.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The ledger's rows in RocksDB, without a write-ahead log: the replicated log is that. */
final class RocksStore implements Store, AutoCloseable {
  /** A large request's reads miss the block cache, so they are spread over the common pool. */
  private static final int KEYS_PER_READER = 64;

  static {
    RocksDB.loadLibrary();
  }

  private final LRUCache cache = new LRUCache(256L << 20);
  private final BloomFilter filter = new BloomFilter(10);
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final WriteBatch batch = new WriteBatch();
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setAvoidFlushDuringShutdown(true)
          .setCompressionType(CompressionType.LZ4_COMPRESSION)
          .setMaxWriteBufferNumber(4)
          .setMemtablePrefixBloomSizeRatio(0.05)
          .setMemtableWholeKeyFiltering(true)
          // A large write-back would hold up the log's own syncs on the same disk.
          .setBytesPerSync(1 << 20)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setTableFormatConfig(
              new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter));
  private final RocksDB db;

  RocksStore(Path directory) throws IOException {
    try {
      db = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw new IOException("cannot open the ledger in " + directory + ": " + e.getMessage(), e);
    }
  }

  @Override
  public List<byte @Nullable []> get(List<byte[]> keys) {
    if (keys.size() <= KEYS_PER_READER) {
      return read(keys);
    }
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    Lists.partition(keys, KEYS_PER_READER).parallelStream()
        .map(this::read)
        .forEachOrdered(values::addAll);
    return values;
  }

  @Override
  public void scan(byte family, Consumer<byte[]> visitor) {
    try (RocksIterator rows = db.newIterator()) {
      for (rows.seek(new byte[] {family}); rows.isValid() && rows.key()[0] == family; rows.next()) {
        visitor.accept(rows.value());
      }
      rows.status();
    } catch (RocksDBException e) {
      throw failed("read", e);
    }
  }

  @Override
  public void write(List<Change> changes) {
    try {
      batch.clear();
      for (Change change : inKeyOrder(changes)) {
        switch (change) {
          case Put put -> batch.put(put.key(), put.value());
          case Delete delete -> batch.delete(delete.key());
          case DeleteRange range -> batch.deleteRange(range.from(), range.to());
        }
      }
      db.write(unlogged, batch);
    } catch (RocksDBException e) {
      throw failed("write", e);
    }
  }

  /** Copies the rows, by hard links, as of some write during the call. Any thread may call. */
  void checkpoint(Path directory) {
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      checkpoint.createCheckpoint(directory.toString());
    } catch (RocksDBException e) {
      throw failed("copy", e);
    }
  }

  @Override
  public void close() {
    db.close();
    options.close();
    batch.close();
    unlogged.close();
    filter.close();
    cache.close();
  }

  /** Neighbouring keys go into the memtable faster. The sort is stable, so the last put wins. */
  private static List<Change> inKeyOrder(List<Change> changes) {
    return changes.stream().allMatch(Put.class::isInstance)
        ? changes.stream()
            .sorted(Comparator.comparing(put -> ((Put) put).key(), Arrays::compareUnsigned))
            .toList()
        : changes;
  }

  /** One get at a time: the binding's multiGet reports a damaged block as a missing key. */
  private List<byte @Nullable []> read(List<byte[]> keys) {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    try {
      for (byte[] key : keys) {
        values.add(db.get(key));
      }
    } catch (RocksDBException e) {
      throw failed("read", e);
    }
    return values;
  }

  private static IllegalStateException failed(String action, RocksDBException e) {
    return new IllegalStateException("cannot " + action + " the ledger: " + e.getMessage(), e);
  }
}
