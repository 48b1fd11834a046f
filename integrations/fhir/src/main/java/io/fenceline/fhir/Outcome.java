package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Hears what some Consents change, or would. Several threads may call it at once. */
public interface Outcome {
  /** Why something was not done. */
  enum Kind {
    /** It cannot be done as the Consent says. */
    REFUSED,
    /** It takes away a grant that was made by other means, and perhaps later. That stays live. */
    DISPUTED,
    /**
     * The log turns a grant down, at one of its limits or under a hold. Only the latter names it.
     */
    FAILED,
    /** The Consent is applied, but a live grant suggests that it may not do what was meant. */
    DOUBTFUL,
    /** A later version gives a withdrawn grant again, with a date from before the withdrawal. */
    REVIVED,
    /** The log knows a later version. */
    SUPERSEDED;

    boolean leavesAccessLive() {
      return this == DISPUTED || this == DOUBTFUL;
    }

    /** Whether this is in order in a server's history, though not in a new write. */
    public boolean isUsualInAHistory() {
      return this == REVIVED || this == SUPERSEDED;
    }
  }

  /**
   * Something that needs a person's attention.
   *
   * @param grant the permit that is not granted, if it is about one
   * @param why quotes no identifier
   */
  record Unmet(String place, Kind kind, @Nullable Target grant, String why) {}

  /**
   * A grant that is held in place of a guess.
   *
   * @param why quotes no identifier
   * @param withdrawn whether it waits for a replacement or a whole export, and not for a person
   */
  record Held(String place, Target grant, String why, boolean withdrawn) {}

  /** The ids of some revokes' receipts, and how many live grants they ended. */
  record Receipts(long first, long last, long ended) {}

  default void held(Held held) {}

  /** The log has accepted a hold, whose receipt has this id. */
  default void holdAccepted(long id) {}

  /** A grant is made, or its end moves later. */
  default void granted() {}

  /** A live grant's end moves earlier. */
  default void shortened(Target grant, @Nullable Instant ends) {}

  /** A grant, or all of a patient's to one app or to any, is revoked. */
  default void revoked(Target target, int liveGrants) {}

  /** The log has accepted some of those revokes. */
  default void accepted(Receipts receipts) {}

  default void unmet(Unmet unmet) {}

  /** All has been sent and said. If this throws, the next run says again what this one has. */
  default void finished() {}
}
