package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.Request;
import java.util.function.LongSupplier;

/**
 * Brings stored rows and entries of earlier releases up to date, so that nothing else need know
 * them. Each step is taken at the first entry of a newer version. It is therefore at the same place
 * in the log on every node, whichever snapshot that node began with.
 */
final class Migration {
  private final Rows rows;
  private final Epochs epochs;
  private final HeadRow.Builder head;
  private final RequestCosts costs;
  private final Version1Requests version1;
  private final Registry registry;
  private final LongSupplier calledThrough;
  private final Runnable commit;

  /** A step commits its rows by themselves, since the entry at hand may read them. */
  Migration(
      Rows rows,
      Epochs epochs,
      RequestCosts costs,
      RevokeRequests revokes,
      Registry registry,
      LongSupplier calledThrough,
      Runnable commit) {
    this.rows = rows;
    this.epochs = epochs;
    this.head = epochs.head();
    this.costs = costs;
    this.version1 = new Version1Requests(rows, epochs, revokes);
    this.registry = registry;
    this.calledThrough = calledThrough;
    this.commit = commit;
    if (version() == 0) {
      // The pages and the new version reach the store together, with the next entry.
      epochs.cells().upgradeFromVersion1();
      head.setVersion(RowsVersion.forEntries(1));
    }
  }

  /** Makes the rows ready for an entry. True if it is so old that it has been applied here. */
  boolean intercepts(LogEntry entry) {
    Request request = entry.getRequest().getRequest();
    if (entry.getVersion() != 1 || (version() > 1 && entry.hasRequest())) {
      raiseTo(entry.getVersion());
    } else if (request.hasGrant() || request.hasRevoke()) {
      version1.apply(entry.getRequest());
      return true;
    }
    if (entry.hasRequest() || entry.hasExpiry()) {
      Moment now =
          entry.hasRequest() ? entry.getRequest().getOrdered() : entry.getExpiry().getOrdered();
      epochs.stamps().beginTagsIfDue(now, registry.tables(), this::highestStamp);
    }
    return false;
  }

  void registryChanged() {
    epochs.stamps().beginTagsUnlessWaiting(registry.tables(), this::highestStamp);
  }

  private void raiseTo(int entryVersion) {
    if (entryVersion < 2 || entryVersion > Ledger.FORMAT_VERSION) {
      Ledger.checkVersion("a log entry", entryVersion, Ledger.FORMAT_VERSION);
    }
    if (version() == 1) {
      leaveVersion1();
    }
    if (entryVersion > version()) {
      boolean werePacked = rows.arePacked();
      head.setVersion(RowsVersion.forEntries(entryVersion));
      if (!werePacked && rows.arePacked() && head.getGrantCount() > 0) {
        // Rewriting them here would outlast every lease, so that is left to Tidying.
        head.setUnpackedRows(true);
      }
      commit.run();
    }
  }

  private void leaveVersion1() {
    head.setCalledThrough(calledThrough.getAsLong());
    Version2Rows.upgrade(rows, epochs, costs);
    if (head.hasFounded() && !head.getRestoring()) {
      epochs.stamps().deferTags();
    }
    // Only the last two clusters' numbers were kept.
    Founded founded = head.getFounded();
    int restores = head.getEpochFloor() / Ledger.EPOCHS_SKIPPED_BY_RESTORE;
    long byLast = restores > 0 ? Ledger.positionsSkipped(founded.getCluster()) : 0;
    long before = restores > 1 ? Ledger.positionsSkipped(founded.getRestoredCluster()) : 0;
    head.setVersion(RowsVersion.forEntries(2)).setSkippedPositions(byLast + before);
    commit.run();
  }

  private int highestStamp() {
    return Version2Rows.highestStamp(epochs);
  }

  private int version() {
    return RowsVersion.entries(head);
  }
}
