package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.HeadRow;

/**
 * The version of the stored rows, which is one above that of the newest entries applied to them.
 * All other code speaks of entries' versions alone.
 *
 * <p>The offset arose because release 0.1.0 had two forms of rows. The first has version 1, and is
 * upgraded as it is opened. Even an empty store starts in the second, which entries of version 1
 * need, and stays in it until the first later entry.
 */
final class RowsVersion {
  private RowsVersion() {}

  static int forEntries(int entryVersion) {
    return entryVersion + 1;
  }

  /** The highest version among the entries that have been applied, or 0 for the first form. */
  static int entries(HeadRow.Builder head) {
    return head.getVersion() - forEntries(0);
  }
}
