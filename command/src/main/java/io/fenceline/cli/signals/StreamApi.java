package io.fenceline.cli.signals;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one receiver may ask: a poll (RFC 8936), and the calls of Shared Signals that change no
 * stream. Streams are the admin's, so no receiver can name an address to be called.
 */
final class StreamApi {
  static final String PUSH = "urn:ietf:rfc:8935";
  static final String POLL = "urn:ietf:rfc:8936";
  private static final int MAX_EVENTS = 100;
  private static final int MAX_STATE_CHARS = 1_024;
  private static final Duration LONG_POLL = Duration.ofSeconds(20);

  /** An HTTP status, and what goes out as JSON. */
  record Reply(int status, @Nullable Object body) {
    static Reply error(int status, String code, String description) {
      return new Reply(status, Map.of("err", code, "description", description));
    }

    static Reply invalid(int status, String description) {
      return error(status, "invalid_request", description);
    }
  }

  private final String issuer;
  private final Outbox outbox;
  private final Receiver receiver;

  StreamApi(String issuer, Outbox outbox) {
    this.issuer = issuer;
    this.outbox = outbox;
    receiver = outbox.receiver;
  }

  /**
   * Answers a call, such as {@code GET /status}.
   *
   * @param stream the query's {@code stream_id}
   */
  Reply answer(String call, @Nullable String stream, JsonNode body) throws InterruptedException {
    String id = body.has("stream_id") ? body.get("stream_id").asText() : stream;
    if (id != null && !id.equals(receiver.name())) {
      return Reply.invalid(404, "this receiver has no such stream");
    }
    return switch (call) {
      case "GET /stream" -> new Reply(200, id == null ? List.of(configuration()) : configuration());
      case "GET /status" -> new Reply(200, status());
      case "POST /verify" -> verify(id, body.path("state"));
      case "POST /poll" -> poll(body);
      case "POST /stream" -> Reply.invalid(409, "this receiver has its stream, which GET shows");
      case "PUT /stream", "PATCH /stream", "DELETE /stream", "POST /status" ->
          Reply.error(403, "access_denied", "only the transmitter's admin changes a stream");
      default -> Reply.invalid(404, "there is no such call");
    };
  }

  private Map<String, Object> configuration() {
    Receiver.Push push = receiver.push();
    Map<String, String> delivery =
        push == null
            ? Map.of("method", POLL, "endpoint_url", issuer + "/poll")
            : Map.of("method", PUSH, "endpoint_url", push.url().toString());
    List<String> types = Signal.typesFor(receiver);
    return Map.of(
        "stream_id", receiver.name(),
        "iss", issuer,
        "aud", receiver.audience(),
        "delivery", delivery,
        "events_supported", types,
        "events_requested", types,
        "events_delivered", types);
  }

  private Map<String, String> status() {
    var status = new HashMap<>(Map.of("stream_id", receiver.name(), "status", "enabled"));
    if (outbox.reading.isOn()) {
      status.put("reason", "the transmitter cannot read its log, so events are late");
    }
    return status;
  }

  private Reply verify(@Nullable String id, JsonNode state) {
    if (id == null
        || !(isAbsent(state)
            || (state.isTextual() && state.asText().length() <= MAX_STATE_CHARS))) {
      return Reply.invalid(
          400, "send 'stream_id', and a 'state' of at most " + MAX_STATE_CHARS + " characters");
    }
    return outbox.verify(state.textValue())
        ? new Reply(204, null)
        : Reply.invalid(429, "earlier verification events have not been acknowledged");
  }

  private Reply poll(JsonNode body) throws InterruptedException {
    if (receiver.push() != null) {
      return Reply.invalid(400, "this stream is delivered by push");
    }
    JsonNode most = body.path("maxEvents");
    JsonNode atOnce = body.path("returnImmediately");
    JsonNode acks = body.path("ack");
    JsonNode errors = body.path("setErrs");
    if (!(isAbsent(most) || (most.isIntegralNumber() && most.doubleValue() >= 0))
        || !(isAbsent(atOnce) || atOnce.isBoolean())
        || !(isAbsent(acks) || (acks.isArray() && acks.valueStream().allMatch(JsonNode::isTextual)))
        || !(isAbsent(errors) || errors.isObject())) {
      return Reply.invalid(
          400,
          "'maxEvents' is a count, 'returnImmediately' true or false, 'ack' a list of texts and 'setErrs' an object");
    }
    List<String> acknowledged = new ArrayList<>();
    acks.forEach(jti -> acknowledged.add(jti.asText()));
    Map<String, String> failed = new HashMap<>();
    errors.forEachEntry((jti, error) ->
        failed.put(jti, "it was refused (" + ErrorCodes.in(error.path("err").asText()) + ")"));
    outbox.settle(acknowledged, failed);
    int limit = (int) Math.min(MAX_EVENTS, most.asDouble(MAX_EVENTS));
    Outbox.Batch batch =
        outbox.next(limit, limit == 0 || atOnce.asBoolean() ? Duration.ZERO : LONG_POLL);
    return new Reply(200, Map.of("sets", batch.tokens(), "moreAvailable", batch.more()));
  }

  private static boolean isAbsent(JsonNode field) {
    return field.isMissingNode() || field.isNull();
  }
}
