package io.fenceline.spring;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.flywaydb.core.api.FlywayException;
import org.flywaydb.core.api.callback.Callback;
import org.flywaydb.core.api.callback.Context;
import org.flywaydb.core.api.callback.Event;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;

/** Shows each of Flyway's migrations its owner's protected tables as plain ones. */
final class Migrations implements MethodInterceptor {
  private static final String BEGIN =
      """
      DO $$ BEGIN
        IF to_regproc('fenceline_guard.begin_migration') IS NOT NULL THEN
          PERFORM fenceline_guard.begin_migration();
        END IF;
      END $$
      """;

  /** It is a proxy, as the interface's signatures differ between Flyway 11 and 12. */
  static Callback asCallback() {
    return (Callback)
        new ProxyFactory(Callback.class, new Migrations())
            .getProxy(Callback.class.getClassLoader());
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) {
    return switch (call.getMethod().getName()) {
      case "supports" -> call.getArguments()[0] == Event.BEFORE_EACH_MIGRATE;
      case "canHandleInTransaction" -> true;
      case "handle" -> {
        begin((Context) call.getArguments()[1]);
        yield null;
      }
      default -> "fenceline";
    };
  }

  /** The migration's commit protects them again, so one with no transaction is left as it is. */
  private static void begin(Context context) {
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
}
