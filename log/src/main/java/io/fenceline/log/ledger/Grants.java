package io.fenceline.log.ledger;

import static java.util.Objects.requireNonNull;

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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Grants and their epochs. A grant's epoch is the number of revokes that have covered it: its own,
 * its patient's and its app's, including those from before it was first granted. Nothing here is
 * ever deleted, which is why a late request or a late import always has an epoch to lose to.
 */
final class Grants {
  private static final int PARALLEL_ABOVE = 256;

  private final Rows rows;
  private final HeadRow.Builder head;
  private final Apps apps;
  private final Cells cells;
  private final RecentRevokes recent;

  Grants(Rows rows, HeadRow.Builder head, Apps apps, Cells cells, RecentRevokes recent) {
    this.rows = rows;
    this.head = head;
    this.apps = apps;
    this.cells = cells;
    this.recent = recent;
  }

  List<GrantState> lookup(List<Target> targets) {
    Map<String, Patient> patients = read(targets);
    return targets.stream().map(target -> state(patient(patients, target), target)).toList();
  }

  List<GrantState> grant(List<GrantItem> items) throws Rejected {
    List<Target> targets = items.stream().map(GrantItem::getTarget).toList();
    Map<String, Patient> patients = read(targets);
    checkRoom(patients, targets);
    List<GrantState> states = new ArrayList<>(items.size());
    for (GrantItem item : items) {
      states.add(grant(patient(patients, item.getTarget()), item.getTarget(), item.getEpoch()));
    }
    write(patients);
    return states;
  }

  private GrantState grant(Patient patient, Target target, int expectedEpoch) {
    GrantState before = state(patient, target);
    if (before.getEpoch() != expectedEpoch) {
      return before.toBuilder().clearTicket().build();
    }
    if (!before.getTicket().isEmpty()) {
      return before;
    }
    AppRow app = apps.findOrAdd(target.getApp());
    if (!app.getGranted()) {
      apps.put(app.toBuilder().setGranted(true));
    }
    int index = findOrAdd(patient, app, target.getScope());
    patient.set(index, patient.get(index).toBuilder().setGrantedIn(expectedEpoch));
    return state(patient, target);
  }

  /** Gives each target the next position. */
  List<RevokedItem> revoke(List<Target> targets, long acceptedMicros) throws Rejected {
    Map<String, Patient> patients = read(targets);
    checkRoom(patients, targets);
    List<RevokedItem> items = new ArrayList<>(targets.size());
    for (Target target : targets) {
      RevokedItem.Builder item = RevokedItem.newBuilder().setTarget(target);
      if (target.getPatient().isEmpty()) {
        revokeApp(target.getApp(), item);
      } else if (target.getApp().isEmpty()) {
        revokePatient(patient(patients, target), item);
      } else {
        revokeGrant(patient(patients, target), target, item);
      }
      recent.endRevoke(acceptedMicros);
      items.add(item.build());
    }
    write(patients);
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
      if (raise(patient, i).hasGrantedIn()) {
        item.setKnown(true);
      }
    }
  }

  private void revokeGrant(Patient patient, Target target, RevokedItem.Builder item) {
    AppRow app = apps.findOrAdd(target.getApp());
    GrantRow grant = raise(patient, findOrAdd(patient, app, target.getScope()));
    item.setEpoch(epoch(grant, app)).setKnown(grant.hasGrantedIn());
  }

  private GrantRow raise(Patient patient, int index) {
    GrantRow grant = patient.get(index);
    int cell = grant.getCell() + 1;
    patient.set(index, grant.toBuilder().setCell(cell));
    cells.raise(grant.getNumber(), cell);
    recent.change(grant.getNumber(), cell);
    return patient.get(index);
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
    int index = app == null ? -1 : patient.indexOf(app.getNumber(), target.getScope());
    if (app == null || index < 0) {
      int appRevokes = app == null ? 0 : app.getRevokes();
      return GrantState.newBuilder()
          .setEpoch(head.getEpochFloor() + patient.revokes() + appRevokes)
          .build();
    }
    GrantRow grant = patient.get(index);
    GrantState.Builder state = GrantState.newBuilder().setEpoch(epoch(grant, app));
    if (grant.hasGrantedIn() && grant.getGrantedIn() == state.getEpoch()) {
      long cluster = head.getFounded().getCluster();
      int stamp = grant.getCell() + app.getRevokes();
      state.setTicket(new Ticket(cluster, grant.getNumber(), app.getNumber(), stamp).toString());
    }
    return state.build();
  }

  private int epoch(GrantRow grant, AppRow app) {
    return head.getEpochFloor() + grant.getBase() + grant.getCell() + app.getRevokes();
  }

  /** A limit stops requests that need a new number once it is reached; one batch may pass it. */
  private void checkRoom(Map<String, Patient> patients, List<Target> targets) throws Rejected {
    for (int i = 0; i < targets.size(); i++) {
      Target target = targets.get(i);
      AppRow app = apps.find(target.getApp());
      if (app == null && !target.getApp().isEmpty() && apps.count() >= Limits.APPS) {
        throw full(i, "the cluster has " + Limits.APPS + " apps");
      }
      if (target.getScope().isEmpty()) {
        continue;
      }
      Patient patient = patient(patients, target);
      boolean patientFull = patient.size() >= Limits.GRANTS_PER_PATIENT;
      if ((patientFull || head.getGrantCount() >= Limits.GRANTS)
          && (app == null || patient.indexOf(app.getNumber(), target.getScope()) < 0)) {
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

  /** Reads all of a request's patients in one call, which the store can spread over threads. */
  private Map<String, Patient> read(List<Target> targets) {
    Map<String, Patient> patients = LinkedHashMap.newLinkedHashMap(targets.size());
    for (Target target : targets) {
      if (!target.getPatient().isEmpty()) {
        patients.computeIfAbsent(
            target.getPatient(), name -> new Patient(Rows.key(Rows.PATIENT, name)));
      }
    }
    var stored = rows.get(patients.values().stream().map(patient -> patient.key).toList());
    List<Patient> ordered = List.copyOf(patients.values());
    indexes(ordered).forEach(i -> ordered.get(i).read(stored.get(i)));
    return patients;
  }

  private void write(Map<String, Patient> patients) {
    List<Patient> changed = patients.values().stream().filter(Patient::changed).toList();
    indexes(changed).mapToObj(i -> changed.get(i).row()).toList().forEach(rows::add);
  }

  /** Decoding and encoding rows is most of a large request's work, and needs no order. */
  private static IntStream indexes(List<Patient> patients) {
    IntStream indexes = IntStream.range(0, patients.size());
    return patients.size() > PARALLEL_ABOVE ? indexes.parallel() : indexes;
  }

  private static Patient patient(Map<String, Patient> patients, Target target) {
    return requireNonNull(patients.get(target.getPatient()));
  }
}
