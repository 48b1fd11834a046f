package io.fenceline.fhir;

import io.fenceline.base.Texts;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * One provision, with the conditions that it inherits.
 *
 * @param decision "permit", "deny", or empty if it does not say
 * @param apps empty for every app
 * @param types empty for every resource type
 */
record Rule(Element source, String decision, List<String> apps, List<String> types, Span period) {
  private static final Set<String> PARTS =
      Set.of("type", "period", "actor", "action", "class", "provision");
  private static final String ROLES = "http://terminology.hl7.org/CodeSystem/v3-ParticipationType";
  private static final Set<String> RECIPIENTS = Set.of("IRCP", "PRCP");
  private static final String ACTIONS = "http://terminology.hl7.org/CodeSystem/consentaction";
  private static final String TYPES = "http://hl7.org/fhir/resource-types";

  static Rule read(Element provision, ZoneId zone) {
    String decision = provision.withOnly(PARTS).get("type").text();
    provision.get("type").require(decision.matches("permit|deny|"), "must be permit or deny");
    List<Element> actions = provision.get("action").list();
    provision
        .get("action")
        .require(
            actions.isEmpty()
                || actions.stream().anyMatch(one -> one.codes(ACTIONS).contains("access")),
            "must include access, since a grant does not tell one use from another");
    Element period = provision.get("period").withOnly(Set.of("start", "end"));
    return new Rule(
        provision,
        decision,
        each(provision.get("actor"), Rule::app),
        each(provision.get("class"), Rule::type),
        new Span(period.get("start").time(zone).first(), period.get("end").time(zone).last()));
  }

  boolean permits() {
    return decision.equals("permit");
  }

  boolean hasConditions() {
    return !apps.isEmpty() || !types.isEmpty();
  }

  Rule within(Rule outer) {
    String twice = "is not supported in both a provision and the one around it";
    source.get("actor").require(apps.isEmpty() || outer.apps.isEmpty(), twice);
    source.get("class").require(types.isEmpty() || outer.types.isEmpty(), twice);
    return new Rule(
        source,
        decision,
        apps.isEmpty() ? outer.apps : apps,
        types.isEmpty() ? outer.types : types,
        period.overlap(outer.period));
  }

  /** An identifier as the log will hold it. */
  static String name(Element source, String text) {
    try {
      Texts.checkName("it", text);
    } catch (IllegalArgumentException e) {
      throw source.refusal("is not usable: " + e.getMessage());
    }
    return Texts.canonical(text);
  }

  private static List<String> each(Element list, Function<Element, String> read) {
    return list.list().stream().map(read).distinct().toList();
  }

  private static String app(Element actor) {
    Element role = actor.withOnly(Set.of("role", "reference")).get("role");
    role.require(
        role.codes(ROLES).stream().anyMatch(RECIPIENTS::contains),
        "must be a recipient, IRCP or PRCP");
    Element who = actor.get("reference");
    String literal = who.get("reference").text();
    who.require(
        !literal.matches("(.*/)?(Group|CareTeam)/.*|#.*|urn:.*"),
        "must name one app, and not a group or a resource without an address");
    String identifier = who.get("identifier").get("value").text();
    return name(who, identifier.isEmpty() ? literal : identifier);
  }

  private static String type(Element coding) {
    String code = coding.get("code").text();
    coding.require(
        coding.get("system").text().equals(TYPES)
            && code.matches("[A-Z][A-Za-z]{0,63}")
            && !code.matches("(Domain)?Resource"),
        "must be one concrete type from " + TYPES);
    return code;
  }
}
