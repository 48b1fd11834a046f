package io.fenceline.log.ledger;

import static com.google.common.base.Preconditions.checkState;

import io.fenceline.base.CellValues;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.GrantRow;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives grants their numbers. Each number costs a cell on every host, and there are only so many,
 * so those of ended grants are used again, oldest first.
 *
 * <p>No old ticket works again, because a cell is never reset. That ticket's grant ended when the
 * sum of its two cells passed its stamp, and the sum only rises. The next owner's tickets are made
 * from the cell as it is. verification/models/reuse.pml checks the rules.
 *
 * <p>The number's own cell also rises between any two owners. A recovery takes the cells back to an
 * earlier state, and a lost ticket of the later owner must not fit the earlier owner's cell. The
 * revoke of a whole app leaves that cell alone, so the numbers of such an app first wait to be
 * raised.
 *
 * <p>Invariant: each number below the count of grants is in one patient's row or in one queue, or
 * else is {@linkplain #retireWaiting retired}.
 */
final class GrantNumbers {
  /** A cell that has counted more would leave its next owner little room for holds. */
  private static final int MOST_REVOKES_PASSED_ON = CellValues.MAX_COUNT_HELD / 4;

  /** So many cells are raised with each revoke. Every host hears of each. */
  private static final int RAISED_PER_REVOKE = 4;

  private static final int RETIRED_PER_COMMIT = 100_000;

  private final Epochs epochs;
  private final RecentRevokes recent;
  private final NumberQueue unraised;
  private final NumberQueue free;

  GrantNumbers(Rows rows, Epochs epochs, RecentRevokes recent) {
    this.epochs = epochs;
    this.recent = recent;
    unraised =
        new NumberQueue(rows, Rows.UNRAISED_NUMBERS, epochs.head().getUnraisedNumbersBuilder());
    free = new NumberQueue(rows, Rows.FREE_NUMBERS, epochs.head().getFreeNumbersBuilder());
  }

  int inUse() {
    int idle = free.size() + unraised.size() + epochs.head().getRetiredNumbers();
    return epochs.head().getGrantCount() - idle;
  }

  /** How many can be given out now. */
  int left() {
    return Limits.GRANTS - epochs.head().getGrantCount() + free.size();
  }

  /** The row of a grant that has no number, once it has one. Its epoch stays as it is. */
  GrantRow numbered(GrantRow grant) {
    checkState(!Epochs.hasNumber(grant), "a grant would get a second number");
    int number = take();
    return grant.toBuilder()
        .setNumber(number)
        .setOffset(grant.getOffset() - revokes(number))
        .build();
  }

  /** The turns of a hold belong to the grant that it covered, so a cell that has any stays. */
  boolean canRelease(GrantRow grant) {
    return Epochs.hasNumber(grant)
        && !epochs.isLive(grant)
        && CellValues.turns(epochs.cells().get(grant.getNumber())) == 0
        && revokes(grant.getNumber()) <= MOST_REVOKES_PASSED_ON;
  }

  /** The row without its number, in the same epoch. The caller must {@link #free} that number. */
  GrantRow released(GrantRow grant) {
    return grant.toBuilder()
        .setNumber(Epochs.NO_NUMBER)
        .setOffset(grant.getOffset() + revokes(grant.getNumber()))
        .clearEndsMicros()
        .clearGrantedMillis()
        .build();
  }

  /** Takes the rows as they were before they were {@link #released}. */
  void free(List<GrantRow> grants) {
    List<Integer> ready = new ArrayList<>();
    List<Integer> toRaise = new ArrayList<>();
    for (GrantRow grant : grants) {
      boolean appRevoked = CellValues.count(epochs.apps().revokes(grant.getApp())) > 0;
      (appRevoked ? toRaise : ready).add(grant.getNumber());
    }
    free.add(ready);
    unraised.add(toRaise);
  }

  /** Call just before so many revokes, since the feed carries a change only with a revoke. */
  void raiseWith(int revokes) {
    List<Integer> raised = new ArrayList<>();
    while (unraised.size() > 0 && raised.size() < RAISED_PER_REVOKE * Math.min(revokes, 1_000)) {
      int number = unraised.take();
      recent.carry(number, epochs.cells().raise(number));
      raised.add(number);
    }
    free.add(raised);
  }

  /**
   * For a recovery, outside any entry. The lost log gave the waiting numbers to the grants of its
   * gap, whose data is kept. Another owner's revoke would make that data count as revoked, so these
   * numbers get none. The oldest go first, and they may cost half of the numbers never yet used.
   */
  void retireWaiting(Runnable commit) {
    int most = (Limits.GRANTS - epochs.head().getGrantCount()) / 2;
    for (int left = Math.min(most, free.size() + unraised.size()); left > 0; left--) {
      var _ = (free.size() > 0 ? free : unraised).take();
      epochs.head().setRetiredNumbers(epochs.head().getRetiredNumbers() + 1);
      if (left % RETIRED_PER_COMMIT == 0) {
        commit.run();
      }
    }
  }

  private int take() {
    if (free.size() > 0) {
      return free.take();
    }
    int unused = epochs.head().getGrantCount();
    epochs.head().setGrantCount(unused + 1);
    return unused;
  }

  private int revokes(int number) {
    return epochs.stamps().revokes(epochs.cells().get(number));
  }
}
