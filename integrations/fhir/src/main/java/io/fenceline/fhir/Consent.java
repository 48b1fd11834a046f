package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one R4 Consent resource says, in grants and revokes. A {@link ConsentReader} makes it.
 *
 * @param dated its {@code dateTime}
 * @param permits the grants that it gives now
 * @param withdrawn the grants that it once gave, or would have given
 */
public record Consent(
    String patient,
    Span dated,
    List<Permit> permits,
    List<Target> withdrawn,
    List<Denial> denials) {
  /** One that has no bearing on access to records. */
  public static final Consent NONE = new Consent("", Span.ALWAYS, List.of(), List.of(), List.of());

  /** A grant, and its end if it has one. */
  public record Permit(Target target, @Nullable Instant ends) {}

  /**
   * Forbids access to the patient's records.
   *
   * @param app empty for every app
   * @param type a resource type, or empty for all
   */
  public record Denial(String app, String type) {
    /** Whether the grant may give some of what this forbids. */
    boolean touches(Target grant) {
      return isFor(grant) && (type.isEmpty() || SmartScopes.mayInclude(grant.scope(), type));
    }

    /** Whether the grant gives nothing else. */
    boolean covers(Target grant) {
      return isFor(grant) && (type.isEmpty() || SmartScopes.isOnly(grant.scope(), type));
    }

    private boolean isFor(Target grant) {
      return app.isEmpty() || app.equals(grant.app());
    }
  }

  /** What is left of this version once a later one replaces it: the grants that it takes back. */
  Consent replacedBy(Consent next) {
    List<Target> kept = next.permits.stream().map(Permit::target).toList();
    List<Target> lost =
        permits.stream().map(Permit::target).filter(target -> !kept.contains(target)).toList();
    return new Consent(patient, dated, List.of(), lost, List.of());
  }

  /** Leaves out the withdrawals and denials that an earlier version had made already. */
  Consent since(Consent earlier) {
    boolean same = patient.equals(earlier.patient) && dated.equals(earlier.dated);
    return new Consent(
        patient,
        dated,
        permits,
        withdrawn.stream().filter(target -> !earlier.withdrawn.contains(target)).toList(),
        denials.stream().filter(denial -> !same || !earlier.denials.contains(denial)).toList());
  }
}
