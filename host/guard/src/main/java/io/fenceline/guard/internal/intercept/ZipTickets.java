package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tickets of one zip file system's unsaved changes. Those are saved together or not at all, so
 * every piece of work that has made one has all of these tickets, and none loses it to another's
 * revoke.
 */
final class ZipTickets {
  final Guard guard;

  /** Set when a {@code close} drops the changes, for any other thread that is closing it too. */
  volatile @Nullable Refused whyDropped;

  private final Set<Ticket> tickets = new HashSet<>();

  /** The only work that has written, whose tickets may still grow. Null once there is a second. */
  private @Nullable Permit soleWriter;

  private boolean released;

  ZipTickets(Guard guard, @Nullable Permit firstWriter, List<Ticket> its) {
    this.guard = guard;
    tickets.addAll(its);
    soleWriter = firstWriter;
  }

  /** Notes a writer, unless its tickets are a second set. */
  synchronized boolean admit(@Nullable Permit work, List<Ticket> its) {
    if (soleWriter != null && soleWriter.equals(work)) {
      tickets.addAll(its);
      return true;
    }
    boolean same = tickets.equals(Set.copyOf(its));
    if (same) {
      soleWriter = null;
    }
    return same;
  }

  /** A gate that only observes has let a second set in, so no revoke may drop the changes. */
  synchronized void release() {
    released = true;
  }

  /** Those that saving needs. */
  synchronized List<Ticket> needed() {
    return released ? List.of() : List.copyOf(tickets);
  }
}
