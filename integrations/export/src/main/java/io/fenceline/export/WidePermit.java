package io.fenceline.export;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Daemons;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Covers more tickets than can be open at once, with permits for every grant. Each revoke waits for
 * the one that is open. So another is opened, the tickets are checked, and only then is the earlier
 * one closed. A revoke of none of the tickets thus waits for no longer than that check.
 */
final class WidePermit implements Permit.Scope {
  /** A permit that opens while the agent takes a revoke may hold it without being aborted. */
  private static final long RELAY_MILLIS = 100;

  /** One permit, and whether it is no longer needed. */
  private record Leg(Permit permit, CountDownLatch over) {
    void close() {
      over.countDown();
      permit.close();
    }
  }

  private final Guard guard;
  private final Consumer<CountDownLatch> onAbort;
  private final Semaphore aborts = new Semaphore(0);
  private @Nullable Leg current;

  /**
   * It checks nothing yet.
   *
   * @param onAbort must close this, unless the latch soon shows that the aborted permit has gone
   */
  WidePermit(Guard guard, Consumer<CountDownLatch> onAbort) throws Refused {
    this.guard = guard;
    this.onAbort = onAbort;
    current = open();
  }

  /** Keeps those covered for as long as they are current. Check them before the call. */
  void relayFor(List<Ticket> tickets) {
    try (Permit.Scope own = Permit.outside()) {
      Daemons.named("fenceline-export").newThread(() -> relay(tickets)).start();
    }
  }

  private void relay(List<Ticket> tickets) {
    try {
      do {
        var unused = aborts.tryAcquire(RELAY_MILLIS, TimeUnit.MILLISECONDS);
        aborts.drainPermits();
      } while (isOpen() && handOver(tickets));
    } catch (InterruptedException | IllegalStateException guardClosed) {
      // The last permit stays, and its abort closes this.
    }
  }

  /** Returns whether it is worth trying again. */
  private boolean handOver(List<Ticket> tickets) {
    Leg spare = null;
    try {
      spare = open();
      guard.check(tickets);
      spare = exchange(spare);
      return true;
    } catch (Refused refused) {
      return refused.reason() != Refused.Reason.REVOKED;
    } finally {
      if (spare != null) {
        spare.close();
      }
    }
  }

  private Leg open() throws Refused {
    var over = new CountDownLatch(1);
    Runnable abort =
        () -> {
          aborts.release();
          onAbort.accept(over);
        };
    return new Leg(guard.beginForAll(EffectOptions.DEFAULT.withAbort(abort)), over);
  }

  private synchronized boolean isOpen() {
    return current != null;
  }

  /** Returns the one that is no longer needed. */
  private synchronized @Nullable Leg exchange(@Nullable Leg next) {
    Leg earlier = current;
    if (earlier == null) {
      return next;
    }
    current = next;
    return earlier;
  }

  @Override
  public void close() {
    Leg last = exchange(null);
    if (last != null) {
      last.close();
    }
  }
}
