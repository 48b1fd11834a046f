package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Set;

/**
 * What a receipt's request did to a hold. A plain revoke has none.
 *
 * @param covered for a hold or a lift, how many live grants its target covered; otherwise 0
 * @param closes the id of the hold that it closed, or 0
 * @param reason empty if none was given
 */
@Json
public record HoldStep(
    Action action,
    int covered,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long closes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String reason) {
  /** The case of a hold that stands for a withdrawal, and will most likely become its revoke. */
  public static final String OF_A_WITHDRAWAL = "(withdrawn)";

  public static final String OF_A_DOUBT = "(in doubt)";
  public static final String OF_AN_UNCONFIRMED_GRANT = "(unconfirmed)";

  /** The cases that are kept for the holds of connectors, each on one grant. */
  public static final Set<String> OF_CONNECTORS =
      Set.of(OF_A_WITHDRAWAL, OF_A_DOUBT, OF_AN_UNCONFIRMED_GRANT);

  /** Each has its own kind of leaf, so that no proof of one holds for another. */
  public enum Action {
    /** It stopped access, and ended no grant. The receipt's id is the hold's. */
    @JsonProperty("hold")
    HOLD('H'),
    /** It closed a hold or a bar, and stopped nothing. */
    @JsonProperty("lift")
    LIFT('L'),
    /** It turned a hold into a revoke. */
    @JsonProperty("revoke")
    REVOKE('R'),
    /** It revoked an app, and opened a hold that keeps it from new grants. */
    @JsonProperty("revoke_and_bar")
    REVOKE_AND_BAR('B');

    private final char code;

    Action(char code) {
      this.code = code;
    }

    /** The letter that stands for it in leaves and stored records. */
    public char code() {
      return code;
    }

    public static Action ofCode(long code) {
      for (Action action : values()) {
        if (action.code == code) {
          return action;
        }
      }
      throw new IllegalArgumentException("no action has the code " + code);
    }

    public boolean revokes() {
      return this == REVOKE || this == REVOKE_AND_BAR;
    }
  }

  public HoldStep {
    requireNonNull(action, "action is missing");
    reason = requireNonNullElse(reason, "");
  }
}
