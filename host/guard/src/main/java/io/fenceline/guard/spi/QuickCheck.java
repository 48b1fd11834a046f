package io.fenceline.guard.spi;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import java.util.List;

/** For an event loop, which must not wait for a new grant or for the next agent. */
public interface QuickCheck {
  /** Whether an effect under the tickets would start with no wait. That permits nothing. */
  boolean passesAtOnce(List<Ticket> tickets);

  static boolean passes(Guard guard, List<Ticket> tickets) {
    return guard instanceof QuickCheck quick && quick.passesAtOnce(tickets);
  }
}
