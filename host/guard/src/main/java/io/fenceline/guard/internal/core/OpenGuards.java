package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** This JVM's open guards, for the checks of code that has not been given one. */
public final class OpenGuards {
  private static final Set<Guard> ALL = ConcurrentHashMap.newKeySet();

  private OpenGuards() {}

  public static void add(Guard guard) {
    ALL.add(guard);
  }

  public static void remove(Guard guard) {
    ALL.remove(guard);
  }

  public static boolean isEmpty() {
    return ALL.isEmpty();
  }

  /**
   * One that may be of the ticket's cluster, and if possible has a lease. Null if there is none.
   */
  public static @Nullable Guard forTicket(Ticket ticket) {
    Guard found = null;
    for (Guard guard : ALL) {
      if (!guard.isForeign(ticket) && (found == null || hasLease(guard))) {
        found = guard;
      }
    }
    return found;
  }

  private static boolean hasLease(Guard guard) {
    var lease = guard.lease();
    return lease.endNanos() > lease.nowNanos();
  }
}
