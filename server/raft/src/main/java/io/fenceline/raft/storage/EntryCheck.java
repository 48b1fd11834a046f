package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;

/**
 * Tells whether an entry is still what was proposed.
 *
 * <p>The library gives an entry a checksum as its leader appends it, and that is stored and sent
 * with it. Entries of releases before 0.5.1 have none, and release 0.5.0 could lose all of an
 * entry's bytes. No proposal is empty, so that shows too.
 */
public final class EntryCheck {
  private EntryCheck() {}

  public static boolean isEmptied(EntryType type, long bytes) {
    return type == EntryType.ENTRY_TYPE_DATA && bytes == 0;
  }

  static boolean isWhole(LogEntry entry) {
    return !isEmptied(entry.getType(), bytes(entry)) && !entry.isCorrupted();
  }

  static LogEntry requireWhole(LogEntry entry) throws CorruptionException {
    if (!isWhole(entry)) {
      throw new CorruptionException(
          "entry " + entry.getId().getIndex() + " of the log is not as it was proposed");
    }
    return entry;
  }

  static int bytes(LogEntry entry) {
    return entry.getData() == null ? 0 : entry.getData().remaining();
  }
}
