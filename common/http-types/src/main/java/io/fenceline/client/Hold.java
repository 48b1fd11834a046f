package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.Time;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An open hold.
 *
 * @param id that of the receipt which opened it
 * @param bar a revoke opened it, to keep an app from new grants
 * @param needsAdmin a token with the role admin placed it, so only such a token can close it
 */
public record Hold(
    long id,
    Target target,
    @JsonProperty("case") String caseReference,
    String reason,
    String requester,
    @Time Instant placed,
    boolean bar,
    boolean needsAdmin) {
  /**
   * The case of a connector's hold on one grant that may have to end. If that grant has ended, the
   * hold does not keep it from being given again.
   */
  public static final String IN_DOUBT = HoldStep.OF_A_DOUBT;

  /** The same for a grant that may rest on no consent. Granting it again lifts the hold. */
  public static final String UNCONFIRMED = HoldStep.OF_AN_UNCONFIRMED_GRANT;

  /**
   * The same for a grant that is withdrawn, unless a replacement turns up. Lookups give no ticket
   * for it. The hold becomes a revoke when anyone asks for the grant anew.
   */
  public static final String WITHDRAWN = HoldStep.OF_A_WITHDRAWAL;

  /** The cases whose holds a request to grant can close, by naming them. */
  public static final Set<String> OF_CONNECTORS = HoldStep.OF_CONNECTORS;

  /**
   * How a hold or a bar was closed.
   *
   * @param by the receipt of the lift or the revoke that closed it
   */
  public record Closed(long hold, long by, boolean revoked) {}

  /**
   * Open holds in order of id. A page may be short, or even empty, and not be the last.
   *
   * @param next what to list after for the next page; null on the last
   * @param recovery an unfinished recovery's hold, unless the list is of another case or of one
   *     patient. It is apart from the others, since only {@code fenceline recover} closes it.
   */
  public record Page(List<Hold> holds, @Nullable Long next, @Nullable Hold recovery) {}
}
