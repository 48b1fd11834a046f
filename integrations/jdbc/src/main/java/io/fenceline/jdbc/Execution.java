package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Observing;
import io.fenceline.jdbc.Reports.Fact;
import io.fenceline.jdbc.Request.Work;
import io.fenceline.jdbc.Step.Reply;
import io.fenceline.jdbc.Step.Rows;
import java.sql.CallableStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGResultSetMetaData;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.PgStatement;
import org.postgresql.util.PSQLState;

/**
 * One execution of a statement or a batch on a session. It runs by a verdict's short path, under a
 * {@link StatementCheck}, or bare. Safety never depends on that choice, since the server refuses a
 * bare statement that uses a protected table, and a commit that is not ours.
 */
final class Execution {
  /** The states of a statement that cannot run in a transaction, such as VACUUM. */
  private static final Set<String> NEEDS_NO_TRANSACTION = Set.of("25001", "2D000");

  private static final String HOLDS_ADVISORY_LOCK =
      "EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid())";

  private final Session session;
  private final DriverStatement driver;
  private final String sql;
  private final List<DriverStatement.Entry> batch;
  private final Call call;

  /** Whether nothing had run in the transaction but what the server has vouched for. */
  private final boolean followsVouched;

  private @Nullable VouchedRun vouched;
  private boolean isSeveral;

  /** Whether it does more than control the transaction and its settings. */
  private boolean mayRead;

  private boolean ownsTransaction;

  /** Whether the library has written the statement, and no application's SQL goes with it. */
  private boolean isOfTable;

  private boolean isKnownPlannable;

  /** Whether a run failed as the prepared query's columns have changed. It is now prepared anew. */
  private boolean metStalePlan;

  /** The driver's own complaint about a run that the server finished, as that it gave no rows. */
  private @Nullable SQLException complaint;

  /**
   * Prepares an execution.
   *
   * @param sql of the statement, or of all of a batch that was added as text
   * @param batch its entries, or none for a single statement
   */
  Execution(
      Session session,
      DriverStatement driver,
      String sql,
      List<DriverStatement.Entry> batch,
      Call call) {
    this.session = session;
    this.driver = driver;
    this.sql = sql;
    this.batch = batch;
    this.call = call;
    followsVouched = session.isIdle() || session.transaction().isAllVouched;
    session.transaction().isAllVouched = false;
  }

  static Execution ofTable(
      Session session,
      DriverStatement driver,
      String sql,
      List<DriverStatement.Entry> batch,
      Call call) {
    var execution = new Execution(session, driver, sql, batch, call);
    execution.isOfTable = true;
    return execution;
  }

  /** For a statement of a {@link GuardedTable}'s, in the open transaction. */
  Lineage forTable(Request request) throws SQLException, Refused {
    Lineage lineage = runShort();
    if (lineage == null) {
      lineage = checked(request);
      requireNoComplaint();
    }
    return lineage;
  }

  /** For a statement of the application's, whose result its transaction then depends on. */
  Lineage forApplication(@Nullable Work work, List<Ticket> bound, boolean writes)
      throws SQLException, Refused {
    Lineage lineage =
        route(
            new Request(
                work,
                bound,
                writes,
                Math.max(1, batch.size()),
                batch.size() > 1,
                Request.Caller.LOCAL));
    requireNoComplaint();
    return lineage;
  }

  /**
   * Such a run stands, as it would without the check, and so it is checked before this is thrown.
   */
  private void requireNoComplaint() throws SQLException {
    if (complaint != null) {
      throw complaint;
    }
  }

  private Lineage route(Request request) throws SQLException, Refused {
    Transaction transaction = session.transaction();
    if (sql.startsWith(Verdict.MARK)) {
      throw SqlStates.unchecked(
          "this text would get a plan that has no filters; remove its first comment");
    }
    SqlText text = new SqlText(sql);
    boolean isControl = batch.isEmpty() && text.isControl();
    if (!isControl) {
      transaction.requireNotRefused();
    }
    session.joinThread();
    session.checkThread();
    transaction.usedProtected |= !request.bound().isEmpty();
    Lineage lineage = isControl ? null : runShort();
    if (lineage != null) {
      return lineage;
    }
    List<NativeQuery> parts = sql.indexOf(';') >= 0 ? driver.split(sql) : List.of();
    isSeveral = parts.size() > 1;
    mayRead =
        !isControl || parts.stream().anyMatch(part -> !new SqlText(part.nativeSql).isControl());
    if (isSeveral
        && mayRead
        && session.driver.getTransactionState() != TransactionState.FAILED
        && parts.stream().anyMatch(part -> new SqlText(part.nativeSql).endsTransaction())) {
      requireAllSafe();
    }
    if (!session.driver.getAutoCommit()) {
      return inTransaction(request, isControl);
    }
    if (text.beginsTransaction()
        || parts.stream().anyMatch(part -> new SqlText(part.nativeSql).beginsTransaction())) {
      if (transaction.isSensitive()) {
        throw SqlStates.unchecked(
            "a transaction that is begun in SQL cannot be checked; use setAutoCommit(false)");
      }
      return bare();
    }
    if (!transaction.isSensitive() && batch.isEmpty()) {
      return withoutTickets(request, text.isCall());
    }
    return inOwnTransaction(request, isControl);
  }

  /**
   * A first try is not the same as none, so this avoids one that could leave anything behind. What
   * cannot run in a transaction says so before it starts, unless it is a call.
   */
  private Lineage withoutTickets(Request request, boolean isCall) throws SQLException, Refused {
    Catalog catalog = session.source.catalog;
    if (!mayRead || !session.isIdle()) {
      return bare();
    }
    // These may commit bare, and then nothing shows what they have read.
    Catalog.Listing listing =
        isCall || isSeveral ? catalog.load(session.driver) : catalog.listing(session.driver);
    boolean hasFaults = !listing.faulty().isEmpty();
    if (isSeveral && !hasFaults) {
      isKnownPlannable =
          listing.isInstalled() && session.<Boolean>inOwnTransaction(this::areAllPlannable);
      return isKnownPlannable ? inOwnTransaction(request, false) : bare();
    } else if (!hasFaults && !catalog.hasUsedProtected(sql) && (isCall || !listing.isInstalled())) {
      return bareFirst(request);
    }
    try {
      return inOwnTransaction(request, false);
    } catch (SQLException failure) {
      if (!NEEDS_NO_TRANSACTION.contains(String.valueOf(failure.getSQLState()))) {
        throw failure;
      } else if (isCall) {
        requireAllSafe();
      }
      return bare();
    }
  }

  /** For SQL that ends its own transaction, and with it the locks that show what it has read. */
  private void requireAllSafe() throws SQLException {
    for (Catalog.Table table : session.source.catalog.load(session.driver).faulty()) {
      table.requireSafe();
    }
  }

  private Lineage bareFirst(Request request) throws SQLException, Refused {
    Answer answer = withRemedy(driver.run(call.execute()));
    Reports reports = Reports.of(answer.reports());
    if (!reports.has(Fact.UNCHECKED) || answer.failure() == null || !session.isIdle()) {
      answer.orThrow();
      return Lineage.NONE;
    }
    session.source.catalog.noteUsedProtected(sql);
    if (session.ask(HOLDS_ADVISORY_LOCK)) {
      throw SqlStates.unchecked(
          "this call uses a protected table, and a second run could take the session's advisory locks twice; release any that it took, and call it after setAutoCommit(false)");
    }
    return inOwnTransaction(request, false);
  }

  private Lineage inOwnTransaction(Request request, boolean isControl)
      throws SQLException, Refused {
    ownsTransaction = true;
    Session.Call<Lineage> whole =
        () -> {
          Lineage lineage = isControl ? null : runShort();
          return lineage != null ? lineage : inTransaction(request, isControl);
        };
    try {
      return session.inOwnTransaction(whole);
    } catch (SQLException failure) {
      if (!metStalePlan || !batch.isEmpty()) {
        throw failure;
      }
      // In auto-commit mode the driver would do this itself, but for our transaction.
      session.joinThread();
      session.transaction().usedProtected |= !request.bound().isEmpty();
      return session.inOwnTransaction(whole);
    }
  }

  private Lineage inTransaction(Request request, boolean isControl) throws SQLException, Refused {
    Transaction transaction = session.transaction();
    boolean hasFailed = session.driver.getTransactionState() == TransactionState.FAILED;
    if (isSeveral
        && (transaction.hasTickets() || !(isControl || hasFailed))
        && !isKnownPlannable
        && !areAllPlannable()) {
      if (transaction.hasTickets()) {
        throw SqlStates.unchecked(
            "one of these statements could end the transaction unchecked; send them one at a time");
      }
      isControl = true;
    }
    if (hasFailed) {
      return bare();
    }
    // Until something has run there is nothing to commit, and the isolation level can be set.
    boolean forbids = forbidsCommit() && (transaction.hasRun || !isControl);
    transaction.hasRun |= !isControl;
    // Nothing shows a notification before the commit sends it.
    transaction.namedNotification |= !isControl && mayNotify();
    transaction.wrote |= transaction.namedNotification;
    if (isControl || !session.source.catalog.listing(session.driver).isInstalled()) {
      String first = forbids ? transaction.forbidCommit() : "";
      if (!first.isEmpty()) {
        send(first).orThrow();
      }
      if (isControl) {
        return bare();
      }
      run(false).orThrow();
      return Lineage.NONE;
    }
    Lineage lineage = checked(request);
    transaction.join(lineage.shared());
    return lineage;
  }

  private boolean forbidsCommit() {
    return !ownsTransaction && !isOfTable;
  }

  /** Null unless the statement has a short path, and its run there stands. */
  @Nullable Lineage runShort() throws SQLException, Refused {
    boolean commitsItself = session.driver.getAutoCommit();
    if (commitsItself && !session.isIdle()) {
      return null;
    } else if (vouched == null) {
      vouched = VouchedRun.of(session, driver, sql, batch, call);
    }
    if (vouched == null || (commitsItself && vouched.verdict().writes())) {
      return null;
    }
    Transaction transaction = session.transaction();
    transaction.hasRun |= !commitsItself;
    Lineage lineage = vouched.runShort(forbidsCommit());
    if (lineage != null && !commitsItself) {
      transaction.join(lineage.shared());
      transaction.isAllVouched = followsVouched;
    }
    return lineage;
  }

  /** Runs it under a check, in the open transaction. */
  private Lineage checked(Request request) throws SQLException, Refused {
    if (vouched != null && !vouched.isLost()) {
      StatementCheck check = newCheck(request.vouched(), new Study(vouched.verdict()));
      Answer first = vouched.runReported(check.start(""), forbidsCommit(), () -> run(false));
      if (first != null) {
        Lineage lineage = follow(check, () -> replyToRun(first));
        session.transaction().isAllVouched = followsVouched;
        return lineage;
      }
    }
    vouched = null;
    if (Observing.isOn()) {
      StatementPreview.once(session, sql, request, this::planOf);
    }
    StatementCheck check = newCheck(request, new Study());
    String forbid = forbidsCommit() ? session.transaction().forbidCommit() : "";
    return follow(check, () -> perform(check.start(forbid.isEmpty() ? "" : forbid + "; ")));
  }

  private StatementCheck newCheck(Request request, Study study) {
    return new StatementCheck(
        session.source.guard, request, study, session.transaction().hidden, HeldRows.current());
  }

  private Lineage follow(StatementCheck check, Session.Call<Reply> firstRun)
      throws SQLException, Refused {
    Transaction transaction = session.transaction();
    try {
      Step step = check.next(Objects.requireNonNull(firstRun.call()));
      while (!(step instanceof Step.Done done)) {
        step = check.next(perform(step));
      }
      transaction.join(done.commitUnder());
      transaction.wrote |= done.hasWritten();
      transaction.seemsUnwritten = !done.hasWritten();
      if (check.wasLarge()) {
        session.source.verdicts.noteLarge(driver.numbered(sql));
      }
      Predicate<Plan> skipsWith = done.skipsWith();
      return skipsWith == null
          ? done.lineage()
          : done.lineage().with(() -> Stream.ofNullable(Plan.parse(explain())).anyMatch(skipsWith));
    } catch (IllegalArgumentException foreign) {
      session.source.hasMetForeignRows = check.metForeignRows() || session.source.hasMetForeignRows;
      throw foreign;
    } finally {
      transaction.usedProtected |= check.usedProtected();
      Step.Send undo = check.abandon();
      if (undo != null && canUndo()) {
        perform(undo).answer().orThrow();
      }
    }
  }

  private Reply perform(Step step) throws SQLException {
    if (step instanceof Step.Send own) {
      return Reply.of(send(own.sql(), own.parameters().toArray(String[]::new)));
    } else if (step instanceof Step.Run run) {
      Answer begun = begin(run.first());
      return begun.failure() != null ? Reply.of(begun) : replyToRun(run(run.whole()));
    }
    return Reply.ofPlan(explain());
  }

  private Lineage bare() throws SQLException {
    boolean wasForbidden = session.transaction().forbidsCommit();
    session.transaction().noteMayHaveRolledBack();
    SQLException failure = run(false).failure();
    if (failure != null && wasForbidden && session.isIdle()) {
      throw SqlStates.unchecked(
          "a commit in SQL would escape the check, so the transaction was rolled back; use Connection.commit()");
    } else if (failure != null) {
      throw failure;
    }
    if (mayRead && canUndo() && session.source.catalog.listing(session.driver).isInstalled()) {
      send("SELECT fenceline_guard.require_safe()").orThrow();
    }
    return Lineage.NONE;
  }

  /** The server plans only queries and writes, none of which can end a transaction. */
  private boolean areAllPlannable() throws SQLException {
    send("SAVEPOINT fenceline").orThrow();
    boolean planned = false;
    try {
      planned = planOf(sql) != null;
    } catch (SQLException failure) {
      // A later statement may need what an earlier one makes.
      if (session.transaction().isSensitive() || !SqlStates.mayBeOfARow(failure)) {
        throw failure;
      }
    }
    send(StatementCheck.UNDO).orThrow();
    return planned;
  }

  private Answer send(String own, String... parameters) throws SQLException {
    return DriverStatement.send(session.driver, own, parameters);
  }

  /** A lasting call acts whenever its statement runs, which may be after the receipt. */
  private Answer begin(Step.Send first) throws SQLException {
    if (vouched != null || !session.transaction().hasTickets()) {
      return perform(first).answer();
    }
    String[] all =
        Stream.concat(first.parameters().stream(), Stream.of(SqlText.hex(sql)))
            .toArray(String[]::new);
    Answer answer = send(first.sql() + "; SELECT fenceline_guard.report_lasting_call(?)", all);
    String lastingCall = Reports.of(answer.reports()).lastingCall;
    if (lastingCall != null) {
      SqlStates.refuseUnlessObserving(SqlStates.lastingCall(lastingCall));
    }
    return answer;
  }

  private Reply replyToRun(Answer answer) throws SQLException {
    complaint = canUndo() ? answer.failure() : null;
    return answer.failure() != null && complaint == null
        ? Reply.of(answer)
        : new Reply(new Answer(answer.reports(), null), rows(), mayNotify(), null);
  }

  private boolean canUndo() {
    return !session.driver.getQueryExecutor().isClosed()
        && session.driver.getTransactionState() == TransactionState.OPEN;
  }

  private boolean mayNotify() throws SQLException {
    return session.source.catalog.listing(session.driver).notifying().matcher(sql).find();
  }

  private Answer run(boolean whole) throws SQLException {
    session.transaction().notifications.note(sql);
    PgStatement statement = driver.statement;
    int fetchSize = statement.getFetchSize();
    // A cursor would not outlast a transaction of our own, and of several only the first is seen.
    statement.setFetchSize(whole || ownsTransaction || isSeveral ? 0 : fetchSize);
    if (!batch.isEmpty()) {
      driver.setBatch(batch);
    }
    Answer answer = driver.run(call.execute());
    metStalePlan = answer.failure() != null && SqlStates.isStalePlan(answer.failure());
    if (!statement.isClosed()) {
      statement.setFetchSize(fetchSize);
    }
    if (session.transaction().hasRun && canUndo()) {
      session.source.catalog.requireNoneFaulty(session.driver);
    }
    return withRemedy(answer);
  }

  private Answer withRemedy(Answer answer) {
    SQLException failure = answer.failure();
    return failure != null && session.source.catalog.hasViews() && ViewLimits.mayExplain(failure)
        ? new Answer(answer.reports(), ViewLimits.withRemedy(failure))
        : answer;
  }

  private @Nullable String explain() throws SQLException {
    return isSeveral || driver.statement instanceof CallableStatement ? null : planOf(sql);
  }

  /**
   * That of the first statement. Null if one has no plan, which leaves the transaction to be rolled
   * back.
   */
  private @Nullable String planOf(String text) throws SQLException {
    try {
      return driver
          .explain(text, batch.isEmpty() ? driver.parameters() : batch.get(0).parameters())
          .get(0);
    } catch (SQLException failure) {
      if (!PSQLState.SYNTAX_ERROR.getState().equals(failure.getSQLState())) {
        throw failure;
      }
      return null;
    }
  }

  private @Nullable Rows rows() throws SQLException {
    PgStatement statement = driver.statement;
    ResultSet rows = statement.getResultSet();
    if (rows == null || isSeveral) {
      boolean returnsValues =
          isSeveral
              || statement instanceof CallableStatement
              || statement.getGeneratedKeys().getMetaData().getColumnCount() > 0;
      return returnsValues ? new Rows(List.of(), false, false, isPlan(rows)) : null;
    }
    return new Rows(
        rows.getType() == ResultSet.TYPE_FORWARD_ONLY ? ticketColumns(rows) : List.of(),
        DriverStatement.isUnfinished(rows),
        statement.getMaxRows() > 0,
        isPlan(rows));
  }

  private static boolean isPlan(@Nullable ResultSet rows) throws SQLException {
    return rows != null
        && rows.getMetaData().getColumnCount() == 1
        && rows.getMetaData().getColumnLabel(1).equals("QUERY PLAN");
  }

  private List<Integer> ticketColumns(ResultSet rows) throws SQLException {
    ResultSetMetaData result = rows.getMetaData();
    PGResultSetMetaData origin = result.unwrap(PGResultSetMetaData.class);
    Catalog.Listing listing = session.source.catalog.listing(session.driver);
    List<Integer> columns = new ArrayList<>();
    for (int column = 1; column <= result.getColumnCount(); column++) {
      if (result.getColumnType(column) == Types.ARRAY
          && origin.getBaseColumnName(column).equals(TicketsColumn.NAME)
          && listing.has(origin.getBaseSchemaName(column), origin.getBaseTableName(column))) {
        columns.add(column);
      }
    }
    return columns;
  }
}
