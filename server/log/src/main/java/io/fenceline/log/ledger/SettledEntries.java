package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Request;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Replays a lone survivor's entries, as far as they are known to be committed. Another leader may
 * have replaced the rest, and given their grants' tickets to other patients.
 */
public final class SettledEntries {
  private final Ledger ledger;
  private final NavigableMap<Long, LogEntry> waiting = new TreeMap<>();

  public SettledEntries(Ledger ledger) {
    this.ledger = ledger;
  }

  /**
   * Takes the next entry. Its leader's log matched this one, so its word holds for all before it.
   */
  public void add(long index, LogEntry entry) {
    if (!ledger.holds(index) && !entry.hasRenewals()) {
      waiting.put(index, entry);
    }
    while (!waiting.isEmpty() && isFirstSettledBy(entry)) {
      applyFirst();
    }
  }

  /** The survivor has applied the entries up to that event, and so they are committed. */
  public void settleThrough(long event) {
    while (!waiting.isEmpty() && ledger.event() < event) {
      applyFirst();
    }
  }

  private void applyFirst() {
    var settled = waiting.pollFirstEntry();
    ledger.apply(settled.getKey(), settled.getValue(), ReadAhead.NONE, false);
  }

  /**
   * A leader seals and calls only revokes that are committed. That is all the word that entries of
   * release 0.4.0 give.
   */
  private boolean isFirstSettledBy(LogEntry later) {
    return waiting.firstKey() <= later.getSettledIndex()
        || ledger.position() < later.getRollCall().getLast()
        || later.getSeals().getSealsList().stream()
            .anyMatch(seal -> ledger.position() < seal.getLast());
  }

  /** The requests that were not applied. */
  public List<Request> unsettled() {
    return waiting.values().stream()
        .filter(LogEntry::hasRequest)
        .map(entry -> entry.getRequest().getRequest())
        .toList();
  }
}
