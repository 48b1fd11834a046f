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

  /** The same for work that has just stopped, in the first few reports that name it. */
  static final int MOST_OF_STOPPED_WORK = 100_000;

  /**
   * What narrows down the revokes that some work concerns. With neither, all of them do.
   *
   * @param omitted there are such cells, but too many to list
   */
  record Listing(List<Integer> cells, boolean omitted) {
    static final Listing ANY = new Listing(List.of(), false);
    static final Listing OMITTED = new Listing(List.of(), true);
  }

  private final SortedSet<Integer> cells = new TreeSet<>();
  private boolean anyCell;
  private @Nullable Listing list;

  void add(AgentSlot.Entry entry) {
    anyCell |= entry.grant() == SlotLayout.EVERY_GRANT;
    if (!anyCell && cells.size() <= MOST_OF_STOPPED_WORK) {
      cells.add(entry.grant());
      cells.add(TableLayout.appCell(entry.app()));
    }
    list = null;
  }

  Listing list() {
    if (anyCell) {
      return Listing.ANY;
    }
    if (list == null) {
      list =
          cells.size() > MOST_OF_STOPPED_WORK
              ? Listing.OMITTED
              : new Listing(List.copyOf(cells), false);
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
    private int left;

    Room(int cells) {
      left = cells;
    }

    /** Takes room for all of them, or for none. */
    boolean takes(int count) {
      boolean fits = count <= left;
      left -= fits ? count : 0;
      return fits;
    }
  }
}
