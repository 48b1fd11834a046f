package io.fenceline.cli.bulk;

import io.fenceline.base.PatientIds;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Target;
import java.util.Optional;

/** Points out live grants under the other form of a patient's id: see {@link PatientIds}. */
public final class OtherSpelling {
  private OtherSpelling() {}

  /** The same target with its patient written the other way, if it has one. */
  public static Optional<Target> of(Target target) {
    return PatientIds.otherSpelling(target.patient())
        .map(id -> new Target(id, target.app(), target.scope()));
  }

  public static String warning(Target other, long liveGrants) {
    return "patient '%s' has %s that this does not cover; if that is the same person, name that id too"
        .formatted(Printable.of(other.patient()), BulkSummary.liveGrants(liveGrants));
  }
}
