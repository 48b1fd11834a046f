package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * One row of a list of the affected. Its names are in their canonical form.
 *
 * @param receipt the revoke that ended it or the hold that stopped it; 0 in the preview of an app
 * @param perhaps the receipt covered it at a time of which the log does not know whether it was
 *     live
 */
@Json
public record AffectedGrant(
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long receipt,
    String patient,
    String app,
    String scope,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean perhaps) {
  public AffectedGrant {
    requireNonNull(patient, "patient is missing");
    requireNonNull(app, "app is missing");
    requireNonNull(scope, "scope is missing");
  }
}
