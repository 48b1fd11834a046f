package io.fenceline.guard.sink;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/**
 * The permits that cover the bytes in one socket's queue, and where those bytes end. It knows
 * nothing of the socket. Callers hold its sink's monitor, except for {@link #leftNanos}.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // Only the monitor's holder writes.
final class SocketHolds {
  /** With this many tickets open, the socket is drained before more are taken on. */
  private static final int MAX_OPEN_TICKETS = 256;

  /** A permit, and how far the peer must have acknowledged for it to close. */
  static final class Hold {
    final Permit permit;
    final Runnable release;
    private final List<Ticket> tickets;
    private volatile int writers;
    private long endOffset;
    private volatile boolean released;

    /** Later writes under those tickets may use it too. */
    Hold(Permit permit, List<Ticket> tickets, Runnable release) {
      this.permit = permit;
      this.tickets = tickets;
      this.release = release;
    }

    boolean hasWriter() {
      return writers > 0 && !released;
    }

    boolean isReleased() {
      return released;
    }
  }

  private final List<Hold> holds = new CopyOnWriteArrayList<>();
  private final Map<Ticket, Hold> byTicket = new HashMap<>();

  boolean isEmpty() {
    return holds.isEmpty();
  }

  boolean isFullFor(List<Ticket> tickets) {
    return byTicket.size() >= MAX_OPEN_TICKETS && !byTicket.keySet().containsAll(tickets);
  }

  /** Whether no acknowledgement could release any. */
  boolean areAllInUse() {
    return holds.stream().allMatch(hold -> hold.writers > 0);
  }

  boolean include(Permit permit) {
    return holds.stream().anyMatch(hold -> hold.permit.equals(permit));
  }

  /** Takes up the holds that cover any of the tickets, and returns the other tickets. */
  List<Ticket> reuse(List<Ticket> tickets, Set<Hold> used) {
    List<Ticket> missing = new ArrayList<>();
    Set<Ticket> wanted = new LinkedHashSet<>(tickets);
    for (Ticket ticket : wanted) {
      Hold hold = byTicket.get(ticket);
      // A hold for other tickets too would let their revoke refuse this write.
      if (hold != null && (used.contains(hold) || wanted.containsAll(hold.tickets))) {
        hold.writers += used.add(hold) ? 1 : 0;
      } else {
        missing.add(ticket);
      }
    }
    return missing;
  }

  /** Adds one that a write is using. */
  void add(Hold hold) {
    hold.writers = 1;
    holds.add(hold);
    hold.tickets.forEach(ticket -> byTicket.put(ticket, hold));
  }

  /** A write that was using those has ended at that offset. */
  void endWriting(Set<Hold> used, long endOffset) {
    for (Hold hold : used) {
      hold.writers--;
      hold.endOffset = Math.max(hold.endOffset, endOffset);
    }
    used.clear();
  }

  /**
   * Releases those that no write is using, and whose bytes end by then. Returns whether any did.
   */
  boolean releaseThrough(long offset) {
    return release(hold -> hold.writers == 0 && hold.endOffset <= offset);
  }

  boolean releaseAll() {
    return release(hold -> true);
  }

  private boolean release(Predicate<Hold> isDue) {
    for (Hold hold : holds) {
      if (isDue.test(hold)) {
        hold.released = true;
        hold.tickets.forEach(ticket -> byTicket.remove(ticket, hold));
        hold.release.run();
      }
    }
    return holds.removeIf(hold -> hold.released);
  }

  /** Whether any bytes after that offset are under tickets that have not been revoked. */
  boolean coverValidBytesAfter(long offset) {
    return holds.stream()
        .filter(hold -> hold.endOffset > offset)
        .anyMatch(hold -> hold.permit.guard().findRevoked(hold.permit.tickets()).isEmpty());
  }

  /** Where the bytes end that have been written under such permits. */
  long endOffset(Predicate<Permit> wanted) {
    return holds.stream()
        .filter(hold -> wanted.test(hold.permit))
        .mapToLong(hold -> hold.endOffset)
        .max()
        .orElse(0);
  }

  /** The time to the earliest deadline. A permit is marked as released before it is closed. */
  long leftNanos() {
    long least = Long.MAX_VALUE;
    for (Hold hold : holds) {
      long left = hold.permit.remaining().toNanos();
      least = hold.released ? least : Math.min(least, left);
    }
    return least;
  }
}
