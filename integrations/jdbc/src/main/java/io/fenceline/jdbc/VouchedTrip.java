package io.fenceline.jdbc;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.ParameterList;

/**
 * A round trip in which the server first vouches for a verdict. The locks come before that, so
 * nothing that the verdict rests on can change until the statement has run.
 */
final class VouchedTrip implements AutoCloseable {
  final Trip trip;

  private final Session session;
  private final Verdict verdict;

  /** If so it needs no savepoint, since the whole transaction can be taken back. */
  private final boolean isFirst;

  private final int savepointAt;
  private final int vouchAt;

  /**
   * Starts one.
   *
   * @param forbidsCommit whether the statement may write, so that no commit but ours may follow
   */
  VouchedTrip(Session session, Verdict verdict, boolean forbidsCommit) throws SQLException {
    this.session = session;
    this.verdict = verdict;
    trip = new Trip(session.driver);
    isFirst = session.isIdle();
    String forbid = forbidsCommit ? session.transaction().forbidCommit() : "";
    if (!forbid.isEmpty()) {
      trip.add(forbid);
    }
    savepointAt = isFirst ? -1 : trip.add("SAVEPOINT fenceline");
    if (verdict.writes()) {
      trip.add(verdict.footing().lock());
    }
    vouchAt = trip.add(verdict.vouch());
  }

  /** A text that is parsed anew may find a new function, and so must the vouching query. */
  int addStatement(String text, ParameterList... parameters) throws SQLException {
    int place = trip.add(text, parameters);
    trip.parseTogether(vouchAt, place);
    return place;
  }

  /** Once the server has got this far, nothing can be taken back. */
  void addRelease() throws SQLException {
    if (!isFirst) {
      trip.add("RELEASE fenceline");
    }
  }

  /** The same, in a round trip of its own. */
  void release() throws SQLException {
    if (!isFirst) {
      DriverStatement.send(session.driver, "RELEASE fenceline").orThrow();
    }
  }

  @Nullable SQLException send(DriverStatement owner, int maxRows) throws SQLException {
    Transaction transaction = session.transaction();
    transaction.usedProtected |= verdict.usesProtected();
    owner.forgetResults();
    long sentNanos = verdict.writes() ? System.nanoTime() : 0;
    SQLException failure = trip.send(owner, maxRows);
    if (failure != null) {
      transaction.noteMayHaveRolledBack();
    } else if (verdict.writes()) {
      Trip.Result vouched = trip.results.get(vouchAt);
      transaction.noteWindow(
          GuardedCommit.Window.ofWrite(vouched.text(1), Long.parseLong(vouched.text(2))),
          sentNanos);
    }
    return failure;
  }

  boolean wasVouched() {
    return trip.results.size() > vouchAt;
  }

  /** Takes back a trip that has failed, unless no other way to run the statement could succeed. */
  void takeBack(SQLException failure) throws SQLException {
    if (SqlStates.endsAnyRun(failure) || trip.results.size() <= savepointAt) {
      throw failure;
    }
    takeBack();
  }

  void takeBack() throws SQLException {
    if (!isFirst) {
      DriverStatement.send(session.driver, StatementCheck.UNDO).orThrow();
    } else if (!session.isIdle()) {
      session.transaction().noteMayHaveRolledBack();
      session.driver.rollback();
    }
  }

  @Override
  public void close() {
    trip.close();
  }
}
