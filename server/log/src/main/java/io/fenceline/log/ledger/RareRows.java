package io.fenceline.log.ledger;

import io.fenceline.base.PatientIds;
import io.fenceline.protocol.pb.Hold;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Reads the rows that only some requests need, and throws them away. The core's thread then finds
 * them in the kernel's cache, and so waits for no disk. Unlike {@link ReadAhead}, this needs no
 * rule for rows that change meanwhile. Any thread may call.
 */
record RareRows(Rows rows, Apps apps, RequestCosts costs) {
  /** Those that no patient's row leads to. */
  void touch(Request request) {
    switch (request.getKindCase()) {
      case READ_CONSENTS -> ConsentRecords.touch(rows, request.getReadConsents());
      case WRITE_CONSENTS -> ConsentRecords.touch(rows, request.getWriteConsents());
      case LIFT -> touchHolds(request.getLift().getHoldsList());
      case LIST_RECOVERED -> Confirmations.touch(rows, request.getListRecovered());
      case LIST_HOLDS -> {
        Patient patient = new Patient(request.getListHolds().getPatient());
        patient.read(rows);
        patient.holdIds().forEach(id -> OpenHolds.touch(rows, id));
        if (patient.name().isEmpty()) {
          OpenHolds.touch(rows, request.getListHolds());
        }
      }
      default -> {}
    }
  }

  /**
   * Those beside the row of a target's patient.
   *
   * @param revokedEarly whether it is to be revoked, and is not one known grant
   */
  void touch(Target target, Patient patient, boolean revokedEarly) {
    if (patient.hasEarlyRevokes() || (revokedEarly && !target.getScope().isEmpty())) {
      EarlyRevokes.touch(rows, target);
      EarlyRevokes.touch(rows, target.toBuilder().clearScope().build());
    }
    PatientIds.otherSpelling(patient.name())
        .filter(rows.spellings()::mayHaveRow)
        .ifPresent(other -> rows.get(Rows.key(Rows.PATIENT, other)));
  }

  /** The revokes of an app that has no number. */
  void touchApp(String name) {
    if (!name.isEmpty() && apps.named(name).isEmpty()) {
      EarlyRevokes.touch(rows, Target.newBuilder().setApp(name).build());
    }
  }

  /** Each patient is read once, however many of the holds are hers. */
  private void touchHolds(List<Long> ids) {
    ids.parallelStream()
        .map(id -> OpenHolds.touch(rows, id))
        .filter(Objects::nonNull)
        .map(Hold::getTarget)
        .collect(Collectors.groupingBy(Target::getPatient))
        .values()
        .parallelStream()
        .forEach(this::touchOfOnePatient);
  }

  private void touchOfOnePatient(List<Target> targets) {
    Patient patient = new Patient(targets.getFirst().getPatient());
    patient.read(rows);
    targets.forEach(target -> touch(target, patient, true));
    var _ = costs.of(RevokeRequests.revoking(targets), Map.of());
  }
}
