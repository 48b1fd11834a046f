package io.fenceline.log.ledger;

import io.fenceline.base.Texts;
import io.fenceline.log.ledger.IdempotencyKeys.HashedKey;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.KeyRow;
import io.fenceline.protocol.pb.Moment;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Applies grants and revokes from log entries of version 1 exactly as they were first applied.
 * Tickets and signed receipts rest on the numbers and epochs that they gave out, so nothing here
 * may change: names count as they are spelled, and whatever is revoked gets a number.
 */
record Version1Requests(Rows rows, Epochs epochs, RevokeRequests revokes) {
  private static final int APPS = 1_000_000;
  private static final int GRANTS = 2_000_000_000;
  private static final int GRANTS_PER_PATIENT = 10_000;

  /** Nobody waits for the answer, since such an entry is only ever replayed. */
  void apply(OrderedRequest ordered) {
    Request request = ordered.getRequest();
    try {
      if (request.hasGrant()) {
        grant(request.getGrant().getItemsList());
      } else {
        revoke(request.getRevoke(), ordered.getOrdered());
      }
    } catch (Rejected _) {
      // It changed nothing when it was first applied, either.
    }
  }

  private void grant(List<GrantItem> items) throws Rejected {
    Patients patients = read(items.stream().map(GrantItem::getTarget).toList());
    for (int i = 0; i < items.size(); i++) {
      Target target = items.get(i).getTarget();
      Patient patient = patients.of(i);
      int epoch = epoch(patient, target);
      if (epoch == items.get(i).getEpoch()) {
        patient.grantIn(findOrAdd(patient, target), epoch);
        epochs.apps().markGranted(findOrAdd(target.getApp()));
      }
    }
    patients.write();
  }

  private void revoke(RevokeRequest request, Moment accepted) throws Rejected {
    if (revokes.isRepeat(request)) {
      return;
    }
    Revoked.Builder event = revokes.next(request.getRequester(), request.getRequested(), accepted);
    event.addAllItems(revoke(request.getTargetsList(), accepted.getLatestMicros()));
    HashedKey key = HashedKey.of(request.getRequester(), request);
    if (key != null) {
      revokes.keys().remember(key, KeyRow.newBuilder().setFirstPosition(event.getFirst()));
    }
    revokes.revoked().accept(event);
  }

  private List<RevokedItem> revoke(List<Target> targets, long acceptedMicros) throws Rejected {
    Patients patients = read(targets);
    Map<Patient, int[]> revokedWhole = new LinkedHashMap<>();
    List<RevokedItem> items = new ArrayList<>();
    for (int i = 0; i < targets.size(); i++) {
      Target target = targets.get(i);
      Patient patient = patients.of(i);
      RevokedItem.Builder item = RevokedItem.newBuilder().setTarget(target);
      if (target.getPatient().isEmpty()) {
        App app = findOrAdd(target.getApp());
        epochs.apps().revoke(app);
        revokes.recent().change(-1 - app.number, app.cell);
        item.setEpoch(app.cell).setKnown(app.granted);
      } else if (target.getApp().isEmpty()) {
        revokeWhole(patient, revokedWhole);
        item.setEpoch(patient.revokes());
        item.setKnown(
            IntStream.range(0, patient.size()).anyMatch(at -> patient.get(at).hasGrantedIn()));
      } else {
        GrantRow grant = patient.get(findOrAdd(patient, target));
        revokes.recent().change(grant.getNumber(), epochs.cells().raise(grant.getNumber()));
        item.setEpoch(epochs.of(grant)).setKnown(grant.hasGrantedIn());
      }
      revokes.recent().endRevoke(acceptedMicros);
      items.add(item.build());
    }
    revokedWhole.values().stream().flatMapToInt(Arrays::stream).forEach(epochs.cells()::store);
    patients.write();
    return items;
  }

  /** Nothing limited how often an entry did this, so each cell is stored only once, afterwards. */
  private void revokeWhole(Patient patient, Map<Patient, int[]> revokedWhole) {
    patient.countRevoke();
    int[] numbers = revokedWhole.get(patient);
    if (numbers == null || numbers.length < patient.size()) {
      numbers = IntStream.range(0, patient.size()).map(at -> patient.get(at).getNumber()).toArray();
      revokedWhole.put(patient, numbers);
    }
    for (int number : numbers) {
      revokes.recent().change(number, epochs.cells().raiseInMemory(number));
    }
  }

  /** Reads the rows, unless an item needs a new number and a limit has been reached. */
  private Patients read(List<Target> targets) throws Rejected {
    Patients patients = new Patients(rows, targets, ReadAhead.NONE, Patient::readAsSpelled);
    for (int i = 0; i < targets.size(); i++) {
      Target target = targets.get(i);
      boolean noApp = !target.getApp().isEmpty() && find(target.getApp()).isEmpty();
      boolean full =
          patients.of(i).size() >= GRANTS_PER_PATIENT || epochs.head().getGrantCount() >= GRANTS;
      if ((noApp && epochs.apps().count() >= APPS)
          || (full && !target.getScope().isEmpty() && find(patients.of(i), target).isEmpty())) {
        throw new Rejected(Rejection.Kind.KIND_INVALID, "a limit has been reached");
      }
    }
    return patients;
  }

  private int epoch(Patient patient, Target target) {
    List<Integer> places = find(patient, target);
    if (!places.isEmpty()) {
      return epochs.of(patient.get(places.getFirst()));
    }
    int ofApp = find(target.getApp()).stream().mapToInt(app -> app.cell).sum();
    return epochs.head().getEpochFloor() + patient.revokes() + ofApp;
  }

  private List<App> find(String app) {
    return epochs.apps().named(Texts.canonical(app)).stream()
        .filter(spelling -> spelling.name.equals(app))
        .toList();
  }

  private List<Integer> find(Patient patient, Target target) {
    return patient.find(target, find(target.getApp()));
  }

  private App findOrAdd(String app) {
    List<App> found = find(app);
    return found.isEmpty() ? epochs.apps().add(app, 0) : found.getFirst();
  }

  private int findOrAdd(Patient patient, Target target) {
    List<Integer> places = find(patient, target);
    if (!places.isEmpty()) {
      return places.getFirst();
    }
    int app = findOrAdd(target.getApp()).number;
    int number = epochs.head().getGrantCount();
    epochs.head().setGrantCount(number + 1);
    return patient.add(app, target.getScope(), number, patient.revokes());
  }
}
