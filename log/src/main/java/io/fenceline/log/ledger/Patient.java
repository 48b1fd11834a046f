package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.PatientRow;
import java.util.ArrayList;
import java.util.List;

/** One patient's row while a request works on it. */
final class Patient {
  private final String name;
  private final List<GrantRow> grants = new ArrayList<>();
  private int revokes;
  private boolean changed;

  Patient(String name) {
    this.name = name;
  }

  void read(Rows rows) {
    byte[] stored = rows.get(key());
    if (stored != null) {
      PatientRow row = Rows.parse(PatientRow.parser(), stored);
      revokes = row.getRevokes();
      grants.addAll(row.getGrantsList());
    }
  }

  boolean changed() {
    return changed;
  }

  Store.Put row() {
    PatientRow row = PatientRow.newBuilder().setRevokes(revokes).addAllGrants(grants).build();
    return new Store.Put(key(), row.toByteArray());
  }

  int revokes() {
    return revokes;
  }

  void countRevoke() {
    revokes++;
    changed = true;
  }

  int size() {
    return grants.size();
  }

  /** The grant's place in this row, or -1. */
  int indexOf(int app, String scope) {
    for (int i = 0; i < grants.size(); i++) {
      if (grants.get(i).getApp() == app && grants.get(i).getScope().equals(scope)) {
        return i;
      }
    }
    return -1;
  }

  GrantRow get(int index) {
    return grants.get(index);
  }

  void set(int index, GrantRow.Builder grant) {
    grants.set(index, grant.build());
    changed = true;
  }

  /** Adds a grant that has not been granted yet, and returns its place. */
  int add(int app, String scope, int number) {
    grants.add(
        GrantRow.newBuilder()
            .setApp(app)
            .setScope(scope)
            .setNumber(number)
            .setBase(revokes)
            .build());
    changed = true;
    return grants.size() - 1;
  }

  private byte[] key() {
    return Rows.key(Rows.PATIENT, name);
  }
}
