package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/**
 * A patient's record before and after some versions are added.
 *
 * @param given those versions, oldest first
 * @param restamped those of them that were {@linkplain PatientRecord#restamped left out}
 */
record Change(
    String patient,
    PatientRecord before,
    PatientRecord after,
    List<Given> given,
    Set<Consent> restamped) {

  /** The time of the first version that no longer gave the grant, among those at hand. */
  Instant withdrawnAt(Consent consent, Target grant) {
    Consent known = before.consents().get(consent.id());
    Version gave = known != null && known.permit(grant).isPresent() ? known.version() : null;
    boolean named = known != null && (gave != null || known.withdrawn().contains(grant));
    Version first = null;
    for (Consent version : versionsOf(consent)) {
      if (gave != null && gave.follows(version.version())) {
        continue;
      }
      if (version.permit(grant).isPresent()) {
        named = true;
        first = null;
      } else if (first == null && (named || version.withdrawn().contains(grant))) {
        first = version.version();
      }
    }
    return (first == null ? consent.version() : first).changedAt();
  }

  /** Whether a version withdraws the grant under a later {@code dateTime} than was known. */
  boolean withdrawsAnew(Consent consent, Target grant) {
    Consent known = before.consents().get(consent.id());
    return known != null
        && versionsOf(consent).stream()
            .filter(version -> version.withdrawn().contains(grant))
            .filter(version -> version.version().follows(known.version()))
            .anyMatch(version -> version.decided().first().isAfter(known.decided().last()));
  }

  /** Whether the grant was disputed, and the Consent has gained no time that it lacked then. */
  boolean keepsDispute(Consent consent, Target grant) {
    Consent known = before.consents().get(consent.id());
    return known != null
        && (known.version().updated() != null || known.version().equals(consent.version()))
        && before.claims().stream()
            .anyMatch(claim ->
                claim.target().equals(grant) && claim.hold() == PatientRecord.Hold.DISPUTED);
  }

  private List<Consent> versionsOf(Consent consent) {
    return given.stream()
        .map(Given::consent)
        .filter(version -> version.id().equals(consent.id()) && !restamped.contains(version))
        .toList();
  }
}
