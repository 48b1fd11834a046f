package io.fenceline.agent.core;

import io.fenceline.agent.shm.AgentSlot;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.TableLayout;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The cells of the tickets that were found stale in one slot. After a restart or a packed feed the
 * agent does not know which revokes changed them, but the log does.
 */
final class StaleCells {
  /** How many a message carries at most, for all of a host's guards. */
  static final int MOST = 4_096;

  private final SortedSet<Integer> cells = new TreeSet<>();
  private boolean anyCell;
  private @Nullable List<Integer> list;

  void add(AgentSlot.Entry entry) {
    if (!anyCell) {
      cells.add(entry.grant());
      cells.add(TableLayout.appCell(entry.app()));
      anyCell = entry.grant() == SlotLayout.EVERY_GRANT || cells.size() > MOST;
      list = null;
    }
  }

  /** Empty if any revoke may concern the tickets. */
  List<Integer> list() {
    if (list == null) {
      list = anyCell ? List.of() : List.copyOf(cells);
    }
    return list;
  }

  void clear() {
    cells.clear();
    anyCell = false;
    list = null;
  }

  /** The room that one message has for cells. */
  static final class Room {
    private int left = MOST;

    /** Takes room for all of them, or for none. */
    boolean takes(int count) {
      boolean fits = count <= left;
      left -= fits ? count : 0;
      return fits;
    }
  }
}
