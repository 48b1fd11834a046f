package io.fenceline.agent.core;

import io.fenceline.agent.shm.TableWriter;
import io.fenceline.guard.internal.shm.DamagedFileException;
import java.io.IOException;

/** Checks the table's cells, and packs them, in steps so short that no report waits for one. */
final class TableChores {
  /** The whole table is checked once in this many rounds: 100 s, or up to 190 s in a storm. */
  private static final int ROUNDS_A_PASS = 2_000;

  private static final int LEAST_CELLS = 256;

  /** For work that is done once, at a billion cells in 25 s. */
  private static final int HURRIED_CELLS = 2_000_000;

  /** About 50 µs of work, after which the thread looks for a feed. */
  private static final int CELLS_A_STEP = 8_192;

  private static final int PACKED_CELLS_A_STEP = 8 * CELLS_A_STEP;

  private final TableWriter table;
  private int cellsLeft;

  TableChores(TableWriter table) {
    this.table = table;
  }

  void beginRound() throws DamagedFileException {
    table.verifyHeader();
    boolean hurried = !table.isScrubbed() || table.hasCellsToPack();
    cellsLeft =
        Math.max(
            LEAST_CELLS,
            hurried ? Math.min(HURRIED_CELLS, table.grants()) : table.grants() / ROUNDS_A_PASS);
  }

  /** Returns whether the round has more to do. */
  boolean step() throws IOException {
    if (cellsLeft == 0) {
      return false;
    }
    boolean isPacked = table.table().isPacking() && !table.hasCellsToPack();
    int cells = Math.min(cellsLeft, isPacked ? PACKED_CELLS_A_STEP : CELLS_A_STEP);
    if (table.isScrubbed() && table.hasCellsToPack()) {
      table.pack(cells);
    } else {
      table.scrub(cells);
    }
    cellsLeft -= cells;
    return cellsLeft > 0;
  }
}
