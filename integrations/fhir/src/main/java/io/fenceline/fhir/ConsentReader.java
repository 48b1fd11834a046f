package io.fenceline.fhir;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.fhir.Consent.Permit;
import io.fenceline.receipt.Target;
import java.time.Clock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads FHIR R4 Consent resources. Whatever it does not understand, it refuses by name. */
final class ConsentReader {
  /** What a Bundle's entry says of its resource, for where that does not say it itself. */
  record Envelope(String id, String versionId, @Nullable Instant updated) {
    static final Envelope NONE = new Envelope("", "", null);
  }

  private static final String SCOPES = "http://terminology.hl7.org/CodeSystem/consentscope";
  private static final Set<String> PARTS =
      Set.of(
          ("resourceType meta language text contained identifier status scope category patient"
                  + " dateTime performer organization sourceAttachment sourceReference policy"
                  + " policyRule verification provision")
              .split(" "));
  private static final Set<String> OVER = Set.of("inactive", "rejected", "entered-in-error");

  /** A time of "now" was written on another machine's clock. */
  static final int CLOCK_SLACK_SECONDS = 5;

  /** Records write "for ever" as the year 9999. */
  private static final Instant NEVER = Instant.parse("9999-01-01T00:00:00Z");

  private final Clock clock;

  /** Dates without a time are taken to be in the clock's zone. */
  ConsentReader(Clock clock) {
    this.clock = clock;
  }

  Instant now() {
    return clock.instant();
  }

  /**
   * Reads one resource.
   *
   * @throws UnsupportedConsentException naming the part that cannot be represented
   */
  Consent read(Element consent, Envelope envelope) {
    return read("", consent, envelope).consent();
  }

  /** The same, with what {@link Arrivals} needs. */
  Given read(String place, Element consent, Envelope envelope) {
    return read(place, consent, id(consent, envelope), version(consent, envelope));
  }

  private Given read(String place, Element consent, String id, Version version) {
    String status = consent.get("status").text();
    List<String> scopes = consent.get("scope").codes(SCOPES);
    boolean privacy = scopes.contains("patient-privacy");
    if (status.matches("draft|proposed")
        || (!privacy && (scopes.contains("adr") || scopes.contains("treatment")))) {
      return new Given(place, Consent.empty(id, "", version, true));
    }
    consent.get("scope").require(privacy, "must be patient-privacy");
    consent.get("status").require(status.equals("active") || isOver(consent), "is not known");
    consent.withOnly(PARTS);
    return decide(place, consent, id, version, Rule.allOf(consent, clock.getZone()));
  }

  /**
   * What is left of a version that {@link #read} refuses: it gives nothing, and still replaces the
   * versions before it. There is none if it cannot be told which version of what it is.
   */
  Optional<Consent> refused(Element consent, Envelope envelope) {
    try {
      Version version = version(consent, envelope);
      String id = id(consent, envelope);
      return Optional.of(
          isPast(version) || isOver(consent)
              ? Consent.empty(id, "", version, !isOver(consent))
              : untimed(consent, id, version.number()));
    } catch (UnsupportedConsentException unknown) {
      return Optional.empty();
    }
  }

  /** A clock that is ahead withdraws nothing, so whatever such a version still permits stays. */
  private Consent untimed(Element consent, String id, long number) {
    Version version = new Version(number, null, Span.ALWAYS);
    try {
      Consent said = read("", consent, id, version).consent();
      return new Consent(
          id, said.patient(), version, true, Span.ALWAYS, said.permits(), List.of(), List.of());
    } catch (UnsupportedConsentException forAnotherCause) {
      return Consent.empty(id, "", version, true);
    }
  }

  /**
   * What a version that is not active would deny if it were, as the one before it may have been.
   */
  Optional<Consent> onceDenied(Element consent, Envelope envelope) {
    if (!consent.json().isObject() || consent.json().path("status").asText().equals("active")) {
      return Optional.empty();
    }
    ObjectNode copy = consent.json().deepCopy();
    Element active = new Element(consent.path(), copy.put("status", "active"));
    Optional<Consent> said;
    try {
      said = Optional.of(read(active, envelope));
    } catch (UnsupportedConsentException unsupported) {
      said = mayDeny(active, envelope).map(RefusedDenial::asConsent);
    }
    return said.filter(one -> !one.denials().isEmpty() && one.version().number() != 1);
  }

  /** All that a version which {@link #read} refuses may withdraw, if it is over. */
  Optional<RefusedDenial> mayWithdraw(Element consent, Envelope envelope) {
    return refused(consent, envelope)
        .filter(named -> isOver(consent))
        .flatMap(named -> RefusedDenial.ofWithdrawal(consent, named.id(), named.version(), clock));
  }

  /** All that a version which {@link #read} refuses may deny. */
  Optional<RefusedDenial> mayDeny(Element consent, Envelope envelope) {
    Consent named = refused(consent, envelope).orElse(deletion(Envelope.NONE));
    return RefusedDenial.read(consent, named.id(), named.version(), clock);
  }

  Consent deletion(Envelope envelope) {
    Version version = new Version(number(envelope.versionId), envelope.updated, Span.ALWAYS);
    return Consent.empty(envelope.id, "", version, false);
  }

  static boolean isOver(Element consent) {
    return OVER.contains(consent.json().path("status").asText());
  }

  private static String id(Element consent, Envelope envelope) {
    Element kind = consent.get("resourceType");
    kind.require(kind.text().equals("Consent"), "must be Consent");
    Element id = consent.get("id");
    id.require(!id.isPresent() || id.text().matches(References.ID), "must be a FHIR id");
    return id.isPresent() ? id.text() : envelope.id;
  }

  private Version version(Element consent, Envelope envelope) {
    Element meta = consent.get("meta");
    for (Element tag : meta.get("tag").list()) {
      tag.require(
          !tag.get("code").text().equals("SUBSETTED"),
          "says that parts are left out; export it without _summary or _elements");
    }
    String versionId = meta.get("versionId").text();
    Instant updated = meta.get("lastUpdated").instant();
    return new Version(
        number(versionId.isEmpty() ? envelope.versionId : versionId),
        updated == null ? envelope.updated : updated,
        consent.get("dateTime").time(clock.getZone()));
  }

  static long number(String versionId) {
    return versionId.matches("[0-9]{1,18}") ? Long.parseLong(versionId) : 0;
  }

  private Given decide(
      String place, Element consent, String id, Version version, List<Rule> rules) {
    String patient = References.patient(consent.get("patient"));
    boolean active = !isOver(consent);
    Instant now = clock.instant();
    Map<Target, Permit> permits = new LinkedHashMap<>();
    Map<Target, Permit> pastTheirEnds = new LinkedHashMap<>();
    Set<Target> withdrawn = new LinkedHashSet<>();
    List<Rule> denying = new ArrayList<>();
    for (Rule rule : rules) {
      Instant last = rule.period().last();
      Instant ends = last.isBefore(NEVER) ? last.truncatedTo(ChronoUnit.MICROS) : null;
      boolean inForce = active && (ends == null || ends.isAfter(now));
      if (inForce) {
        requireRepresentable(consent, version, rule, ends != null);
      }
      // One that merely ran out took its grant with it. One that was cut short later did not.
      boolean cutShort = !inForce && version.updated() != null && version.updated().isAfter(last);
      for (Target grant : rule.grants(patient)) {
        if (!active || cutShort) {
          withdrawn.add(grant);
        }
        if (active) {
          (cutShort ? pastTheirEnds : permits)
              .merge(
                  grant,
                  new Permit(grant, ends, rule.aliases().getOrDefault(grant.app(), "")),
                  (a, b) -> a.endsBefore(b.ends()) ? b : a);
        } else if (consent.get("status").text().equals("entered-in-error")) {
          pastTheirEnds.put(
              grant,
              new Permit(grant, Given.IN_ERROR, rule.aliases().getOrDefault(grant.app(), "")));
        } else if (rule.aliases().containsKey(grant.app())) {
          pastTheirEnds.put(
              grant, new Permit(grant, Instant.EPOCH, rule.aliases().get(grant.app())));
        }
      }
      if (inForce && !rule.permits()) {
        denying.add(rule);
        rule.aliases()
            .forEach((app, alias) -> {
              Target ofApp = new Target(patient, app, "");
              pastTheirEnds.put(ofApp, new Permit(ofApp, Instant.EPOCH, alias));
            });
      }
    }
    List<Target> given =
        permits.values().stream().filter(one -> one.isInForce(now)).map(Permit::target).toList();
    given.forEach(withdrawn::remove);
    pastTheirEnds.keySet().removeAll(permits.keySet());
    Consent read =
        new Consent(
            id,
            patient,
            version,
            false,
            decided(version, now),
            List.copyOf(permits.values()),
            List.copyOf(withdrawn),
            denying.stream().flatMap(rule -> rule.denials(given).stream()).distinct().toList());
    return new Given(place, read, List.copyOf(pastTheirEnds.values()));
  }

  /** Nothing was decided after it was last written, whatever an export has stamped on it. */
  private static Span decided(Version version, Instant now) {
    Instant updated = version.updated();
    Span dated = updated == null ? version.dated() : version.dated().noLaterThan(updated);
    return new Span(dated.noLaterThan(now).first(), dated.last());
  }

  private boolean isPast(Version version) {
    Instant updated = version.updated();
    return hasCome(version.dated().first()) && (updated == null || hasCome(updated));
  }

  private boolean hasCome(Instant time) {
    return time.isBefore(clock.instant().plusSeconds(CLOCK_SLACK_SECONDS));
  }

  private void requireRepresentable(Element consent, Version version, Rule rule, boolean ends) {
    Element period = rule.source().get("period");
    period.require(
        hasCome(rule.period().first()),
        "has not started, and neither a grant nor a revoke can wait");
    period.require(rule.permits() || !ends, "must not end, since a revoke never does");
    if (rule.permits()) {
      consent
          .get("dateTime")
          .require(isPast(version), "and meta.lastUpdated must not be in the future");
      for (Element check : consent.get("verification").list()) {
        Element verified = check.get("verified");
        verified.require(verified.json().booleanValue(), "must be true");
      }
    }
  }
}
