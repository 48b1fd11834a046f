package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.jdbc.RemoteStatement.Command;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link StatementCheck} wants of whoever has the connection. */
sealed interface Step {
  /** Run SQL of our own, in which one statement takes all the parameters. */
  record Send(String sql, List<String> parameters) implements Step {
    /** Our own SQL has no semicolon or question mark within a constant. */
    List<Command> commands() {
      return Stream.of(sql.split("; ", -1))
          .map(each -> new Command(each, each.contains("?") ? parameters : List.of()))
          .toList();
    }
  }

  /**
   * Run SQL of our own, and then the statement.
   *
   * @param whole whether to fetch all rows at once, whatever the fetch size
   */
  record Run(Send first, boolean whole) implements Step {}

  /** Get the result of {@link Plan#EXPLAIN} for the statement, or for the first of a batch. */
  record Explain() implements Step {}

  /**
   * The last run stands.
   *
   * @param skipsWith if not null, which plans allow skipping after all. The plan is not worth a
   *     round trip unless a revoke comes while the result is being read.
   * @param commitUnder the tickets that the commit needs from now on
   * @param hasWritten whether the transaction has written anything
   */
  record Done(
      Lineage lineage,
      @Nullable Predicate<Plan> skipsWith,
      List<Ticket> commitUnder,
      boolean hasWritten)
      implements Step {}

  /**
   * What came of a step.
   *
   * @param rows after a run, its result if it has one
   * @param mayNotify whether that run may send what it read at the commit, though it stores none
   * @param plan null if the statement has none, which leaves the transaction to be rolled back
   */
  record Reply(Answer answer, @Nullable Rows rows, boolean mayNotify, @Nullable String plan) {
    static Reply of(Answer answer) {
      return new Reply(answer, null, false, null);
    }

    static Reply ofPlan(@Nullable String plan) {
      return new Reply(Answer.NONE, null, false, plan);
    }
  }

  /**
   * A result.
   *
   * @param ticketColumns those, from 1, that are a protected table's tickets and can be checked
   * @param isUnfinished whether the server has more rows to send
   * @param isCapped whether the driver stops at a number of rows
   * @param isPlan whether it is a plan, whose counts include the rows that were hidden
   */
  record Rows(
      List<Integer> ticketColumns, boolean isUnfinished, boolean isCapped, boolean isPlan) {}
}
