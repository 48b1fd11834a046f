package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.jdbc.Step.Done;
import io.fenceline.jdbc.Step.Rows;
import io.fenceline.jdbc.Step.Run;
import io.fenceline.jdbc.Step.Send;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks one statement where another process has the connection. That process does what each step
 * says, in an open transaction, and replies.
 */
public final class RemoteStatement {
  /** What goes before the statement in an {@link Action#EXPLAIN}. */
  public static final String EXPLAIN = Plan.EXPLAIN;

  /** What the other process is to do. */
  public enum Action {
    /** Run the commands in order, and stop at the first that fails. */
    SEND,
    /** Run the commands, and then the statement, which must be a single one. Fetch all its rows. */
    RUN,
    /** Reply with the statement's plan. */
    EXPLAIN,
    /** Use the result of the last run. */
    DONE,
    /** Report the last error that the server gave, and roll back. */
    FAIL
  }

  /** One SQL statement, with {@code ?} for each of its text parameters. */
  public record Command(String sql, List<String> parameters) {}

  /**
   * One step.
   *
   * @param read once done, the tickets that the result comes under, unless each row has its own
   * @param ticketColumns once done, the columns that hold each row's own tickets
   * @param written once done, the tickets that the commit needs
   */
  public record Step(
      Action action,
      List<Command> commands,
      List<Ticket> read,
      List<Integer> ticketColumns,
      List<Ticket> written) {
    private static Step of(Action action, List<Command> commands) {
      return new Step(action, commands, List.of(), List.of(), List.of());
    }
  }

  /**
   * What came of a step.
   *
   * @param reports the message of each notice with the state FL100, in order
   * @param failure the SQL state, if it failed
   * @param ticketColumns after a query has run, those of its columns, from 1, that are a protected
   *     table's tickets
   * @param mayHaveRows false if a write has run that gave no result
   */
  public record Reply(
      List<String> reports,
      @Nullable String failure,
      @Nullable String plan,
      List<Integer> ticketColumns,
      boolean mayHaveRows) {}

  /** The server's failure, whose message only the other process has. */
  private static final class Failure extends SQLException {
    Failure(String state) {
      super("the statement failed", state);
    }
  }

  private final HeldRows omissions = new HeldRows(null);
  private final StatementCheck check;
  private final boolean isQuery;
  private boolean isOver;

  /**
   * Prepares a check.
   *
   * @param work for a write, the tickets that it runs under. Null stands for a query, whose
   *     transaction must then be rolled back. Only a query's rows may be used.
   * @param bound the tickets in the statement's parameters
   * @param omitsHeld whether a query is to leave out the rows that are on hold
   */
  public RemoteStatement(
      Guard guard, @Nullable List<Ticket> work, List<Ticket> bound, boolean omitsHeld) {
    isQuery = work == null;
    Request.Work own = work == null ? null : new Request.Work(work, true);
    var request = new Request(own, bound, !isQuery, 1, false, Request.Caller.REMOTE);
    check =
        new StatementCheck(
            guard, request, new Study(), new HashSet<>(), omitsHeld ? omissions : null);
  }

  public Step first() {
    return translate(check.start(""));
  }

  /** After an exception, roll the transaction back. */
  public Step next(Reply reply) throws Refused, SQLException {
    if (isOver) {
      throw new IllegalStateException("the statement is over");
    }
    isOver = true;
    var answer =
        new Answer(reply.reports, reply.failure == null ? null : new Failure(reply.failure));
    Rows rows =
        isQuery && reply.failure == null
            ? new Rows(reply.ticketColumns, false, false, false)
            : null;
    // A write's result is not used, so what computes one is there for its effects.
    boolean mayNotify = !isQuery && reply.mayHaveRows;
    try {
      Step step =
          translate(
              check.next(new io.fenceline.jdbc.Step.Reply(answer, rows, mayNotify, reply.plan)));
      isOver = step.action == Action.DONE;
      return step;
    } catch (Failure failure) {
      return Step.of(Action.FAIL, List.of());
    }
  }

  /** Once it is done, as {@link HeldRows#count}. */
  public int omitted() {
    return omissions.count();
  }

  private static Step translate(io.fenceline.jdbc.Step step) {
    if (step instanceof Send send) {
      return Step.of(Action.SEND, send.commands());
    } else if (step instanceof Run run) {
      return Step.of(Action.RUN, run.first().commands());
    } else if (step instanceof Done done) {
      Lineage lineage = done.lineage();
      return new Step(
          Action.DONE, List.of(), lineage.shared(), lineage.columns(), done.commitUnder());
    }
    return Step.of(Action.EXPLAIN, List.of());
  }
}
