package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the client and the server agree on in version 1 of the HTTP API. */
public final class ApiProtocol {
  public static final String JSON_LINES = "application/jsonl";
  public static final String IDEMPOTENCY_KEY = "idempotency-key";

  /** Begins the idempotency keys of a file's batches, which one token may use for another. */
  public static final String KEY_OF_FILES = "file-";

  /** As a revoke's {@code only}: it must end no grant. */
  public static final String NO_TICKET = "nothing";

  /** The kinds of line in which a node answers on a call stream. The last two end a call. */
  public static final String LINE_ACCEPTED = "accepted";

  public static final String LINE_RECEIPTS = "receipts";
  public static final String LINE_DONE = "done";
  public static final String LINE_PROBLEM = "problem";

  /** The call that carries a group of single revokes. */
  public static final String CALL_REVOKES = "revokes";

  /** The call that waits for the receipts of a group that has been accepted. */
  public static final String CALL_RECEIPTS = "receipts";

  /** The call that carries a grant with its idempotency key. */
  public static final String CALL_GRANT_ONCE = "grant-once";

  /** The calls that carry a group of single grants with one idempotency key, and of lookups. */
  public static final String CALL_GRANTS = "grants";

  public static final String CALL_LOOKUPS = "lookups";

  /** On every reply: the calls that the node's streams take beyond those of release 0.4.0. */
  public static final String MORE_CALLS = "fenceline-more-calls";

  /** The header, and its value, with which a call stream asks for groups' minimal replies. */
  public static final String PREFER = "prefer";

  public static final String MINIMAL = "return=minimal";

  /** The header, and its value, with which a grant closes only a hold that it names. */
  public static final String CLOSES = "fenceline-closes";

  public static final String ONLY_NAMED = "named";

  /** The most revokes, grants or lookups in a group. */
  public static final int MAX_GROUP = 64;

  /** The largest body of a single revoke, grant or lookup. */
  public static final int MAX_SMALL_BODY_BYTES = 8 << 10;

  /** On every reply: "true" if the node leads. */
  public static final String LEADS = "fenceline-leads";

  /** Every log node's certificate holds this name, so any address may lead to any node. */
  public static final String SERVER_NAME = "log.fenceline.internal";

  /** The most requests that one HTTP/2 connection may have open. */
  public static final int MAX_STREAMS = 1_024;

  /** The most items in one batch. */
  public static final int MAX_BATCH = 10_000;

  /** The longest that one request may wait for completion. */
  public static final int MAX_WAIT_MILLIS = 30_000;

  public static final String IDEMPOTENCY_KEY_RULE =
      "an idempotency key is 1 to 128 visible ASCII characters";

  private static final Instant LAST_TIME = Instant.parse("9999-12-31T23:59:59.999999Z");

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          // A newer node may say more.
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private ApiProtocol() {}

  /**
   * Reads a grant's end, as microseconds since 1970.
   *
   * @throws IllegalArgumentException with what it must be, and without the text
   */
  public static long endMicros(String text) {
    String rule = "must be a time with a zone from 1971 to 9999, such as 2027-01-31T09:00:00Z";
    try {
      OffsetDateTime time =
          Objects.requireNonNullElseGet(UtcTimes.parse(text), () -> OffsetDateTime.parse(text));
      if (time.getYear() < 1971 || time.getYear() > 9999) {
        throw new IllegalArgumentException(rule);
      }
      Instant end = inUtcYears(time);
      return end.getEpochSecond() * 1_000_000 + end.getNano() / 1_000;
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(rule, e);
    }
  }

  /**
   * The last day of 9999 often stands for "never", and west of Greenwich ends in the year 10000.
   */
  public static Instant inUtcYears(OffsetDateTime time) {
    return time.toInstant().isAfter(LAST_TIME) ? LAST_TIME : time.toInstant();
  }

  /** The time that {@link #endMicros} stands for, or null for 0. */
  public static @Nullable Instant end(long micros) {
    return micros == 0 ? null : Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  public static boolean isIdempotencyKey(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < '!' || text.charAt(i) > '~') {
        return false;
      }
    }
    return !text.isEmpty() && text.length() <= 128;
  }

  /** The JSON of one of the API's records, on one line. */
  public static byte[] encode(Object value) {
    try {
      return JSON.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> T decode(byte[] json, Class<T> type) {
    try {
      return JSON.readValue(json, type);
    } catch (IOException e) {
      throw new UncheckedIOException("the reply is not a " + type.getSimpleName(), e);
    }
  }

  /** As the {@code only} of a patient's revoke: it must end no grant that was made after this. */
  public static String grantedBy(Instant listed) {
    return "granted-by." + listed.toEpochMilli();
  }
}
