package io.fenceline.history;

import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** RocksDB's settings. */
final class StoreOptions {
  static {
    RocksDB.loadLibrary();
  }

  private static final long MIB = 1 << 20;

  /** Segments have no cache: a check must see what is in the file, not what once was. */
  static final Options SEGMENT = common().setTableFormatConfig(table().setNoBlockCache(true));

  /** The Raft log is the write-ahead log: a node that restarts loads a snapshot and replays. */
  static final WriteOptions WRITE = new WriteOptions().setDisableWAL(true);

  static final ReadOptions READ = new ReadOptions();

  private static final Options INSPECTION =
      common()
          .setTableFormatConfig(table().setNoBlockCache(true))
          .setParanoidChecks(false)
          .setSkipStatsUpdateOnDbOpen(true)
          .setMaxOpenFiles(20)
          .setMaxFileOpeningThreads(1);

  private StoreOptions() {}

  /** Indexes are cached like data, in parts, so that memory does not grow with the history. */
  static RocksDB openStore(Path directory) throws RocksDBException {
    try (LRUCache cache = new LRUCache(32 * MIB);
        Options options = common()) {
      options
          .setCreateIfMissing(true)
          .setTableFormatConfig(table().setBlockCache(cache).setCacheIndexAndFilterBlocks(true))
          .setWriteBufferSize(16 * MIB)
          .setMaxWriteBufferNumber(4)
          .setMaxBackgroundJobs(4)
          // Each snapshot adds a small file that spans all keys, to be merged with the first level.
          .setMaxBytesForLevelBase(32 * MIB)
          .setLevel0FileNumCompactionTrigger(8)
          .setTargetFileSizeBase(32 * MIB)
          .setAvoidUnnecessaryBlockingIO(true)
          .setMaxOpenFiles(64)
          .setBytesPerSync(MIB)
          .setAvoidFlushDuringShutdown(true)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
      return RocksDB.open(options, directory.toString());
    }
  }

  /** Opens a checkpoint without writing to it, even if some of its tables are damaged. */
  static RocksDB inspect(Path checkpoint) throws RocksDBException {
    return RocksDB.openReadOnly(INSPECTION, checkpoint.toString());
  }

  private static Options common() {
    return new Options().setCompressionType(CompressionType.ZSTD_COMPRESSION);
  }

  private static BlockBasedTableConfig table() {
    return new BlockBasedTableConfig()
        .setBlockSize(16 << 10)
        .setIndexType(IndexType.kTwoLevelIndexSearch);
  }
}
