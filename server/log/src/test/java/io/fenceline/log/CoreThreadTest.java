package io.fenceline.log;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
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
}
