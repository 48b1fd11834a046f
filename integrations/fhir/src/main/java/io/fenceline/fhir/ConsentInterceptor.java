package io.fenceline.fhir;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.interceptor.api.Hook;
import ca.uhn.fhir.interceptor.api.Interceptor;
import ca.uhn.fhir.interceptor.api.Pointcut;
import ca.uhn.fhir.rest.server.exceptions.UnclassifiedServerFailureException;
import ca.uhn.fhir.rest.server.exceptions.UnprocessableEntityException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import java.io.UncheckedIOException;
import java.time.Clock;
import java.time.ZoneId;
import java.util.List;
import org.hl7.fhir.instance.model.api.IBaseResource;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Grants and revokes as a HAPI FHIR server stores R4 Consents. A revoke is accepted before the
 * write that asks for it is stored, and a grant is made only after its write has committed. So a
 * failure anywhere leaves less access, never more.
 */
// Last, so that a write which authorization or validation turns down revokes nothing.
@Interceptor(order = Integer.MAX_VALUE)
public final class ConsentInterceptor {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final FencelineClient client;
  private final ConsentReader reader = new ConsentReader(Clock.system(ZoneId.systemDefault()));

  /** The client's token needs the roles grant, revoke and audit. */
  public ConsentInterceptor(FencelineClient client) {
    this.client = client;
  }

  @Hook(Pointcut.STORAGE_PRESTORAGE_RESOURCE_CREATED)
  public void creating(IBaseResource resource) {
    updating(null, resource);
  }

  @Hook(Pointcut.STORAGE_PRESTORAGE_RESOURCE_DELETED)
  public void deleting(IBaseResource resource) {
    updating(resource, null);
  }

  @Hook(Pointcut.STORAGE_PRESTORAGE_RESOURCE_UPDATED)
  public void updating(@Nullable IBaseResource stored, @Nullable IBaseResource resource) {
    Consent before = read(stored, false);
    Consent after = read(resource, true);
    callLog(() -> {
      Plan plan = new Plan(client, List.of(before.replacedBy(after), after.since(before)), true);
      for (Plan.Unmet unmet : plan.unmet()) {
        // A grant that was revoked by other means does not stand in the way of other changes.
        boolean askedBefore =
            before.dated().equals(after.dated())
                && before.permits().stream().anyMatch(old -> old.target().equals(unmet.target()));
        if (!askedBefore) {
          throw new UnprocessableEntityException(unmet.why());
        }
      }
      plan.withdraw();
    });
  }

  @Hook(Pointcut.STORAGE_PRECOMMIT_RESOURCE_CREATED)
  public void created(IBaseResource resource) {
    updated(null, resource);
  }

  @Hook(Pointcut.STORAGE_PRECOMMIT_RESOURCE_UPDATED)
  public void updated(@Nullable IBaseResource stored, IBaseResource resource) {
    Consent after = read(resource, false);
    if (after.permits().isEmpty()) {
      return;
    }
    boolean changed = !after.permits().equals(read(stored, false).permits());
    Runnable grant =
        () -> callLog(() -> new Plan(client, List.of(after.since(after)), changed).grant());
    if (!TransactionSynchronizationManager.isSynchronizationActive()) {
      grant.run();
      return;
    }
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          public void afterCommit() {
            grant.run();
          }
        });
  }

  /** One that cannot be represented never gave a grant, so only a new, active one is refused. */
  private Consent read(@Nullable IBaseResource resource, boolean incoming) {
    if (resource == null || !resource.fhirType().equals("Consent")) {
      return Consent.NONE;
    }
    JsonNode json = toJson(resource);
    try {
      return reader.read(json);
    } catch (UnsupportedConsentException unsupported) {
      if (incoming && !ConsentReader.isOver(json.path("status").asText())) {
        throw new UnprocessableEntityException(unsupported.getMessage());
      }
      return Consent.NONE;
    }
  }

  private static JsonNode toJson(IBaseResource resource) {
    FhirContext fhir = FhirContext.forCached(resource.getStructureFhirVersionEnum());
    try {
      return JSON.readTree(fhir.newJsonParser().encodeResourceToString(resource));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void callLog(Runnable calls) {
    try {
      calls.run();
    } catch (FencelineException failure) {
      throw new UnclassifiedServerFailureException(
          503,
          "Fenceline did not take the change; send the Consent again: " + failure.getMessage());
    }
  }
}
