package io.fenceline.agent;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.fenceline.base.TicketTags;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.LostTable;
import io.fenceline.protocol.RecoverySignature;
import io.fenceline.protocol.pb.NodeState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a host from a log that was lost to its recovery. The table may be ahead of the recovered
 * state, and cells never go back, so the host needs a new one. It first saves the old one, which
 * may be the only record of a revoke.
 */
final class RecoveredLog {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveredLog.class);

  private static final String KEPT = "-kept-";
  private static final Interner<Path> BEING_WRITTEN = Interners.newWeakInterner();

  private RecoveredLog() {}

  /**
   * Looks at a node's state before the core does, which refuses any other history.
   *
   * @throws DamagedFileException to have the table replaced, if the operator has signed for that
   */
  static void follow(NodeState state, Table table, Credential credential, Path directory)
      throws IOException {
    if (!state.hasRecovery() || !table.hasCluster() || state.getCluster() == table.cluster()) {
      return;
    }
    TicketTags tags = table.tags();
    long first =
        tags == null || tags.earlier().isEmpty()
            ? table.cluster()
            : tags.earlier().getFirst().tags().cluster();
    if (RecoverySignature.isValid(state.getRecovery(), first, credential.authority())) {
      save(table, directory);
      throw new DamagedFileException("the log has been recovered, so the table is built anew");
    }
  }

  /**
   * For an agent that stops while the log is away. With no guard to keep it, its table ends too.
   */
  static void saveInCase(Table table, Path directory) {
    try {
      save(table, directory);
    } catch (IOException e) {
      LOG.warn("Cannot save the table for a recovery: {}", e.toString());
    }
  }

  static Path fileOf(Table table, Path directory) {
    return directory.resolve("lost-table-" + HexFormat.of().toHexDigits(table.cluster()));
  }

  /**
   * Any thread may call it. Returns the position that the file has, or 0 if there is nothing to
   * save.
   *
   * @param isOwn whether the file is known to have been written from this table
   */
  static long write(Table table, Path file, boolean isOwn) throws IOException {
    TicketTags tags = table.tags();
    long position = table.position();
    int grants = table.grants();
    int apps = table.apps();
    if (tags == null || position <= 0 || (grants | apps) < 0) {
      return 0;
    }
    Evidence cells = new Evidence(table, tags.earlier().size());
    try {
      synchronized (BEING_WRITTEN.intern(file)) {
        if (!isOwn && Files.exists(file) && !addsNothingTo(cells, file)) {
          setAside(file);
        }
        LostTable.write(file, tags, position, grants, apps, cells);
        dropOvertaken(file, cells);
      }
    } catch (UncheckedIOException closed) {
      throw closed.getCause();
    }
    return position;
  }

  /**
   * A table that was fetched from nodes on old disks lacks revokes that only this file may show.
   */
  private static void setAside(Path file) throws IOException {
    Path kept =
        Files.move(file, file.resolveSibling(file.getFileName() + KEPT + UUID.randomUUID()));
    LOG.warn(
        "An earlier table may show more than the present one, and is kept as {}. If the log has gone back, give it to 'fenceline recover apply'",
        kept);
  }

  private static void dropOvertaken(Path file, IntUnaryOperator cells) throws IOException {
    try (var all =
        Files.newDirectoryStream(file.resolveSibling("."), file.getFileName() + KEPT + "*")) {
      for (Path kept : all) {
        if (addsNothingTo(cells, kept)) {
          Files.deleteIfExists(kept);
        }
      }
    }
  }

  private static boolean addsNothingTo(IntUnaryOperator cells, Path file) {
    try {
      return LostTable.addsNothingTo(cells, file);
    } catch (IOException perhapsOfALaterRelease) {
      return false;
    }
  }

  private static void save(Table table, Path directory) throws IOException {
    Path file = fileOf(table, directory);
    if (write(table, file, false) == 0) {
      return;
    }
    LOG.warn(
        "Saved the table, which reaches receipt {}, as {}. If the log is lost, give it to 'fenceline recover apply'",
        table.position(),
        file);
  }

  /** Damage proves nothing, and an earlier recovery's hold is part of this one's. */
  private record Evidence(Table table, int generation) implements LostTable.Cells {
    @Override
    public int skipZeroes(int from, int end) {
      return table.skipZeroes(from, end);
    }

    @Override
    public int applyAsInt(int cell) {
      int value = table.epoch(cell);
      if (value != 0 && !Table.isPossible(value, table.highestEpoch(), table.highestTurns())) {
        if (table.position() < 0) {
          throw new UncheckedIOException(new IOException("the table was closed meanwhile"));
        }
        return 0;
      }
      return LostTable.asEvidence(cell, value, generation);
    }
  }
}
