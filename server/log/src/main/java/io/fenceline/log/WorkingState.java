package io.fenceline.log;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fenceline.history.ArchivedFile;
import io.fenceline.history.History;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.raft.storage.CorruptionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A node's ledger and history on disk, and their snapshots. None of it outlives the process: each
 * start begins empty, and loads the log's latest snapshot, or else a restored backup. The core
 * thread makes every call, unless a method says otherwise.
 */
final class WorkingState implements AutoCloseable {
  private static final String LEDGER = SavedStates.LEDGER;
  private static final String HISTORY = SavedStates.HISTORY;

  /** In a snapshot: the last event of which its history may have a record. Since release 0.6.1. */
  private static final String LAST_EVENT = "last-event";

  /** Far more than the width of an acceptance's time. */
  private static final long ACCEPTANCE_SLACK_MICROS = TimeUnit.MINUTES.toMicros(2);

  private static final Executor FINISHER =
      task -> Thread.ofPlatform().name("log-backup").daemon().start(task);

  private final Path ledgerDirectory;
  private final Path backups;
  private final Path restored;
  private final Consumer<Throwable> onFatal;
  private final AtomicBoolean needsSnapshot = new AtomicBoolean();
  private final FileChannel lock;
  private final History history;
  private final ExecutorService saver =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-snapshot").factory());

  private final ForkJoinPool readers =
      new ForkJoinPool(Math.max(1, Runtime.getRuntime().availableProcessors() - 1));

  /** For lookups, coming ends and whole tables, behind which no revoke should queue. */
  private final ForkJoinPool otherReaders = new ForkJoinPool(readers.getParallelism());

  private final List<LateSeals> awaitedSeals = new ArrayList<>();
  private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);
  private RocksStore store;
  private volatile WriteBehind writes;
  private volatile Ledger ledger;
  private volatile long cluster;
  private volatile long lastEvent;

  /** Whether the store is closed, and the lock under which that changes. */
  private boolean closed;

  private final StampedLock open = new StampedLock();

  WorkingState(Path directory, String node, Consumer<Throwable> onFatal) throws IOException {
    Files.createDirectories(directory);
    lock =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another log node is running in " + directory);
    }
    RocksLibrary.load();
    ledgerDirectory = directory.resolve(LEDGER);
    history = History.open(directory.resolve(HISTORY), node, onFatal);
    emptyLedgerDirectory();
    store = new RocksStore(ledgerDirectory);
    writes = new WriteBehind(store);
    ledger = openLedger();
    backups = directory.resolve(Backups.TAKEN);
    restored = directory.resolve(Backups.RESTORED);
    this.onFatal = onFatal;
  }

  /** Any thread may call. */
  boolean hasBackup() {
    return !Files.notExists(restored);
  }

  /** Starts from the restored backup, for a new cluster to be founded on. */
  void loadBackup() throws IOException {
    readBackup();
    ledger.restore(Math.max(0, history.lastAcceptedMicros().orElse(0) - ACCEPTANCE_SLACK_MICROS));
    cluster = 0;
    needsSnapshot.set(true);
  }

  /** Loads the restored backup as it was taken. */
  void readBackup() throws IOException {
    Set<Path> damaged = SavedStates.damagedTables(restored);
    SavedStates.checkState(restored, damaged);
    replaceWith(restored, !damaged.isEmpty());
    LateSeals.apply(restored, ledger);
  }

  /** The id of the cluster whose state this is, or 0 until it is founded. Any thread may call. */
  long cluster() {
    return cluster;
  }

  /** Set while the log's latest snapshot, if any, is a worse start than a new one would be. */
  AtomicBoolean needsSnapshot() {
    return needsSnapshot;
  }

  /** Has the history repaired if the file is one of its tables. Any thread may call. */
  boolean mends(Path damaged) {
    boolean mendable = SavedStates.isHistory(damaged);
    if (mendable) {
      history.mending().suspect();
    }
    return mendable;
  }

  /** Any thread may call, but only to read the ledger's settings. */
  Ledger ledger() {
    return ledger;
  }

  /** Any thread may call. Reading a closed store would crash the process. */
  ReadAhead readAhead(LogEntry entry) {
    long stamp = open.tryReadLock();
    if (stamp == 0) {
      return ReadAhead.NONE;
    }
    try {
      return closed ? ReadAhead.NONE : ledger.readAhead(entry);
    } finally {
      open.unlockRead(stamp);
    }
  }

  /** Waits until further entries can be applied without a wait for the disk. Not for the core. */
  void awaitRoom() {
    writes.awaitRoom();
    history.awaitRoom();
  }

  /** Reads a ledger's rows, unless a snapshot has replaced it. Any thread may call. */
  <T> Optional<T> whileOpen(Ledger needed, Function<RocksStore, T> reading) {
    long stamp = open.tryReadLock();
    if (stamp == 0) {
      return Optional.empty();
    }
    try {
      return closed || !ledger.equals(needed)
          ? Optional.empty()
          : Optional.of(reading.apply(store));
    } finally {
      open.unlockRead(stamp);
    }
  }

  /** Completes once the store holds every entry that has been applied. */
  CompletableFuture<Void> written() {
    return writes.written();
  }

  /** The threads that read ahead. Applying waits for them, so they do nothing else. */
  Executor readers() {
    return readers;
  }

  History history() {
    return history;
  }

  /**
   * Copies the rows and then the history, while entries go on being applied. The history therefore
   * holds at least what the rows do, and the rows say where replay resumes.
   */
  CompletableFuture<Void> save(Path directory) {
    RocksStore rows = store;
    CompletableFuture<Void> saved =
        writes
            .written()
            .thenRunAsync(() -> rows.checkpoint(directory.resolve(LEDGER)), saver)
            .thenCompose(_ -> history.save(directory.resolve(HISTORY)))
            .thenRun(() -> noteLastEvent(directory));
    return track(saved);
  }

  private void noteLastEvent(Path snapshot) {
    try {
      Files.writeString(snapshot.resolve(LAST_EVENT), lastEvent + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The last event of which the history may have a record. It is committed. */
  long lastEvent() {
    return lastEvent;
  }

  /**
   * Saves into a new directory that stays, and returns it. A restore replays no log over the parts,
   * so each is taken as of this call. Only the seals of its pending revokes come later.
   */
  CompletableFuture<Path> backUp(String publicKey, boolean withArchive) {
    try {
      String name = "at-" + ledger.position() + "-";
      Path backup = Files.createTempDirectory(Files.createDirectories(backups), name);
      Files.writeString(backup.resolve(Backups.PUBLIC_KEY), publicKey);
      RocksStore rows = store;
      CompletableFuture<Void> parts =
          CompletableFuture.allOf(
              writes.between(() -> rows.checkpoint(backup.resolve(LEDGER))),
              history.saveExactly(backup.resolve(HISTORY)));
      LateSeals seals = new LateSeals(ledger);
      awaitedSeals.add(seals);
      return CompletableFuture.allOf(track(parts), seals.gathered())
          .handleAsync((_, failure) -> finish(backup, seals, withArchive, failure), FINISHER);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Leaves nothing of a backup that is not whole. */
  private Path finish(
      Path backup, LateSeals seals, boolean withArchive, @Nullable Throwable failure) {
    try {
      if (failure != null) {
        throw Objects.requireNonNullElse(seals.failure(), new IOException(failure));
      }
      requireSound(backup);
      seals.writeTo(backup);
      List<String> directories = history.archiveDirectories().stream().map(Path::toString).toList();
      new ArchiveList(directories, withArchive ? copyArchive(backup) : history.checkArchive())
          .writeTo(backup);
      return Backups.seal(backup);
    } catch (IOException | RuntimeException e) {
      try {
        MoreFiles.deleteRecursively(backup, RecursiveDeleteOption.ALLOW_INSECURE);
      } catch (IOException notDeleted) {
        e.addSuppressed(notDeleted);
      }
      throw new CompletionException(e);
    }
  }

  private List<ArchivedFile> copyArchive(Path backup) throws IOException {
    Path copies = Files.createDirectory(ArchiveList.copiesIn(backup));
    List<ArchivedFile> files = history.copyArchive(copies, copies.toFile().getUsableSpace());
    if (files.isEmpty()) {
      Files.delete(copies);
    } else {
      Backups.seal(copies);
    }
    return files;
  }

  /** Its tables are the node's own, so damage to them is dealt with here too. */
  private void requireSound(Path backup) throws IOException {
    Set<Path> damaged = SavedStates.damagedTables(backup);
    if (!damaged.isEmpty() && damaged.stream().allMatch(this::mends)) {
      throw new IOException("this node's history is damaged, and it is repairing that; try again");
    }
    try {
      SavedStates.checkState(backup, damaged);
    } catch (CorruptionException e) {
      onFatal.accept(e);
      throw e;
    }
  }

  private CompletableFuture<Void> track(CompletableFuture<Void> saved) {
    saving = CompletableFuture.allOf(saving, saved.exceptionally(_ -> null));
    return saved;
  }

  void load(Path snapshot) throws IOException {
    replaceWith(snapshot, false);
    readLastEvent(snapshot);
    forgetBackup();
  }

  /** The same for a snapshot in which some of the history's tables are damaged. */
  void salvage(Path snapshot) throws IOException {
    replaceWith(snapshot, true);
    readLastEvent(snapshot);
    forgetBackup();
    needsSnapshot.set(true);
  }

  private void readLastEvent(Path snapshot) throws IOException {
    Path file = snapshot.resolve(LAST_EVENT);
    if (Files.exists(file)) {
      lastEvent = Math.max(lastEvent, Long.parseLong(Files.readString(file).strip()));
    }
  }

  /** Every snapshot of a restored cluster holds the backup. It is renamed, so as to go whole. */
  private void forgetBackup() throws IOException {
    Path spent = restored.resolveSibling(Backups.RESTORED + ".spent");
    if (Files.exists(spent)) {
      MoreFiles.deleteRecursively(spent, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    if (Files.exists(restored)) {
      MoreFiles.deleteRecursively(
          Files.move(restored, spent), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void replaceWith(Path snapshot, boolean salvage) throws IOException {
    awaitedSeals.forEach(LateSeals::abandon);
    awaitedSeals.clear();
    saving.join();
    setClosed(true);
    writes.close();
    store.close();
    emptyLedgerDirectory();
    History.copyDatabase(snapshot.resolve(LEDGER), ledgerDirectory);
    store = new RocksStore(ledgerDirectory);
    writes = new WriteBehind(store);
    if (salvage) {
      history.salvage(snapshot.resolve(HISTORY));
    } else if (history.load(snapshot.resolve(HISTORY))) {
      needsSnapshot.set(true);
    }
    ledger = openLedger();
    lastEvent = history.event();
    cluster = ledger.founded() ? ledger.cluster() : 0;
    setClosed(false);
  }

  @Override
  public void close() throws IOException {
    setClosed(true);
    saver.close();
    history.close();
    writes.close();
    store.close();
    lock.close();
  }

  private void setClosed(boolean now) {
    long stamp = open.writeLock();
    closed = now;
    open.unlockWrite(stamp);
  }

  private Ledger openLedger() {
    RocksStore own = store;
    return new Ledger(
        writes,
        this::record,
        Ledger.Retention.DEFAULT,
        task -> otherReaders.execute(() -> runIfOpen(own, task)));
  }

  /** A ledger's task may get its turn after a snapshot has replaced that ledger's store. */
  private void runIfOpen(RocksStore needed, Runnable task) {
    long stamp = open.tryReadLock();
    if (stamp == 0) {
      return;
    }
    try {
      if (!closed && store.equals(needed)) {
        task.run();
      }
    } finally {
      open.unlockRead(stamp);
    }
  }

  private void record(Event event) {
    if (event.hasFounded()) {
      cluster = event.getFounded().getCluster();
    }
    lastEvent = Math.max(lastEvent, event.getNumber());
    history.append(List.of(event));
    if (!awaitedSeals.isEmpty()) {
      awaitedSeals.removeIf(seals -> seals.take(event));
    }
  }

  private void emptyLedgerDirectory() throws IOException {
    Files.createDirectories(ledgerDirectory);
    MoreFiles.deleteDirectoryContents(ledgerDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
