package io.fenceline.log.ledger;

import io.fenceline.base.Ticket;
import io.fenceline.log.Limits;
import io.fenceline.protocol.pb.AppRow;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Grants and their epochs. A grant's epoch is the number of revokes that have covered it: its own,
 * its patient's and its app's, including those from before it was first granted. Nothing here is
 * ever deleted, which is why a late request or a late import always has an epoch to lose to.
 */
final class Grants {
  private final Rows rows;
  private final HeadRow.Builder head;
  private final Apps apps;
  private final StoredCells cells;
  private final RecentRevokes recent;

  Grants(Rows rows, HeadRow.Builder head, Apps apps, StoredCells cells, RecentRevokes recent) {
    this.rows = rows;
    this.head = head;
    this.apps = apps;
    this.cells = cells;
    this.recent = recent;
  }

  List<GrantState> lookup(List<Target> targets) {
    Patients patients = new Patients(rows, targets);
    return IntStream.range(0, targets.size())
        .mapToObj(i -> state(patients.of(i), targets.get(i)))
        .toList();
  }

  /** Returns each item's state if {@code answered}, and otherwise nothing. */
  List<GrantState> grant(List<GrantItem> items, boolean answered) throws Rejected {
    List<Target> targets = items.stream().map(GrantItem::getTarget).toList();
    Patients patients = new Patients(rows, targets);
    checkRoom(patients, targets, ReadAhead.NONE);
    List<GrantState> states = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      boolean granted = grant(patients.of(i), targets.get(i), items.get(i).getEpoch());
      if (answered) {
        GrantState state = state(patients.of(i), targets.get(i));
        states.add(granted ? state : state.toBuilder().clearTicket().build());
      }
    }
    patients.write();
    return states;
  }

  /** False, with nothing changed, if the grant is in another epoch. */
  private boolean grant(Patient patient, Target target, int expectedEpoch) {
    AppRow known = apps.find(target.getApp());
    GrantRow before = find(patient, known, target);
    if (epoch(patient, before, known) != expectedEpoch) {
      return false;
    }
    if (before == null || !isGrantedIn(before, expectedEpoch)) {
      AppRow app = apps.findOrAdd(target.getApp());
      if (!app.getGranted()) {
        apps.put(app.toBuilder().setGranted(true));
      }
      int index = findOrAdd(patient, app, target.getScope());
      patient.set(index, patient.get(index).toBuilder().setGrantedIn(expectedEpoch));
    }
    return true;
  }

  /** Gives each target the next position. */
  List<RevokedItem> revoke(List<Target> targets, ReadAhead ahead, long acceptedMicros)
      throws Rejected {
    Patients patients = new Patients(rows, targets, ahead);
    checkRoom(patients, targets, ahead);
    List<RevokedItem> items = new ArrayList<>(targets.size());
    for (int i = 0; i < targets.size(); i++) {
      Target target = targets.get(i);
      RevokedItem.Builder item = RevokedItem.newBuilder().setTarget(target);
      if (ahead.has(i)) {
        item.setEpoch(revokeGrant(ahead.number(i), ahead.base(i), ahead.app(i))).setKnown(true);
      } else if (target.getPatient().isEmpty()) {
        revokeApp(target.getApp(), item);
      } else if (target.getApp().isEmpty()) {
        revokePatient(patients.of(i), item);
      } else {
        revokeGrant(patients.of(i), target, item);
      }
      recent.endRevoke(acceptedMicros);
      items.add(item.build());
    }
    patients.write();
    cells.write();
    return items;
  }

  private void revokeApp(String name, RevokedItem.Builder item) {
    AppRow before = apps.findOrAdd(name);
    AppRow app = apps.put(before.toBuilder().setRevokes(before.getRevokes() + 1));
    recent.change(-1 - app.getNumber(), app.getRevokes());
    item.setEpoch(app.getRevokes()).setKnown(app.getGranted());
  }

  private void revokePatient(Patient patient, RevokedItem.Builder item) {
    patient.countRevoke();
    item.setEpoch(patient.revokes());
    for (int i = 0; i < patient.size(); i++) {
      raise(patient.get(i).getNumber());
      if (patient.get(i).hasGrantedIn()) {
        item.setKnown(true);
      }
    }
  }

  private void revokeGrant(Patient patient, Target target, RevokedItem.Builder item) {
    AppRow app = apps.findOrAdd(target.getApp());
    GrantRow grant = patient.get(findOrAdd(patient, app, target.getScope()));
    item.setEpoch(revokeGrant(grant.getNumber(), grant.getBase(), grant.getApp()));
    item.setKnown(grant.hasGrantedIn());
  }

  /** Returns its new epoch. */
  private int revokeGrant(int number, int base, int app) {
    raise(number);
    return epoch(base + cells.get(number), apps.revokes(app));
  }

  private void raise(int number) {
    recent.change(number, cells.raise(number));
  }

  private int findOrAdd(Patient patient, AppRow app, String scope) {
    int index = patient.indexOf(app.getNumber(), scope);
    if (index >= 0) {
      return index;
    }
    head.setGrantCount(head.getGrantCount() + 1);
    return patient.add(app.getNumber(), scope, head.getGrantCount() - 1);
  }

  private GrantState state(Patient patient, Target target) {
    AppRow app = apps.find(target.getApp());
    GrantRow grant = find(patient, app, target);
    GrantState.Builder state = GrantState.newBuilder().setEpoch(epoch(patient, grant, app));
    if (app != null && grant != null && isGrantedIn(grant, state.getEpoch())) {
      long cluster = head.getFounded().getCluster();
      int stamp = cells.get(grant.getNumber()) + app.getRevokes();
      state.setTicket(new Ticket(cluster, grant.getNumber(), app.getNumber(), stamp).toString());
    }
    return state.build();
  }

  private static @Nullable GrantRow find(Patient patient, @Nullable AppRow app, Target target) {
    int index = app == null ? -1 : patient.indexOf(app.getNumber(), target.getScope());
    return index < 0 ? null : patient.get(index);
  }

  private static boolean isGrantedIn(GrantRow grant, int epoch) {
    return grant.hasGrantedIn() && grant.getGrantedIn() == epoch;
  }

  private int epoch(Patient patient, @Nullable GrantRow grant, @Nullable AppRow app) {
    int own = grant == null ? patient.revokes() : grant.getBase() + cells.get(grant.getNumber());
    return epoch(own, app == null ? 0 : app.getRevokes());
  }

  private int epoch(int ownAndPatientRevokes, int appRevokes) {
    return head.getEpochFloor() + ownAndPatientRevokes + appRevokes;
  }

  /** A limit stops requests that need a new number once it is reached; one batch may pass it. */
  private void checkRoom(Patients patients, List<Target> targets, ReadAhead ahead) throws Rejected {
    for (int i = 0; i < targets.size(); i++) {
      if (ahead.has(i)) {
        continue;
      }
      Target target = targets.get(i);
      AppRow app = apps.find(target.getApp());
      if (app == null && !target.getApp().isEmpty() && apps.count() >= Limits.APPS) {
        throw full(i, "the cluster has " + Limits.APPS + " apps");
      }
      if (target.getScope().isEmpty()) {
        continue;
      }
      Patient patient = patients.of(i);
      boolean patientFull = patient.size() >= Limits.GRANTS_PER_PATIENT;
      if ((patientFull || head.getGrantCount() >= Limits.GRANTS)
          && find(patient, app, target) == null) {
        throw patientFull
            ? full(i, "the patient has " + Limits.GRANTS_PER_PATIENT + " distinct grants")
            : full(i, "the cluster has " + Limits.GRANTS + " distinct grants");
      }
    }
  }

  private static Rejected full(int item, String what) {
    return new Rejected(
        Rejection.Kind.KIND_INVALID, "item " + (item + 1) + ": " + what + ", which is the limit");
  }
}
