package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import jakarta.persistence.EntityManagerFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Starts the {@link Outbox} of an interceptor that was not given HAPI's database, from the first of
 * HAPI's transactions that it sees. It does so on a thread of its own, since requests that waited
 * for that might hold every connection of the pool.
 */
final class OutboxFinder {
  private static final int WAIT_SECONDS = 5;
  private static final int RETRY_SECONDS = 30;
  private static final Logger LOG = LoggerFactory.getLogger(ConsentInterceptor.class);

  private final FencelineClient client;
  private volatile @Nullable CompletableFuture<@Nullable Outbox> start;

  OutboxFinder(FencelineClient client) {
    this.client = client;
  }

  /** It does not wait. */
  void look() {
    if (start == null) {
      for (Object key : TransactionSynchronizationManager.getResourceMap().keySet()) {
        if (key instanceof EntityManagerFactory database && isHapis(database)) {
          startOnce(database);
        }
      }
    }
  }

  /** Null unless this thread's transaction is on HAPI's JPA storage, and that has an outbox. */
  @Nullable Outbox find() {
    look();
    CompletableFuture<@Nullable Outbox> begun = start;
    Outbox outbox =
        begun == null
            ? null
            : begun.copy().completeOnTimeout(null, WAIT_SECONDS, TimeUnit.SECONDS).join();
    return outbox != null && TransactionSynchronizationManager.hasResource(outbox.database())
        ? outbox
        : null;
  }

  private synchronized void startOnce(EntityManagerFactory database) {
    if (start == null) {
      start =
          CompletableFuture.<@Nullable Outbox>supplyAsync(
              () -> tryToStart(database), task -> new Thread(task, "fenceline-outbox").start());
    }
  }

  private @Nullable Outbox tryToStart(EntityManagerFactory database) {
    try {
      return Outbox.start(client, database);
    } catch (RuntimeException failure) {
      LOG.warn(
          "until there is an outbox, a Consent whose write fails must be saved again", failure);
      CompletableFuture.delayedExecutor(RETRY_SECONDS, TimeUnit.SECONDS)
          .execute(() -> start = null);
      return null;
    }
  }

  /** A plain server's providers may have a database of their own. */
  private static boolean isHapis(EntityManagerFactory database) {
    return database.getMetamodel().getEntities().stream()
        .anyMatch(entity -> entity.getJavaType().getName().startsWith("ca.uhn.fhir.jpa."));
  }
}
