package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tickets that the units of work around an effect are given while it runs, and that it does not
 * hold. Its caller could not name them, yet it may write their data. What those units had before is
 * left out, since that may be other patients' data, whose revoke must not stop this effect.
 */
final class Gains {
  private final OpenEffect effect;
  private final Set<Ticket> gained = new LinkedHashSet<>();
  private @Nullable Set<Ticket> held;

  Gains(OpenEffect effect) {
    this.effect = effect;
  }

  synchronized void add(Collection<Ticket> tickets) {
    if (held == null) {
      held = effect.heldTickets();
    }
    for (Ticket ticket : tickets) {
      if (!held.contains(ticket)) {
        gained.add(ticket);
      }
    }
  }

  synchronized List<Ticket> tickets() {
    return List.copyOf(gained);
  }
}
