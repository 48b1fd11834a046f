package io.fenceline.export;

import com.fasterxml.jackson.core.io.JsonStringEncoder;

/** The body of an error response, in the form of RFC 9457. */
record Problem(int status, String type, String detail) {
  String toJson() {
    return "{\"type\":\"urn:fenceline:problem:%s\",\"status\":%d,\"detail\":\"%s\"}"
        .formatted(quote(type), status, quote(detail));
  }

  private static String quote(String text) {
    return new String(JsonStringEncoder.getInstance().quoteAsString(text));
  }
}
