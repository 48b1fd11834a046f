package io.fenceline.spring;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.flywaydb.core.api.FlywayException;
import org.flywaydb.core.api.callback.Callback;
import org.flywaydb.core.api.callback.Context;
import org.flywaydb.core.api.callback.Event;

/** Shows each of Flyway's migrations its owner's protected tables as plain ones. */
final class Migrations implements Callback {
  private static final String BEGIN =
      """
      DO $$ BEGIN
        IF to_regproc('fenceline_guard.begin_migration') IS NOT NULL THEN
          PERFORM fenceline_guard.begin_migration();
        END IF;
      END $$
      """;

  @Override
  public boolean supports(Event event, Context context) {
    return event == Event.BEFORE_EACH_MIGRATE;
  }

  @Override
  public boolean canHandleInTransaction(Event event, Context context) {
    return true;
  }

  /** The migration's commit protects them again, so one with no transaction is left as it is. */
  @Override
  public void handle(Event event, Context context) {
    Connection connection = context.getConnection();
    try (Statement statement = connection.createStatement()) {
      if (!connection.getAutoCommit()
          && connection.getMetaData().getDatabaseProductName().equals("PostgreSQL")) {
        statement.execute(BEGIN);
      }
    } catch (SQLException e) {
      throw new FlywayException("cannot open the protected tables for a migration", e);
    }
  }

  @Override
  public String getCallbackName() {
    return "fenceline";
  }
}
