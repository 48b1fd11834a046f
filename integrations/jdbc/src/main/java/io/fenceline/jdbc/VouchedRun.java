package io.fenceline.jdbc;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Refused;
import io.fenceline.jdbc.Verdict.Path;
import java.sql.BatchUpdateException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.ParameterList;
import org.postgresql.jdbc.PgStatement;

/**
 * One execution of a statement that has a verdict. A short run either stands, or leaves nothing
 * behind and is followed by a {@link StatementCheck}. So no error of a row, and no refusal of one,
 * ever comes from a run without filters.
 */
final class VouchedRun {
  /** As many as a statement with reports may meet. */
  private static final int MAX_GROUPS = 1_000_000;

  private static final String AWAIT =
      "SELECT fenceline_guard.is_all_durable() OR fenceline_guard.await_durable";
  static final String AWAIT_DURABLE = AWAIT + "(true)";
  private static final String AWAIT_IF_DECLARED = AWAIT + "(false)";

  private final Session session;
  private final DriverStatement driver;
  private final Call call;
  private final String key;
  private final Verdicts.Known known;
  private final Verdict verdict;

  /** Those of each statement of the batch, or of the only one if it is prepared. */
  private final ParameterList[] parameters;

  private boolean hasTriedShort;
  private boolean isLost;

  private VouchedRun(
      Session session,
      DriverStatement driver,
      Call call,
      String key,
      Verdicts.Known known,
      ParameterList[] parameters) {
    this.session = session;
    this.driver = driver;
    this.call = call;
    this.key = key;
    this.known = known;
    this.parameters = parameters;
    verdict = known.verdict;
  }

  /**
   * Null if the statement has no verdict. Within a transaction it gets one, once that is due.
   *
   * @param sql the text, if the statement is not prepared
   */
  static @Nullable VouchedRun of(
      Session session,
      DriverStatement driver,
      String sql,
      List<DriverStatement.Entry> batch,
      Call call)
      throws SQLException {
    if (call.wanted() == Call.Wanted.OTHER || !driver.keepsPlans() || !session.allowsVerdicts()) {
      return null;
    }
    ParameterList own = driver.parameters();
    ParameterList[] parameters =
        !batch.isEmpty()
            ? batch.stream().map(DriverStatement.Entry::parameters).toArray(ParameterList[]::new)
            : own == null ? new ParameterList[0] : new ParameterList[] {own};
    String key = driver.numbered(sql);
    Verdicts verdicts = session.source.verdicts;
    Verdicts.Known known = verdicts.find(key);
    if (known == null
        && !session.driver.getAutoCommit()
        && verdicts.isDueForInspection(key, Math.max(1, batch.size()))) {
      var inspection = new Inspection(session.driver, driver, own == null ? null : parameters[0]);
      known = verdicts.remember(key, inspection.verdictOn(key));
    }
    return known == null ? null : new VouchedRun(session, driver, call, key, known, parameters);
  }

  /** Whether the server has refused the verdict. */
  boolean isLost() {
    return isLost;
  }

  Verdict verdict() {
    return verdict;
  }

  /**
   * Tries the short path once. Unless it gives null, the statement has its result.
   *
   * @param forbidsCommit whether the application could commit the transaction in SQL
   */
  @Nullable Lineage runShort(boolean forbidsCommit) throws SQLException, Refused {
    if (hasTriedShort || !isShort() || !known.isWorthTrying()) {
      hasTriedShort = true;
      return null;
    }
    hasTriedShort = true;
    Lineage lineage = verdict.writes() ? write(forbidsCommit) : read();
    if (lineage == null) {
      known.noteMiss();
    } else {
      known.noteServed(verdict.path());
    }
    return lineage;
  }

  private boolean isShort() throws SQLException {
    if (call.wanted() == Call.Wanted.COUNTS) {
      return verdict.writes() && verdict.marked().size() > 1;
    }
    return canDeliver()
        && switch (verdict.path()) {
          case ROWS, ROWS_WITH_COLUMN_ADDED -> cut(false) != null;
          case COUNT, INSERT, UPDATE -> true;
          // A second run would draw its values again.
          case PLAIN -> fetchSize() == 0;
          case REPORTED -> false;
        };
  }

  /** Whether the driver would hand over the whole result as it is, with no complaint. */
  private boolean canDeliver() throws SQLException {
    PgStatement statement = driver.statement;
    boolean givesRows = verdict.givesRows() && !statement.wantsGeneratedKeysAlways;
    return (call.wanted() == Call.Wanted.EITHER
            || call.wanted() == (givesRows ? Call.Wanted.ROWS : Call.Wanted.COUNT))
        && statement.getMaxRows() == 0
        && statement.getResultSetType() == ResultSet.TYPE_FORWARD_ONLY
        && statement.getResultSetConcurrency() == ResultSet.CONCUR_READ_ONLY;
  }

  private String awaitDurable() {
    return verdict.usesProtected() ? AWAIT_DURABLE : AWAIT_IF_DECLARED;
  }

  private int fetchSize() throws SQLException {
    return session.driver.getAutoCommit() || !verdict.givesRows()
        ? 0
        : driver.statement.getFetchSize();
  }

  private Page.@Nullable Cut cut(boolean spares) {
    Page page = verdict.page();
    return page == null
        ? Page.Cut.ALL
        : page.cut(parameters.length == 0 ? null : parameters[0], spares);
  }

  /** A page that has met a revoked row is fetched with rows to spare, now and for a while. */
  private @Nullable Lineage read() throws SQLException {
    Set<Ticket> hidden = session.transaction().hidden;
    boolean canSpare = verdict.page() != null && cut(true) != null;
    boolean spares = canSpare && known.takeSparing();
    int before = hidden.size();
    Lineage lineage = read(spares);
    if (!canSpare || hidden.isEmpty()) {
      return lineage;
    } else if (lineage == null || hidden.size() > before) {
      known.noteRevokedRow();
    }
    return lineage != null || spares || isLost ? lineage : read(true);
  }

  private @Nullable Lineage read(boolean spares) throws SQLException {
    int mostRows = verdict.path() == Path.COUNT ? MAX_GROUPS : Math.min(fetchSize(), MAX_GROUPS);
    Trip.Result given;
    try (var vouched = new VouchedTrip(session, verdict, false)) {
      int place = vouched.addStatement(verdict.marked().get(spares ? 1 : 0), parameters);
      vouched.trip.add(awaitDurable());
      vouched.addRelease();
      if (!succeeds(vouched, mostRows == 0 ? 0 : mostRows + 1) || !vouched.trip.notices.isEmpty()) {
        return null;
      }
      given = vouched.trip.results.get(place);
    }
    if (mostRows > 0 && given.count() > mostRows) {
      return null;
    }
    ShortRead read =
        verdict.usesProtected()
            ? ShortRead.of(
                given,
                verdict,
                Objects.requireNonNull(cut(spares)),
                session.source.guard,
                session.transaction().hidden)
            : new ShortRead(given, Lineage.NONE);
    if (read == null) {
      return null;
    }
    deliver(read.result());
    return read.lineage();
  }

  /**
   * An insert that stores all its rows has met no other row. If it fails or stores fewer, a revoked
   * row may be the cause. An update fails at a row under any tickets but those that it is given.
   */
  private @Nullable Lineage write(boolean forbidsCommit) throws SQLException, Refused {
    List<Ticket> tickets = verdict.usesProtected() ? permittedTickets() : List.of();
    if (tickets == null) {
      return null;
    }
    Transaction transaction = session.transaction();
    boolean mustStoreAll = verdict.path() == Path.INSERT || call.wanted() == Call.Wanted.COUNTS;
    int statements = Math.max(1, parameters.length);
    // Whatever ends this early, rows may be left that the commit must check.
    long count = -1;
    try (var vouched = new VouchedTrip(session, verdict, forbidsCommit)) {
      List<Integer> places = addWrites(vouched);
      if (verdict.path() != Path.INSERT) {
        vouched.trip.add(awaitDurable());
      }
      if (statements == 1) {
        vouched.addRelease();
      }
      if (!succeeds(vouched, 0)) {
        count = 0;
        return null;
      }
      List<Trip.Result> results = vouched.trip.results;
      count = 0;
      for (int place : places) {
        count += results.get(place).count();
      }
      if (mustStoreAll && count != statements) {
        if (statements > 1) {
          vouched.takeBack();
          count = 0;
        } else if (count > 0) {
          throw new IllegalStateException("an insert of one row has stored " + count);
        }
        return null;
      } else if (statements > 1) {
        vouched.release();
      }
      driver.takeNotices(vouched.trip.notices);
      deliver(results.get(places.get(0)));
    } finally {
      if (count != 0) {
        transaction.join(tickets);
        transaction.wrote = true;
      }
    }
    if (!tickets.isEmpty()) {
      session.source.guard.check(tickets);
    }
    return Lineage.NONE;
  }

  /**
   * A batch goes as inserts of many rows, since most of a short insert's cost is for starting it.
   */
  private List<Integer> addWrites(VouchedTrip vouched) throws SQLException {
    if (parameters.length <= 1) {
      return List.of(vouched.addStatement(verdict.marked().get(0), parameters));
    }
    List<Integer> places = new ArrayList<>();
    int done = 0;
    for (int power = verdict.marked().size() - 1; power >= 0; power--) {
      for (int rows = 1 << power; done + rows <= parameters.length; done += rows) {
        places.add(
            vouched.addStatement(
                verdict.marked().get(power), Arrays.copyOfRange(parameters, done, done + rows)));
      }
    }
    return places;
  }

  /** The written rows' tickets. Null unless they could be committed. */
  private @Nullable List<Ticket> permittedTickets() {
    Set<Ticket> tickets = new LinkedHashSet<>();
    try {
      for (ParameterList row : parameters) {
        tickets.addAll(Objects.requireNonNull(verdict.tickets()).in(row));
      }
      List<Ticket> distinct = List.copyOf(tickets);
      GuardedCommit.requirePossible(session.source.guard, distinct);
      return distinct.isEmpty() ? null : distinct;
    } catch (Refused | IllegalArgumentException | IllegalStateException forTheCheckToReport) {
      return null;
    }
  }

  /**
   * Makes the first run of a check. Null means that the verdict is lost, and nothing was run.
   *
   * @param byDriver runs the statement in a round trip of its own
   */
  @Nullable Answer runReported(Step.Run run, boolean forbidsCommit, Session.Call<Answer> byDriver)
      throws SQLException, Refused {
    try (var vouched = new VouchedTrip(session, verdict, forbidsCommit)) {
      vouched.addRelease();
      int begun = 0;
      for (RemoteStatement.Command command : run.first().commands()) {
        begun = vouched.trip.add(command.sql(), command.parameters());
      }
      boolean goesAlong = canDeliver() && fetchSize() == 0;
      if (goesAlong) {
        vouched.addStatement(verdict.reported(), parameters);
      }
      SQLException failure = vouched.send(driver, 0);
      if (failure != null && !vouched.wasVouched()) {
        takeBack(vouched, failure);
        return null;
      } else if (failure != null && vouched.trip.results.size() <= begun) {
        throw failure;
      }
      known.noteServed(Path.REPORTED);
      if (!goesAlong) {
        return byDriver.call();
      } else if (failure == null) {
        deliver(vouched.trip.results.get(begun + 1));
      }
      return new Answer(driver.takeNotices(vouched.trip.notices), failure);
    }
  }

  private boolean succeeds(VouchedTrip vouched, int maxRows) throws SQLException {
    SQLException failure = vouched.send(driver, maxRows);
    if (failure != null) {
      takeBack(vouched, failure);
    }
    return failure == null;
  }

  private void takeBack(VouchedTrip vouched, SQLException failure) throws SQLException {
    if (call.wanted() == Call.Wanted.COUNTS) {
      int[] counts = new int[parameters.length];
      Arrays.fill(counts, Statement.EXECUTE_FAILED);
      var whole =
          new BatchUpdateException(failure.getMessage(), failure.getSQLState(), counts, failure);
      whole.setNextException(failure);
      failure = whole;
    }
    vouched.takeBack(failure);
    isLost = !vouched.wasVouched();
    if (isLost) {
      session.source.verdicts.forget(key, known);
    }
  }

  private void deliver(Trip.Result result) throws SQLException {
    if (call.wanted() != Call.Wanted.COUNTS) {
      driver.setResult(result);
    }
    call.collect().call();
  }
}
