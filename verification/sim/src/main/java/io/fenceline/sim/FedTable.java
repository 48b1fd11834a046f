package io.fenceline.sim;

import io.fenceline.agent.shm.TableWriter;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.TicketKeys;
import io.fenceline.protocol.pb.Feed;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Keeps a host's table level with a ledger, as an agent would with no delay. */
final class FedTable {
  private FedTable() {}

  /** Returns the same table, or a new one if the ledger is of another history. */
  static TableWriter upToDate(@Nullable TableWriter before, Ledger ledger) {
    try {
      TableWriter table =
          before != null && before.table().cluster() == ledger.cluster() ? before : create(ledger);
      table.grow(ledger.grantCount(), ledger.apps().count());
      if (ledger.recent().reaches(table.position())) {
        Feed.Builder feed = ledger.recent().inOrder(table.position(), ledger.position());
        for (int i = 0; i < feed.getCellsCount(); i++) {
          table.raise(feed.getCells(i), feed.getEpochs(i));
        }
      } else {
        for (int cell = -ledger.apps().count(); cell < ledger.grantCount(); cell++) {
          table.raise(cell, cell < 0 ? ledger.apps().revokes(-1 - cell) : ledger.cells().get(cell));
        }
      }
      table.advance(ledger.position(), ledger.recent().digest());
      return table;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static TableWriter create(Ledger ledger) throws IOException {
    TableWriter table =
        TableWriter.create(new Host.TableFile().memory, (_, _) -> {}, ledger.cluster());
    table.setCluster(ledger.cluster());
    table.setTags(TicketKeys.tags(ledger.cluster(), ledger.ticketKey().orElseThrow()));
    return table;
  }
}
