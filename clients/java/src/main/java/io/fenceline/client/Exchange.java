package io.fenceline.client;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request, which is safe to send again and to any node.
 *
 * @param weight how much of a node's window it takes until its reply begins; 0 if that is meant to
 *     be slow
 * @param line the words that stand for it on a call stream, if it can go on one
 */
record Exchange(
    HttpMethod method,
    String uri,
    Map<String, String> headers,
    Buffer body,
    int weight,
    @Nullable String line) {
  static final String WAIT = "wait=10s";

  /** A line weighs one for each so many bytes at least, so that a window bounds those too. */
  private static final int BYTES_PER_WEIGHT = 1 << 10;

  private static final Map<String, String> JSON_BODY = Map.of("content-type", "application/json");

  /** So many members of a group cost a node about as much as one call by itself. */
  private static final int MEMBERS_PER_WEIGHT = 4;

  static int weightOfGroup(int members) {
    return 1 + (members - 1) / MEMBERS_PER_WEIGHT;
  }

  /** A further query parameter, unless its value is empty. */
  static String parameter(String name, String value) {
    return value.isEmpty() ? "" : "&" + name + "=" + FencelineClient.segment(value);
  }

  static Exchange get(String uri) {
    return of(HttpMethod.GET, uri);
  }

  static Exchange waiting(String uri) {
    return new Exchange(HttpMethod.GET, uri, Map.of(), Buffer.buffer(0), 0, null);
  }

  static Exchange receiptWait(long id) {
    return waiting("/v1/receipts/" + id + "?" + WAIT);
  }

  static Exchange receiptsWait(List<Long> ids) {
    return post("/v1/calls", Bodies.ids(ids)).asLine(ApiProtocol.CALL_RECEIPTS, 0);
  }

  static Exchange of(HttpMethod method, String uri) {
    return new Exchange(method, uri, Map.of(), Buffer.buffer(0), 1, null);
  }

  static Exchange post(String uri, byte[] json) {
    return new Exchange(HttpMethod.POST, uri, JSON_BODY, Buffer.buffer(json), 1, null);
  }

  static Exchange slowPost(String uri, byte[] json) {
    return new Exchange(HttpMethod.POST, uri, JSON_BODY, Buffer.buffer(json), 0, null);
  }

  static Exchange put(String uri, byte[] json) {
    return new Exchange(HttpMethod.PUT, uri, JSON_BODY, Buffer.buffer(json), 1, null);
  }

  /** Asks for the acceptance and the completion as two lines of one reply. */
  static Exchange revoke(String uri, byte[] json, String idempotencyKey) {
    Map<String, String> headers =
        Map.of(
            "content-type",
            "application/json",
            "accept",
            ApiProtocol.JSON_LINES,
            ApiProtocol.IDEMPOTENCY_KEY,
            idempotencyKey);
    return new Exchange(HttpMethod.POST, uri, headers, Buffer.buffer(json), 1, null);
  }

  /** The same with a new key, so that a copy which arrives late cannot undo a later call. */
  Exchange once() {
    return withKey(UUID.randomUUID().toString());
  }

  Exchange withKey(String idempotencyKey) {
    if (!ApiProtocol.isIdempotencyKey(idempotencyKey)) {
      throw new IllegalArgumentException(ApiProtocol.IDEMPOTENCY_KEY_RULE);
    }
    Map<String, String> keyed = new HashMap<>(headers);
    keyed.put(ApiProtocol.IDEMPOTENCY_KEY, idempotencyKey);
    return new Exchange(method, uri, keyed, body, weight, null);
  }

  /** The same, as a line of a call stream. A body that is too large goes alone, to be refused. */
  Exchange asLine(String words) {
    return asLine(words, weight);
  }

  /** As {@link #once}, for a grant that goes as a line to any node that takes it. */
  Exchange asGrantOnce() {
    String key = UUID.randomUUID().toString();
    return withKey(key).asLine(ApiProtocol.CALL_GRANT_ONCE + " " + key);
  }

  Exchange asLine(String words, int lineWeight) {
    boolean fits = body.length() <= ApiProtocol.MAX_SMALL_BODY_BYTES;
    int weighed = Math.max(lineWeight, body.length() / BYTES_PER_WEIGHT);
    return fits ? new Exchange(method, uri, headers, body, weighed, words) : this;
  }
}
