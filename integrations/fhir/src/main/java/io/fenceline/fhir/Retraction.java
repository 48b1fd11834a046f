package io.fenceline.fhir;

import io.fenceline.fhir.PatientRecord.Claim;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a write of an earlier release put on a patient's record before its commit, to be taken off
 * if that fails.
 */
record Retraction(String patient, PatientRecord before, PatientRecord written) {

  /** It leaves each Consent as it is of which a later version has come. */
  PatientRecord appliedTo(PatientRecord present) {
    List<String> ids = ids().filter(id -> isAsWritten(present, id)).toList();
    if (ids.isEmpty()) {
      return present;
    }
    Map<String, Consent> provisional = new TreeMap<>(present.provisional());
    ids.forEach(id -> provisional.compute(id, (same, ours) -> before.provisional().get(id)));
    Map<Target, Claim> earlier = before.claimsByTarget();
    List<Claim> claims =
        present.claims().stream()
            .map(claim -> {
              Claim was = earlier.getOrDefault(claim.target(), Claim.none(claim.target()));
              return written.claims().contains(claim) ? claim.in(was.epoch(), was.hold()) : claim;
            })
            .toList();
    return new PatientRecord(
        present.consents(), provisional, claims, present.said(), present.inDoubt());
  }

  /** Whether a later write lies over it, which would bring it back by failing too. */
  boolean isHiddenIn(PatientRecord present) {
    return ids()
        .anyMatch(id -> {
          Consent version = present.provisional().get(id);
          return version != null && !version.equals(before.provisional().get(id));
        });
  }

  private Stream<String> ids() {
    return written.provisional().keySet().stream()
        .filter(id -> !SavedEnds.isOne(id) && !SparedGrants.isOne(id) && !isAsWritten(before, id));
  }

  private boolean isAsWritten(PatientRecord record, String id) {
    Consent version = record.provisional().get(id);
    return version != null && version.equals(written.provisional().get(id));
  }
}
