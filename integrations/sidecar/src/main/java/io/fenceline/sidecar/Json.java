package io.fenceline.sidecar;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.base.Ticket;
import io.fenceline.guard.spi.Marker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the fields of the local API's requests. A bad one is an IllegalArgumentException. */
final class Json {
  private Json() {}

  static String text(JsonNode body, String name) {
    if (!body.path(name).isTextual()) {
      throw new IllegalArgumentException("'" + name + "' must be a string");
    }
    return body.path(name).textValue();
  }

  static @Nullable String textIfAny(JsonNode body, String name) {
    return body.hasNonNull(name) ? text(body, name) : null;
  }

  /** One that is left out is empty. */
  static JsonNode array(JsonNode body, String name) {
    if (body.has(name) && !body.path(name).isArray()) {
      throw new IllegalArgumentException("'" + name + "' must be an array");
    }
    return body.path(name);
  }

  static @Nullable Marker marker(JsonNode body) {
    return pipe(body, "marker");
  }

  static @Nullable Marker pipe(JsonNode body, String name) {
    JsonNode marker = body.path(name);
    if (marker.isMissingNode()) {
      return null;
    }
    if (!body.path("pid").isInt()
        || !marker.path("fd").isInt()
        || !marker.path("inode").isIntegralNumber()) {
      throw new IllegalArgumentException(
          "'" + name + "' needs the numbers 'fd' and 'inode', and goes with 'pid'");
    }
    return new Marker(
        body.path("pid").intValue(),
        marker.path("fd").intValue(),
        marker.path("inode").longValue());
  }

  static List<Ticket> tickets(JsonNode body) {
    if (!body.path("tickets").isArray() || body.path("tickets").isEmpty()) {
      throw new IllegalArgumentException("'tickets' must be an array of at least one ticket");
    }
    List<Ticket> tickets = new ArrayList<>();
    for (JsonNode text : body.path("tickets")) {
      try {
        tickets.add(Ticket.parse(text.asText()));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("tickets[" + tickets.size() + "]: " + e.getMessage(), e);
      }
    }
    return tickets;
  }
}
