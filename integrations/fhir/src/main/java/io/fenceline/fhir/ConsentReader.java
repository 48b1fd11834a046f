package io.fenceline.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.receipt.Target;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Reads FHIR R4 Consent resources. Whatever it does not understand, it refuses by name. */
public final class ConsentReader {
  private static final String SCOPES = "http://terminology.hl7.org/CodeSystem/consentscope";
  private static final String POLICIES = "http://terminology.hl7.org/CodeSystem/v3-ActCode";
  private static final Set<String> PARTS =
      Set.of(
          ("resourceType meta language text contained identifier status scope category patient"
                  + " dateTime performer organization sourceAttachment sourceReference policy"
                  + " policyRule verification provision")
              .split(" "));
  private static final Set<String> OVER = Set.of("inactive", "rejected", "entered-in-error");

  /** A period that starts "now" was written on another machine's clock. */
  static final int CLOCK_SLACK_SECONDS = 5;

  /** Records write "for ever" as the year 9999. */
  private static final Instant NEVER = Instant.parse("9999-01-01T00:00:00Z");

  /** The most pairs of an app and a type that one Consent may name. */
  private static final int MAX_PAIRS = 1_000;

  private final Clock clock;

  /** Dates without a time are taken to be in the clock's zone. */
  public ConsentReader(Clock clock) {
    this.clock = clock;
  }

  /**
   * Reads one resource.
   *
   * @throws UnsupportedConsentException naming the part that cannot be represented
   */
  public Consent read(JsonNode resource) {
    Element consent = new Element("Consent", resource);
    Element kind = consent.get("resourceType");
    kind.require(kind.text().equals("Consent"), "must be Consent");
    String status = consent.get("status").text();
    List<String> scopes = consent.get("scope").codes(SCOPES);
    boolean privacy = scopes.contains("patient-privacy");
    if (status.matches("draft|proposed")
        || (!privacy && (scopes.contains("adr") || scopes.contains("treatment")))) {
      return Consent.NONE;
    }
    consent.get("scope").require(privacy, "must be patient-privacy");
    consent.get("status").require(status.equals("active") || isOver(status), "is not known");
    consent.withOnly(PARTS);
    return decide(consent, rules(consent), status.equals("active"));
  }

  static boolean isOver(String status) {
    return OVER.contains(status);
  }

  private Consent decide(Element consent, List<Rule> rules, boolean active) {
    String patient = patient(consent.get("patient"));
    List<Consent.Permit> permits = new ArrayList<>();
    List<Target> withdrawn = new ArrayList<>();
    List<Consent.Denial> denials = new ArrayList<>();
    for (Rule rule : rules) {
      Instant ends = rule.period().last().isBefore(NEVER) ? rule.period().last() : null;
      boolean inForce = active && (ends == null || ends.isAfter(clock.instant()));
      requireRepresentable(consent, rule, inForce, ends != null);
      for (String app : orAll(rule.apps())) {
        for (String type : orAll(rule.types())) {
          Target grant = new Target(patient, app, SmartScopes.reading(type));
          if (rule.permits() && inForce) {
            permits.add(new Consent.Permit(grant, ends));
          } else if (rule.permits()) {
            withdrawn.add(grant);
          } else if (inForce) {
            denials.add(new Consent.Denial(app, type));
          }
        }
      }
    }
    Span dated = consent.get("dateTime").time(clock.getZone());
    return new Consent(
        patient, dated, List.copyOf(permits), List.copyOf(withdrawn), List.copyOf(denials));
  }

  private void requireRepresentable(Element consent, Rule rule, boolean inForce, boolean ends) {
    Element source = rule.source();
    source
        .get("actor")
        .require(!rule.permits() || !rule.apps().isEmpty(), "must name the recipient");
    if (!inForce) {
      return;
    }
    source
        .get("period")
        .require(
            rule.period().first().isBefore(clock.instant().plusSeconds(CLOCK_SLACK_SECONDS)),
            "has not started, and neither a grant nor a revoke can wait");
    source
        .get("period")
        .require(rule.permits() || !ends, "must not end, since a revoke never does");
    for (Element check : consent.get("verification").list()) {
      Element verified = check.get("verified");
      verified.require(!rule.permits() || verified.json().booleanValue(), "must be true");
    }
  }

  /** The innermost provisions. What is around them is only the default that they depart from. */
  private List<Rule> rules(Element consent) {
    Element provision = consent.get("provision");
    if (!provision.isPresent()) {
      provision.require(
          consent.get("policyRule").codes(POLICIES).equals(List.of("OPTOUT")),
          "is missing, so no recipient is named");
      return List.of(new Rule(provision, "deny", List.of(), List.of(), Span.ALWAYS));
    }
    Rule root = Rule.read(provision, clock.getZone());
    List<Rule> rules = new ArrayList<>();
    for (Element nested : provision.get("provision").list()) {
      Rule rule = Rule.read(nested, clock.getZone());
      nested.get("provision").require(!nested.get("provision").isPresent(), "is nested too deep");
      nested.require(
          !root.hasConditions() || (rule.permits() && !root.decision().equals("deny")),
          "is an exception to a rule, which is not supported; list what is permitted");
      rules.add(rule.within(root));
    }
    rules = rules.isEmpty() ? List.of(root) : rules;
    long pairs =
        rules.stream()
            .mapToLong(rule -> (long) orAll(rule.apps()).size() * orAll(rule.types()).size())
            .sum();
    provision.require(pairs <= MAX_PAIRS, "names over " + MAX_PAIRS + " grants, the limit");
    for (Rule rule : rules) {
      // The specification's examples use a rule without a type to permit, and also to withhold.
      rule.source()
          .get("type")
          .require(!rule.decision().isEmpty(), "is missing; say permit or deny");
      requireNoneDenies(rule, rules);
    }
    return rules;
  }

  private static void requireNoneDenies(Rule rule, List<Rule> rules) {
    for (Rule other : rules) {
      boolean sameApp = other.apps().isEmpty() || !Collections.disjoint(rule.apps(), other.apps());
      other
          .source()
          .require(
              !(rule.permits() && !other.permits() && sameApp),
              "both permits and denies one app; list only what is permitted");
    }
  }

  private static String patient(Element patient) {
    Element reference = patient.get("reference");
    reference.require(reference.text().matches("Patient/[^/]+"), "must be Patient/ and an id");
    return Rule.name(reference, reference.text().substring("Patient/".length()));
  }

  private static List<String> orAll(List<String> names) {
    return names.isEmpty() ? List.of("") : names;
  }
}
