package io.fenceline.log.share;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FairPoolTest {
  @Test
  void aNewcomerFindsAThreadBesideABacklogAndClosingWaitsForThat() throws Exception {
    Semaphore started = new Semaphore(0);
    CompletableFuture<Void> mayEnd = new CompletableFuture<>();
    AtomicInteger ended = new AtomicInteger();
    FairPool pool = new FairPool("test", 2);
    Executor greedy = FairPool.charging("greedy", pool);
    try (pool) {
      for (int i = 0; i < 48; i++) {
        greedy.execute(() -> {
          started.release();
          mayEnd.join();
          ended.incrementAndGet();
        });
      }
      started.acquire(2);

      try {
        CompletableFuture.runAsync(() -> {}, FairPool.charging("modest", pool)).get();
        assertThat(started.availablePermits()).isZero();
      } finally {
        mayEnd.complete(null);
      }
    }

    assertThat(ended).hasValue(48);
    assertThatThrownBy(() -> greedy.execute(() -> {}))
        .isInstanceOf(RejectedExecutionException.class);
  }
}
