package io.fenceline.api.watch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.api.http.Problems;
import io.fenceline.base.Clock;
import io.fenceline.history.History;
import io.fenceline.log.Service;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SyncRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Brings a node up to date for all of its readers at once, at most five times a second. However
 * many they are, the log is asked no more often, and the history's writer wakes none of them.
 */
public final class Beat {
  private static final long PERIOD_MILLIS = 200;
  private static final long CATCH_UP_MILLIS = 2_000;
  private static final Request SYNC =
      Request.newBuilder().setSync(SyncRequest.getDefaultInstance()).build();

  private final Service service;
  private final History history;
  private @Nullable CompletableFuture<Long> next;
  private long lastNanos = Clock.system().bootNanos() - MILLISECONDS.toNanos(PERIOD_MILLIS);

  public Beat(Service service, History history) {
    this.service = service;
    this.history = history;
  }

  /**
   * Completes once the history and the withdrawals hold all that was committed before some moment
   * after this call, and yields that moment on the boot clock.
   */
  public synchronized CompletableFuture<Long> next() {
    if (next == null) {
      long dueNanos = lastNanos + MILLISECONDS.toNanos(PERIOD_MILLIS) - Clock.system().bootNanos();
      next =
          CompletableFuture.supplyAsync(
                  this::begin,
                  CompletableFuture.delayedExecutor(dueNanos / 1_000_000, MILLISECONDS))
              .thenCompose(nanos -> catchUp().thenApply(_ -> nanos));
    }
    return next;
  }

  private synchronized long begin() {
    next = null;
    lastNanos = Clock.system().bootNanos();
    return lastNanos;
  }

  private CompletableFuture<Void> catchUp() {
    CompletableFuture<Void> held =
        service
            .submit(SYNC, "")
            .thenCompose(answer ->
                answer.hasRejection()
                    ? CompletableFuture.failedFuture(new IllegalStateException())
                    : history.held(answer.getEvent()).orTimeout(CATCH_UP_MILLIS, MILLISECONDS));
    return CompletableFuture.allOf(held, service.catchUp())
        .exceptionally(_ -> {
          throw Problems.unavailable("no majority confirms this node's history; try another");
        });
  }
}
