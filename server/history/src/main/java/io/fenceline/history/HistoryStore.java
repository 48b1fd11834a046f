package io.fenceline.history;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One RocksDB instance and what is in memory about it. Loading a snapshot makes a new one; the old
 * one is closed and deleted once its last user has released it, so nobody waits for a lock.
 */
final class HistoryStore {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryStore.class);
  private static final String PREFIX = "store-";
  private static final String SNAPSHOT = "store";

  private final Path directory;
  private final RocksDB db;
  private final EventRecorder recorder;
  private final AtomicInteger users = new AtomicInteger(1);
  private volatile Head head;

  /** A read has failed, so a table may be damaged. */
  final AtomicBoolean suspect = new AtomicBoolean();

  private HistoryStore(Path directory, RocksDB db, EventRecorder recorder) {
    this.directory = directory;
    this.db = db;
    this.recorder = recorder;
    this.head = recorder.head();
  }

  /** Deletes the stores of earlier runs, and nothing else, and starts an empty one. */
  static HistoryStore create(Path parent, long eraLeaves) throws IOException {
    try (var old = Files.newDirectoryStream(Files.createDirectories(parent), PREFIX + "*")) {
      for (Path directory : old) {
        delete(directory);
      }
    }
    Path directory = Files.createTempDirectory(parent, PREFIX);
    try {
      return new HistoryStore(
          directory, StoreOptions.openStore(directory), new EventRecorder(eraLeaves));
    } catch (RocksDBException e) {
      throw new IOException("cannot make the history in " + directory + ": " + e.getMessage(), e);
    }
  }

  /** A directory that the next start deletes, if nobody has by then. */
  static Path scratch(Path parent) throws IOException {
    return Files.createTempDirectory(parent, PREFIX);
  }

  /** Opens a copy of what {@link #checkpoint} wrote. */
  static HistoryStore restore(Path parent, Path snapshot) throws IOException {
    Path directory = Files.createTempDirectory(parent, PREFIX);
    RocksDB db = null;
    try {
      History.copyDatabase(snapshot.resolve(SNAPSHOT), directory);
      db = StoreOptions.openStore(directory);
      return new HistoryStore(directory, db, savedState(db));
    } catch (IOException | RocksDBException | HistoryException e) {
      if (db != null) {
        db.close();
      }
      delete(directory);
      throw new IOException("cannot load the history from " + snapshot + ": " + e, e);
    }
  }

  /** Builds a store from what can be read of a checkpoint, and notes what could not. */
  static HistoryStore salvage(Path parent, Path snapshot) throws IOException {
    Path directory = Files.createTempDirectory(parent, PREFIX);
    HistoryStore store = null;
    try (RocksDB damaged = StoreOptions.inspect(snapshot.resolve(SNAPSHOT))) {
      EventRecorder recorder = savedState(damaged);
      store = new HistoryStore(directory, StoreOptions.openStore(directory), recorder);
      store.copyFrom(damaged);
      return store;
    } catch (IOException | RocksDBException | RuntimeException e) {
      if (store != null) {
        store.db.close();
      }
      delete(directory);
      throw new IOException("cannot salvage the history in " + snapshot + ": " + e, e);
    }
  }

  /** Checks that a checkpoint has what {@link #salvage} cannot do without. */
  static void check(Path snapshot, boolean salvage) throws IOException {
    Path checkpoint = snapshot.resolve(SNAPSHOT);
    TableFiles.checkManifest(checkpoint);
    if (salvage) {
      try (RocksDB damaged = StoreOptions.inspect(checkpoint)) {
        var _ = savedState(damaged);
      } catch (RocksDBException e) {
        throw TableFiles.failure(checkpoint, e);
      }
    }
  }

  private static EventRecorder savedState(RocksDB db) throws IOException, RocksDBException {
    byte[] saved = db.get(Key.SAVED_STATE.bytes());
    if (saved == null) {
      throw new IOException("it holds no saved state");
    }
    return EventRecorder.restore(saved);
  }

  private void copyFrom(RocksDB damaged) throws RocksDBException {
    List<Era> eras = head.eras();
    KeyRanges lost =
        Salvage.read(
            damaged,
            (key, value) -> {
              int era = Key.eraOf(key);
              if (Thread.currentThread().isInterrupted()) {
                throw new CancellationException();
              }
              // A replay writes what is beyond the saved state again.
              if (era >= 1 && era <= eras.size() && isKept(eras.get(era - 1), key)) {
                db.put(StoreOptions.WRITE, key, value);
              }
            });
    KeyRanges archived =
        KeyRanges.of(
            eras.stream().filter(Era::archived).map(era -> KeyRanges.era(era.number())).toList());
    try (WriteBatch batch = new WriteBatch()) {
      recorder.lose(lost.minus(archived), (key, value) -> put(batch, key, value));
      db.write(StoreOptions.WRITE, batch);
    }
    head = recorder.head();
  }

  private static boolean isKept(Era era, byte[] key) {
    return !era.archived() || Remnant.has(era, key);
  }

  /** Reads every table. Slow. */
  boolean isSound() throws RocksDBException {
    try {
      db.verifyChecksum();
      return true;
    } catch (RocksDBException e) {
      if (TableFiles.isDamage(e)) {
        return false;
      }
      throw e;
    }
  }

  /** For the writer thread. Returns whether the store now lacks less. */
  boolean take(Supply supply) throws RocksDBException {
    KeyRanges regained = supply.keys().within(head.lost());
    for (Map.Entry<ByteString, ByteString> record : supply.records()) {
      if (regained.ranges().contains(Supply.numberOf(record))) {
        db.put(StoreOptions.WRITE, record.getKey().toByteArray(), record.getValue().toByteArray());
      }
    }
    recorder.regain(regained);
    head = recorder.head();
    return !regained.isEmpty();
  }

  Head head() {
    return head;
  }

  RecordCache recent() {
    return recorder.recent();
  }

  Cursor cursor() {
    return Cursor.over(db, () -> suspect.set(true));
  }

  /** For the writer thread. */
  void append(List<Event> events) throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      for (Event event : events) {
        recorder.record(event, (key, value) -> put(batch, key, value));
      }
      db.write(StoreOptions.WRITE, batch);
    }
    head = recorder.head();
  }

  /**
   * For the writer thread. A later checkpoint restores to this point. It may hold records beyond
   * it, which the replayed events write again with the same contents.
   */
  void markSavePoint() throws RocksDBException {
    db.put(StoreOptions.WRITE, Key.SAVED_STATE.bytes(), recorder.save());
  }

  /** For the writer thread. Readers must learn that the era is archived before its records go. */
  void drop(int era, Remnant remnant) throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      batch.deleteRange(Key.startOf(era), Key.startOf(era + 1));
      remnant.records().forEach((key, value) -> put(batch, key, value));
      recorder.archived(era, remnant.digest());
      head = recorder.head();
      db.write(StoreOptions.WRITE, batch);
    }
  }

  /** Frees the disk space of a dropped era. Slow. */
  void reclaim(int era) throws RocksDBException {
    db.compactRange(Key.startOf(era), Key.startOf(era + 1));
  }

  void checkpoint(Path snapshot) throws IOException, RocksDBException {
    try (var checkpoint = org.rocksdb.Checkpoint.create(db)) {
      checkpoint.createCheckpoint(Files.createDirectories(snapshot).resolve(SNAPSHOT).toString());
    }
  }

  /** False if the store has been closed. Otherwise it stays open until {@link #release}. */
  boolean acquire() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (users.decrementAndGet() == 0) {
      db.close();
      try {
        delete(directory);
      } catch (IOException e) {
        LOG.warn("cannot delete {}; the next start will try again", directory, e);
      }
    }
  }

  private static void put(WriteBatch batch, Key key, byte[] value) {
    try {
      batch.put(key.bytes(), value);
    } catch (RocksDBException e) {
      throw new HistoryException("cannot write the history", e);
    }
  }

  static void delete(Path directory) throws IOException {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  Path directory() {
    return directory;
  }
}
