package io.fenceline.log.ledger;

import static com.google.common.base.Preconditions.checkState;

import io.fenceline.base.CarriedCells;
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
 * <p>After a recovery, every recovered number is <em>pinned</em>. The lost log may have given it to
 * anyone, at any higher stamp, and a cell that passed that stamp would have their data purged. So a
 * pinned cell rises only to end the grant that was recovered in it, and no new ticket has its
 * number. That lasts until the operator {@linkplain Recoveries#forgetGap forgets the gap}.
 * verification/models/pinned.pml checks this. Likewise, a recovered app's count rises only to end a
 * live grant, so a lost revoke can be repeated any number of times.
 *
 * <p>Invariant: each number below the count of grants is that of one patient's grant, or is in one
 * queue, or else is counted as retired.
 */
final class GrantNumbers {
  /** A cell that has counted more would leave its next owner little room for holds. */
  private static final int MOST_REVOKES_PASSED_ON = CellValues.MAX_COUNT_HELD / 4;

  /** So many cells are raised with each revoke. Every host hears of each. */
  private static final int RAISED_PER_REVOKE = 4;

  private static final int FIRST_VERSION_OF_PINNED_APPS = 6;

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
    return Limits.GRANTS - epochs.head().getGrantCount() + (pinned() > 0 ? 0 : free.size());
  }

  /** The numbers below this are pinned. */
  int pinned() {
    return epochs.head().getRecoveryOrBuilder().getPinnedNumbers();
  }

  boolean isPinned(GrantRow grant) {
    return Epochs.hasNumber(grant) && grant.getNumber() < pinned();
  }

  /** Whether a revoke of this grant must leave its cell's count, and be counted in its row. */
  boolean isSpent(GrantRow grant) {
    return isPinned(grant) && !epochs.isLive(grant);
  }

  /** The same for an app. A cell that has no turns left to show the revoke must count it. */
  boolean isSpent(App app) {
    int present = epochs.head().getEarlierKeysCount();
    return pinned() > 0
        && RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_PINNED_APPS
        && app.number < epochs.head().getEarlierKeys(present - 1).getAppCount()
        && app.liveGrants == 0
        && CarriedCells.canBeMarkedAsRevoked(app.cell, present);
  }

  /** The cell of such an app after a revoke. */
  int markedAsRevoked(App app) {
    return CarriedCells.markedAsRevoked(app.cell, epochs.head().getEarlierKeysCount());
  }

  /** Such a revoke still frees the cell, which is carried if the grant ended with its app. */
  void stopCarrying(GrantRow grant) {
    if (isPinned(grant)) {
      int cell = epochs.cells().get(grant.getNumber());
      int lost = epochs.head().getEarlierKeysCount() - 1;
      int freed = CellValues.freed(CarriedCells.leftBehind(cell, lost));
      epochs.cells().raiseTo(grant.getNumber(), freed);
    }
  }

  /** Whether it would take a number if it were granted now. */
  boolean needsNumber(GrantRow grant) {
    return !Epochs.hasNumber(grant) || (isPinned(grant) && !epochs.isLive(grant));
  }

  /** The row of a grant that {@link #needsNumber}, once it has one. Its epoch stays as it is. */
  GrantRow numbered(GrantRow grant) {
    checkState(needsNumber(grant), "a grant would get a second number");
    if (isPinned(grant)) {
      epochs.head().setRetiredNumbers(epochs.head().getRetiredNumbers() + 1);
      return numbered(released(grant)).toBuilder().setFormerNumber(grant.getNumber()).build();
    }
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
        .clearFormerNumber()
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
    int most = pinned() > 0 ? 0 : RAISED_PER_REVOKE * Math.min(revokes, 1_000);
    while (unraised.size() > 0 && raised.size() < most) {
      int number = unraised.take();
      recent.carry(number, epochs.cells().raise(number));
      raised.add(number);
    }
    free.add(raised);
  }

  private int take() {
    if (free.size() > 0 && pinned() == 0) {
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
