package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.jdbc.Reports.Fact;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps one run of a statement from storing a row's values without that row's tickets. */
final class CopyRules {
  private final Reports reports;
  private final Request request;

  CopyRules(Reports reports, Request request) {
    this.reports = reports;
    this.request = request;
  }

  boolean needsPlan() {
    return mayReadOnlyConflicts()
        || (!reports.returned.isEmpty() && !reports.has(Fact.NESTED_READ));
  }

  /** Leaves in the reports, as read, just the rows whose values the statement could pass on. */
  void settleWhatWasRead(@Nullable Plan plan) {
    if (mayReadOnlyConflicts() && plan != null && !plan.readsProtected()) {
      reports.read.clear();
    }
    // The row that an upsert meets is read, if its values can go on to another write.
    reports.read.addAll(reports.returnedNested);
    if (plan == null || reports.has(Fact.NESTED_READ) || !plan.isOneWrite()) {
      reports.read.addAll(reports.returned);
    }
  }

  /** A policy also sees the row that an upsert collides with, which is not thereby copied. */
  private boolean mayReadOnlyConflicts() {
    return reports.has(Fact.INSERTED)
        && request.statements() == 1
        && !reports.has(Fact.NESTED_READ)
        && !reports.read.isEmpty()
        && reports.touched.containsAll(reports.read);
  }

  /** Only an update that uses one table once is sure to keep each row's values in that row. */
  void requireNoCopy(Set<Ticket> read) throws SQLException {
    if (reports.uses > 1 || reports.has(Fact.NESTED_READ) || reports.has(Fact.INSERTED)) {
      requireTickets(
          reports.stored,
          read,
          "this statement stores a row without the tickets of every row that it reads; give it those, or read first and write each row under its own");
    }
    requireTickets(
        reports.storedByTriggers,
        Reports.tickets(reports.overwritten),
        "a trigger reads the rows that this upsert overwrites, and stores a row without their tickets; have it add OLD.tickets, and upsert one row in each statement");
  }

  private void requireTickets(Set<String> rows, Set<Ticket> needed, String refusal)
      throws SQLException {
    for (String row : rows) {
      if (!Set.copyOf(TicketsColumn.parse(row)).containsAll(needed)) {
        throw request.isBatch()
            ? new StatementCheck.NeedsSplitting()
            : SqlStates.unchecked(refusal);
      }
    }
  }
}
