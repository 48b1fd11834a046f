package io.fenceline.agent;

import io.fenceline.base.CarriedCells;
import io.fenceline.base.CellValues;
import io.fenceline.base.TicketTags;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.LostTable;
import io.fenceline.protocol.RecoverySignature;
import io.fenceline.protocol.pb.NodeState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a host from a log that was lost to its recovery. The table may be ahead of the recovered
 * state, and cells never go back, so the host needs a new one. It first saves the old one, which
 * may be the only record of a revoke.
 */
final class RecoveredLog {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveredLog.class);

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
    return directory.resolve("lost-table-%016x".formatted(table.cluster()));
  }

  /**
   * Any thread may call it. Returns the position that the file has, or 0 if there is nothing to
   * save.
   */
  static long write(Table table, Path file) throws IOException {
    TicketTags tags = table.tags();
    long position = table.position();
    int grants = table.grants();
    int apps = table.apps();
    if (tags == null || position <= 0 || (grants | apps) < 0) {
      return 0;
    }
    int generation = tags.earlier().size();
    try {
      LostTable.write(
          file, tags, position, grants, apps, cell -> evidence(table, cell, generation));
    } catch (UncheckedIOException closed) {
      throw closed.getCause();
    }
    return position;
  }

  private static void save(Table table, Path directory) throws IOException {
    Path file = fileOf(table, directory);
    if (write(table, file) == 0) {
      return;
    }
    LOG.warn(
        "Saved the table, which reaches receipt {}, as {}. If the log is lost, give it to 'fenceline recover apply'",
        table.position(),
        file);
  }

  /** Damage proves nothing, and an earlier recovery's hold is part of this one's. */
  private static int evidence(Table table, int cell, int generation) {
    int value = table.epoch(cell);
    if (value != 0 && !Table.isPossible(value, table.highestEpoch(), table.highestTurns())) {
      if (table.position() < 0) {
        throw new UncheckedIOException(new IOException("the table was closed meanwhile"));
      }
      return 0;
    }
    return cell >= 0 && CarriedCells.isUnconfirmed(value, generation)
        ? CellValues.freed(value)
        : value;
  }
}
