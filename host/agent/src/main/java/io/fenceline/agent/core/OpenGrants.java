package io.fenceline.agent.core;

import io.fenceline.agent.shm.AgentSlot;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.SlotLayout;
import org.jspecify.annotations.Nullable;

/** Spares most scans of a slot that keeps many tickets open, such as a batch consumer's. */
final class OpenGrants {
  /** Fewer are read about as quickly as a filter is. */
  private static final int LEAST_ENTRIES = 32;

  private long shown = -1;
  private @Nullable CellFilter filter;

  /** False only if the slot shows no ticket on a changed cell. Call after the table has changed. */
  boolean mayMeet(AgentSlot slot, Changes changes) throws DamagedFileException {
    long before = shown;
    shown = slot.shown();
    int used = slot.entriesUsed();
    // An odd count means that entries are being written.
    if (shown != before || shown % 2 == 1 || used < LEAST_ENTRIES) {
      filter = null;
      return used > 0;
    }
    if (changes.raisesAnApp() || changes.count() >= used) {
      return true;
    }
    filter = filter == null ? filterOf(slot, used) : filter;
    if (filter.mayHold(SlotLayout.EVERY_GRANT)) {
      return true;
    }
    for (int i = 0; i < changes.count(); i++) {
      if (filter.mayHold(changes.cell(i))) {
        return true;
      }
    }
    return false;
  }

  private static CellFilter filterOf(AgentSlot slot, int used) throws DamagedFileException {
    CellFilter filter = new CellFilter(used);
    for (int i = slot.lastUsed(); i >= 0; i = slot.previous(i)) {
      filter.add(slot.grant(i));
    }
    return filter;
  }
}
