package io.fenceline.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * FHIR systems write one patient both as {@code 123} and as {@code Patient/123}. To the log those
 * are two patients, so a revoke of one leaves the other's grants live.
 */
public final class PatientIds {
  private static final String PREFIX = "Patient/";
  private static final Pattern REFERENCE =
      Pattern.compile("(?:.*/)?" + PREFIX + "([\\w.-]+)(?:/_history/[\\w.-]+)?");

  private PatientIds() {}

  /** The id written the other way, if it has one. */
  public static Optional<String> otherSpelling(String patient) {
    Matcher reference = REFERENCE.matcher(patient);
    String other = reference.matches() ? reference.group(1) : PREFIX + patient;
    return patient.isEmpty() || other.getBytes(UTF_8).length > Texts.MAX_BYTES
        ? Optional.empty()
        : Optional.of(other);
  }
}
