package io.fenceline.kafka;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import java.util.List;

/** The permit that a {@link Delivery} opens for each request, so that receipts wait for it. */
interface Cover {
  /** Throws if no permit would be given now. */
  void check() throws Refused;

  Permit begin(EffectOptions options) throws Refused;

  /** For jobs, whose tickets must all be current. */
  record OfJobs(Guard guard, List<Ticket> tickets) implements Cover {
    @Override
    public void check() throws Refused {
      guard.check(tickets);
    }

    @Override
    public Permit begin(EffectOptions options) throws Refused {
      return guard.begin(tickets, options);
    }
  }
}
