package io.fenceline.fhir;

import ca.uhn.fhir.rest.server.exceptions.UnclassifiedServerFailureException;
import io.fenceline.client.FencelineClient;
import jakarta.persistence.EntityManagerFactory;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Starts the {@link Outbox} of an interceptor that was not given HAPI's database, from the first of
 * HAPI's transactions that it sees. It does so on a thread of its own, since requests that waited
 * for that might hold every connection of the pool.
 *
 * <p>Without an outbox, nothing could tell what became of a commit. So no Consent is written to JPA
 * storage until there is one.
 */
final class OutboxFinder {
  /** Less than the 30 s for which pools commonly let the outbox wait for a connection. */
  private static final int WAIT_SECONDS = 25;

  private static final int RETRY_SECONDS = 30;
  private static final Logger LOG = LoggerFactory.getLogger(ConsentInterceptor.class);

  private final FencelineClient client;
  private final Map<EntityManagerFactory, CompletableFuture<Outbox>> starts =
      new ConcurrentHashMap<>();

  OutboxFinder(FencelineClient client) {
    this.client = client;
  }

  /** It does not wait. */
  void look() {
    EntityManagerFactory database = database();
    if (database != null) {
      var unused = starts.computeIfAbsent(database, this::start);
    }
  }

  /**
   * Null unless this thread's transaction is on HAPI's JPA storage.
   *
   * @throws UnclassifiedServerFailureException with status 503, if its outbox does not start
   */
  @Nullable Outbox find() {
    EntityManagerFactory database = database();
    if (database == null) {
      return null;
    }
    CompletableFuture<Outbox> begun =
        starts.compute(
            database,
            (key, last) -> last == null || last.isCompletedExceptionally() ? start(key) : last);
    try {
      return begun.copy().orTimeout(WAIT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException failure) {
      String remedy =
          failure.getCause() instanceof TimeoutException
              ? "the table FENCELINE_OUTBOX is not ready yet, so send the Consent again"
              : OutboxTable.REMEDY + ", and send the Consent again";
      throw new UnclassifiedServerFailureException(
          503, "Fenceline stores no Consent without its outbox; " + remedy);
    }
  }

  private CompletableFuture<Outbox> start(EntityManagerFactory database) {
    CompletableFuture<Outbox> begun =
        CompletableFuture.supplyAsync(
            () -> Outbox.start(client, database),
            task -> new Thread(task, "fenceline-outbox").start());
    var unused =
        begun.whenComplete((outbox, failure) -> {
          if (failure != null) {
            LOG.warn("until there is an outbox, every write of a Consent gets 503", failure);
            CompletableFuture.delayedExecutor(RETRY_SECONDS, TimeUnit.SECONDS)
                .execute(() -> starts.remove(database, begun));
          }
        });
    return begun;
  }

  private @Nullable EntityManagerFactory database() {
    for (Object key : TransactionSynchronizationManager.getResourceMap().keySet()) {
      if (key instanceof EntityManagerFactory one && (starts.containsKey(one) || isHapis(one))) {
        return one;
      }
    }
    return null;
  }

  /** A plain server's providers may have a database of their own. */
  private static boolean isHapis(EntityManagerFactory database) {
    return database.getMetamodel().getEntities().stream()
        .anyMatch(entity -> entity.getJavaType().getName().startsWith("ca.uhn.fhir.jpa."));
  }
}
