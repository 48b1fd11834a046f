package io.fenceline.fhir;

import io.fenceline.fhir.Consent.Permit;
import io.fenceline.fhir.PatientRecord.Claim;
import io.fenceline.fhir.PatientRecord.Hold;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction that may or may not commit says of one patient.
 *
 * @param database the only one that can tell what became of it
 * @param takes the live grants that it ends, shortens or disputes, each with the claim that its
 *     commit brings
 */
record OpenWrite(String database, List<Consent> versions, List<Claim> takes) {
  /** A transaction's entry in the {@link Outbox} of one database. */
  record Name(String id, String database) {}

  /** Null if it takes nothing away, whatever else commits meanwhile. */
  static @Nullable OpenWrite of(Name name, Plan ifCommitted) {
    Change change = ifCommitted.change;
    Holdings held = ifCommitted.held;
    List<Consent> versions =
        change.given().stream()
            .map(Given::consent)
            .filter(one -> !one.version().isOnlyStored())
            .toList();
    boolean acts =
        !ifCommitted.revokes.isEmpty()
            || !ifCommitted.earlierEnds.isEmpty()
            || held.hasOpenClaims();
    List<Claim> takes =
        (acts ? held.liveGrants() : List.<Target>of())
            .stream()
                .filter(grant -> ifCommitted.takesFrom(grant) || ifCommitted.disputesAnew(grant))
                .map(grant ->
                    Claim.none(grant)
                        .in(
                            held.state(grant).epoch(),
                            held.isClaimed(grant) || held.isOpen(grant)
                                ? held.claim(grant).hold()
                                : Hold.SHARED))
                .toList();
    OpenWrite write = new OpenWrite(name.database, versions, takes);
    boolean restricts =
        versions.stream().anyMatch(one -> !one.denials().isEmpty())
            || change.before().consents().values().stream()
                .anyMatch(known ->
                    known.permits().stream().anyMatch(permit -> write.weakens(known, permit)));
    return restricts || !takes.isEmpty() ? write : null;
  }

  /** Whether that is another Consent, which was decided after all that this write says. */
  boolean precedes(Consent other) {
    Instant decided = other.decided().first();
    return versions.stream()
        .allMatch(one ->
            !one.id().equals(other.id())
                && decided.isAfter(one.decided().last())
                && one.version().updated() != null
                && decided.isAfter(one.version().updated()));
  }

  /** Whether its commit would take from this permit, and give nothing as good in its place. */
  boolean weakens(Consent consent, Permit permit) {
    Target grant = permit.target();
    boolean replaces =
        versions.stream()
            .filter(one -> !one.provisional())
            .flatMap(one -> one.permit(grant).stream())
            .anyMatch(own -> !own.endsBefore(permit.ends()));
    return !replaces
        && versions.stream()
            .anyMatch(one ->
                one.id().equals(consent.id())
                    || (!consent.decided().first().isAfter(one.decided().last())
                        && one.denies(grant)));
  }
}
