package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonProperty;

/** One of the open holds that cover a grant. */
public record HeldBy(long id, @JsonProperty("case") String caseReference) {
  /** For a person to read. */
  public String describe() {
    return "hold " + id + " of case '" + caseReference + "'";
  }
}
