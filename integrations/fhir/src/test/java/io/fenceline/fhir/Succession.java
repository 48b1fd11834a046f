package io.fenceline.fhir;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * One patient's Consents, of which each replaces the one before, and a server's exports of them.
 * Consent n is written on day n, and ends on the next.
 *
 * @param endings how each ends
 * @param meta as in {@link History.Entry}
 * @param lasts whether the last one still stands, so that the grant was given at all times
 */
record Succession(String patient, List<Ending> endings, int meta, boolean lasts) {
  static final int DAYS = 4;

  enum Ending {
    INACTIVE,
    DELETED,
    DRAFT,
    NARROWED,
    MOVED
  }

  static Succession generate(Random random, String patient) {
    int meta = random.nextInt(4);
    // A draft, or a version for another patient, ends nothing unless its meta shows it to be later.
    List<Ending> choices =
        meta < 3
            ? List.of(Ending.values())
            : List.of(Ending.INACTIVE, Ending.DELETED, Ending.NARROWED);
    List<Ending> endings =
        Stream.generate(() -> History.pick(random, choices)).limit(DAYS).toList();
    return new Succession(patient, endings, meta, random.nextBoolean());
  }

  Target grant() {
    return Targets.grant(patient, "diary", "patient/Observation.read");
  }

  static Instant time(int day) {
    return Instant.parse("2026-03-01T09:00:00Z").plus(Duration.ofDays(day));
  }

  /** The newest version on that day of some of its Consents. Only a history shows deletions. */
  ArrayNode entries(int day, boolean history, IntPredicate included) {
    ArrayNode entries = JsonNodeFactory.instance.arrayNode();
    for (int n = 0; n <= day && (n < DAYS || lasts); n++) {
      if (!included.test(n)) {
        continue;
      }
      if (n == day) {
        entries.addObject().set("resource", version(n, 1));
        continue;
      }
      switch (endings.get(n)) {
        case INACTIVE -> entries.addObject().set("resource", version(n, 2, "/status='inactive'"));
        case DRAFT -> entries.addObject().set("resource", version(n, 2, "/status='draft'"));
        case NARROWED ->
            entries.addObject().set("resource", version(n, 2, "/provision/class/0/code='Goal'"));
        case MOVED -> {
          ObjectNode moved = version(n, 2);
          moved.putObject("patient").put("reference", "Patient/not-" + patient);
          entries.addObject().set("resource", moved);
        }
        case DELETED -> {
          if (history) {
            ObjectNode entry = entries.addObject();
            entry.putObject("request").put("method", "DELETE").put("url", "Consent/" + id(n));
            stamp(entry.putObject("response"), "etag", "lastModified", n, 2);
          }
        }
      }
    }
    return entries;
  }

  private ObjectNode version(int n, int number, String... changes) {
    ObjectNode consent = Samples.consent(changes).put("id", id(n));
    consent.put("dateTime", time(n).toString());
    consent.putObject("patient").put("reference", "Patient/" + patient);
    if (meta < 3) {
      stamp(consent.putObject("meta"), "versionId", "lastUpdated", n, number);
    }
    return consent;
  }

  private void stamp(ObjectNode into, String numberField, String timeField, int n, int number) {
    if (meta == 0 || meta == 2) {
      into.put(numberField, numberField.equals("etag") ? "W/\"" + number + "\"" : "" + number);
    }
    if (meta == 1 || meta == 2) {
      into.put(timeField, time(n + number - 1).toString());
    }
  }

  private String id(int n) {
    return patient + "-" + n;
  }
}
