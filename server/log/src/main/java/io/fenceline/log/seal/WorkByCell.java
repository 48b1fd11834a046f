package io.fenceline.log.seal;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.RecentRevokes;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Open work that held a whole range of revokes, of which only those that changed its cells concern
 * it. They are picked out as they are sealed, so each is read once, however much such work there
 * is.
 */
final class WorkByCell {
  /**
   * One component's work.
   *
   * @param name names it in the receipts of some of its revokes
   * @param doubt takes those of which that cannot be decided, for lack of its cells or of theirs
   */
  record Work(
      Range<Long> revokes,
      List<Integer> cells,
      boolean cellsOmitted,
      Consumer<Range<Long>> name,
      Consumer<Range<Long>> doubt) {}

  private final List<Work> all = new ArrayList<>();

  void add(Work work) {
    if (work.cellsOmitted()) {
      work.doubt().accept(work.revokes());
    } else if (work.cells().isEmpty()) {
      work.name().accept(work.revokes());
    } else {
      all.add(work);
    }
  }

  void forgetBefore(long position) {
    all.removeIf(work -> work.revokes().upperEndpoint() <= position);
  }

  /** Names each work in those of the complete revokes that concern it. */
  void name(RangeSet<Long> complete, RecentRevokes recent) {
    List<Work> due = all.stream().filter(work -> complete.intersects(work.revokes())).toList();
    if (due.isEmpty()) {
      return;
    }
    IntObjectMap<List<Work>> byCell = new IntObjectHashMap<>();
    for (Work work : due) {
      work.cells().forEach(cell -> byCell.computeIfAbsent(cell, _ -> new ArrayList<>()).add(work));
    }
    for (Range<Long> range : complete.asRanges()) {
      long first = range.lowerEndpoint();
      while (first < range.upperEndpoint() && !recent.reaches(first - 1)) {
        first++;
      }
      for (Work work : due) {
        within(work, Range.closedOpen(range.lowerEndpoint(), first), work.doubt());
      }
      for (long revoke = first; revoke < range.upperEndpoint(); revoke++) {
        nameIn(revoke, byCell, recent);
      }
    }
  }

  private static void nameIn(long revoke, IntObjectMap<List<Work>> byCell, RecentRevokes recent) {
    recent.forEachCellOf(
        revoke,
        cell -> {
          List<Work> concerned = byCell.get(cell);
          if (concerned != null) {
            concerned.forEach(work -> within(work, Ledger.positions(revoke, revoke), work.name()));
          }
        });
  }

  private static void within(Work work, Range<Long> revokes, Consumer<Range<Long>> action) {
    if (work.revokes().isConnected(revokes) && !work.revokes().intersection(revokes).isEmpty()) {
      action.accept(work.revokes().intersection(revokes));
    }
  }
}
