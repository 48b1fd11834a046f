package io.fenceline.receipt;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;

/**
 * What a revoke names. A grant has all three parts. Without a scope, it is every grant of a
 * patient, to an app, or of a patient to an app. A part that is absent is empty here, and left out
 * of the JSON.
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Target(String patient, String app, String scope) {
  public Target {
    patient = Objects.requireNonNullElse(patient, "");
    app = Objects.requireNonNullElse(app, "");
    scope = Objects.requireNonNullElse(scope, "");
  }
}
