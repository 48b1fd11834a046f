package io.fenceline.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A part of a resource with its path. One of the wrong shape is refused, never taken as absent. */
record Element(String path, JsonNode json) {
  Element get(String name) {
    require(!isPresent() || json.isObject(), "must be an object");
    return new Element(path + "." + name, json.path(name));
  }

  boolean isPresent() {
    return !json.isMissingNode();
  }

  /** Empty if it is absent. */
  String text() {
    require(!isPresent() || (json.isTextual() && !json.asText().isEmpty()), "must be text");
    return json.asText();
  }

  /** Empty if it is absent. */
  List<Element> list() {
    require(!isPresent() || (json.isArray() && !json.isEmpty()), "must be a list with entries");
    return IntStream.range(0, json.size()).mapToObj(i -> new Element(path, json.get(i))).toList();
  }

  Span time(ZoneId zone) {
    try {
      return isPresent() ? Span.parse(text(), zone) : Span.ALWAYS;
    } catch (DateTimeException e) {
      throw refusal("must be a date, or a time with seconds and a zone");
    }
  }

  /** A FHIR instant, or null if it is absent. */
  @Nullable Instant instant() {
    try {
      return isPresent() ? OffsetDateTime.parse(text()).toInstant() : null;
    } catch (DateTimeException e) {
      throw refusal("must be a time with seconds and a zone");
    }
  }

  /** A CodeableConcept's codes in one system. */
  List<String> codes(String system) {
    return get("coding").list().stream()
        .filter(coding -> coding.get("system").text().equals(system))
        .map(coding -> coding.get("code").text())
        .toList();
  }

  /** Refuses any other part, since it might narrow what the known ones allow. */
  Element withOnly(Set<String> known) {
    require(!isPresent() || json.isObject(), "must be an object");
    for (Map.Entry<String, JsonNode> part : json.properties()) {
      String name = part.getKey();
      // FHIR puts a value's extensions beside it, under its name with an underscore.
      String annotated =
          name.startsWith("_") && json.has(name.substring(1)) ? name.substring(1) : name;
      if (!known.contains(annotated) && !name.equals("id") && !name.equals("extension")) {
        throw get(name.matches("\\w{1,32}") ? name : "(an unknown part)")
            .refusal("is not supported");
      }
    }
    return this;
  }

  void requireAbsent() {
    require(!isPresent(), "is not supported");
  }

  void require(boolean condition, String otherwise) {
    if (!condition) {
      throw refusal(otherwise);
    }
  }

  UnsupportedConsentException refusal(String why) {
    return new UnsupportedConsentException(path, why);
  }
}
