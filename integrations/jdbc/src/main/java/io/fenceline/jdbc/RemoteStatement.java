package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one statement where another process has the connection. That process does what each step
 * says, in an open transaction, and replies. The check waits for it on a thread of its own, which
 * {@link #close} ends.
 */
public final class RemoteStatement implements AutoCloseable {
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

  /** Steps, or the exception that ended the check. */
  private final BlockingQueue<Object> steps = new LinkedBlockingQueue<>();

  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
  private final HeldRows omissions = new HeldRows(null);
  private final Thread thread;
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
      Guard guard,
      @Nullable List<Ticket> work,
      List<Ticket> bound,
      boolean omitsHeld,
      ThreadFactory threads) {
    isQuery = work == null;
    var request =
        new StatementCheck.Request(
            work == null ? null : new StatementCheck.Work(work, true), bound, !isQuery, 1, true);
    var check =
        new StatementCheck(
            guard, new Relay(), request, new HashSet<>(), omitsHeld ? omissions : null);
    thread = threads.newThread(() -> steps.add(lastStep(check)));
  }

  public Step first() throws Refused, SQLException, InterruptedException {
    thread.start();
    return take();
  }

  /** After an exception, roll the transaction back. */
  public Step next(Reply reply) throws Refused, SQLException, InterruptedException {
    if (isOver) {
      throw new IllegalStateException("the statement is over");
    }
    replies.add(reply);
    return take();
  }

  /** Once it is done, as {@link HeldRows#count}. */
  public int omitted() {
    return omissions.count();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private Step take() throws Refused, SQLException, InterruptedException {
    Object next = steps.take();
    if (next instanceof Step step) {
      isOver = step.action == Action.DONE || step.action == Action.FAIL;
      return step;
    }
    isOver = true;
    if (next instanceof Refused refused) {
      throw refused;
    } else if (next instanceof SQLException failure) {
      throw failure;
    }
    throw (RuntimeException) next;
  }

  private static Object lastStep(StatementCheck check) {
    try {
      StatementCheck.Outcome outcome = check.run("");
      return new Step(
          Action.DONE,
          List.of(),
          outcome.lineage().shared(),
          outcome.lineage().columns(),
          outcome.commitUnder());
    } catch (Failure failure) {
      return Step.of(Action.FAIL, List.of());
    } catch (SQLException | Refused | RuntimeException refusal) {
      return refusal;
    }
  }

  private final class Relay implements StatementServer {
    private List<Integer> ticketColumns = List.of();
    private boolean mayHaveRows;

    @Override
    public Answer send(String sql, String... parameters) {
      return translate(ask(Step.of(Action.SEND, commands(sql, parameters))));
    }

    /** Our own SQL has no semicolon or question mark within a constant. */
    private static List<Command> commands(String sql, String... parameters) {
      return Stream.of(sql.split("; ", -1))
          .map(each -> new Command(each, each.contains("?") ? List.of(parameters) : List.of()))
          .toList();
    }

    @Override
    public Answer run(String first, String[] parameters, boolean whole) {
      Reply reply = ask(Step.of(Action.RUN, commands(first, parameters)));
      ticketColumns = reply.ticketColumns;
      mayHaveRows = reply.mayHaveRows;
      return translate(reply);
    }

    @Override
    public @Nullable String explain() {
      return ask(Step.of(Action.EXPLAIN, List.of())).plan;
    }

    @Override
    public @Nullable Rows rows() {
      return isQuery ? new Rows(ticketColumns, false, false) : null;
    }

    /** A write's result is not used, so what computes one is there for its effects. */
    @Override
    public boolean mayNotify() {
      return !isQuery && mayHaveRows;
    }

    private Reply ask(Step step) {
      steps.add(step);
      try {
        return replies.take();
      } catch (InterruptedException closed) {
        throw new CancellationException("the statement was closed");
      }
    }

    private static Answer translate(Reply reply) {
      return new Answer(reply.reports, reply.failure == null ? null : new Failure(reply.failure));
    }
  }
}
