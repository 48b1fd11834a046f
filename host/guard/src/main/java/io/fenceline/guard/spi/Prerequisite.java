package io.fenceline.guard.spi;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.core.Prerequisites;
import java.util.Collection;
import java.util.List;

/**
 * A ticket that effects need although their data did not come under it, such as that of the key
 * with which a value is encrypted. Its revoke stops them as any other does. But no permit lists it,
 * so no row or job inherits it, and its refusal is "lease expired", so no job is dropped for it.
 *
 * @param refusal what such a refusal says
 */
public record Prerequisite(Ticket ticket, String refusal) {
  /** Those of an effect that this thread begins now. Whoever defers the effect must keep them. */
  public static List<Prerequisite> here() {
    return Prerequisites.here().all();
  }

  /** As {@link #requireHere}, for each of these. */
  public static Permit.Scope requireAllHere(Collection<Prerequisite> kept) {
    return Prerequisites.addToThread(List.copyOf(kept));
  }

  /** Has the effects that this thread begins need it, until the scope is closed. */
  public Permit.Scope requireHere() {
    return Prerequisites.addToThread(List.of(this));
  }

  /** Has each later effect inside this thread's outermost permit need it, such as its commit. */
  public void requireOfCurrentWork() {
    Prerequisites.addToWork(this);
  }
}
