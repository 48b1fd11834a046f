package io.fenceline.log.core;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.Registry;
import io.fenceline.log.seal.HostState;
import io.fenceline.protocol.DelayedPosition;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Renewals;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Gathers the hosts' requests for leases, and has the leader log them together. */
final class Renewer {
  private static final long RENEWAL_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** In a large fleet some host is always asking, so routine renewals wait longer for company. */
  private static final long ROUTINE_SPACING_PER_HOST_NANOS = 200_000;

  private static final long LONGEST_ROUTINE_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A renewal is routine if the host has missed none. */
  private static final long ROUTINE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * A host's lag shows here with its request's way back, so it is the time that a lease would need
   * to become usable there. A host is turned down only if that leaves less than this of a lease.
   */
  private static final long USEFUL_LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  private static final long LEAST_ALLOWED_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Asked(int incarnation, long request) {}

  private final Ledger ledger;
  private final Proposer log;
  private final Map<HostState, Asked> renewals = new LinkedHashMap<>();
  private final DelayedPosition dueAtAgents = new DelayedPosition();
  private long lastRenewalsNanos;
  private long lastEntryNanos;
  private boolean allRoutine = true;

  /** How long the last renewals took. News of a commit, and a request, can take as long each. */
  private long commitNanos;

  Renewer(Ledger ledger, Proposer log, long nowNanos) {
    this.ledger = ledger;
    this.log = log;
    lastRenewalsNanos = nowNanos - RENEWAL_SPACING_NANOS;
    lastEntryNanos = nowNanos - LONGEST_ROUTINE_SPACING_NANOS;
  }

  /**
   * An agent that can send but not hear falls behind, is turned down, and so gets fenced.
   *
   * @param renew all but the request's name, which many hosts' requests may share
   */
  void renew(HostState table, int incarnation, long request, Renew renew, long nowNanos) {
    if (!Registry.isServedBy(table.row(), incarnation)) {
      return;
    }
    if (ledger.isSetAside(table.row().getHost())) {
      table.trouble("");
      return;
    }
    boolean contradicts = ledger.recent().contradicts(renew.getPosition(), renew.getDigest());
    if (contradicts) {
      table.trouble("its table holds another history");
    } else if (renew.getPosition() < dueAtAgents.get()) {
      table.trouble("its table is too far behind the log for a lease");
    } else {
      table.trouble(renew.getTrouble());
      table.deadlineKills(renew.getDeadlineKills());
      table.site(renew.getSite());
      allRoutine &= table.hasRenewedWithin(ROUTINE_NANOS, nowNanos);
      renewals.put(table, new Asked(incarnation, request));
    }
  }

  /** Whether it is time for {@link #propose}. If so, the next turn is counted from now. */
  boolean takeTurn(long nowNanos) {
    if (nowNanos - lastRenewalsNanos < RENEWAL_SPACING_NANOS) {
      return false;
    }
    lastRenewalsNanos = nowNanos;
    dueAtAgents.advance(ledger.position(), allowedLagNanos() + 2 * commitNanos, nowNanos);
    return true;
  }

  private long allowedLagNanos() {
    long leaseNanos = ledger.founded() ? ledger.terms().leaseNanos() : 0;
    return Math.max(LEAST_ALLOWED_LAG_NANOS, leaseNanos - USEFUL_LEASE_NANOS);
  }

  long nanosUntilDue(long nowNanos) {
    return renewals.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(lastRenewalsNanos + RENEWAL_SPACING_NANOS - nowNanos, nanosOfPatience(nowNanos));
  }

  private long nanosOfPatience(long nowNanos) {
    long forHosts = ledger.registry().tables().size() * ROUTINE_SPACING_PER_HOST_NANOS;
    return allRoutine
        ? lastEntryNanos + Math.min(forHosts, LONGEST_ROUTINE_SPACING_NANOS) - nowNanos
        : 0;
  }

  void propose(long overdueMicros) {
    if (renewals.isEmpty() || nanosOfPatience(lastRenewalsNanos) > 0) {
      return;
    }
    Renewals.Builder batch = Renewals.newBuilder().setOverdueMicros(overdueMicros);
    renewals.forEach((table, asked) -> {
      table.renewalProposed();
      batch.addTables(table.row().getNumber());
      batch.addIncarnations(asked.incarnation()).addRequests(asked.request());
    });
    List<HostState> tables = List.copyOf(renewals.keySet());
    renewals.clear();
    allRoutine = true;
    lastEntryNanos = lastRenewalsNanos;
    long proposedNanos = lastRenewalsNanos;
    log.propose(
        LogEntry.newBuilder().setRenewals(batch),
        _ -> {
          commitNanos = lastRenewalsNanos - proposedNanos;
          tables.forEach(HostState::renewalSettled);
        });
  }
}
