package io.fenceline.log;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fenceline.history.History;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.LogEntry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;

/**
 * A node's ledger and history on disk, and their snapshots. None of it outlives the process: each
 * start begins empty, or from a restored backup, then loads the log's latest snapshot. The core
 * thread makes every call, unless a method says otherwise.
 */
final class WorkingState implements AutoCloseable {
  private static final String LEDGER = "ledger";
  private static final String HISTORY = "history";
  private static final Executor FINISHER =
      task -> Thread.ofPlatform().name("log-backup").daemon().start(task);

  private final Path ledgerDirectory;
  private final Path backups;
  private final FileChannel lock;
  private final History history;
  private final ExecutorService saver =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-snapshot").factory());

  private final ForkJoinPool readers =
      new ForkJoinPool(Math.max(1, Runtime.getRuntime().availableProcessors() - 1));
  private final List<LateSeals> awaitedSeals = new ArrayList<>();
  private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);
  private RocksStore store;
  private WriteBehind writes;
  private volatile Ledger ledger;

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
    loadRocksDb();
    ledgerDirectory = directory.resolve(LEDGER);
    history = History.open(directory.resolve(HISTORY), node, onFatal);
    emptyLedgerDirectory();
    store = new RocksStore(ledgerDirectory);
    writes = new WriteBehind(store);
    ledger = openLedger();
    backups = directory.resolve(Backups.TAKEN);
    if (Files.exists(directory.resolve(Backups.RESTORED))) {
      load(directory.resolve(Backups.RESTORED));
      LateSeals.apply(directory.resolve(Backups.RESTORED), ledger);
      ledger.restore();
    }
  }

  /**
   * RocksDB's library is unpacked where TLS's is, since a data volume may forbid running programs.
   * It is deleted at once, or each killed node would leave a copy.
   */
  private static void loadRocksDb() throws IOException {
    Path temporary = Files.createTempDirectory("fenceline-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(temporary.toString());
    } finally {
      MoreFiles.deleteRecursively(temporary, RecursiveDeleteOption.ALLOW_INSECURE);
    }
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
            .thenCompose(_ -> history.save(directory.resolve(HISTORY)));
    return track(saved);
  }

  /**
   * Saves into a new directory that stays, and returns it. A restore replays no log over the parts,
   * so each is taken as of this call. Only the seals of its pending revokes come later.
   */
  CompletableFuture<Path> backUp() {
    try {
      String name = "at-" + ledger.position() + "-";
      Path backup = Files.createTempDirectory(Files.createDirectories(backups), name);
      RocksStore rows = store;
      CompletableFuture<Void> parts =
          CompletableFuture.allOf(
              writes.between(() -> rows.checkpoint(backup.resolve(LEDGER))),
              history.saveExactly(backup.resolve(HISTORY)));
      LateSeals seals = new LateSeals(ledger);
      awaitedSeals.add(seals);
      return CompletableFuture.allOf(track(parts), seals.gathered())
          .handleAsync((_, failure) -> finish(backup, seals, failure), FINISHER);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Leaves nothing of a backup that is not whole. */
  private Path finish(Path backup, LateSeals seals, @Nullable Throwable failure) {
    try {
      if (failure != null) {
        throw seals.gathered().isCompletedExceptionally()
            ? new IOException(
                "its receipts did not complete within " + LateSeals.TIMEOUT_SECONDS + " s")
            : new IOException(failure);
      }
      seals.writeTo(backup);
      List<String> directories = history.archiveDirectories().stream().map(Path::toString).toList();
      new ArchiveList(directories, history.checkArchive()).writeTo(backup);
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

  private CompletableFuture<Void> track(CompletableFuture<Void> saved) {
    saving = CompletableFuture.allOf(saving, saved.exceptionally(_ -> null));
    return saved;
  }

  void load(Path snapshot) throws IOException {
    saving.join();
    setClosed(true);
    writes.close();
    store.close();
    emptyLedgerDirectory();
    History.copyDatabase(snapshot.resolve(LEDGER), ledgerDirectory);
    store = new RocksStore(ledgerDirectory);
    writes = new WriteBehind(store);
    history.load(snapshot.resolve(HISTORY));
    ledger = openLedger();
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
    return new Ledger(writes, this::record, Ledger.Retention.DEFAULT);
  }

  private void record(Event event) {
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
