package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running node's entries: the newest in a {@link Tail}, and the others in an {@link EntryDb}.
 * Every receipt waits for two small appends, and the database takes two syncs for each, one of them
 * with metadata. So it gets them hundreds at a time. journal/one-sync.md has the figures.
 *
 * <p>Invariant: the tail's file holds no entry that has been cut off the end of the log. Those that
 * follow the database's last are therefore the rest of the log.
 */
final class Entries implements AutoCloseable {
  static final String TAIL = "tail";

  /** Beyond this, writing the bytes three times costs more than the second sync. */
  private static final int SMALL_BYTES = 64 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(Entries.class);

  private final DataDirectory directory;
  private final Path tailFile;
  private final EntryDb db;
  private boolean usesTail = true;

  /** Encoded, so that no reader can change what the database gets. */
  private final NavigableMap<Long, byte[]> onlyInTail = new ConcurrentSkipListMap<>();

  private Tail tail;
  private boolean closed;

  /** Without {@code mayBeNew}, a directory that holds no database is damaged. */
  Entries(DataDirectory directory, boolean mayBeNew) throws IOException {
    this.directory = directory;
    tailFile = directory.entries().resolve(TAIL);
    EntrySalvage.runIfRequested(directory);
    db = new EntryDb(directory.entries(), mayBeNew);
    try {
      if (directory.hasTail()) {
        takeInTail(directory.entries(), db);
      }
      tail = new Tail(tailFile);
      directory.setHasTail(true);
    } catch (IOException | RuntimeException e) {
      db.close();
      throw e;
    }
  }

  /** Adds to a database what a crash has left in the tail beside it. */
  static void takeInTail(Path directory, EntryDb db) throws IOException {
    NavigableMap<Long, LogEntry> found = new TreeMap<>();
    for (byte[] item : Tail.read(directory.resolve(TAIL))) {
      LogEntry entry = EntryDb.decode(item);
      found.put(entry.getId().getIndex(), entry);
    }
    List<LogEntry> rest = List.copyOf(found.tailMap(db.lastIndex(), false).values());
    if (!rest.isEmpty()) {
      db.put(rest);
    }
  }

  /**
   * For a node that has the only copy. If both copies of the tail's last record rot, it passes for
   * torn, and only another node could show the loss. The database's second sync tells them apart.
   */
  synchronized void bypassTail() {
    usesTail = false;
  }

  /** Until the first {@link #append}, it has every entry. */
  EntryDb db() {
    return db;
  }

  /** Any thread may call. An entry leaves the map only after the database has it. */
  @Nullable LogEntry get(long index) throws IOException {
    byte[] recent = onlyInTail.get(index);
    LogEntry entry = recent != null ? EntryDb.decode(recent) : db.get(index);
    return entry == null ? null : EntryCheck.requireWhole(entry);
  }

  /** Writes all or none, and syncs. */
  synchronized void append(List<LogEntry> entries) throws IOException {
    Map<Long, byte[]> encoded = EntryDb.encode(entries);
    for (LogEntry entry : entries) {
      EntryCheck.requireWhole(entry);
    }
    if (usesTail && isSmall(entries) && tail.append(List.copyOf(encoded.values()))) {
      onlyInTail.putAll(encoded);
    } else {
      moveToDb(encoded);
    }
  }

  /** Deletes this entry and all later ones, all or none, and syncs. */
  synchronized void deleteFrom(long index) throws IOException {
    if (closed) {
      throw new IOException(tailFile + " is closed");
    }
    moveToDb(Map.of());
    tail.close();
    tail = new Tail(tailFile);
    db.delete(index, Long.MAX_VALUE);
  }

  void deleteBefore(long index) throws IOException {
    if (onlyInTail.lowerKey(index) != null) {
      moveToDb(Map.of());
    }
    db.delete(0, index);
  }

  /** Leaves the database alone with the whole log, as earlier releases need it. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (db) {
      tail.close();
      moveToDb(Map.of());
      directory.setHasTail(false);
      Files.delete(tailFile);
    } catch (IOException e) {
      LOG.warn("the next start must take in {}: {}", tailFile, e.toString());
    }
  }

  private synchronized void moveToDb(Map<Long, byte[]> later) throws IOException {
    Map<Long, byte[]> all = new TreeMap<>(onlyInTail);
    all.putAll(later);
    if (!all.isEmpty()) {
      db.put(all);
      onlyInTail.clear();
      tail.rewind();
    }
  }

  private static boolean isSmall(List<LogEntry> entries) {
    return entries.stream().mapToLong(EntryCheck::bytes).sum() <= SMALL_BYTES;
  }
}
