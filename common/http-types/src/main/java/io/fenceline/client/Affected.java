package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fenceline.receipt.AffectedGrant;
import io.fenceline.receipt.ListStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a page of the grants that an app has now, or that a receipt or a case ended or stopped.
 * Exactly one of the three is named.
 *
 * @param after the {@link Page#next} of the page before
 * @param limit a page ends with the patient at which it has so many grants
 */
public record Affected(
    @Nullable String app,
    @Nullable Long receipt,
    @JsonProperty("case") @Nullable String caseReference,
    @Nullable String after,
    @Nullable Integer limit) {
  /**
   * A page may be short, or even empty, and still not be the last.
   *
   * @param total what the whole list should come to. It is not known for a case until the end.
   * @param exact on the last page of a receipt or a case: see {@link ListStatement#isExact}
   * @param proof on that page too: a majority's statement of the whole list
   */
  public record Page(
      List<AffectedGrant> grants,
      @Nullable String next,
      @Nullable Long total,
      @Nullable Boolean exact,
      ListStatement.@Nullable Signed proof) {}

  public static Affected ofApp(String app) {
    return new Affected(app, null, null, null, null);
  }

  /** Of a revoke, or of a hold that has not been lifted. */
  public static Affected ofReceipt(long id) {
    return new Affected(null, id, null, null, null);
  }

  public static Affected ofCase(String reference) {
    return new Affected(null, null, reference, null, null);
  }

  public Affected withAfter(@Nullable String cursor) {
    return new Affected(app, receipt, caseReference, cursor, limit);
  }

  public Affected withLimit(int grants) {
    return new Affected(app, receipt, caseReference, after, grants);
  }
}
