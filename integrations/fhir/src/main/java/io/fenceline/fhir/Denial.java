package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.util.List;
import java.util.Set;

/**
 * Forbids access to a patient's records.
 *
 * @param app empty for every app
 * @param type a resource type, or empty for all
 * @param except what the same Consent permits all the same
 */
record Denial(String app, String type, List<Target> except) {
  /** Whether the grant may give some of what this forbids. */
  boolean touches(Target grant) {
    return isFor(grant) && (type.isEmpty() || SmartScopes.mayInclude(grant.scope(), type));
  }

  /** Whether the grant gives nothing else. */
  boolean covers(Target grant) {
    return isFor(grant) && (type.isEmpty() || SmartScopes.isOnly(grant.scope(), type));
  }

  /** Whether it forbids all that the other does. */
  boolean implies(Denial other) {
    return (app.isEmpty() || app.equals(other.app))
        && (type.isEmpty() || type.equals(other.type))
        && other.except.containsAll(except);
  }

  Denial notExcepting(Set<Target> over) {
    return new Denial(app, type, except.stream().filter(one -> !over.contains(one)).toList());
  }

  private boolean isFor(Target grant) {
    String granted = References.versionless(grant.app());
    List<String> permitted =
        except.stream().filter(one -> one.app().equals(granted)).map(Target::scope).toList();
    return (app.isEmpty() || app.equals(granted))
        && !SmartScopes.isWithin(grant.scope(), permitted);
  }
}
