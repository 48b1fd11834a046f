package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.ConsentRow;
import io.fenceline.protocol.pb.ConsentRows;
import io.fenceline.protocol.pb.HeadRow;
import java.util.ArrayList;
import java.util.List;

/**
 * What readers of FHIR Consents remember between runs, as values with compare-and-set. They are
 * kept here so that every file and every server is weighed against the same versions.
 */
record ConsentRecords(Rows rows, HeadRow.Builder head) {
  List<ConsentRow> read(ConsentRows request) {
    List<ConsentRow> found = new ArrayList<>();
    for (ConsentRow asked : request.getRowsList()) {
      ConsentRow row = stored(asked.getKey());
      boolean restored = row.getRevision() > 0 && row.getEpochFloor() != foundings();
      found.add(row.toBuilder().clearEpochFloor().setRestored(restored).build());
    }
    return found;
  }

  static void touch(Rows rows, ConsentRows request) {
    request.getRowsList().forEach(asked -> rows.get(Rows.key(Rows.CONSENT, asked.getKey())));
  }

  /** A write that is sent twice is answered alike both times. */
  List<ConsentRow> write(ConsentRows request) {
    List<ConsentRow> written = new ArrayList<>();
    for (ConsentRow asked : request.getRowsList()) {
      ConsentRow row = stored(asked.getKey());
      ConsentRow next =
          ConsentRow.newBuilder()
              .setRevision(asked.getRevision() + 1)
              .setValue(asked.getValue())
              .setEpochFloor(foundings())
              .build();
      boolean taken = row.getRevision() == asked.getRevision() || row.equals(next);
      if (taken) {
        rows.put(Rows.key(Rows.CONSENT, asked.getKey()), next);
      }
      written.add(ConsentRow.newBuilder().setRevision(taken ? next.getRevision() : 0).build());
    }
    return written;
  }

  /** Rises with each restore and each recovery. */
  private int foundings() {
    return head.getEpochFloor() + head.getRecoveries();
  }

  private ConsentRow stored(String key) {
    byte[] row = rows.get(Rows.key(Rows.CONSENT, key));
    return row == null ? ConsentRow.getDefaultInstance() : Rows.parse(ConsentRow.parser(), row);
  }
}
