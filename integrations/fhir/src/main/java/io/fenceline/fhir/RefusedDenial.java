package io.fenceline.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.receipt.Target;
import java.time.Clock;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that an active Consent may deny, if it was refused. Whatever cannot be read widens it, so a
 * denial for one purpose, or of a group, counts for every purpose or for every app.
 *
 * @param until the end of its period
 * @param loaded when it was first seen. A grant that others have made since is the newer decision.
 */
record RefusedDenial(
    String id,
    String patient,
    Version version,
    List<Denial> denials,
    Instant until,
    Instant loaded) {

  private static final Span BEFORE_ALL = new Span(Instant.MIN, Instant.MIN);

  /** Empty if it denies nothing, or names no patient whose grants could be found. */
  static Optional<RefusedDenial> read(Element consent, String id, Version version, Clock clock) {
    JsonNode json = consent.json();
    String patient = orElse(() -> References.patient(consent.get("patient")), "");
    if (patient.isEmpty()
        || !json.path("resourceType").asText().equals("Consent")
        || !json.path("status").asText().equals("active")) {
      return Optional.empty();
    }
    Element provision = consent.get("provision");
    Set<Denial> denials = new LinkedHashSet<>();
    collect(provision, "permit", List.of(""), List.of(""), denials);
    if (orElse(() -> Rule.optsOut(consent), false) || denials.size() > Rule.MAX_PAIRS) {
      denials = Set.of(new Denial("", "", List.of()));
    }
    Instant until =
        orElse(() -> provision.get("period").get("end").time(clock.getZone()).last(), Instant.MAX);
    String name = name(id, patient, json);
    return denials.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new RefusedDenial(
                name, patient, version, List.copyOf(denials), until, clock.instant()));
  }

  /**
   * The same for a withdrawal. It is dated before every permit, since it takes nothing from another
   * Consent, and so holds only grants that were made by other means.
   */
  static Optional<RefusedDenial> ofWithdrawal(
      Element consent, String id, Version version, Clock clock) {
    String patient = orElse(() -> References.patient(consent.get("patient")), "");
    Set<Denial> named = new LinkedHashSet<>();
    collect(consent.get("provision"), "deny", List.of(), List.of(""), named);
    Version first = new Version(version.number(), version.updated(), BEFORE_ALL);
    return patient.isEmpty() || named.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new RefusedDenial(
                name(id, patient, consent.json()),
                patient,
                first,
                List.copyOf(named),
                Instant.MAX,
                clock.instant()));
  }

  private static String name(String id, String patient, JsonNode json) {
    return id.isEmpty() ? "(%s %d)".formatted(patient, RecordStore.digest(json)) : id;
  }

  boolean onlyWithdraws() {
    return version.dated().equals(BEFORE_ALL);
  }

  Consent asConsent() {
    return new Consent(id, patient, version, true, version.dated(), List.of(), List.of(), denials);
  }

  boolean touches(Target grant) {
    return denials.stream().anyMatch(denial -> denial.touches(grant));
  }

  /** It was decided no later than this. */
  Instant decided() {
    return version
        .dated()
        .noLaterThan(Objects.requireNonNullElse(version.updated(), loaded))
        .last();
  }

  /** A copy that has been corrected by hand has the same version, and replaces it too. */
  boolean isReplacedBy(@Nullable Consent readable) {
    return readable != null
        && ((onlyWithdraws()
                ? readable.version().followsByMeta(version)
                : readable.version().follows(version))
            || ((readable.version().equals(version) || readable.version().isNumberedAs(version))
                && !readable.denials().isEmpty()));
  }

  RefusedDenial merge(RefusedDenial next) {
    boolean saysNoMore = denials.containsAll(next.denials) && !next.until.isAfter(until);
    if (version.follows(next.version)) {
      return this;
    }
    if (next.version.follows(version)) {
      boolean repeats = saysNoMore && next.version.dated().equals(version.dated());
      return new RefusedDenial(
          id, patient, next.version, next.denials, next.until, repeats ? loaded : next.loaded);
    }
    List<Denial> both = Stream.concat(denials.stream(), next.denials.stream()).distinct().toList();
    Instant longer = next.until.isAfter(until) ? next.until : until;
    return saysNoMore
        ? this
        : new RefusedDenial(id, patient, version.latest(next.version), both, longer, next.loaded);
  }

  /** The specification's examples use an innermost rule without a type to withhold, too. */
  private static void collect(
      Element provision,
      String unless,
      List<String> outerApps,
      List<String> outerTypes,
      Set<Denial> found) {
    List<String> apps = each(provision, "actor", Rule::names, outerApps);
    List<String> types = each(provision, "class", coding -> List.of(Rule.type(coding)), outerTypes);
    String decision = provision.json().path("type").asText();
    JsonNode nested = provision.json().path("provision");
    if (decision.isEmpty() ? provision.isPresent() && nested.isEmpty() : !decision.equals(unless)) {
      apps.stream()
          .takeWhile(app -> found.size() <= Rule.MAX_PAIRS)
          .forEach(app -> types.forEach(type -> found.add(new Denial(app, type, List.of()))));
    }
    nested.forEach(
        inner -> collect(new Element(provision.path(), inner), unless, apps, types, found));
  }

  private static List<String> each(
      Element provision,
      String part,
      Function<Element, List<String>> names,
      List<String> otherwise) {
    List<String> read =
        orElse(
            () -> provision.get(part).list().stream().map(names).flatMap(List::stream).toList(),
            List.of());
    return read.isEmpty() ? otherwise : read;
  }

  private static <T> T orElse(Supplier<T> reading, T otherwise) {
    try {
      return reading.get();
    } catch (UnsupportedConsentException unreadable) {
      return otherwise;
    }
  }
}
