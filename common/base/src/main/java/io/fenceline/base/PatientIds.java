package io.fenceline.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;

/**
 * FHIR systems write one patient both as {@code 123} and as {@code Patient/123}. To the log those
 * are two patients, so a revoke of one leaves the other's grants live.
 */
public final class PatientIds {
  public static final String PREFIX = "Patient/";

  private PatientIds() {}

  /** The id written the other way, if it has one. */
  public static Optional<String> otherSpelling(String patient) {
    String other = PREFIX.concat(patient);
    int at = patient.lastIndexOf(PREFIX);
    if (at == 0 || (at > 0 && patient.charAt(at - 1) == '/')) {
      // A reference may begin with its server's URL, and end in a version.
      int version = patient.indexOf("/_history/", at + PREFIX.length());
      other = patient.substring(at + PREFIX.length(), version < 0 ? patient.length() : version);
    }
    return patient.isEmpty() || other.isEmpty() || other.getBytes(UTF_8).length > Texts.MAX_BYTES
        ? Optional.empty()
        : Optional.of(other);
  }
}
