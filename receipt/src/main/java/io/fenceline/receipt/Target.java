package io.fenceline.receipt;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a revoke names. A grant has all three parts. Without a scope, it is every grant of a
 * patient, to an app, or of a patient to an app. A part that is absent is empty here, and left out
 * of the JSON. Null is refused, so that a value which a caller failed to fill in widens no revoke.
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Target(String patient, String app, String scope) {
  public Target {
    Objects.requireNonNull(patient, "the patient is null");
    Objects.requireNonNull(app, "the app is null");
    Objects.requireNonNull(scope, "the scope is null");
  }

  @JsonCreator
  static Target fromJson(
      @JsonProperty("patient") @Nullable String patient,
      @JsonProperty("app") @Nullable String app,
      @JsonProperty("scope") @Nullable String scope) {
    return new Target(
        Objects.requireNonNullElse(patient, ""),
        Objects.requireNonNullElse(app, ""),
        Objects.requireNonNullElse(scope, ""));
  }
}
