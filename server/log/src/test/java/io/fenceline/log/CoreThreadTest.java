package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoreThreadTest {
  @Test
  void itIsStalledWhileItIsBlockedAndNotWhileItIsBusy() {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      thread.start();
      AtomicBoolean busy = new AtomicBoolean(true);
      Semaphore disk = new Semaphore(0);
      thread.execute(() -> {
        while (busy.get()) {
          Thread.onSpinWait();
        }
        // As some drivers wait for a disk.
        while (!disk.tryAcquire()) {
          LockSupport.parkNanos(40_000_000);
        }
      });
      try {
        await()
            .during(Duration.ofSeconds(2))
            .atMost(Duration.ofSeconds(30))
            .until(() -> !thread.isStalled());
        busy.set(false);
        await().atMost(Duration.ofSeconds(30)).until(thread::isStalled);
      } finally {
        busy.set(false);
        disk.release();
      }
      await().until(() -> !thread.isStalled());
    }
  }

  @Test
  void aRenewalWaitsBehindOneTurnOfCallersWhoKeepTheirOrder() {
    try (CoreThread thread = new CoreThread(() -> Long.MAX_VALUE, _ -> {})) {
      List<Integer> served = new CopyOnWriteArrayList<>();
      List<Integer> callers = IntStream.range(0, 50).boxed().toList();
      for (int caller : callers) {
        thread.offerCall(
            () -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
              served.add(caller);
            },
            0);
      }
      CompletableFuture<Integer> servedBeforeRenewal = thread.submit(served::size);
      thread.start();

      assertThat(servedBeforeRenewal.join()).isLessThanOrEqualTo(2);
      await().atMost(Duration.ofSeconds(30)).until(() -> served.equals(callers));
    }
  }
}
