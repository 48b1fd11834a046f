package io.fenceline.data;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import java.util.List;

/** What a cache knows of an entry from its tickets alone. It needs no lease and permits nothing. */
public enum CacheVerdict {
  /** A ticket is revoked, or is from before a restore or from a recovery's gap. Drop the entry. */
  DEAD,
  /** A ticket is on hold, so the entry cannot be used until that is lifted. */
  HELD,
  /** Nothing is known against it. Its use must still be checked. */
  PLAUSIBLE;

  public static CacheVerdict of(Guard guard, List<Ticket> tickets) {
    if (!guard.findRevoked(tickets).isEmpty() || tickets.stream().anyMatch(guard::isForeign)) {
      return DEAD;
    }
    return guard.findHeld(tickets).isEmpty() ? PLAUSIBLE : HELD;
  }
}
