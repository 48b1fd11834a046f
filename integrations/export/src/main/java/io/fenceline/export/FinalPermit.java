package io.fenceline.export;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The permit under which a file is rewritten and named. A revoke that comes meanwhile waits for
 * that, or a storm could keep the file from ever being finished. If it takes too long, the permit
 * is given up, so that a slow disk neither holds receipts nor gets the process killed.
 */
final class FinalPermit implements AutoCloseable {
  private static final long GRACE_MILLIS = 500;

  /** A permit for more would leave the guard no room for the component's other work. */
  private static final int MAX_TICKETS = 12_000;

  private final Guard guard;
  private final PendingFile file;
  private final CountDownLatch ended = new CountDownLatch(1);
  private final EffectOptions options = EffectOptions.DEFAULT.withAbort(() -> giveUpSoon(ended));
  private Permit.@Nullable Scope permit;

  FinalPermit(Guard guard, PendingFile file) {
    this.guard = guard;
    this.file = file;
  }

  /** Opens the permit for the parts that are not revoked, and returns the indexes of the others. */
  BitSet begin(List<? extends Ticketed<?>> parts) throws Refused {
    while (true) {
      guard.check(Tickets.withCurrent(List.of()));
      BitSet revoked = Batches.findRevoked(guard, parts);
      List<Ticket> tickets = Tickets.withCurrent(Tickets.of(Batches.without(parts, revoked)));
      if (tickets.size() > MAX_TICKETS) {
        return beginForAll(parts);
      }
      try {
        if (!tickets.isEmpty()) {
          keep(guard.begin(tickets, options)::close);
        }
        return revoked;
      } catch (Refused refused) {
        rethrowUnlessRevoked(refused);
      }
    }
  }

  private BitSet beginForAll(List<? extends Ticketed<?>> parts) throws Refused {
    var wide = new WidePermit(guard, this::giveUpSoon);
    keep(wide);
    while (true) {
      guard.check(Tickets.withCurrent(List.of()));
      BitSet revoked = Batches.findRevoked(guard, parts);
      List<Ticket> tickets = Tickets.withCurrent(Tickets.of(Batches.without(parts, revoked)));
      try {
        guard.check(tickets);
        wide.relayFor(tickets);
        return revoked;
      } catch (Refused refused) {
        rethrowUnlessRevoked(refused);
      }
    }
  }

  private static void rethrowUnlessRevoked(Refused refused) throws Refused {
    if (refused.reason() != Refused.Reason.REVOKED) {
      throw refused;
    }
  }

  /** Names the file, unless the permit has been given up. */
  synchronized boolean link() throws IOException {
    if (ended.getCount() == 0) {
      return false;
    }
    file.link();
    return true;
  }

  @Override
  public void close() {
    Permit.Scope open;
    synchronized (this) {
      ended.countDown();
      open = permit;
      permit = null;
    }
    if (open != null) {
      open.close();
    }
  }

  /** Its abort may have come and gone already. */
  private void keep(Permit.Scope opened) {
    synchronized (this) {
      permit = opened;
    }
    if (ended.getCount() == 0) {
      close();
    }
  }

  private void giveUpSoon(CountDownLatch unless) {
    try {
      if (unless.await(GRACE_MILLIS, TimeUnit.MILLISECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    close();
  }
}
