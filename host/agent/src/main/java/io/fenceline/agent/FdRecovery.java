package io.fenceline.agent;

import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.Descriptor.Access;
import io.fenceline.guard.internal.linux.LocalSocket;
import io.fenceline.guard.internal.linux.SharedMemory;
import io.fenceline.guard.internal.shm.FdBundle;
import io.fenceline.guard.internal.shm.GenerationFile;
import io.fenceline.guard.internal.shm.HostDirectory;
import io.fenceline.guard.internal.shm.LinkTimings;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Recovers the {@link FdStore} that an earlier agent left, and keeps it across incarnations. */
final class FdRecovery implements AutoCloseable {

  private static final long JUST_NOW_NANOS = 1_000_000_000;

  private final HostDirectory directory;
  private volatile long sawAgentNanos = System.nanoTime() - JUST_NOW_NANOS;
  private @Nullable FdStore fdStore;
  private OptionalLong cluster = OptionalLong.empty();

  FdRecovery(HostDirectory directory) {
    this.directory = directory;
  }

  HostDirectory directory() {
    return directory;
  }

  /** Gets the fd store from the running agent, so that taking over need not wait for a guard. */
  void prefetch() throws IOException {
    sawAgentNanos = System.nanoTime();
    FdBundle bundle = fdStore == null ? FdBundle.fetch(directory) : null;
    if (bundle != null) {
      bundle.slot().close();
      fdStore = new FdStore(bundle.fdStore());
      try (var mapped = new SharedMemory(bundle.table(), TableLayout.HEADER_BYTES, false)) {
        Table table = new Table(mapped.memory());
        cluster = table.hasCluster() ? OptionalLong.of(table.cluster()) : OptionalLong.empty();
      }
    }
  }

  /** Whether this is a standby whose predecessor has only just gone. */
  boolean sawAgentJustNow() {
    return System.nanoTime() - sawAgentNanos < JUST_NOW_NANOS;
  }

  /** The cluster that the running agent serves, if {@link #prefetch} has learnt of one. */
  OptionalLong cluster() {
    return cluster;
  }

  /**
   * The table that the directory's generation file names and its slots, by label, for the caller to
   * close. Empty if no process that runs has them. The caller holds the directory's lock.
   */
  Map<String, Descriptor> claim() throws IOException {
    try (FdBundle rival = FdBundle.fetch(directory)) {
      if (rival != null) {
        throw new DirectoryInUseException(directory.root());
      }
    }
    GenerationFile generationFile = GenerationFile.read(directory.generationFile());
    String table =
        FdBundle.label(
            FdBundle.TABLE_LABEL, generationFile == null ? 0 : generationFile.generation());
    Map<String, Descriptor> kept = fdStore == null ? new HashMap<>() : contentsWith(table, fdStore);
    return kept.isEmpty() && generationFile != null ? askGuards(table) : kept;
  }

  private Map<String, Descriptor> askGuards(String table) throws IOException {
    long start = System.nanoTime();
    Map<String, Descriptor> kept = new HashMap<>();
    try (Descriptor generationFile = Descriptor.open(directory.generationFile(), Access.READ);
        LocalSocket successor = GuardListener.listen(directory, directory.successor())) {
      while (kept.isEmpty()
          && generationFile.isLockedByOthers()
          && System.nanoTime() - start < LinkTimings.FD_RECOVERY_NANOS) {
        try (LocalSocket guard = successor.accept()) {
          for (Descriptor sent : guard == null ? List.<Descriptor>of() : guard.receive(true)) {
            consider(new FdStore(sent), table, kept);
          }
        }
      }
    } finally {
      Files.deleteIfExists(directory.successor());
    }
    return kept;
  }

  private void consider(FdStore offered, String table, Map<String, Descriptor> kept)
      throws IOException {
    if (kept.isEmpty()) {
      kept.putAll(contentsWith(table, offered));
      if (!kept.isEmpty()) {
        close();
        fdStore = offered;
        return;
      }
    }
    offered.close();
  }

  private static Map<String, Descriptor> contentsWith(String table, FdStore fdStore)
      throws IOException {
    Map<String, Descriptor> kept = fdStore.contents();
    if (!kept.containsKey(table)) {
      kept.values().forEach(Descriptor::close);
      kept.clear();
    }
    return kept;
  }

  FdStore fdStore() throws IOException {
    if (fdStore == null) {
      fdStore = FdStore.create();
    }
    return fdStore;
  }

  @Override
  public void close() {
    if (fdStore != null) {
      fdStore.close();
      fdStore = null;
    }
  }
}
