package io.fenceline.fhir;

import ca.uhn.fhir.interceptor.api.Hook;
import ca.uhn.fhir.interceptor.api.Interceptor;
import ca.uhn.fhir.interceptor.api.Pointcut;
import ca.uhn.fhir.rest.api.DeleteCascadeModeEnum;
import ca.uhn.fhir.rest.api.server.RequestDetails;
import ca.uhn.fhir.rest.api.server.SystemRequestDetails;
import ca.uhn.fhir.rest.api.server.storage.TransactionDetails;
import ca.uhn.fhir.rest.server.RestfulServerUtils;
import ca.uhn.fhir.rest.server.exceptions.BaseServerResponseException;
import ca.uhn.fhir.rest.server.exceptions.UnprocessableEntityException;
import ca.uhn.fhir.rest.server.servlet.ServletSubRequestDetails;
import io.fenceline.client.FencelineClient;
import jakarta.persistence.EntityManagerFactory;
import java.time.ZoneId;
import java.util.function.Supplier;
import org.hl7.fhir.instance.model.api.IBaseResource;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Grants and revokes as a HAPI FHIR server stores R4 Consents. What a write takes away is held
 * before it commits, and revoked afterwards. A grant is made only afterwards. So a failure anywhere
 * leaves less access, never more.
 *
 * <p>On a server with transactions, the hooks only note each write: see {@link PendingWrites}. On
 * one without, see {@link HookedWrites}.
 */
// Last, so that a write which authorization or validation turns down revokes nothing. HAPI sorts by
// subtracting, so the largest number would come before any negative one.
@Interceptor(order = 1_000_000)
public final class ConsentInterceptor {
  private final WriteReader reader;
  private final Supplier<@Nullable Outbox> outbox;
  private final Runnable onAccess;
  private final PlainWrites plain;

  /** The writes of requests whose ends it will not see. */
  @SuppressWarnings("ThreadLocalUsage") // They belong to this interceptor's client.
  private final ThreadLocal<HookedWrites> unfollowed = new ThreadLocal<>();

  /**
   * On JPA storage, it finds HAPI's database when anything is first read or written.
   *
   * @param client whose token has the roles grant, revoke and audit
   * @throws IllegalStateException if the log takes no holds
   */
  public ConsentInterceptor(FencelineClient client) {
    HoldsRequired.check(client);
    reader = new WriteReader(client);
    plain = new PlainWrites(client);
    OutboxFinder finder = new OutboxFinder(client);
    outbox = finder::find;
    onAccess = finder::look;
  }

  /**
   * For JPA storage. It begins at once to make the grants that a server which stopped has left
   * unmade, and goes on until the client is closed.
   *
   * @param database HAPI's own, in which it creates the table {@code FENCELINE_OUTBOX}
   * @throws IllegalStateException if the log takes no holds
   */
  public ConsentInterceptor(FencelineClient client, EntityManagerFactory database) {
    HoldsRequired.check(client);
    reader = new WriteReader(client);
    plain = new PlainWrites(client);
    Outbox started = Outbox.start(client, database);
    outbox = () -> started;
    onAccess = () -> {};
  }

  /** Takes dates without a time in this zone, and not in that of the cluster's first reader. */
  public ConsentInterceptor inZone(ZoneId zone) {
    reader.use(zone);
    return this;
  }

  @Hook(Pointcut.STORAGE_PREACCESS_RESOURCES)
  public void accessing() {
    onAccess.run();
  }

  @Hook(Pointcut.STORAGE_PRESTORAGE_RESOURCE_CREATED)
  public void creating(IBaseResource resource, @Nullable RequestDetails request) {
    storing(null, resource, request, null);
  }

  @Hook(Pointcut.STORAGE_PRESTORAGE_RESOURCE_UPDATED)
  public void updating(
      @Nullable IBaseResource stored, IBaseResource resource, @Nullable RequestDetails request) {
    storing(stored, resource, request, null);
  }

  @Hook(Pointcut.STORAGE_PRESTORAGE_RESOURCE_DELETED)
  public void deleting(
      IBaseResource resource,
      @Nullable RequestDetails request,
      @Nullable TransactionDetails details) {
    storing(resource, null, request, details);
  }

  @Hook(Pointcut.STORAGE_PRECOMMIT_RESOURCE_CREATED)
  public void created(IBaseResource resource, @Nullable RequestDetails request) {
    updated(null, resource, request);
  }

  @Hook(Pointcut.STORAGE_PRECOMMIT_RESOURCE_UPDATED)
  public void updated(
      @Nullable IBaseResource stored, IBaseResource resource, @Nullable RequestDetails request) {
    if (Write.isConsent(resource) && !inTransaction()) {
      writesOf(request).committing(new Write(stored, resource, null));
    }
  }

  @Hook(Pointcut.STORAGE_PRECOMMIT_RESOURCE_DELETED)
  public void deleted(IBaseResource resource, @Nullable RequestDetails request) {
    if (Write.isConsent(resource) && inTransaction()) {
      PendingWrites.of(reader, outbox, plain).deletionAllowed(resource);
    } else if (Write.isConsent(resource)) {
      writesOf(request).committing(new Write(resource, null, null));
    }
  }

  @Hook(Pointcut.SERVER_INCOMING_REQUEST_PRE_HANDLED)
  public void handling(RequestDetails request) {
    // HAPI's storage calls this hook too, for a transaction's entries, which get no answers of
    // their own.
    if (!(request instanceof SystemRequestDetails || request instanceof ServletSubRequestDetails)
        && request.getServer() != null
        && request
            .getServer()
            .getInterceptorService()
            .getAllRegisteredInterceptors()
            .contains(this)) {
      var unused = plain.meet(request);
      request.getUserData().putIfAbsent(this, new HookedWrites(plain, reader, true));
    }
  }

  @Hook(Pointcut.SERVER_OUTGOING_RESPONSE)
  public void answering(RequestDetails request) {
    if (request.getUserData().get(this) instanceof HookedWrites writes) {
      writes.succeeded();
    }
  }

  /** For an operation that writes its own response. */
  @Hook(Pointcut.SERVER_PROCESSING_COMPLETED_NORMALLY)
  public void answered(RequestDetails request) {
    answering(request);
  }

  /** It returns null, which leaves the exception as it is. */
  @Hook(Pointcut.SERVER_PRE_PROCESS_OUTGOING_EXCEPTION)
  public @Nullable BaseServerResponseException failing(RequestDetails request) {
    completed(request);
    return null;
  }

  @Hook(Pointcut.SERVER_PROCESSING_COMPLETED)
  public void completed(RequestDetails request) {
    if (request.getUserData().remove(this) instanceof HookedWrites writes) {
      writes.failed();
    }
  }

  private HookedWrites writesOf(@Nullable RequestDetails request) {
    if (request != null
        && !(request instanceof SystemRequestDetails)
        && request.getUserData().get(this) instanceof HookedWrites writes) {
      return writes;
    }
    HookedWrites writes = unfollowed.get();
    if (writes == null) {
      writes = new HookedWrites(plain, reader, false);
      unfollowed.set(writes);
    }
    return writes;
  }

  /** This kind of delete is a batch job that calls no other hook, so its grants would live on. */
  @Hook(Pointcut.STORAGE_PRE_DELETE_EXPUNGE)
  public void expunging(@Nullable RequestDetails request, String url) {
    // A cascade can reach Consents from any type. The operation does not show whether it has one.
    boolean mayCascade =
        request != null
            && ("$delete-expunge".equals(request.getOperation())
                || RestfulServerUtils.extractDeleteCascadeParameter(request).getMode()
                    != DeleteCascadeModeEnum.NONE);
    if (mayCascade || url.matches("(?s)([^?]*/)?Consent([/?].*)?")) {
      throw expungeRefusal();
    }
  }

  @Hook(Pointcut.STORAGE_PRESTORAGE_EXPUNGE_EVERYTHING)
  @SuppressWarnings("DoNotCallSuggester") // HAPI calls it, in order to be refused.
  public void expungingEverything() {
    throw expungeRefusal();
  }

  private static UnprocessableEntityException expungeRefusal() {
    return new UnprocessableEntityException(
        "this could remove Consents without ending their grants; delete without expunging, then $expunge");
  }

  private void storing(
      @Nullable IBaseResource stored,
      @Nullable IBaseResource resource,
      @Nullable RequestDetails request,
      @Nullable TransactionDetails details) {
    onAccess.run();
    if (!Write.isConsent(stored) && !Write.isConsent(resource)) {
      return;
    }
    Write write = new Write(stored, resource, request);
    if (inTransaction()) {
      PendingWrites.of(reader, outbox, plain).add(write, details);
    } else {
      writesOf(request).storing(write);
    }
  }

  static boolean inTransaction() {
    return TransactionSynchronizationManager.isSynchronizationActive();
  }
}
