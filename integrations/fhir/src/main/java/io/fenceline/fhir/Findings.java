package io.fenceline.fhir;

import io.fenceline.fhir.Outcome.Unmet;
import io.fenceline.receipt.Target;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one patient's plan has to say. Only the Consents of this run have a place to be named by.
 */
final class Findings {
  final Set<Unmet> unmet = new LinkedHashSet<>();

  /** The ids for which the plan says or does what only their first loading shows. */
  final Set<String> onlyOnce = new HashSet<>();

  private final Map<String, Given> newest = new HashMap<>();

  Findings(Change change) {
    change.given().forEach(given -> newest.put(given.consent().id(), given));
  }

  boolean isOfThisRun(Consent consent) {
    return newest.containsKey(consent.id());
  }

  String placeOf(Consent consent, String otherwise) {
    Given given = newest.get(consent.id());
    return given == null ? otherwise : given.place();
  }

  void report(Consent consent, Outcome.Kind kind, @Nullable Target grant, String why) {
    Given given = newest.get(consent.id());
    if (given != null) {
      report(given, kind, grant, why);
    }
  }

  void report(Given given, Outcome.Kind kind, @Nullable Target grant, String why) {
    unmet.add(new Unmet(given.place(), kind, grant, why));
  }

  /** A doubt that the next run would not have, and must have if this one does not finish. */
  void doubtOnce(Consent consent, String why) {
    if (isOfThisRun(consent)) {
      onlyOnce.add(consent.id());
      report(consent, Outcome.Kind.DOUBTFUL, null, why);
    }
  }
}
