package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Sealed;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Revokes that the hosts were told of before they committed, for seals that were proposed as early.
 * This is for timing: it is not stored, so a node that loads a snapshot may miss such a seal.
 */
public final class Foreseen {
  private static final int KEPT = 10_000;

  private record Applied(long first, long last, long registryVersion) {}

  private final NavigableMap<Long, Applied> byStamp = new TreeMap<>();
  private long decided;

  public long decided() {
    return decided;
  }

  void applied(LogEntry entry, long first, Ledger ledger) {
    decided = entry.getDoubtStamp();
    long last = ledger.position();
    if (last >= first
        && entry.getDoubtedCellsList().containsAll(ledger.recent().inOrder(first - 1, last).getCellsList())) {
      byStamp.put(decided, new Applied(first, last, ledger.registry().version()));
    }
    if (byStamp.size() > KEPT) {
      byStamp.pollFirstEntry();
    }
  }

  /** The entry's seals, and those of its stamps whose revokes did just what was foreseen. */
  Sealed seals(LogEntry entry) {
    Sealed.Builder sealed = entry.getSeals().toBuilder();
    for (long stamp : entry.getClearStampsList()) {
      Applied applied = byStamp.remove(stamp);
      if (applied != null && applied.registryVersion == entry.getClearRegistryVersion()) {
        sealed.addSeals(Seal.newBuilder().setFirst(applied.first).setLast(applied.last).setBlockedAtHost(true));
      }
    }
    return sealed.build();
  }
}
