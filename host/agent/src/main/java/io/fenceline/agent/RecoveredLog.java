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
    long cluster = state.getCluster();
    if (state.hasRecovery()
        && table.hasCluster()
        && cluster != table.cluster()
        && (int) cluster == (int) table.cluster()
        && RecoverySignature.isValid(state.getRecovery(), cluster, credential.authority())) {
      save(table, directory.resolve("lost-table-%016x".formatted(table.cluster())));
      throw new DamagedFileException("the log has been recovered, so the table is built anew");
    }
  }

  private static void save(Table table, Path file) throws IOException {
    TicketTags tags = table.tags();
    if (tags == null || table.position() <= 0 || (table.grants() | table.apps()) < 0) {
      return;
    }
    int generation = tags.earlier().size();
    LostTable.write(
        file,
        tags,
        table.position(),
        table.grants(),
        table.apps(),
        cell -> evidence(table, cell, generation));
    LOG.warn(
        "Saved the lost log's table, which reaches receipt {}, as {}. Give it to 'fenceline recover apply'",
        table.position(),
        file);
  }

  /** Damage proves nothing, and an earlier recovery's hold is part of this one's. */
  private static int evidence(Table table, int cell, int generation) {
    int value = table.isValid(cell) ? table.epoch(cell) : 0;
    return cell >= 0 && CarriedCells.isUnconfirmed(value, generation)
        ? CellValues.freed(value)
        : value;
  }
}
