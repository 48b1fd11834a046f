package io.fenceline.log.ledger;

import com.google.protobuf.ByteString;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Target;
import io.fenceline.protocol.pb.Tidy;
import io.fenceline.protocol.pb.TidyPatient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A slow walk over the patients, which frees the numbers of ended grants and packs the rows of
 * earlier releases. No revoke does either, since it writes no row, and may end millions of grants.
 *
 * <p>The leader reads rows on another thread, and names in an entry what is to be done. Every node
 * checks that again as it applies the entry, so it does no harm if the rows were out of date.
 */
public final class Tidying {
  /** The most grants that one entry goes through, but for its last patient's. */
  private static final int ENTRY_LOAD = 4_000;

  private static final int ROWS_AT_ONCE = 256;
  private static final int READ_BYTES = 512 << 10;
  private static final byte[] FIRST_KEY = {Rows.PATIENT};

  /** Patients in the order of their keys, and where the walk goes on after them. */
  public static final class Stretch {
    private final List<Patient> patients = new ArrayList<>();
    private ByteString nextKey = ByteString.EMPTY;

    private Stretch() {}
  }

  private final Rows rows;
  private final Epochs epochs;
  private final HeadRow.Builder head;
  private final GrantNumbers numbers;
  private final EndDates ends;
  private final Executor readers;
  private final int idleNumbers;
  private long releases;

  Tidying(
      Rows rows,
      Epochs epochs,
      GrantNumbers numbers,
      EndDates ends,
      Executor readers,
      int idleNumbers) {
    this.rows = rows;
    this.epochs = epochs;
    this.head = epochs.head();
    this.numbers = numbers;
    this.ends = ends;
    this.readers = readers;
    this.idleNumbers = idleNumbers;
  }

  /** A walk reads every row, so it waits until a fifth of the numbers could be freed. */
  public boolean isDue() {
    int live = epochs.apps().liveGrants();
    return head.getUnpackedRows() || numbers.inUse() - live > Math.max(idleNumbers, live / 4);
  }

  /** Has another thread read the next patients. */
  public CompletableFuture<Stretch> read() {
    byte[] from = head.getTidyNextKey().isEmpty() ? FIRST_KEY : head.getTidyNextKey().toByteArray();
    return CompletableFuture.supplyAsync(() -> read(from), readers);
  }

  private Stretch read(byte[] first) {
    Stretch stretch = new Stretch();
    byte[] from = first;
    for (int bytes = 0;
        bytes < READ_BYTES && from.length > 0;
        from = stretch.nextKey.toByteArray()) {
      List<Store.Put> found = rows.patientsFrom(from, ROWS_AT_ONCE);
      for (Store.Put row : found) {
        stretch.patients.add(Patient.stored(row));
        bytes += row.key().length + row.value().length;
      }
      stretch.nextKey = found.isEmpty() ? ByteString.EMPTY : keyAfter(found.getLast().key());
    }
    return stretch;
  }

  /** The entry for as many of them as one may name. It must wait until its position is sealed. */
  public Tidy plan(Stretch stretch) {
    Tidy.Builder tidy = Tidy.newBuilder().setNextKey(stretch.nextKey);
    tidy.setSeenPosition(head.getPosition());
    int load = 0;
    for (Patient patient : stretch.patients) {
      TidyPatient.Builder item = TidyPatient.newBuilder().setName(patient.name());
      for (int place = 0; place < patient.size(); place++) {
        if (numbers.canRelease(patient.get(place))) {
          item.addPlaces(place).addEpochs(epochs.of(patient.get(place)));
        }
      }
      if (item.getPlacesCount() > 0 || patient.isUnpacked()) {
        tidy.addPatients(item);
        load += 1 + patient.load();
      }
      if (load >= ENTRY_LOAD) {
        return tidy.setNextKey(keyAfter(patient.key())).build();
      }
    }
    return tidy.build();
  }

  /**
   * Until the revoke that ended a grant is sealed, an effect may be open under its ticket. Another
   * revoke of that grant must then wait for the effect too, which it does by raising the same cell.
   */
  void apply(Tidy tidy, ReadAhead ahead, long firstOpen) {
    boolean sealed = tidy.getSeenPosition() < firstOpen;
    Patients patients = new Patients(rows, targets(tidy), ahead, Patient::read);
    List<GrantRow> freed = new ArrayList<>();
    for (int i = 0; i < tidy.getPatientsCount(); i++) {
      if (sealed) {
        release(patients.of(i), tidy.getPatients(i), freed);
      }
      if (patients.of(i).isUnpacked()) {
        pack(patients.of(i));
      }
    }
    patients.write();
    numbers.free(freed);
    releases += freed.size();
    head.setTidyNextKey(tidy.getNextKey());
    if (tidy.getNextKey().isEmpty()) {
      head.clearUnpackedRows();
    }
  }

  /** Rises whenever a grant gives up its number. It is not stored. */
  long releases() {
    return releases;
  }

  static List<Target> targets(Tidy tidy) {
    return tidy.getPatientsList().stream()
        .map(each -> Target.newBuilder().setPatient(each.getName()).build())
        .toList();
  }

  private void release(Patient patient, TidyPatient item, List<GrantRow> freed) {
    for (int i = 0; i < item.getPlacesCount(); i++) {
      GrantRow grant = patient.get(item.getPlaces(i));
      if (numbers.canRelease(grant) && epochs.of(grant) == item.getEpochs(i)) {
        patient.replace(item.getPlaces(i), numbers.released(grant));
        freed.add(grant);
      }
    }
  }

  private void pack(Patient patient) {
    patient.markChanged();
    for (int place = 0; place < patient.size(); place++) {
      GrantRow grant = patient.get(place);
      String app = epochs.apps().get(grant.getApp()).name;
      Target target =
          Target.newBuilder()
              .setPatient(patient.name())
              .setApp(app)
              .setScope(grant.getScope())
              .build();
      if (grant.getEndsMicros() != 0
          && epochs.isLive(grant)
          && epochs.find(patient, target).equals(List.of(place))) {
        ends.store(patient, grant, target);
      }
    }
  }

  private static ByteString keyAfter(byte[] key) {
    return ByteString.copyFrom(Arrays.copyOf(key, key.length + 1));
  }
}
