package io.fenceline.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.Problem;
import io.vertx.core.buffer.Buffer;

/** An HTTP reply, or the last line of a streamed one. */
public record Reply(int status, String contentType, Buffer body) {
  static final String JSON = "application/json";
  public static final String TEXT = "text/plain; charset=utf-8";
  public static final String HTML = "text/html; charset=utf-8";

  public static Reply json(Object value) {
    return json(200, ApiProtocol.encode(value));
  }

  public static Reply json(int status, byte[] json) {
    return new Reply(
        status, JSON, Buffer.buffer(json.length + 1).appendBytes(json).appendString("\n"));
  }

  public static Reply of(String contentType, String text) {
    return new Reply(200, contentType, Buffer.buffer(text.getBytes(UTF_8)));
  }

  public static Reply of(Problem problem) {
    return new Reply(problem.status(), "application/problem+json", json(problem).body());
  }

  /** Whether it is more than its request's own share of memory allows for. */
  boolean isLarge() {
    return body.length() > 1 << 10;
  }

  /** The body, and the library's copy of it. */
  long heldBytes() {
    return 2L * body.length();
  }

  public Reply withStatus(int status) {
    return new Reply(status, contentType, body);
  }
}
