package io.fenceline.cli.notice;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Optional;

/** One place where a cloud announces that it will stop this machine. */
@FunctionalInterface
interface Source {
  /** Some events are announced days ahead. This covers the whole notice of a spot machine. */
  Duration LEAD = Duration.ofMinutes(3);

  ObjectMapper JSON = new ObjectMapper();

  /**
   * The event that is near or under way. Empty means that the cloud has said that there is none, so
   * an answer that is not understood throws.
   */
  Optional<String> read(Instant now) throws IOException;

  static boolean isNear(Instant start, Instant now) {
    return !start.isAfter(now.plus(LEAD));
  }

  /** As in {@code 21 Jan 2027 09:00:43 GMT}, with or without the day of the week. */
  static Instant time(JsonNode text) {
    return DateTimeFormatter.RFC_1123_DATE_TIME.parse(text.asText(), Instant::from);
  }

  static JsonNode list(JsonNode node) throws IOException {
    if (!node.isArray()) {
      throw new IOException("a list is missing from the answer");
    }
    return node;
  }
}
