package io.fenceline.log.ledger;

import io.fenceline.base.CarriedCells;
import io.fenceline.base.CellValues;
import io.fenceline.base.Texts;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Target;

/**
 * Makes the epoch table's cells agree with the open holds.
 *
 * <p>Invariants: a live grant that an open hold covers has its own cell held, or its app's if the
 * hold is of the whole app. A cell is held only while such a hold is open or {@linkplain
 * AnnouncedHolds announced}, or by a {@linkplain Recoveries recovery}. A revoke leaves a cell free,
 * which keeps the first invariant because nothing that a hold covers can become live. The cell of
 * an ended grant is held too, so that hosts' tables show the hold to a recovery.
 */
record HeldCells(Epochs epochs, OpenHolds holds, RecentRevokes recent, AnnouncedHolds announced) {
  private static final int FIRST_VERSION_OF_IDLE_APPS = 6;
  private static final int FIRST_VERSION_OF_ENDED_GRANTS = 7;
  private static final int FIRST_VERSION_OF_SECOND_HOLDS = 8;
  static final int FIRST_VERSION_OF_LAST_HOLDS = 8;

  /**
   * Call once a revoke has fed the cell of a grant that an open hold covers. The change is only
   * carried, or the revoke would pass for a hold, whose work a lift may free.
   */
  static void holdAgain(GrantRow grant, Epochs epochs, RecentRevokes recent) {
    if (Epochs.hasNumber(grant) && showsHoldOnceEnded(grant, epochs)) {
      int cell =
          CarriedCells.held(
              epochs.cells().get(grant.getNumber()), epochs.head().getEarlierKeysCount());
      epochs.cells().raiseTo(grant.getNumber(), cell);
      recent.carry(grant.getNumber(), cell);
    }
  }

  private static boolean showsHoldOnceEnded(GrantRow grant, Epochs epochs) {
    return RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_ENDED_GRANTS
        && CarriedCells.canBeHeld(
            epochs.cells().get(grant.getNumber()), epochs.head().getEarlierKeysCount());
  }

  /** With {@code mustHold}, one grant may take a last hold that is never lifted. */
  boolean canHold(Target target, Patient patient, boolean mustHold) {
    if (target.getPatient().isEmpty()) {
      return epochs.apps().named(target.getApp()).stream()
          .allMatch(app -> app.liveGrants == 0 || canBeHeld(app.cell));
    }
    return epochs.find(patient, target).stream()
        .map(patient::get)
        .filter(epochs::isLive)
        .map(grant -> epochs.cells().get(grant.getNumber()))
        .allMatch(cell ->
            canBeHeld(cell) || (mustHold && CarriedCells.canBeHeldForGood(cell, generation())));
  }

  /** Whether the target is one grant, which has had its last hold. */
  boolean isHeldForGood(Target target, Patient patient) {
    return RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_LAST_HOLDS
        && !target.getScope().isEmpty()
        && epochs.find(patient, target).stream()
            .map(patient::get)
            .filter(Epochs::hasNumber)
            .map(grant -> epochs.cells().get(grant.getNumber()))
            .anyMatch(cell -> CarriedCells.isHeldForGood(cell, generation()));
  }

  /**
   * Call after a hold of the target has been opened or closed. Every cell that it covers is fed,
   * even one that stays as it is. An effect that an earlier hold or revoke stopped may still be
   * open there, and this receipt must wait for it too.
   */
  RevokedItem.Builder update(Target target, Patient patient) {
    RevokedItem.Builder item = RevokedItem.newBuilder().setTarget(target).setEnded(0);
    if (target.getPatient().isEmpty()) {
      epochs.apps().named(target.getApp()).forEach(app -> update(app, target.getApp(), item));
    } else {
      epochs.find(patient, target).forEach(place -> update(patient.get(place), patient, item));
      epochs.noteApps(patient, epochs::isLive, item);
    }
    return item;
  }

  private void update(App app, String name, RevokedItem.Builder item) {
    boolean covered = holds.ofApps().over(name, "") != null;
    // With no live grant the cell stops nothing, but hosts' tables then show the hold to a
    // recovery.
    boolean shown =
        RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_IDLE_APPS && canBeHeld(app.cell);
    epochs.apps().setCell(app, next(app.cell, covered, app.liveGrants > 0 || shown));
    recent.change(-1 - app.number, app.cell);
    item.setCovered(item.getCovered() + app.liveGrants).setKnown(item.getKnown() || app.granted);
  }

  private void update(GrantRow grant, Patient patient, RevokedItem.Builder item) {
    item.setKnown(item.getKnown() || grant.hasGrantedIn());
    if (!Epochs.hasNumber(grant)) {
      return;
    }
    String app = Texts.canonical(epochs.apps().get(grant.getApp()).name);
    boolean live = epochs.isLive(grant);
    int before = epochs.cells().get(grant.getNumber());
    boolean recovered = CarriedCells.isUnconfirmed(before, generation());
    boolean covered = recovered || patient.holdOver(app, grant.getScope()) != null;
    boolean awaitsHold = live && CellValues.isHeld(before) && announced.include(grant);
    int cell = next(before, covered || awaitsHold, live || showsHoldOnceEnded(grant, epochs));
    if (recovered && RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_SECOND_HOLDS) {
      cell = CarriedCells.alsoHeld(cell, patient.holdOver(app, grant.getScope()) != null);
    }
    epochs.cells().raiseTo(grant.getNumber(), cell);
    epochs.feed(grant, recent);
    item.setCovered(item.getCovered() + (live ? 1 : 0));
  }

  private boolean canBeHeld(int cell) {
    return CarriedCells.canBeHeld(cell, generation());
  }

  private int generation() {
    return epochs.head().getEarlierKeysCount();
  }

  private int next(int cell, boolean covered, boolean live) {
    if (!covered) {
      return CellValues.freed(cell);
    }
    return live ? CarriedCells.held(cell, generation()) : cell;
  }
}
