package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Prerequisite;
import java.util.List;

/** Each {@link Prerequisite} of an effect. */
public record Prerequisites(List<Prerequisite> all) {
  static final Prerequisites NONE = new Prerequisites(List.of());

  private static final ThreadLocal<List<Prerequisite>> OF_THREAD =
      ThreadLocal.withInitial(List::of);

  /** Most processes never have one, and their effects need not look. */
  private static volatile boolean isUsed;

  public static Permit.Scope addToThread(List<Prerequisite> added) {
    if (added.isEmpty()) {
      return NestedPermit.NOTHING_TO_UNDO;
    }
    markUsed();
    List<Prerequisite> before = OF_THREAD.get();
    OF_THREAD.set(NestedPermit.union(before, added));
    return () -> OF_THREAD.set(before);
  }

  public static void addToWork(Prerequisite added) {
    markUsed();
    for (NestedPermit each = NestedPermit.current(); each != null; each = each.enclosing()) {
      each.require(added);
    }
  }

  private static void markUsed() {
    if (!isUsed) {
      isUsed = true;
    }
  }

  /** Those of an effect that this thread begins now. */
  public static Prerequisites here() {
    if (!isUsed) {
      return NONE;
    }
    List<Prerequisite> all = OF_THREAD.get();
    for (NestedPermit each = NestedPermit.current(); each != null; each = each.enclosing()) {
      all = NestedPermit.union(all, each.prerequisites());
    }
    return new Prerequisites(all);
  }

  /** The effect's own tickets come first, so that their revoke is the reason that is given. */
  List<Ticket> addTo(List<Ticket> own) {
    return all.isEmpty() || own.isEmpty()
        ? own
        : NestedPermit.union(own, all.stream().map(Prerequisite::ticket).toList());
  }

  /** What the effect's caller is told of that refusal. */
  Refused explain(Refused why) {
    for (Prerequisite each : all) {
      if (each.ticket().equals(why.isHeld() ? why.heldTicket() : why.ticket())) {
        return Refused.leaseExpired(each.refusal());
      }
    }
    return why;
  }
}
