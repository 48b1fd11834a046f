package io.fenceline.bench.size;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A component that adds up the time in which it could not have begun an effect. */
final class Bystander implements AutoCloseable {
  private final Guard guard;
  private final Thread watcher;
  private final AtomicLong lostNanos = new AtomicLong();

  /** Returns once it can work. */
  Bystander(Path host) throws IOException, InterruptedException {
    guard =
        Guard.open(GuardOptions.of(host, "bystander", "importer", "bench").withoutInterception());
    if (!guard.awaitLease(Duration.ofMinutes(2))) {
      throw new IllegalStateException("the guard in " + host + " got no lease");
    }
    watcher = Thread.ofPlatform().name("bystander").daemon().start(this::watch);
  }

  long lostMillis() {
    return lostNanos.get() / 1_000_000;
  }

  Refused.@Nullable Reason refusal(Ticket ticket) {
    try {
      guard.check(List.of(ticket));
      return null;
    } catch (Refused refused) {
      return refused.reason();
    }
  }

  private void watch() {
    try {
      while (true) {
        long sinceNanos = System.nanoTime();
        boolean works = guard.awaitLease(Duration.ZERO);
        Thread.sleep(10);
        lostNanos.addAndGet(works ? 0 : System.nanoTime() - sinceNanos);
      }
    } catch (InterruptedException _) {
      // It is being closed.
    }
  }

  @Override
  public void close() {
    watcher.interrupt();
    guard.close();
  }
}
