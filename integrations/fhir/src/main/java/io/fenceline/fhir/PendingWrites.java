package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.hl7.fhir.instance.model.api.IBaseResource;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The Consents that one database transaction writes. They are read only when it is about to commit:
 * until then HAPI may still replace their placeholders and conditional references, or refuse them.
 */
final class PendingWrites implements TransactionSynchronization {
  private final FencelineClient client;
  private final List<Write> writes = new ArrayList<>();
  private final Set<IBaseResource> subjects = Collections.newSetFromMap(new IdentityHashMap<>());

  /** HAPI lets interceptors refuse a conditional delete from a callback that comes after ours. */
  private final Set<IBaseResource> unconfirmed = Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean committing;

  private PendingWrites(FencelineClient client) {
    this.client = client;
  }

  /** Those of this thread's transaction. */
  static PendingWrites of(FencelineClient client) {
    if (TransactionSynchronizationManager.getResource(client) instanceof PendingWrites pending) {
      return pending;
    }
    PendingWrites pending = new PendingWrites(client);
    TransactionSynchronizationManager.registerSynchronization(pending);
    pending.resume();
    return pending;
  }

  /** In a FHIR transaction, HAPI announces an update twice. */
  void add(Write write) {
    if (write.deletes) {
      unconfirmed.add(write.subject);
    }
    if (write.deletes || subjects.add(write.subject)) {
      writes.add(write);
    }
  }

  void deletionAllowed(IBaseResource resource) {
    if (unconfirmed.remove(resource)) {
      withdrawIfReady();
    }
  }

  @Override
  public void beforeCommit(boolean readOnly) {
    committing = true;
    withdrawIfReady();
  }

  @Override
  public void beforeCompletion() {
    suspend();
  }

  @Override
  public void suspend() {
    TransactionSynchronizationManager.unbindResourceIfPossible(client);
  }

  @Override
  public void resume() {
    TransactionSynchronizationManager.bindResource(client, this);
  }

  private void withdrawIfReady() {
    if (!committing || !unconfirmed.isEmpty()) {
      return;
    }
    // The database finds a conflict of versions, or a broken constraint, only when it is sent them.
    for (Object resource : TransactionSynchronizationManager.getResourceMap().values()) {
      if (resource instanceof EntityManagerHolder holder) {
        holder.getEntityManager().flush();
      }
    }
    WriteSet all = new WriteSet(client, writes, true);
    all.withdraw();
    // Registered now, it comes after HAPI's own callbacks, which a failure would otherwise skip.
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          public void afterCommit() {
            all.apply();
          }
        });
  }
}
