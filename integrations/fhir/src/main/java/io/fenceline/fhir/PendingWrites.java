package io.fenceline.fhir;

import ca.uhn.fhir.interceptor.api.Pointcut;
import ca.uhn.fhir.rest.api.server.storage.TransactionDetails;
import ca.uhn.fhir.rest.server.exceptions.InternalErrorException;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.fhir.Providers.Found;
import io.fenceline.receipt.Target;
import jakarta.persistence.EntityManager;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.hl7.fhir.instance.model.api.IBaseResource;
import org.jspecify.annotations.Nullable;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The Consents that one database transaction writes. They are read only when it is about to commit:
 * until then HAPI may still replace their placeholders and conditional references, or refuse them.
 * The log accepts a hold of what they take away before the commit, and the {@link Outbox} sees to
 * what follows it.
 */
final class PendingWrites implements TransactionSynchronization {
  private final FencelineClient client;
  private final WriteReader reader;
  private final @Nullable Outbox outbox;
  private final PlainWrites plain;
  private final List<Write> writes = new ArrayList<>();
  private final Set<IBaseResource> subjects = Collections.newSetFromMap(new IdentityHashMap<>());

  /** HAPI lets interceptors refuse a conditional delete from a callback that comes after ours. */
  private final IdentityHashMap<IBaseResource, @Nullable TransactionDetails> unconfirmed =
      new IdentityHashMap<>();

  private final Map<Target, GrantState> endsBefore = new HashMap<>();
  private boolean committing;
  private boolean withdrawn;

  private PendingWrites(WriteReader reader, @Nullable Outbox outbox, PlainWrites plain) {
    this.plain = plain;
    this.reader = reader;
    client = reader.client;
    this.outbox = outbox;
  }

  /** Those of this thread's transaction. */
  static PendingWrites of(
      WriteReader reader, Supplier<@Nullable Outbox> outbox, PlainWrites plain) {
    if (TransactionSynchronizationManager.getResource(reader.client)
        instanceof PendingWrites pending) {
      return pending;
    }
    PendingWrites pending = new PendingWrites(reader, outbox.get(), plain);
    TransactionSynchronizationManager.registerSynchronization(pending);
    pending.resume();
    return pending;
  }

  /** In a FHIR transaction, HAPI announces an update twice. */
  void add(Write write, @Nullable TransactionDetails details) {
    if (write.deletes) {
      unconfirmed.put(write.subject, details);
    }
    if (write.deletes || subjects.add(write.subject)) {
      writes.add(write);
      noteEnds(write);
    }
  }

  /**
   * A write from another callback of the commit gets no {@link #beforeCommit}, and nothing shows
   * that now. If it is then sent late, only these say which ends it may move.
   */
  private void noteEnds(Write write) {
    if (write.deletes
        || write.stored == null
        || write.stored.path("provision").equals(write.written().path("provision"))) {
      return;
    }
    try {
      String patient = References.patient(new Element("Consent", write.stored).get("patient"));
      WriteSet.asking(() -> FencelineClient.await(client.grantsOf(new Target(patient, "", ""))))
          .forEach(
              one -> endsBefore.put(one.target(), new GrantState(one.epoch(), null, one.ends())));
    } catch (UnsupportedConsentException gaveNothing) {
      // It names no patient, so it moves no end.
    }
  }

  void deletionAllowed(IBaseResource resource) {
    if (unconfirmed.keySet().remove(resource)) {
      withdrawIfReady();
    }
  }

  @Override
  public void beforeCommit(boolean readOnly) {
    committing = true;
    // A cascade commits by itself, while a FHIR transaction around it still holds that hook back.
    unconfirmed
        .values()
        .removeIf(details ->
            details != null
                && details.isAcceptingDeferredInterceptorBroadcasts(
                    Pointcut.STORAGE_PRECOMMIT_RESOURCE_DELETED));
    withdrawIfReady();
  }

  /** Whatever else may keep HAPI from confirming a deletion, a committed one ends its grants. */
  @Override
  public void afterCommit() {
    if (withdrawn) {
      return;
    }
    WriteSet all = reader.read(writes, true);
    if (outbox == null) {
      plain.committed(writes, all, all.late(endsBefore::get));
      return;
    }
    try {
      all.apply();
    } catch (RuntimeException failure) {
      outbox.addCommitted(all.late(endsBefore::get));
      throw failure;
    }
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
    WriteSet all = reader.read(writes, true);

    // A callback that is registered now comes after HAPI's own, which a failure would otherwise
    // skip.
    if (outbox == null) {
      withdraw(all);
    } else {
      withdrawThrough(outbox, all);
    }
    withdrawn = true;
  }

  private void withdraw(WriteSet all) {
    PlainWrites.Open open = plain.begin(writes, all, true);
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          private boolean applied;

          @Override
          public void afterCommit() {
            applied = true;
            open.stored(all);
          }

          @Override
          public void afterCompletion(int status) {
            // Even after a rollback, a provider's store may be outside the transaction.
            if (!applied) {
              open.failed(
                  status == STATUS_UNKNOWN
                      ? Found.UNKNOWN
                      : status == STATUS_COMMITTED ? Found.STORED : Found.NOT_STORED);
            }
          }
        });
  }

  private static void withdrawThrough(Outbox outbox, WriteSet all) {
    if (!(TransactionSynchronizationManager.getResource(outbox.database())
        instanceof EntityManagerHolder holder)) {
      throw new InternalErrorException(
          "the ConsentInterceptor was given another EntityManagerFactory than that of this write");
    }
    EntityManager transaction = holder.getEntityManager();
    all.followTheLog();
    OpenWrite.Name entry = outbox.add(transaction, all.lateWithEnds());
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          public void afterCommit() {
            all.apply();
            outbox.sent(entry.id());
          }

          @Override
          public void afterCompletion(int status) {
            if (status != STATUS_COMMITTED) {
              outbox.retractUnlessCommitted(all);
            }
          }
        });
    all.check(id -> outbox.sendIfCommitted(transaction, id));
    all.withdrawAs(entry);
  }
}
