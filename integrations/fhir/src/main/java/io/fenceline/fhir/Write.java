package io.fenceline.fhir;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.rest.api.server.RequestDetails;
import ca.uhn.fhir.rest.server.servlet.ServletSubRequestDetails;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.hl7.fhir.instance.model.api.IBaseResource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's creation, update or deletion of one Consent. */
final class Write {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Logger LOG = LoggerFactory.getLogger(ConsentInterceptor.class);

  /** The version that it replaces. It is copied at once, since the server goes on to change it. */
  final @Nullable ObjectNode stored;

  /** The server's own object, in which it will resolve references and set the id. */
  final IBaseResource subject;

  final boolean deletes;

  /** When the replaced version was written, if the server says. */
  final @Nullable Instant storedAt;

  /** It came with the stored version's own stamp, so it was read from the server. */
  private final boolean isStoredCopy;

  private final String storedNumber;
  final @Nullable RequestDetails request;

  Write(
      @Nullable IBaseResource stored,
      @Nullable IBaseResource resource,
      @Nullable RequestDetails request) {
    this.request = request;
    this.storedAt = stored == null ? null : lastUpdated(stored);
    this.stored = stored == null ? null : toJson(stored);
    this.subject = Objects.requireNonNull(resource == null ? stored : resource);
    this.storedNumber =
        stored == null ? "" : Objects.toString(stored.getIdElement().getVersionIdPart(), "");
    this.deletes = resource == null;
    this.isStoredCopy = storedAt != null && storedAt.equals(lastUpdated(subject));
  }

  @SuppressWarnings("JavaUtilDate") // HAPI has no other type for it.
  static @Nullable Instant lastUpdated(IBaseResource resource) {
    Date time = resource.getMeta().getLastUpdated();
    return time == null ? null : Instant.ofEpochMilli(time.getTime());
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
    Instant written = numbered && isTheStoredVersion() && storedAt != null ? storedAt : now;
    return new ConsentReader.Envelope(id(), numbered ? number : "", written);
  }

  /** Whether the server keeps its number and its content, as when it is saved again unchanged. */
  boolean isTheStoredVersion() {
    return !deletes
        && stored != null
        && storedNumber.equals(subject.getIdElement().getVersionIdPart())
        && stored.deepCopy().without("meta").equals(written().without("meta"));
  }

  /**
   * As {@code $meta-add} does, to any version. A caller's own body may lack tags that the server
   * keeps, and saving that again must still give its grants.
   */
  boolean onlyChangesTags() {
    boolean named =
        request != null && Objects.toString(request.getOperation(), "").startsWith("$meta-");
    return isTheStoredVersion() && (named || (isStoredCopy && !written().equals(stored)));
  }

  /**
   * Tells the caller, and the server's log, of access that stays live though the write is taken.
   */
  void warn(String why) {
    LOG.warn("Consent/{}: {}", id(), why);
    String warning = "199 fenceline \"" + why + "\"";
    // An entry of a transaction or a batch has a response of its own, which is never sent.
    if (request instanceof ServletSubRequestDetails entry && entry.getServletResponse() != null) {
      entry.getServletResponse().addHeader("Warning", warning);
    } else if (request != null && request.getResponse() != null) {
      request.getResponse().addHeader("Warning", warning);
    }
  }

  /** The replaced version is only read for what it gave, so it is enough that it is the older. */
  ConsentReader.Envelope storedEnvelope() {
    return new ConsentReader.Envelope(id(), "", Version.ONLY_STORED);
  }

  /** The new version as it stands now. */
  ObjectNode written() {
    return toJson(subject);
  }

  Intent.Expected expected() {
    return new Intent.Expected(
        id(), stored == null ? "" : digest(stored), deletes ? "" : digest(subject));
  }

  /** Of what a Consent decides, so that a provider may add to the rest as it stores it. */
  static String digest(IBaseResource consent) {
    return digest(toJson(consent));
  }

  private static String digest(ObjectNode consent) {
    ObjectNode decisive =
        consent
            .deepCopy()
            .retain("status", "scope", "patient", "dateTime", "policyRule", "provision");
    return UUID.nameUUIDFromBytes(decisive.toString().getBytes(StandardCharsets.UTF_8)).toString();
  }

  String id() {
    return Objects.toString(subject.getIdElement().getIdPart(), "");
  }

  /** Leaves out what an envelope says, and the source, in which HAPI keeps each request's id. */
  private static ObjectNode toJson(IBaseResource resource) {
    FhirContext fhir = FhirContext.forCached(resource.getStructureFhirVersionEnum());
    try {
      var json = (ObjectNode) JSON.readTree(fhir.newJsonParser().encodeResourceToString(resource));
      json.remove("id");
      if (json.get("meta") instanceof ObjectNode meta) {
        meta.remove(List.of("versionId", "lastUpdated", "source"));
      }
      return json;
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
