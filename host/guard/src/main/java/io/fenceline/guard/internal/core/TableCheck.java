package io.fenceline.guard.internal.core;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.TableLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges tickets, and the table itself, for one guard. Any thread may call it. */
final class TableCheck {
  private static final String DAMAGED = "the host's shared memory is damaged, and will be rebuilt";

  private final Table table;
  private final GuardSlot slot;
  private final GuardLease lease;

  TableCheck(Table table, GuardSlot slot, GuardLease lease) {
    this.table = table;
    this.slot = slot;
    this.lease = lease;
  }

  /**
   * As {@link #allCurrent}, for tickets that have passed it once. Their tags need no second look.
   */
  boolean stillCurrent(List<Ticket> tickets) throws Refused {
    for (int i = 0; i < tickets.size(); i++) {
      Ticket ticket = tickets.get(i);
      if (table.verdict(ticket.grant(), ticket.app(), ticket.stamp()) != Table.Verdict.CURRENT) {
        return allCurrent(tickets);
      }
    }
    return true;
  }

  /** False leaves open why not. It is safe on a table that has been closed. */
  boolean areCurrent(List<Ticket> tickets) {
    boolean current = table.hasCluster();
    for (int i = 0; current && i < tickets.size(); i++) {
      Ticket ticket = tickets.get(i);
      current = table.verdict(ticket) == Table.Verdict.CURRENT;
    }
    return current;
  }

  /** Why tickets that were current can no longer be taken to be, or null. */
  @Nullable Refused objection(OpenEffect effect) {
    if (effect.tickets.isEmpty() && table.position() != effect.positionAtStart) {
      return Refused.leaseExpired("a revoke is waiting for this effect");
    }
    try {
      String fault = allCurrent(effect.tickets) ? tableFault() : DAMAGED;
      return fault == null ? null : Refused.leaseExpired(fault);
    } catch (Refused refused) {
      return effect.needs.explain(refused);
    } catch (IllegalArgumentException clusterOverwritten) {
      return Refused.leaseExpired(DAMAGED);
    }
  }

  /** False if a ticket is newer than the table. A revoked ticket counts before any other fault. */
  boolean allCurrent(List<Ticket> tickets) throws Refused {
    if (!table.hasCluster()) {
      throw Refused.leaseExpired("the host's agent has not heard from the log");
    }
    boolean current = true;
    boolean damaged = false;
    Ticket held = null;
    for (int i = 0; i < tickets.size(); i++) {
      Ticket ticket = tickets.get(i);
      switch (table.verdict(ticket)) {
        case CURRENT -> {}
        case REVOKED -> throw Refused.revoked(ticket);
        case NEVER_ISSUED -> throw Refused.neverIssued(ticket);
        case FOREIGN ->
            throw new IllegalArgumentException(
                "the ticket is from cluster ...%08x, and this host serves cluster %016x; that is so of every ticket from before a restore or from the gap of a recovery, whose data must be imported again"
                    .formatted((int) ticket.cluster(), table.cluster()));
        case AHEAD -> current = false;
        case HELD -> held = held == null ? ticket : held;
        case DAMAGED -> {
          damaged = true;
          int app = TableLayout.appCell(ticket.app());
          slot.suspect(ticket.app() < table.apps() && !table.isValid(app) ? app : ticket.grant());
        }
      }
    }
    if (held != null) {
      throw Refused.held(held);
    }
    if (damaged) {
      throw Refused.leaseExpired(DAMAGED);
    }
    return current;
  }

  @Nullable String tableFault() {
    return switch (table.state()) {
      case SERVING -> lease.fits(table) ? null : DAMAGED;
      case CLOCK_FAULT -> "the host's clock runs too fast or too slow";
      case DRAINED -> "the host is drained";
      case RETIRED -> "the host's table is being replaced";
    };
  }
}
