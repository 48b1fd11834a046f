package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the caller knows of a statement.
 *
 * @param work what an update's values come under, or null if that is not known
 * @param bound the tickets in its parameters
 * @param writes whether it is likely to, which saves a run
 * @param statements how many it stands for, unless they all have one plan
 * @param isBatch whether it is several executions, which could be made one at a time
 */
record Request(
    @Nullable Work work,
    List<Ticket> bound,
    boolean writes,
    int statements,
    boolean isBatch,
    Caller caller) {
  /**
   * The tickets that a statement runs under.
   *
   * @param mayBeReaders whether some may be a reader's, so that no row may gain them unasked
   * @param addition those that a row may gain all the same
   */
  record Work(List<Ticket> tickets, boolean mayBeReaders, TicketScope.Addition addition) {
    Work(List<Ticket> tickets, boolean mayBeReaders) {
      this(tickets, mayBeReaders, TicketScope.Addition.NONE);
    }

    static Work of(List<Ticket> tickets, TicketScope scope) {
      TicketScope.Addition addition = scope.additionFrom(tickets);
      boolean addsAll = scope.knowsReaders() || addition.tickets().size() == tickets.size();
      return new Work(tickets, !addsAll, addition);
    }
  }

  /** What the caller sees to by itself. */
  enum Caller {
    /** Nothing. */
    LOCAL,
    /** The server vouches for its {@link Footing}, so the set-up is safe and nothing is copied. */
    VOUCHED,
    /** It takes a query's rows as they are, and then rolls back. */
    REMOTE
  }

  Request vouched() {
    return new Request(work, bound, writes, statements, isBatch, Caller.VOUCHED);
  }
}
