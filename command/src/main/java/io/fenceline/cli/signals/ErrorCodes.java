package io.fenceline.cli.signals;

import java.util.List;

/**
 * RFC 8935's error codes. The rest of a receiver's words may name a patient, so no log has them.
 */
final class ErrorCodes {
  private static final List<String> KNOWN =
      List.of(
          "invalid_request",
          "invalid_key",
          "invalid_issuer",
          "invalid_audience",
          "authentication_failed",
          "access_denied");

  private ErrorCodes() {}

  static String in(String text) {
    return KNOWN.stream().filter(text::contains).findFirst().orElse("no known error code");
  }
}
