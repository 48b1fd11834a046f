package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.sink.SocketSink;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/** The sockets whose bytes could get no permit of their own, and rely on one that is still open. */
final class PermitLoans {
  final Permit permit;

  /** It is fixed once this is over. */
  private final Set<SocketSink> borrowers = new HashSet<>(0);

  private volatile boolean over;

  PermitLoans(Permit permit) {
    this.permit = permit;
  }

  boolean isOver() {
    return over;
  }

  synchronized Permit.Scope lend(SocketSink sink) throws IOException {
    if (over) {
      return () -> {};
    }
    borrowers.add(sink);
    return sink.writingUnder(permit);
  }

  /** Waits until those bytes can no longer land, after which the permit may close. */
  void end() {
    synchronized (this) {
      over = true;
    }
    // No lambda, which each of a crowd that ends here for the first time would link anew.
    for (SocketSink sink : borrowers) {
      sink.drain(permit);
    }
  }
}
