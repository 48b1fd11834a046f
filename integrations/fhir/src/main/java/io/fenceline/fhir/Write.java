package io.fenceline.fhir;

import ca.uhn.fhir.context.FhirContext;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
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

  private final String storedNumber;

  Write(@Nullable IBaseResource stored, @Nullable IBaseResource resource) {
    this.stored = stored == null ? null : toJson(stored);
    this.subject = Objects.requireNonNull(resource == null ? stored : resource);
    this.storedNumber =
        stored == null ? "" : Objects.toString(stored.getIdElement().getVersionIdPart(), "");
    this.deletes = resource == null;
  }

  static boolean isConsent(@Nullable IBaseResource resource) {
    return resource != null && resource.fhirType().equals("Consent");
  }

  /**
   * Which version this is. What a caller wrote in {@code meta} does not count.
   *
   * @param numbered whether the server's numbers can be relied on. A plain server's cannot: HAPI's
   *     own provider shows a deletion the first version, and not the last.
   */
  ConsentReader.Envelope envelope(boolean numbered, Instant now) {
    String own = Objects.toString(subject.getIdElement().getVersionIdPart(), "");
    String number = deletes ? String.valueOf(ConsentReader.number(storedNumber) + 1) : own;
    return new ConsentReader.Envelope(id(), numbered ? number : "", now);
  }

  /** The replaced version is only read for what it gave, so it is enough that it is the older. */
  ConsentReader.Envelope storedEnvelope() {
    return new ConsentReader.Envelope(id(), "", Instant.EPOCH);
  }

  /** The new version as it stands now. */
  ObjectNode written() {
    return toJson(subject);
  }

  private String id() {
    return Objects.toString(subject.getIdElement().getIdPart(), "");
  }

  /** Leaves out what an envelope says. */
  private static ObjectNode toJson(IBaseResource resource) {
    FhirContext fhir = FhirContext.forCached(resource.getStructureFhirVersionEnum());
    try {
      var json = (ObjectNode) JSON.readTree(fhir.newJsonParser().encodeResourceToString(resource));
      json.remove("id");
      if (json.get("meta") instanceof ObjectNode meta) {
        meta.remove(List.of("versionId", "lastUpdated"));
      }
      return json;
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
