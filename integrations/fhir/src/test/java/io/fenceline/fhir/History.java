package io.fenceline.fhir;

import static java.util.Comparator.comparingInt;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.receipt.Target;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;

/** Generated versions of Consents, and a model of the grants that they give. */
final class History {
  static final List<String> APPS = List.of("Organization/diary", "Organization/coach");
  static final Instant NEVER = Instant.MAX;

  private static final List<String> TYPES = List.of("Observation", "Condition", "*");
  private static final List<Instant> ENDS =
      List.of(NEVER, NEVER, year(2040), year(2050), year(2020));
  private static final BinaryOperator<Entry> NEWER =
      BinaryOperator.maxBy(comparingInt(Entry::number));
  private static final ObjectNode SAMPLE = Samples.consent();

  enum Kind {
    PERMIT,
    DENY,
    DENY_ALL,
    DENY_ALL_BUT,
    INACTIVE,
    DELETED,
    DRAFT,
    UNSUPPORTED
  }

  /**
   * One version.
   *
   * @param day its dateTime, as a day of January 2026
   * @param meta 0 if it has a number, 1 a time, 2 both, and 3 neither
   */
  record Entry(
      String id,
      int number,
      int meta,
      String patient,
      Kind kind,
      int day,
      String app,
      String type,
      Instant ends) {
    Target grant() {
      return new Target(patient, app, "patient/" + type + ".read");
    }

    Entry with(int newMeta, int newDay) {
      return new Entry(id, number, newMeta, patient, kind, newDay, app, type, ends);
    }

    /** Whether it gives the grant, gave it, or says that it is over. */
    boolean names(Target target) {
      boolean permit = kind == Kind.PERMIT || kind == Kind.DENY_ALL_BUT;
      // One that has run out was cut short, if it was written since.
      return grant().equals(target) && (kind == Kind.INACTIVE || permits() || (permit && meta > 0));
    }

    boolean permits() {
      return (kind == Kind.PERMIT || kind == Kind.DENY_ALL_BUT) && ends.isAfter(Instant.now());
    }

    boolean denies(Entry permit) {
      boolean same = app.equals(permit.app);
      boolean within = same && (type.equals("*") || type.equals(permit.type));
      return patient.equals(permit.patient)
          && day >= permit.day
          && switch (kind) {
            case DENY -> within || (same && permit.type.equals("*"));
            case DENY_ALL -> true;
            case DENY_ALL_BUT -> !(within && permits());
            default -> false;
          };
    }
  }

  private History() {}

  /** The model: each live grant and its end, once these versions have been loaded. */
  static Map<Target, Instant> live(Collection<Entry> loaded) {
    Map<String, Entry> newest = new HashMap<>();
    loaded.forEach(entry -> newest.merge(entry.id, entry, NEWER));
    Collection<Entry> newestRead = newestRead(loaded);
    Map<Target, Instant> live = new HashMap<>();
    for (Entry entry : newest.values()) {
      if (entry.permits() && newestRead.stream().noneMatch(any -> any.denies(entry))) {
        live.merge(
            entry.grant(),
            Collections.min(List.of(entry.ends, sparedUntil(newestRead, entry))),
            BinaryOperator.maxBy(Instant::compareTo));
      }
    }
    return live;
  }

  /** Whether these versions take away a grant of one type that was made by other means. */
  static boolean takesAway(Collection<Entry> loaded, Entry outside) {
    Entry undated = outside.with(0, 0);
    return !live(loaded).containsKey(outside.grant())
        && (loaded.stream().anyMatch(entry -> entry.names(outside.grant()))
            || newestRead(loaded).stream().anyMatch(entry -> entry.denies(undated)));
  }

  /** The end that these versions give a grant by other means, if they do not take it away. */
  static Instant leaveUntil(Collection<Entry> loaded, Entry outside) {
    Collection<Entry> newest = newestRead(loaded);
    int latest =
        newest.stream()
            .filter(one -> one.kind == Kind.DENY_ALL_BUT && one.patient.equals(outside.patient))
            .mapToInt(Entry::day)
            .max()
            .orElse(0);
    return sparedUntil(newest, outside.with(0, latest));
  }

  /**
   * Whether a live grant may be held. A Consent's own may only if a permit with no time of writing
   * gives it against some version. Any other may if some version would take it away.
   */
  static boolean mayBeInDoubt(Collection<Entry> all, Target grant, boolean madeByOthers) {
    List<Entry> naming = all.stream().filter(one -> one.grant().equals(grant)).toList();
    Entry undated = naming.get(0).with(0, 0);
    boolean denied = all.stream().anyMatch(one -> one.denies(undated));
    if (madeByOthers) {
      return denied || naming.stream().anyMatch(one -> one.names(grant));
    }
    return naming.stream()
        .anyMatch(one -> one.permits() && (one.meta == 3 || (one.meta == 0 && denied)));
  }

  /** Closing such a permit names a grant that was made since, and does not hold it. */
  static boolean ranOut(Collection<Entry> all, Target grant) {
    return all.stream()
        .anyMatch(one -> one.grant().equals(grant) && one.ends.isBefore(Instant.now()));
  }

  /** An opt-out denies what it excepts once that exception has ended. */
  private static Instant sparedUntil(Collection<Entry> newestRead, Entry permit) {
    return newestRead.stream()
        .filter(one ->
            one.kind == Kind.DENY_ALL_BUT
                && one.patient.equals(permit.patient)
                && one.day >= permit.day)
        .map(Entry::ends)
        .min(Instant::compareTo)
        .orElse(NEVER);
  }

  private static Collection<Entry> newestRead(Collection<Entry> loaded) {
    Map<String, Entry> byId = new HashMap<>();
    loaded.stream()
        .filter(entry -> entry.kind != Kind.DRAFT && entry.kind != Kind.UNSUPPORTED)
        .forEach(entry -> byId.merge(entry.id, entry, NEWER));
    return byId.values();
  }

  /** A few Consents of two patients. Now and then a version moves one to the other patient. */
  static List<Entry> generate(Random random, String name) {
    List<Entry> entries = new ArrayList<>();
    for (int consent = random.nextInt(5); consent >= 0; consent--) {
      int meta = random.nextInt(3);
      String app = pick(random, APPS);
      for (int number = 1 + random.nextInt(4); number > 0; number--) {
        entries.add(
            new Entry(
                name + "-" + consent,
                number,
                meta,
                name + (random.nextInt(8) == 0 ? "b" : "a"),
                random.nextBoolean() ? Kind.PERMIT : pick(random, List.of(Kind.values())),
                1 + random.nextInt(9),
                random.nextInt(4) == 0 ? pick(random, APPS) : app,
                pick(random, TYPES),
                pick(random, ENDS)));
      }
    }
    return entries;
  }

  /** As a server's history would give them. */
  static ObjectNode bundle(List<Entry> entries) {
    return bundle(entries, day -> year(2026).plus(Duration.ofDays(day - 1)));
  }

  /** The same, on a calendar that says when each day is. */
  static ObjectNode bundle(List<Entry> entries, IntFunction<Instant> calendar) {
    ObjectNode bundle = JsonNodeFactory.instance.objectNode().put("resourceType", "Bundle");
    ArrayNode list = bundle.putArray("entry");
    for (Entry entry : entries) {
      ObjectNode item = list.addObject();
      boolean deleted = entry.kind == Kind.DELETED;
      ObjectNode meta;
      if (deleted) {
        item.putObject("request").put("method", "DELETE").put("url", "Consent/" + entry.id);
        meta = item.putObject("response");
      } else {
        ObjectNode resource = resource(entry).put("dateTime", calendar.apply(entry.day).toString());
        item.set("resource", resource);
        meta = resource.putObject("meta");
      }
      if (entry.meta == 0 || entry.meta == 2) {
        String number = "" + (entry.number + 7);
        meta.put(deleted ? "etag" : "versionId", deleted ? "W/\"" + number + "\"" : number);
      }
      if (entry.meta == 1 || entry.meta == 2) {
        meta.put(
            deleted ? "lastModified" : "lastUpdated", calendar.apply(31 + entry.number).toString());
      }
    }
    return bundle;
  }

  private static ObjectNode resource(Entry entry) {
    ObjectNode consent = SAMPLE.deepCopy().put("id", entry.id);
    consent.putObject("patient").put("reference", "Patient/" + entry.patient);
    ObjectNode rule = consent.withObject("/provision");
    String version = entry.day % 3 == 0 ? "/_history/" + entry.number : "";
    rule.withObject("/actor/0").putObject("reference").put("reference", entry.app + version);
    rule.withObject("/class/0").put("code", entry.type);
    rule.withObject("/period").put("end", entry.ends.toString());
    if (entry.type.equals("*")) {
      rule.remove("class");
    }
    if (entry.ends.equals(NEVER) || entry.kind == Kind.DENY) {
      rule.remove("period");
    }
    switch (entry.kind) {
      case DENY -> rule.put("type", "deny");
      case DENY_ALL -> consent.putObject("provision").put("type", "deny");
      case DENY_ALL_BUT ->
          consent.putObject("provision").put("type", "deny").putArray("provision").add(rule);
      case INACTIVE -> consent.put("status", "inactive");
      case DRAFT -> consent.put("status", "draft");
      case UNSUPPORTED -> rule.putArray("purpose").addObject().put("code", "ETREAT");
      default -> {}
    }
    return consent;
  }

  static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Instant year(int year) {
    return Instant.parse(year + "-01-01T00:00:00Z");
  }
}
