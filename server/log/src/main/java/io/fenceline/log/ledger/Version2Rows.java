package io.fenceline.log.ledger;

import io.fenceline.base.Texts;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.PatientRow;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Brings rows of version 2 to version 3, in one pass over the patients. It counts each app's live
 * grants, records the large rows, and moves each patient to the canonical form of its name.
 */
final class Version2Rows {
  private Version2Rows() {}

  /** No ticket has a higher stamp. */
  static int highestStamp(Epochs epochs) {
    Apps apps = epochs.apps();
    return IntStream.range(0, epochs.head().getGrantCount())
            .map(epochs.cells()::get)
            .max()
            .orElse(0)
        + IntStream.range(0, apps.count()).map(apps::revokes).max().orElse(0);
  }

  static void upgrade(Rows rows, Epochs epochs, RequestCosts costs) {
    Apps apps = epochs.apps();
    Map<String, Patient> moved = new LinkedHashMap<>();
    rows.scanNamed(
        Rows.PATIENT,
        PatientRow.parser(),
        (name, row) -> {
          int scopeBytes = 0;
          for (GrantRow grant : row.getGrantsList()) {
            apps.addLiveGrants(apps.get(grant.getApp()), epochs.isLive(grant) ? 1 : 0);
            scopeBytes += grant.getScopeBytes().size();
          }
          String canonical = Texts.canonical(name);
          if (canonical.equals(name)) {
            costs.record(name, RequestCosts.of(row.getGrantsCount(), scopeBytes));
          } else {
            moved.computeIfAbsent(canonical, _ -> read(rows, canonical)).absorb(row);
            rows.delete(Rows.key(Rows.PATIENT, name));
          }
        });
    for (Patient patient : moved.values()) {
      costs.record(patient);
      rows.add(patient.row(false));
    }
  }

  private static Patient read(Rows rows, String name) {
    Patient patient = new Patient(name);
    patient.read(rows);
    return patient;
  }
}
