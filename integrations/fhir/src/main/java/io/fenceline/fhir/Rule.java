package io.fenceline.fhir;

import static java.util.stream.Collectors.toMap;

import io.fenceline.receipt.Target;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One provision, with the conditions that it inherits.
 *
 * @param decision "permit", "deny", or empty if it does not say
 * @param apps empty for every app
 * @param aliases the second name of each app that has one
 * @param types empty for every resource type
 */
record Rule(
    Element source,
    String decision,
    List<String> apps,
    Map<String, String> aliases,
    List<String> types,
    Span period) {
  private static final Set<String> PARTS =
      Set.of("type", "period", "actor", "action", "class", "provision");
  private static final String ROLES = "http://terminology.hl7.org/CodeSystem/v3-ParticipationType";
  private static final Set<String> RECIPIENTS = Set.of("IRCP", "PRCP");
  private static final String ACTIONS = "http://terminology.hl7.org/CodeSystem/consentaction";
  private static final String TYPES = "http://hl7.org/fhir/resource-types";
  private static final String POLICIES = "http://terminology.hl7.org/CodeSystem/v3-ActCode";
  private static final Set<String> OPT_OUTS = Set.of("OPTOUT", "OPTOUTE");

  /** The most pairs of an app and a type that one Consent may name. */
  static final int MAX_PAIRS = 1_000;

  /** A Consent's innermost provisions, and the denial of all else if they are exceptions to one. */
  static List<Rule> allOf(Element consent, ZoneId zone) {
    Element provision = consent.get("provision");
    boolean optsOut = optsOut(consent);
    Rule everyone = new Rule(provision, "deny", List.of(), Map.of(), List.of(), Span.ALWAYS);
    if (!provision.isPresent()) {
      provision.require(optsOut, "is missing, so no recipient is named");
      return List.of(everyone);
    }
    Rule root = read(provision, zone);
    List<Rule> rules = root.nested(zone);
    boolean isDefault = !rules.isEmpty();
    if (!isDefault) {
      rules.add(root);
    }
    long pairs =
        rules.stream()
            .mapToLong(one -> (long) orAll(one.apps).size() * orAll(one.types).size())
            .sum();
    provision.require(pairs <= MAX_PAIRS, "names over " + MAX_PAIRS + " grants, the limit");
    rules.forEach(rule -> rule.requireClearAmong(rules));
    if (isDefault && root.decision.equals("deny")) {
      rules.add(root);
    } else if (optsOut && (root.permits() || rules.stream().anyMatch(Rule::permits))) {
      provision.require(
          !isDefault || rules.stream().anyMatch(Rule::permits),
          "permits everyone, while Consent.policyRule opts out");
      rules.add(everyone);
    }
    return rules;
  }

  static boolean optsOut(Element consent) {
    return !Collections.disjoint(consent.get("policyRule").codes(POLICIES), OPT_OUTS);
  }

  private static Rule read(Element provision, ZoneId zone) {
    String decision = provision.withOnly(PARTS).get("type").text();
    provision.get("type").require(decision.matches("permit|deny|"), "must be permit or deny");
    List<Element> actions = provision.get("action").list();
    provision
        .get("action")
        .require(
            actions.isEmpty()
                || actions.stream().anyMatch(one -> one.codes(ACTIONS).contains("access")),
            "must include access, since a grant does not tell one use from another");
    List<List<String>> names = provision.get("actor").list().stream().map(Rule::names).toList();
    Element period = provision.get("period").withOnly(Set.of("start", "end"));
    return new Rule(
        provision,
        decision,
        names.stream()
            .flatMap(both -> both.stream().limit(decision.equals("deny") ? 2 : 1))
            .distinct()
            .toList(),
        names.stream()
            .filter(both -> both.size() > 1)
            .collect(toMap(both -> both.get(0), both -> both.get(1), (first, second) -> first)),
        provision.get("class").list().stream().map(Rule::type).distinct().toList(),
        new Span(period.get("start").time(zone).first(), period.get("end").time(zone).last()));
  }

  boolean permits() {
    return decision.equals("permit");
  }

  /** None unless it permits. */
  List<Target> grants(String patient) {
    return (permits() ? apps : List.<String>of())
        .stream()
            .flatMap(app ->
                orAll(types).stream()
                    .map(type -> new Target(patient, app, SmartScopes.reading(type))))
            .toList();
  }

  /** Takes what the same Consent permits, which only a denial of every app can overlap. */
  List<Denial> denials(List<Target> permitted) {
    List<Target> except = apps.isEmpty() ? permitted : List.of();
    return orAll(apps).stream()
        .flatMap(app -> orAll(types).stream().map(type -> new Denial(app, type, except)))
        .toList();
  }

  private List<Rule> nested(ZoneId zone) {
    List<Rule> rules = new ArrayList<>();
    for (Element nested : source.get("provision").list()) {
      Rule rule = read(nested, zone);
      nested.get("provision").require(!nested.get("provision").isPresent(), "is nested too deep");
      nested.require(
          !hasConditions() || (rule.permits() && !decision.equals("deny")),
          "is an exception to a rule, which is not supported; list what is permitted");
      rules.add(rule.within(this));
    }
    return rules;
  }

  private void requireClearAmong(List<Rule> rules) {
    // The specification's examples use a rule without a type to permit, and also to withhold.
    source.get("type").require(!decision.isEmpty(), "is missing; say permit or deny");
    source.get("actor").require(!permits() || !apps.isEmpty(), "must name the recipient");
    for (Rule other : rules) {
      boolean sameApp = other.apps.isEmpty() || !Collections.disjoint(apps, other.apps);
      other.source.require(
          !(permits() && other.decision.equals("deny") && sameApp),
          "both permits and denies one app; list only what is permitted");
    }
  }

  private boolean hasConditions() {
    return !apps.isEmpty() || !types.isEmpty();
  }

  private Rule within(Rule outer) {
    String twice = "is not supported in both a provision and the one around it";
    source.get("actor").require(apps.isEmpty() || outer.apps.isEmpty(), twice);
    source.get("class").require(types.isEmpty() || outer.types.isEmpty(), twice);
    return new Rule(
        source,
        decision,
        apps.isEmpty() ? outer.apps : apps,
        apps.isEmpty() ? outer.aliases : aliases,
        types.isEmpty() ? outer.types : types,
        period.overlap(outer.period));
  }

  private static List<String> orAll(List<String> names) {
    return names.isEmpty() ? List.of("") : names;
  }

  static List<String> names(Element actor) {
    Element role = actor.withOnly(Set.of("role", "reference")).get("role");
    role.require(
        role.codes(ROLES).stream().anyMatch(RECIPIENTS::contains),
        "must be a recipient, IRCP or PRCP");
    return References.app(actor.get("reference"));
  }

  static String type(Element coding) {
    String code = coding.get("code").text();
    coding.require(
        coding.get("system").text().equals(TYPES)
            && code.matches("[A-Z][A-Za-z]{0,63}")
            && !code.matches("(Domain)?Resource"),
        "must be one concrete type from " + TYPES);
    return code;
  }
}
