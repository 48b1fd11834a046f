package io.fenceline.fhir;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/**
 * One patient's decisions, each made after the last, and a model of what they allow. Every Consent
 * names its app both by an identifier and by a reference. A portal grants under the reference.
 */
final class Timeline {
  private static final List<String> APPS = List.of("diary", "coach");
  private static final List<String> TYPES = List.of("Observation", "Condition");

  private enum Kind {
    PERMIT,
    INACTIVE,
    DENY_APP,
    DENY_ALL_BUT
  }

  private record Decision(
      String id, int number, Kind kind, String app, String type, ObjectNode json) {
    boolean names(Target grant) {
      return isOfApp(grant) && grant.scope().equals(SmartScopes.reading(type));
    }

    boolean permits() {
      return kind == Kind.PERMIT || kind == Kind.DENY_ALL_BUT;
    }

    boolean denies(Target grant) {
      return (kind == Kind.DENY_APP && isOfApp(grant))
          || (kind == Kind.DENY_ALL_BUT && !names(grant));
    }

    private boolean isOfApp(Target grant) {
      return List.of(app, reference(app)).contains(grant.app());
    }
  }

  final String patient;
  private final Random random;
  private final List<Decision> history = new ArrayList<>();

  /** By id, oldest decision first. */
  private final Map<String, Decision> newest = new LinkedHashMap<>();

  private final Set<Target> portals = new HashSet<>();
  private final List<String> story = new ArrayList<>();

  Timeline(String patient, Random random) {
    this.patient = patient;
    this.random = random;
  }

  Set<Target> allowed() {
    Set<Target> all = given();
    all.addAll(portals);
    return all;
  }

  private Set<Target> given() {
    Set<Target> given = new HashSet<>();
    for (Decision one : newest.values()) {
      given.removeIf(one::denies);
      if (one.permits()) {
        given.add(grant(one.app, one.type));
      }
    }
    return given;
  }

  Target portalGrants() {
    Target grant = grant(reference(History.pick(random, APPS)), History.pick(random, TYPES));
    story.add("portal " + grant);
    portals.add(grant);
    return grant;
  }

  /** Returns one version, or else a permit's replacement and then its withdrawal. */
  List<ObjectNode> decides() throws InterruptedException {
    // A server's stamps have only milliseconds.
    Thread.sleep(2);
    Instant now = Instant.now();
    String id = patient + "-" + history.size();
    List<Decision> active =
        newest.values().stream().filter(one -> one.kind != Kind.INACTIVE).toList();
    if (active.isEmpty() || random.nextBoolean()) {
      Kind kind =
          History.pick(random, List.of(Kind.PERMIT, Kind.PERMIT, Kind.DENY_APP, Kind.DENY_ALL_BUT));
      Decision made =
          write(id, 1, kind, History.pick(random, APPS), History.pick(random, TYPES), now);
      portals.removeIf(made::denies);
      return List.of(made.json);
    }
    Decision old = History.pick(random, active);
    Target own = grant(old.app, old.type);
    List<ObjectNode> written = new ArrayList<>();
    if (old.kind == Kind.PERMIT && given().contains(own) && random.nextBoolean()) {
      written.add(write(id, 1, Kind.PERMIT, old.app, old.type, now).json);
    }
    written.add(write(old.id, old.number + 1, Kind.INACTIVE, old.app, old.type, now).json);
    if (old.permits() && !given().contains(own)) {
      portals.removeIf(old::names);
    }
    return written;
  }

  private Decision write(String id, int number, Kind kind, String app, String type, Instant now) {
    Decision old = newest.remove(id);
    ObjectNode json =
        old == null
            ? resource(id, kind, app, type, now)
            : old.json.deepCopy().put("status", "inactive");
    json.putObject("meta").put("versionId", "" + number).put("lastUpdated", now.toString());
    Decision made = new Decision(id, number, kind, app, type, json);
    newest.put(id, made);
    history.add(made);
    story.add(String.join(" ", id, kind.name(), app, type));
    return made;
  }

  private ObjectNode resource(String id, Kind kind, String app, String type, Instant now) {
    ObjectNode json =
        kind == Kind.DENY_ALL_BUT ? Samples.consent(Samples.OPT_OUT) : Samples.consent();
    json.put("id", id).put("dateTime", now.toString());
    json.putObject("patient").put("reference", "Patient/" + patient);
    ObjectNode rule = json.withObject("/provision");
    ObjectNode actor = rule.withObject("/actor/0").putObject("reference");
    actor.put("reference", reference(app)).putObject("identifier").put("value", app);
    rule.withObject("/class/0").put("code", type);
    if (kind == Kind.DENY_APP) {
      rule.put("type", "deny").remove(List.of("period", "class"));
    }
    return json;
  }

  List<ObjectNode> history() {
    return history.stream().map(Decision::json).toList();
  }

  List<ObjectNode> newest() {
    return newest.values().stream().map(Decision::json).toList();
  }

  Optional<ObjectNode> versionBefore(ObjectNode version) {
    return history().stream()
        .filter(one -> one.get("id").equals(version.get("id")) && !one.equals(version))
        .findAny();
  }

  private Target grant(String app, String type) {
    return new Target(patient, app, SmartScopes.reading(type));
  }

  private static String reference(String app) {
    return "Organization/" + APPS.indexOf(app);
  }

  @Override
  public String toString() {
    return String.join("\n", story);
  }
}
