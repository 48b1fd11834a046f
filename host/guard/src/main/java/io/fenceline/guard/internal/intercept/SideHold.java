package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.sink.SocketSink;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One permit for all the {@linkplain SideWays side ways} of a write. Most of them may get none of
 * its bytes, so a socket's queue is held only once the write has reached that socket.
 */
final class SideHold implements WriteGate.Holder {
  private @Nullable PermitLoans loans;
  private List<Ticket> tickets = List.of();

  @Override
  public Permit.Scope hold(Guard guard, List<Ticket> tickets) throws Refused {
    var opened = new PermitLoans(WriteGate.beginBriefly(guard, tickets));
    this.tickets = tickets;
    loans = opened;
    return () -> {
      // If this throws, the permit stays open, and the kernel drops the queue with the process.
      opened.end();
      opened.permit.close();
    };
  }

  boolean isHeld() {
    return loans != null;
  }

  /** It refuses no write for a revoke, since the streams above have taken the bytes already. */
  Permit.Scope cover(SocketSink sink) throws IOException {
    PermitLoans own = loans;
    if (own == null || own.isOver()) {
      return () -> {};
    }
    try {
      return sink.writing(own.permit.guard(), tickets);
    } catch (Refused | IllegalStateException noNewPermit) {
      return own.lend(sink);
    }
  }
}
