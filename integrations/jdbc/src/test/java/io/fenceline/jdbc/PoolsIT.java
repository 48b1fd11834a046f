package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pools that keep statements, leave them open, or hand the transaction to a manager. */
class PoolsIT extends Patients {
  /** What a pool does in place of the driver. Null passes the call on. */
  private interface Habit {
    @Nullable Object answer(String method, Object[] arguments) throws SQLException;
  }

  @Test
  void aPutCommitsThoughThePoolLeavesStatementsOpen() throws Exception {
    try (Connection only = direct("").getConnection()) {
      only.setAutoCommit(false);
      var source = new GuardedDataSource(guard, lending(only, (method, unused) -> null));
      new GuardedTable<>(guard, source, "public.notes", Note.class).put(row(patient, 1));
    }
    assertThat(stored()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeptStatementForgetsAnAbandonedBatch(boolean closed) throws Exception {
    String sql = withTickets("INSERT INTO public.notes VALUES (?, 'x', $BOB)");
    try (Connection only = direct("").getConnection()) {
      PreparedStatement kept =
          proxy(
              PreparedStatement.class,
              only.prepareStatement(sql),
              (method, unused) -> method.equals("close") ? true : null);
      var source =
          new GuardedDataSource(
              guard,
              lending(only, (method, unused) -> method.equals("prepareStatement") ? kept : null));
      for (int id = 1; id <= 2; id++) {
        try (Connection own = source.getConnection()) {
          PreparedStatement insert = own.prepareStatement(sql);
          insert.setInt(1, id);
          insert.addBatch();
          if (id == 2) {
            assertThat(insert.executeBatch()).containsExactly(1);
          } else if (closed) {
            insert.close();
          }
        }
      }
    }
    assertThat(postgres.number("SELECT sum(id) FROM notes")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aManagersCommitNeverSucceedsWithoutTheRows(boolean joinsFirst) throws Exception {
    try (Connection only = direct("").getConnection()) {
      Habit managed =
          (method, unused) -> {
            if (method.equals("rollback") || method.equals("commit")) {
              throw new SQLException("the connection is in a distributed transaction");
            }
            return null;
          };
      var source = new GuardedDataSource(guard, lending(only, managed));
      only.setAutoCommit(!joinsFirst);
      assertThatThrownBy(
              () -> {
                try (Connection own = source.getConnection()) {
                  only.setAutoCommit(false);
                  run(own, "INSERT INTO public.notes VALUES (1, 'x', $BOB)");
                }
              })
          .hasMessageContaining("JTA");
      if (!joinsFirst) {
        assertThatThrownBy(only::commit).isInstanceOf(SQLException.class);
      }
    }
    assertThat(stored()).isZero();
  }

  /** A pool of one connection, which stays open when its borrower closes it. */
  private static DataSource lending(Connection only, Habit habit) {
    Connection lent =
        proxy(
            Connection.class,
            only,
            (method, arguments) -> method.equals("close") ? true : habit.answer(method, arguments));
    return proxy(
        DataSource.class,
        direct(""),
        (method, unused) -> method.equals("getConnection") ? lent : null);
  }

  private static <T> T proxy(Class<T> type, T target, Habit habit) {
    return type.cast(
        Proxy.newProxyInstance(
            PoolsIT.class.getClassLoader(),
            new Class<?>[] {type},
            (self, method, given) -> {
              Object[] arguments = given == null ? Forwarder.NO_ARGUMENTS : given;
              Object answer = habit.answer(method.getName(), arguments);
              return answer != null ? answer : Forwarder.call(target, method, arguments);
            }));
  }
}
