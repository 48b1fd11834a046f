package io.fenceline.agent;

import io.fenceline.guard.host.Descriptor;
import io.fenceline.guard.host.Descriptor.Access;
import io.fenceline.guard.host.Handout;
import io.fenceline.guard.host.HostDirectory;
import io.fenceline.guard.host.LocalSocket;
import io.fenceline.guard.host.Notice;
import io.fenceline.guard.host.SharedMemory;
import io.fenceline.guard.host.Table;
import io.fenceline.guard.host.TableLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Gets hold of the {@link Vault} that an earlier agent left, and keeps it across incarnations. */
final class Estate implements AutoCloseable {
  /** A guard that runs answers within 0.5 s. After this long its lease is nearly over anyway. */
  private static final long PATIENCE_NANOS = 3_000_000_000L;

  private final HostDirectory directory;
  private @Nullable Vault vault;
  private OptionalLong cluster = OptionalLong.empty();

  Estate(HostDirectory directory) {
    this.directory = directory;
  }

  HostDirectory directory() {
    return directory;
  }

  /** Gets the vault from the running agent, so that taking over need not wait for a guard. */
  void anticipate() throws IOException {
    Handout handout = vault == null ? Handout.fetch(directory) : null;
    if (handout != null) {
      handout.slot().close();
      vault = new Vault(handout.vault());
      try (var mapped = new SharedMemory(handout.table(), TableLayout.HEADER_BYTES, false)) {
        Table table = new Table(mapped.memory());
        cluster = table.hasCluster() ? OptionalLong.of(table.cluster()) : OptionalLong.empty();
      }
    }
  }

  /** The cluster that the running agent serves, if {@link #anticipate} has learnt of one. */
  OptionalLong cluster() {
    return cluster;
  }

  /**
   * The table that the directory's notice names and its slots, by label, for the caller to close.
   * Empty if no process that runs has them. The caller holds the directory's lock.
   */
  Map<String, Descriptor> claim() throws IOException {
    try (Handout rival = Handout.fetch(directory)) {
      if (rival != null) {
        throw new IOException("another agent is running in " + directory.root());
      }
    }
    Notice notice = Notice.read(directory.notice());
    String table = Handout.label(Handout.TABLE_LABEL, notice == null ? 0 : notice.generation());
    Map<String, Descriptor> kept = vault == null ? new HashMap<>() : contentsWith(table, vault);
    return kept.isEmpty() && notice != null ? askGuards(table) : kept;
  }

  private Map<String, Descriptor> askGuards(String table) throws IOException {
    long start = System.nanoTime();
    Map<String, Descriptor> kept = new HashMap<>();
    try (Descriptor notice = Descriptor.open(directory.notice(), Access.READ);
        LocalSocket heir = Door.listen(directory, directory.heir())) {
      while (kept.isEmpty()
          && notice.isLockedByOthers()
          && System.nanoTime() - start < PATIENCE_NANOS) {
        try (LocalSocket guard = heir.accept()) {
          for (Descriptor sent : guard == null ? List.<Descriptor>of() : guard.receive(true)) {
            consider(new Vault(sent), table, kept);
          }
        }
      }
    } finally {
      Files.deleteIfExists(directory.heir());
    }
    return kept;
  }

  private void consider(Vault offered, String table, Map<String, Descriptor> kept)
      throws IOException {
    if (kept.isEmpty()) {
      kept.putAll(contentsWith(table, offered));
      if (!kept.isEmpty()) {
        close();
        vault = offered;
        return;
      }
    }
    offered.close();
  }

  private static Map<String, Descriptor> contentsWith(String table, Vault vault)
      throws IOException {
    Map<String, Descriptor> kept = vault.contents();
    if (!kept.containsKey(table)) {
      kept.values().forEach(Descriptor::close);
      kept.clear();
    }
    return kept;
  }

  Vault vault() throws IOException {
    if (vault == null) {
      vault = Vault.create();
    }
    return vault;
  }

  @Override
  public void close() {
    if (vault != null) {
      vault.close();
      vault = null;
    }
  }
}
