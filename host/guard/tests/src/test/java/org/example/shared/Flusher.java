package org.example.shared;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Code of an application's own maker, which may be a module of it or a library. */
public final class Flusher {
  private Flusher() {}

  /** Starts a thread, and returns the tickets that it got. */
  public static List<Ticket> start() {
    var got = new CompletableFuture<List<Ticket>>();
    new Thread(
            () -> got.complete(Permit.current() == null ? List.of() : Permit.current().tickets()))
        .start();
    return got.join();
  }
}
