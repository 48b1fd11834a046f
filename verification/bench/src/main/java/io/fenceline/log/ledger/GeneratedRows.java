package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.PatientRow;
import io.fenceline.protocol.pb.Target;
import java.util.List;
import java.util.function.IntPredicate;

/** Lets the size benchmark make rows with the ledger's own code. It is no part of the product. */
public final class GeneratedRows {
  private static final int REVOKES_PER_ENTRY = 10;

  private GeneratedRows() {}

  public static Store.Put patient(String name, List<GrantRow> grants) {
    return new Store.Put(
        Rows.key(Rows.PATIENT, name), PackedRows.patient(PatientRow.newBuilder(), grants));
  }

  public static Store.Put end(String patient, GrantRow grant) {
    Ending ending =
        Ending.newBuilder()
            .setTarget(Target.newBuilder().setPatient(patient).setScope(grant.getScope()))
            .setRow(grant.toBuilder().clearScope())
            .build();
    return new Store.Put(
        End.place(grant.getEndsMicros(), grant.getNumber()).key(), PackedRows.ending(ending));
  }

  /**
   * Brings a ledger's counts and cells into line with such rows.
   *
   * @param lately further numbers to revoke, in small entries whose changes a start must read
   */
  public static void account(
      Store store, int numbers, int[] liveByApp, IntPredicate revoked, int[] lately) {
    HeadRow.Builder head = HeadRow.newBuilder();
    Rows rows = new Rows(store, head);
    rows.scan(Rows.HEAD, HeadRow.parser(), head::mergeFrom);
    TicketMaker stamps = new TicketMaker(head);
    StoredCells cells = new StoredCells(rows, head, stamps);
    head.setGrantCount(numbers);
    cells.raiseAll(numbers, (number, cell) -> revoked.test(number) ? 1 : cell, rows::commit);
    for (int i = 0; i < lately.length; i++) {
      cells.raise(lately[i]);
      if (i % REVOKES_PER_ENTRY == 0) {
        cells.write();
        rows.commit();
      }
    }
    cells.write();
    Apps apps = new Apps(rows, stamps);
    for (int app = 0; app < liveByApp.length; app++) {
      apps.addLiveGrants(apps.get(app), liveByApp[app]);
    }
    apps.write();
    rows.put(new byte[] {Rows.HEAD}, head.build());
    rows.commit();
  }
}
