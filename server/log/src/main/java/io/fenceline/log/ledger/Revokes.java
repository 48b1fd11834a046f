package io.fenceline.log.ledger;

import com.google.protobuf.ByteString;
import io.fenceline.base.CarriedCells;
import io.fenceline.base.CellValues;
import io.fenceline.base.Texts;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Tally;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Revoking. No limit on what is stored can stop it.
 *
 * <p>A revoke raises the cell of every grant that it covers, live or not. An effect under an older
 * ticket may still be open, and the changed cell is what makes this receipt wait for it too. A
 * grant gives up its number only once no such effect is left, and its row then counts its revokes.
 * So does the row of a grant whose cell is {@linkplain GrantNumbers#isSpent spent}, which is fed as
 * it is.
 */
record Revokes(
    Rows rows,
    Epochs epochs,
    Apps apps,
    EarlyRevokes early,
    RecentRevokes recent,
    GrantNumbers numbers) {

  private static final int FIRST_VERSION_OF_GRANTED_BY = 6;
  private static final Pattern GRANTED_BY = Pattern.compile("granted-by\\.([0-9]{1,18})");
  private static final int FIRST_VERSION_OF_ANY_TICKET = 6;
  private static final Tally ENDED_ONE = Tally.newBuilder().setEnded(1).build();

  /** Gives each target the next position. */
  List<RevokedItem> revoke(List<Target> targets, ReadAhead ahead, long acceptedMicros) {
    numbers.raiseWith(targets.size());
    Patients patients = new Patients(rows, targets, ahead, Patient::read);
    List<RevokedItem> items = new ArrayList<>(targets.size());
    for (int i = 0; i < targets.size(); i++) {
      Target target = targets.get(i);
      RevokedItem.Builder item;
      if (ahead.has(i)) {
        item = RevokedItem.newBuilder().setTarget(target).setEnded(0);
        int before = epochs.cells().get(ahead.grant(i).getNumber());
        raise(ahead.grant(i), item);
        // Only the row of a stored end comes here with a held cell, and every node has that.
        if (CellValues.isHeld(before)
            && !CarriedCells.isUnconfirmed(before, epochs.head().getEarlierKeysCount())) {
          HeldCells.holdAgain(ahead.grant(i), epochs, recent);
        }
        item.setEpoch(epochs.of(ahead.grant(i)));
      } else {
        item = revoke(target, patients.of(i));
      }
      recent.endRevoke(acceptedMicros);
      items.add(item.build());
    }
    patients.write();
    return items;
  }

  /** Revokes one target. The caller gives it its position, and writes the patient's row. */
  RevokedItem.Builder revoke(Target target, Patient patient) {
    RevokedItem.Builder item = RevokedItem.newBuilder().setTarget(target).setEnded(0);
    if (target.getPatient().isEmpty()) {
      revokeApp(target, item);
    } else {
      revokeOfPatient(patient, target, item);
    }
    return item;
  }

  /** What {@link #revoke} would say of each target, but for its epoch. It changes nothing. */
  List<RevokedItem> preview(List<Target> targets, ReadAhead ahead) {
    Patients patients = new Patients(rows, targets, ahead, Patient::read);
    Set<Integer> endedGrants = new HashSet<>();
    Map<App, Integer> leftInApp = new HashMap<>();
    List<RevokedItem> items = new ArrayList<>(targets.size());
    for (int i = 0; i < targets.size(); i++) {
      Target target = targets.get(i);
      int ended = 0;
      boolean known = false;
      if (target.getPatient().isEmpty()) {
        for (App app : apps.named(target.getApp())) {
          known |= app.granted;
          ended += leftInApp.getOrDefault(app, app.liveGrants);
          leftInApp.put(app, 0);
        }
      }
      for (int place : epochs.find(patients.of(i), target)) {
        GrantRow grant = patients.of(i).get(place);
        App app = apps.get(grant.getApp());
        int left = leftInApp.getOrDefault(app, app.liveGrants);
        known |= grant.hasGrantedIn();
        if (left > 0 && epochs.isLive(grant) && endedGrants.add(grant.getNumber())) {
          leftInApp.put(app, left - 1);
          ended++;
        }
      }
      items.add(RevokedItem.newBuilder().setEnded(ended).setKnown(known).build());
    }
    return items;
  }

  /** How many live grants each target covers, whether or not an earlier one covers them too. */
  List<Integer> liveUnder(List<Target> targets) {
    Patients patients = new Patients(rows, targets);
    List<Integer> counts = new ArrayList<>(targets.size());
    for (int i = 0; i < targets.size(); i++) {
      Target target = targets.get(i);
      int live = 0;
      if (target.getPatient().isEmpty()) {
        live = apps.named(target.getApp()).stream().mapToInt(app -> app.liveGrants).sum();
      }
      for (int place : epochs.find(patients.of(i), target)) {
        live += epochs.isLive(patients.of(i).get(place)) ? 1 : 0;
      }
      counts.add(live);
    }
    return counts;
  }

  /**
   * Whether these cover no live grant, other than one that they name and that has this ticket. In
   * place of a ticket, a time allows a patient's grants that were made by then.
   */
  boolean endOnly(String ticket, List<Target> targets) {
    List<Integer> live = liveUnder(targets);
    Patients patients = new Patients(rows, targets);
    for (int i = 0; i < targets.size(); i++) {
      if (live.get(i) > 0
          && !names(targets.get(i), patients.of(i), ticket)
          && !wereGrantedBy(targets.get(i), patients.of(i), ticket)) {
        return false;
      }
    }
    return true;
  }

  int epochOf(Target grant, Patient patient) {
    return epochs.of(patient, grant, epochs.find(patient, grant));
  }

  private boolean wereGrantedBy(Target target, Patient patient, String only) {
    Matcher time = GRANTED_BY.matcher(only);
    return RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_GRANTED_BY
        && !target.getPatient().isEmpty()
        && time.matches()
        && epochs.find(patient, target).stream()
            .map(patient::get)
            .filter(epochs::isLive)
            .allMatch(grant -> grant.getGrantedMillis() <= Long.parseLong(time.group(1)));
  }

  private boolean names(Target target, Patient patient, String ticket) {
    return !target.getScope().isEmpty()
        && epochs.find(patient, target).stream()
            .map(patient::get)
            .anyMatch(grant -> has(grant, ticket));
  }

  private boolean has(GrantRow grant, String ticket) {
    return ticket.equals(CarriedCells.ANY_TICKET)
        ? RowsVersion.entries(epochs.head()) >= FIRST_VERSION_OF_ANY_TICKET
            && epochs.isCarried(grant)
        : epochs.isLive(grant) && epochs.ticket(grant).equals(ticket);
  }

  NearMisses nearMisses() {
    return new NearMisses(rows, epochs);
  }

  static Tally tallyOfOne(RevokedItem item) {
    return item.getEnded() == 1 && item.getKnown() ? ENDED_ONE : tally(List.of(item));
  }

  static Tally tally(List<RevokedItem> items) {
    return tally(items, RevokedItem::getEnded);
  }

  static Tally tally(List<RevokedItem> items, ToIntFunction<RevokedItem> liveGrants) {
    long ended = 0;
    BitSet endedNothing = new BitSet(0);
    BitSet neverGranted = new BitSet(0);
    for (int i = 0; i < items.size(); i++) {
      int live = liveGrants.applyAsInt(items.get(i));
      ended += live;
      endedNothing.set(i, live == 0);
      neverGranted.set(i, !items.get(i).getKnown());
    }
    return Tally.newBuilder()
        .setEnded(ended)
        .setEndedNothing(ByteString.copyFrom(endedNothing.toByteArray()))
        .setNeverGranted(ByteString.copyFrom(neverGranted.toByteArray()))
        .build();
  }

  private void revokeApp(Target target, RevokedItem.Builder item) {
    List<App> numbered = apps.named(target.getApp());
    for (App app : numbered) {
      if (numbers.isSpent(app)) {
        apps.revokeInRow(app, numbers.markedAsRevoked(app));
      } else {
        item.setEnded(item.getEnded() + apps.revoke(app));
      }
      item.setKnown(item.getKnown() || app.granted);
      recent.change(-1 - app.number, app.cell);
    }
    item.setEpoch(numbered.isEmpty() ? early.add(target) : epochs.revokesOfApp(target.getApp()));
  }

  private void revokeOfPatient(Patient patient, Target target, RevokedItem.Builder item) {
    epochs.noteApps(patient, epochs::isLive, item);
    List<Integer> places = epochs.find(patient, target);
    for (int place : places) {
      GrantRow grant = patient.get(place);
      // A free cell stays free, as it does if only the grant's row was read ahead.
      boolean wasHeld =
          Epochs.hasNumber(grant) && CellValues.isHeld(epochs.cells().get(grant.getNumber()));
      if (Epochs.hasNumber(grant) && !numbers.isSpent(grant)) {
        raise(grant, item);
      } else {
        numbers.stopCarrying(grant);
        epochs.feed(grant, recent);
        patient.replace(
            place, grant.toBuilder().setOffset(TicketMaker.oneMore(grant.getOffset())).build());
        item.setKnown(item.getKnown() || grant.hasGrantedIn());
      }
      if (wasHeld
          && patient.holdOver(Texts.canonical(apps.get(grant.getApp()).name), grant.getScope())
              != null) {
        HeldCells.holdAgain(grant, epochs, recent);
      }
    }
    if (target.getApp().isEmpty()) {
      patient.countRevoke();
      item.setEpoch(patient.revokes());
    } else if (target.getScope().isEmpty()) {
      item.setEpoch(early.add(patient, target));
    } else {
      if (places.isEmpty()) {
        early.add(patient, target);
      }
      item.setEpoch(epochs.of(patient, target, places));
    }
  }

  private void raise(GrantRow grant, RevokedItem.Builder item) {
    if (epochs.isLive(grant)) {
      apps.addLiveGrants(apps.get(grant.getApp()), -1);
      item.setEnded(item.getEnded() + 1);
    }
    item.setKnown(item.getKnown() || grant.hasGrantedIn());
    var _ = epochs.cells().raise(grant.getNumber());
    epochs.feed(grant, recent);
  }
}
