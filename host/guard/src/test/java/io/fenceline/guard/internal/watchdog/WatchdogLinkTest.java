package io.fenceline.guard.internal.watchdog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.guard.Refused;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchdogLinkTest {
  @Test
  void socketsDeadlinesAreKeptCurrentWhileWritersHaveTheLink(@TempDir Path host) throws Exception {
    Semaphore armings = new Semaphore(0);
    LongSupplier leftNanos =
        () -> {
          armings.release();
          return Long.MAX_VALUE;
        };
    WatchedSocket.AbortCheck giveUp =
        () -> {
          throw Refused.leaseExpired("no watchdog runs here");
        };
    try (WatchedSocket watched = new WatchedSocket(host, 0, leftNanos)) {
      assertThatThrownBy(() -> watched.register(giveUp)).isInstanceOf(Refused.class);
      synchronized (WatchdogLink.of(host)) {
        armings.drainPermits();
        assertThat(armings.tryAcquire(3, 30, TimeUnit.SECONDS)).as("three more armings").isTrue();
      }
    }
  }
}
