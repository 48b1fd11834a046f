package io.fenceline.fhir;

import ca.uhn.fhir.context.FhirContext;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Objects;
import org.hl7.fhir.instance.model.api.IBaseResource;
import org.jspecify.annotations.Nullable;

/** A server's creation, update or deletion of one Consent. */
final class Write {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The version that it replaces. It is copied at once, since the server goes on to change it. */
  final @Nullable ObjectNode stored;

  /** The server's own object, in which it will resolve references and set the id. */
  final IBaseResource subject;

  final boolean deletes;

  Write(@Nullable IBaseResource stored, @Nullable IBaseResource resource) {
    this.stored = stored == null ? null : toJson(stored);
    this.subject = Objects.requireNonNull(resource == null ? stored : resource);
    this.deletes = resource == null;
  }

  static boolean isConsent(@Nullable IBaseResource resource) {
    return resource != null && resource.fhirType().equals("Consent");
  }

  /**
   * Which version this is. What the caller wrote in {@code meta} does not count.
   *
   * @param numbered whether the server has given it its number by now
   */
  ConsentReader.Envelope envelope(boolean numbered, Instant now) {
    long before = stored == null ? 0 : ConsentReader.number(stored.at("/meta/versionId").asText());
    String own = Objects.toString(subject.getIdElement().getVersionIdPart(), "");
    long number = numbered && !deletes ? ConsentReader.number(own) : 0;
    return new ConsentReader.Envelope(
        Objects.toString(subject.getIdElement().getIdPart(), ""),
        String.valueOf(number == 0 && before > 0 ? before + 1 : number),
        now);
  }

  /** The new version as it stands now, without what {@link #envelope} says. */
  ObjectNode written() {
    ObjectNode json = toJson(subject);
    json.remove("id");
    if (json.get("meta") instanceof ObjectNode meta) {
      meta.remove("versionId");
      meta.remove("lastUpdated");
    }
    return json;
  }

  private static ObjectNode toJson(IBaseResource resource) {
    FhirContext fhir = FhirContext.forCached(resource.getStructureFhirVersionEnum());
    try {
      return (ObjectNode) JSON.readTree(fhir.newJsonParser().encodeResourceToString(resource));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
