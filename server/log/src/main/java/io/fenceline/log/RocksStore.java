package io.fenceline.log;

import io.fenceline.log.affected.LedgerAccess;
import io.fenceline.log.ledger.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The ledger's rows in RocksDB, without a write-ahead log: the replicated log is that. */
final class RocksStore implements Store, AutoCloseable {
  static {
    RocksDB.loadLibrary();
  }

  /**
   * A block that is not here costs a system call, a checksum and decompression, which is most of a
   * revoke's work. A gigabyte holds the patients of about 30 million grants.
   */
  private static final long CACHE_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 4, 2L << 30);

  /** One {@link #sift} looks at about 40,000 patients, or finds about 1,000. */
  private static final int SIFTED_BYTES = 2 << 20;

  private static final int WANTED_WEIGHT = 32;

  private final Cache blocks = new LRUCache(CACHE_BYTES);
  private final BloomFilter filter = new BloomFilter(10);
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final CompressionOptions compression = new CompressionOptions().setLevel(1);
  private final WriteBatch batch = new WriteBatch();
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setAvoidFlushDuringShutdown(true)
          // The first levels are small, and are soon written again. The last type is for all
          // others.
          .setCompressionPerLevel(
              List.of(
                  CompressionType.NO_COMPRESSION,
                  CompressionType.NO_COMPRESSION,
                  CompressionType.ZSTD_COMPRESSION))
          .setCompressionOptions(compression)
          // Each snapshot adds a small file that spans all keys, to be merged with the first level.
          .setMaxBytesForLevelBase(32L << 20)
          .setTargetFileSizeBase(16L << 20)
          .setMaxBackgroundJobs(4)
          // With any limit, a table's index and filter are read at its first use, not at the start.
          .setMaxOpenFiles(OpenFiles.LEDGER_TABLES)
          .setSkipStatsUpdateOnDbOpen(true)
          // Each snapshot copies the manifest, and each start reads it.
          .setMaxManifestFileSize(4L << 20)
          .setMaxWriteBufferNumber(4)
          .setMemtablePrefixBloomSizeRatio(0.05)
          .setMemtableWholeKeyFiltering(true)
          // A large write-back would hold up the log's own syncs on the same disk.
          .setBytesPerSync(1 << 20)
          // Deletes compacted files in the background, and not in the last read that used them.
          .setAvoidUnnecessaryBlockingIO(true)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setTableFormatConfig(
              new BlockBasedTableConfig().setBlockCache(blocks).setFilterPolicy(filter));
  private final RocksDB db;

  RocksStore(Path directory) throws IOException {
    try {
      db = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw new IOException("cannot open the ledger in " + directory + ": " + e.getMessage(), e);
    }
  }

  /** One at a time: the binding's multiGet reports a damaged block as a missing key. */
  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return db.get(key);
    } catch (RocksDBException e) {
      throw failed("read", e);
    }
  }

  @Override
  public void scan(byte family, BiConsumer<byte[], byte[]> visitor) {
    try (Slice end = new Slice(new byte[] {(byte) (family + 1)});
        ReadOptions bounded = new ReadOptions().setFillCache(false).setIterateUpperBound(end);
        RocksIterator rows = db.newIterator(bounded)) {
      for (rows.seek(new byte[] {family}); rows.isValid(); rows.next()) {
        visitor.accept(rows.key(), rows.value());
      }
      rows.status();
    } catch (RocksDBException e) {
      throw failed("read", e);
    }
  }

  @Override
  public List<Put> range(byte[] from, byte[] to, int most) {
    return read(from, to, most, Long.MAX_VALUE);
  }

  @Override
  public List<Put> page(byte[] from, byte[] to, int most, int mostBytes) {
    return read(from, to, most, mostBytes);
  }

  private List<Put> read(byte[] from, byte[] to, int most, long mostBytes) {
    List<Put> found = new ArrayList<>();
    long bytes = 0;
    try (Slice end = new Slice(to);
        ReadOptions bounded = new ReadOptions().setFillCache(false).setIterateUpperBound(end);
        RocksIterator rows = db.newIterator(bounded)) {
      for (rows.seek(from);
          rows.isValid() && found.size() < most && bytes < mostBytes;
          rows.next()) {
        found.add(new Put(rows.key(), rows.value()));
        bytes += found.getLast().value().length;
      }
      rows.status();
    } catch (RocksDBException e) {
      throw failed("read", e);
    }
    return found;
  }

  /** See {@link LedgerAccess#sift}. Any thread may call. */
  LedgerAccess.Sifted sift(byte[] from, byte[] to, Predicate<byte[]> wanted) {
    List<Put> found = new ArrayList<>();
    try (Slice end = new Slice(to);
        ReadOptions bounded = new ReadOptions().setFillCache(false).setIterateUpperBound(end);
        RocksIterator rows = db.newIterator(bounded)) {
      int work = 0;
      for (rows.seek(from); rows.isValid(); rows.next()) {
        byte[] row = rows.value();
        work += row.length;
        if (wanted.test(row)) {
          found.add(new Put(rows.key(), row));
          work += WANTED_WEIGHT * row.length;
        }
        if (work >= SIFTED_BYTES) {
          return new LedgerAccess.Sifted(found, rows.key());
        }
      }
      rows.status();
    } catch (RocksDBException e) {
      throw failed("read", e);
    }
    return new LedgerAccess.Sifted(found, null);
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
    blocks.close();
    compression.close();
  }

  /** Neighbouring keys go into the memtable faster, and only a key's last change needs to go in. */
  private static Collection<Change> inKeyOrder(List<Change> changes) {
    Map<byte[], Change> last = new TreeMap<>(Arrays::compareUnsigned);
    for (Change change : changes) {
      if (!(change instanceof RowChange row)) {
        return changes;
      }
      last.put(row.key(), row);
    }
    return last.values();
  }

  private static IllegalStateException failed(String action, RocksDBException e) {
    return new IllegalStateException("cannot " + action + " the ledger: " + e.getMessage(), e);
  }
}
