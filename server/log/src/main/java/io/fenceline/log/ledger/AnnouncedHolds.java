package io.fenceline.log.ledger;

import com.google.protobuf.ByteString;
import io.fenceline.base.CarriedCells;
import io.fenceline.base.CellValues;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Rejection;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The cells of a mass of {@link DoubtedEnds} that are held before their holds are made. Leases wait
 * until hosts know of every overdue end, and a hold with its rows and its receipt costs far more
 * than a change of a cell.
 *
 * <p>Invariant: while a stored end is before the mark, its grant's cell is held if the grant is
 * live. So no lift frees such a cell, no end before the mark is stored, moved or settled, and each
 * such end gets its hold even if the doubt is over, or if its grant has ended with its app. Only
 * closing that hold frees the cell. verification/models/doubted.pml checks this.
 */
final class AnnouncedHolds {
  static final Rejection STILL_HOLDING =
      Requests.rejection(
          Rejection.Kind.KIND_OVERLOADED,
          "a grant's end may have come, and its hold is still being made");

  /**
   * Each takes a hold and a lift even if the clocks are put right at once, so this limits how long
   * a brief error stops those grants. It is part of the format of entries.
   */
  private static final int MOST = 4_000_000;

  private final StoredEnds stored;
  private final Epochs epochs;
  private final HeadRow.Builder head;
  private final RecentRevokes recent;

  AnnouncedHolds(StoredEnds stored, Epochs epochs, RecentRevokes recent) {
    this.stored = stored;
    this.epochs = epochs;
    this.head = epochs.head();
    this.recent = recent;
  }

  boolean exist() {
    return !head.getHeldBelow().isEmpty();
  }

  int count() {
    return head.getHeldAhead();
  }

  End mark() {
    return exist() ? End.place(ByteBuffer.wrap(head.getHeldBelow().toByteArray())) : End.FIRST;
  }

  /** Whether the grant, which may have ended since, has a stored end before the mark. */
  boolean include(GrantRow grant) {
    if (!exist() || grant.getEndsMicros() == 0 || !Epochs.hasNumber(grant)) {
      return false;
    }
    End place = End.place(grant.getEndsMicros(), grant.getNumber());
    return place.isBefore(mark()) && !stored.between(place, place.next(), 1).isEmpty();
  }

  /** Whether at least so many ends before that place could be announced now. */
  boolean canTake(int count, End below) {
    if (count() + count > MOST || !mark().isBefore(below)) {
      return false;
    }
    List<End> waiting = stored.between(mark(), below, count);
    return waiting.size() == count && waiting.stream().allMatch(End::hasRow);
  }

  /**
   * Holds the cells of the next ends. Call it just before a hold takes its position, since the feed
   * carries a change only with one.
   */
  void announce(int most, End below) {
    advance(most, below, true);
  }

  /** Moves the mark up to the next end of a live grant, which changes no cell. */
  void passEnded(int most, End below) {
    advance(most, below, false);
  }

  private void advance(int most, End below, boolean holdFollows) {
    if (!mark().isBefore(below)) {
      return;
    }
    int present = head.getEarlierKeysCount();
    int room = Math.min(most, MOST - count());
    List<End> ends = stored.between(mark(), below, room + 1);
    End reached = below;
    for (End end : ends) {
      if (!end.hasRow() || room-- == 0 || (!holdFollows && end.isLive(epochs))) {
        reached = end;
        break;
      }
      int cell = epochs.cells().get(end.grant());
      if (end.isLive(epochs)
          && !CellValues.isHeld(cell)
          && CarriedCells.canBeHeldForGood(cell, present)) {
        int held = CarriedCells.held(cell, present);
        epochs.cells().raiseTo(end.grant(), held);
        recent.announce(end.grant(), held);
      }
      head.setHeldAhead(count() + 1);
    }
    if (count() > 0) {
      head.setHeldBelow(ByteString.copyFrom(reached.key()));
    }
  }

  /** Call as a stored end is deleted. */
  void dropped(End end) {
    if (end.isBefore(mark())) {
      head.setHeldAhead(count() - 1);
      if (!stored.first().isBefore(mark())) {
        head.clearHeldBelow().clearHeldAhead();
      }
    }
  }
}
