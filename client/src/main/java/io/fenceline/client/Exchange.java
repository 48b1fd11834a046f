package io.fenceline.client;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import java.util.Map;

/**
 * One HTTP request, which is safe to send again and to any node.
 *
 * @param waits the node is meant to be slow to begin its reply
 */
record Exchange(
    HttpMethod method, String uri, Map<String, String> headers, Buffer body, boolean waits) {
  private static final Map<String, String> JSON_BODY = Map.of("content-type", "application/json");

  static Exchange get(String uri) {
    return of(HttpMethod.GET, uri);
  }

  static Exchange waiting(String uri) {
    return new Exchange(HttpMethod.GET, uri, Map.of(), Buffer.buffer(0), true);
  }

  static Exchange of(HttpMethod method, String uri) {
    return new Exchange(method, uri, Map.of(), Buffer.buffer(0), false);
  }

  static Exchange post(String uri, byte[] json) {
    return new Exchange(HttpMethod.POST, uri, JSON_BODY, Buffer.buffer(json), false);
  }

  static Exchange put(String uri, byte[] json) {
    return new Exchange(HttpMethod.PUT, uri, JSON_BODY, Buffer.buffer(json), false);
  }

  /** Asks for the acceptance and the completion as two lines of one reply. */
  static Exchange revoke(String uri, byte[] json, String idempotencyKey) {
    Map<String, String> headers =
        Map.of(
            "content-type",
            "application/json",
            "accept",
            Wire.JSON_LINES,
            Wire.IDEMPOTENCY_KEY,
            idempotencyKey);
    return new Exchange(HttpMethod.POST, uri, headers, Buffer.buffer(json), false);
  }
}
