package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Log entries by index, in RocksDB, each with a CRC-32C. Any thread may call. */
final class EntryDb implements AutoCloseable {
  static {
    RocksDB.loadLibrary();
  }

  private static final Logger LOG = LoggerFactory.getLogger(EntryDb.class);

  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException, IOException;
  }

  private final Path directory;
  private final Options options;
  private final RocksDB db;
  private final SyncedSequence syncedSequence;
  private final WriteOptions synced = new WriteOptions().setSync(true);
  private final ReadWriteLock closing = new ReentrantReadWriteLock();
  private boolean closed;

  /** Without {@code mayBeNew}, a directory that holds no database is damaged. */
  EntryDb(Path directory, boolean mayBeNew) throws IOException {
    this.directory = directory;
    options = options().setCreateIfMissing(mayBeNew);
    try {
      db = open();
    } catch (IOException e) {
      options.close();
      synced.close();
      throw e;
    }
    try {
      syncedSequence = new SyncedSequence(directory);
    } catch (IOException e) {
      closeDatabase();
      throw e;
    }
  }

  /**
   * Each write is synced before the next begins. So a bad record in the write-ahead log is a write
   * that a power cut tore if it is the last and was not noted as synced, and is damage otherwise.
   * RocksDB cannot tell, so the log is first read without being changed. A power cut can tear a
   * write or its note, but not both.
   */
  private RocksDB open() throws IOException {
    long known = SyncedSequence.read(directory);
    boolean mayBeTorn = known != SyncedSequence.UNREADABLE;
    if (!mayBeTorn) {
      options.setWalRecoveryMode(WALRecoveryMode.AbsoluteConsistency);
    }
    try {
      try {
        return holding(known, RocksDB.open(options, directory.toString()));
      } catch (RocksDBException e) {
        if (!mayBeTorn
            || e.getStatus() == null
            || e.getStatus().getCode() != Status.Code.Corruption) {
          throw e;
        }
        long unbroken = lastReadable(WALRecoveryMode.PointInTimeRecovery);
        if (unbroken < known || unbroken < lastReadable(WALRecoveryMode.SkipAnyCorruptedRecords)) {
          throw e;
        }
        LOG.warn("dropping an unfinished write from the log in {}", directory);
        options.setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery);
        return RocksDB.open(options, directory.toString());
      }
    } catch (RocksDBException e) {
      throw translate(e);
    }
  }

  private RocksDB holding(long sequence, RocksDB opened) throws CorruptionException {
    if (opened.getLatestSequenceNumber() < sequence) {
      opened.close();
      throw new CorruptionException("the log in " + directory + " lacks writes that were synced");
    }
    return opened;
  }

  private long lastReadable(WALRecoveryMode mode) throws RocksDBException {
    try (Options reading = options().setWalRecoveryMode(mode);
        RocksDB readOnly = RocksDB.openReadOnly(reading, directory.toString())) {
      return readOnly.getLatestSequenceNumber();
    }
  }

  private static Options options() {
    return new Options()
        // The default would drop everything after a damaged record without a word.
        .setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setWriteBufferSize(32L << 20)
        .setMaxWriteBufferNumber(4)
        // The default is every table, and the log grows for as long as no snapshot shortens it.
        .setMaxOpenFiles(64)
        // Trickle files out, so that a sync of the log never finds megabytes ahead of it.
        .setBytesPerSync(1L << 20)
        .setAvoidUnnecessaryBlockingIO(true)
        .setMaxBackgroundJobs(4)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(3);
  }

  @Nullable LogEntry get(long index) throws IOException {
    byte[] stored = this.<byte @Nullable []>use(() -> db.get(key(index)));
    return stored == null ? null : decode(index, stored);
  }

  void forEachFrom(long index, Consumer<LogEntry> action) throws IOException {
    use(() -> {
      try (RocksIterator entries = db.newIterator()) {
        for (entries.seek(key(index)); entries.isValid(); entries.next()) {
          action.accept(decode(ByteBuffer.wrap(entries.key()).getLong(), entries.value()));
        }
        entries.status();
      }
      return true;
    });
  }

  /** 0 if it is empty. */
  long lastIndex() throws IOException {
    return use(() -> {
      try (RocksIterator entries = db.newIterator()) {
        entries.seekToLast();
        entries.status();
        return entries.isValid() ? ByteBuffer.wrap(entries.key()).getLong() : 0L;
      }
    });
  }

  /** Writes all or none, and syncs. One thread at a time. */
  void put(List<LogEntry> entries) throws IOException {
    put(encode(entries));
  }

  /** The same, for entries that are encoded. */
  void put(Map<Long, byte[]> entries) throws IOException {
    write(() -> {
      try (WriteBatch batch = new WriteBatch()) {
        for (Map.Entry<Long, byte[]> entry : entries.entrySet()) {
          batch.put(key(entry.getKey()), entry.getValue());
        }
        db.write(synced, batch);
        syncedSequence.write(db.getLatestSequenceNumber());
      }
      return true;
    });
  }

  /** Deletes from {@code from} up to but not including {@code to}, all or none, and syncs. */
  void delete(long from, long to) throws IOException {
    write(() -> {
      db.deleteRange(synced, key(from), key(to));
      return true;
    });
  }

  long approximateBytes(long from, long to) throws IOException {
    return use(() -> {
      try (Slice start = new Slice(key(from));
          Slice limit = new Slice(key(to))) {
        return db.getApproximateSizes(
                List.of(new Range(start, limit)),
                SizeApproximationFlag.INCLUDE_FILES,
                SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
      }
    });
  }

  /** Frees the files that hold only deleted entries, which are all those before {@code index}. */
  void reclaim(long index) throws IOException {
    write(() -> {
      db.deleteFilesInRanges(db.getDefaultColumnFamily(), List.of(key(0), key(index)), false);
      return true;
    });
  }

  @Override
  public void close() {
    closing.writeLock().lock();
    try (syncedSequence) {
      closed = true;
      closeDatabase();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      closing.writeLock().unlock();
    }
  }

  private void closeDatabase() {
    db.close();
    synced.close();
    options.close();
  }

  /** Once a merge of tables has met damage, every write fails with it. */
  private void write(Operation<Boolean> operation) throws IOException {
    try {
      use(operation);
    } catch (CorruptionException e) {
      EntrySalvage.request(directory);
      throw e;
    }
  }

  /** A call on a closed database would crash the process. */
  private <T extends @Nullable Object> T use(Operation<T> operation) throws IOException {
    closing.readLock().lock();
    try {
      if (closed) {
        throw new IOException("the log in " + directory + " is closed");
      }
      return operation.run();
    } catch (RocksDBException e) {
      throw translate(e);
    } finally {
      closing.readLock().unlock();
    }
  }

  static Map<Long, byte[]> encode(List<LogEntry> entries) {
    Map<Long, byte[]> byIndex = new TreeMap<>();
    entries.forEach(entry -> byIndex.put(entry.getId().getIndex(), encode(entry)));
    return byIndex;
  }

  static byte[] encode(LogEntry entry) {
    return Checksums.seal(V2Encoder.INSTANCE.encode(entry));
  }

  static LogEntry decode(byte[] stored) throws CorruptionException {
    LogEntry entry = V2Decoder.INSTANCE.decode(Checksums.unseal(stored, "a log entry"));
    if (entry == null) {
      throw new CorruptionException("a log entry is damaged");
    }
    return entry;
  }

  private LogEntry decode(long index, byte[] stored) throws CorruptionException {
    LogEntry entry = decode(stored);
    if (entry.getId().getIndex() != index) {
      throw new CorruptionException(
          "entry " + index + " of the log in " + directory + " is damaged");
    }
    return entry;
  }

  /** RocksDB reports a missing file as an invalid argument or as an I/O error. */
  private IOException translate(RocksDBException e) {
    boolean diskFailed =
        e.getStatus() != null
            && e.getStatus().getCode() == Status.Code.IOError
            && !String.valueOf(e.getMessage()).contains("No such file");
    return diskFailed
        ? new IOException("cannot use the log in " + directory + ": " + e.getMessage(), e)
        : new CorruptionException("the log in " + directory + " is damaged: " + e.getMessage(), e);
  }

  private static byte[] key(long index) {
    return ByteBuffer.allocate(Long.BYTES).putLong(index).array();
  }
}
