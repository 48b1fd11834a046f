package io.fenceline.receipt;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Where a component stands on one revoke. */
public enum Outcome {
  /** Its own guard has seen the revoke, with no older effect open on the grant. */
  @JsonProperty("acknowledged")
  ACKNOWLEDGED,
  /** It has not answered, but cannot act, for a stated {@link Cause}. */
  @JsonProperty("fenced")
  FENCED,
  @JsonProperty("pending")
  PENDING
}
