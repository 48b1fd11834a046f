package io.fenceline.data;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Purges some copies for an {@link Erasure}, and counts what is left by looking again, since a
 * purge passes over locked or unproven ones in silence.
 */
public final class CountedPurge {
  private static final int MAX_TICKETS = 100_000;

  /** Shows the tickets of every copy, or null for one whose tickets cannot be read. */
  public interface Scan<X extends Exception> {
    void forEach(Consumer<@Nullable List<Ticket>> each) throws X;
  }

  /** Deletes the copies that are known to be revoked. */
  public interface Purge<X extends Exception> {
    void run() throws X;
  }

  private CountedPurge() {}

  /** Returns how many copies may be left of the revokes through a position. */
  public static <X extends Exception> long run(
      Guard guard, long through, Scan<X> scan, Purge<X> purge) throws X {
    Census before = new Census(guard, through, null);
    scan.forEach(before);
    if (before.revoked == 0) {
      return before.unjudged;
    }
    purge.run();
    // Copies that were revoked meanwhile are beyond the position, and must not count against it.
    Census after =
        new Census(guard, through, before.tickets.size() < MAX_TICKETS ? before.tickets : null);
    scan.forEach(after);
    return after.revoked + Math.max(before.unjudged, after.unjudged);
  }

  /** One look at every copy. */
  private static final class Census implements Consumer<@Nullable List<Ticket>> {
    final Set<Ticket> tickets = new HashSet<>();
    long revoked;
    long unjudged;
    private final Guard guard;
    private final long through;

    /** If given, only copies with one of these count as revoked. */
    private final @Nullable Set<Ticket> wanted;

    Census(Guard guard, long through, @Nullable Set<Ticket> wanted) {
      this.guard = guard;
      this.through = through;
      this.wanted = wanted;
    }

    @Override
    public void accept(@Nullable List<Ticket> row) {
      if (row == null) {
        unjudged++;
        return;
      }
      if (wanted != null) {
        revoked += row.stream().anyMatch(wanted::contains) ? 1 : 0;
        return;
      }
      // A guard that changes tables during a call finds nothing, so one such answer settles
      // nothing.
      boolean known = true;
      for (int look = 0; look < 2; look++) {
        known &= guard.position() >= through;
        int index = guard.findRevoked(row).nextSetBit(0);
        if (index >= 0) {
          revoked++;
          if (tickets.size() < MAX_TICKETS) {
            tickets.add(row.get(index));
          }
          return;
        }
        known &= row.stream().noneMatch(guard::isForeign);
      }
      unjudged +=
          known && row.stream().allMatch(this::hasVerdict) && guard.position() >= through ? 0 : 1;
    }

    /** A damaged cell is not found to be revoked, and may show that once it has been rebuilt. */
    private boolean hasVerdict(Ticket ticket) {
      try {
        guard.check(List.of(ticket));
        return true;
      } catch (Refused why) {
        return why.isHeld();
      } catch (IllegalArgumentException foreignByNow) {
        return false;
      }
    }
  }
}
