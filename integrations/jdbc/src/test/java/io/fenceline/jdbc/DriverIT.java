package io.fenceline.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.testkit.TestHost;
import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.ByteStreamWriter;

/** The driver's settings and features give what they give on a plain table, or are refused. */
class DriverIT extends Patients {
  @BeforeEach
  void store() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, body text, scan bytea, tickets text[] NOT NULL);
        CREATE TABLE plain (n int);
        INSERT INTO t VALUES (2, 'live', NULL, $BOB), (3, 'live', NULL, $BOB), (1, 'revoked', NULL, $ANN)
        """,
        "t");
    postgres.declareNoPatientData("s.plain");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRewrittenBatchStoresEveryRow(boolean autoCommit) throws Exception {
    GuardedDataSource source = source("&reWriteBatchedInserts=true");
    try (Connection own = source.getConnection();
        var insert = own.prepareStatement("INSERT INTO t VALUES (?, 'new', NULL, ?)")) {
      own.setAutoCommit(autoCommit);
      for (int i = 0; i < 100; i++) {
        insert.setInt(1, i == 50 ? 1 : 10 + i);
        insert.setObject(2, new String[] {bob.toString()});
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(100);
      own.setAutoCommit(true);
    }
    assertThat(run("SELECT count(*) FROM t WHERE body = 'new'")).containsExactly("100");
    new GuardedTable<>(guard, source, "public.notes", Note.class)
        .putAll(List.of(row(patient, 1), row(patient, 2), row(patient, 3)));
    assertThat(stored()).isEqualTo(3);
  }

  @Test
  void aCursorThatTheDriverFetchesItselfIsRefused() throws Exception {
    create(
        "CREATE FUNCTION bodies(OUT c refcursor) LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT body FROM s.t; END'");
    connection.setAutoCommit(false);
    try (var call = connection.prepareCall("{? = call bodies()}")) {
      call.registerOutParameter(1, Types.REF_CURSOR);
      assertThatThrownBy(call::execute).hasMessageContaining("refcursor");
      assertThatThrownBy(() -> call.getObject(1)).hasMessageContaining("no result");
    }
    assertThat(run("SELECT body FROM t")).containsExactly("live", "live");
  }

  @Test
  void theSecondOfTwoStatementsIsNotStreamedPastTheCheck() throws Exception {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(1);
      statement.execute("INSERT INTO plain VALUES (1); SELECT body FROM t");
      statement.getMoreResults();
      assertThat(firstColumn(statement.getResultSet())).containsExactly("live", "live");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "start transaction", "/* a /* b */ */ -- c\n BEGIN"})
  void aTransactionInSqlIsRefusedBeforeItsRollbackCanFail(String begin) throws Exception {
    assertFails(begin, "setAutoCommit(false)");
    try (Connection own = source("").getConnection();
        Statement statement = own.createStatement()) {
      statement.addBatch(begin);
      statement.addBatch("INSERT INTO plain VALUES (1)");
      statement.executeBatch();
      statement.execute("ROLLBACK");
    }
    assertThat(count("plain")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&preferQueryMode=simple"})
  void aScriptStoresEachRowOnce(String options) throws Exception {
    try (Connection own = source(options).getConnection();
        var script =
            own.prepareStatement(
                "INSERT INTO plain VALUES (1);".repeat(300) + "DELETE FROM t WHERE id = 9")) {
      script.execute();
      assertThat(count("plain")).isEqualTo(300);
      run(own, "CREATE TEMP TABLE made AS SELECT 1 AS n; INSERT INTO made VALUES (2)");
      assertThat(run(own, "TABLE made")).containsExactly("1", "2");
    }
  }

  @Test
  void aFunctionTakesItsAdvisoryLockOnce() throws Exception {
    create(
        "CREATE FUNCTION locked() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_lock(7); RETURN (SELECT id FROM s.t WHERE id = 2); END'");
    try (Connection own = source("").getConnection()) {
      assertThat(run(own, "SELECT locked()")).containsExactly("2");
      assertThat(run(own, "SELECT pg_advisory_unlock(7) FROM generate_series(1, 2)"))
          .containsExactly("t", "f");
    }
  }

  @Test
  void aLockWithAKeyOfChanceDoesNotOutlastARunThatIsTakenBack() throws Exception {
    assertFails(
        "SELECT pg_advisory_lock((random() * 1e15)::int8), count(*) FROM t",
        "pg_advisory_xact_lock");
    await()
        .until(() ->
            postgres.number("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'") == 0);
  }

  @Test
  void aRowFromBeforeARestoreFailsInWordsThatSaySoAndIsKept() throws Exception {
    create("INSERT INTO t VALUES (9, 'old', NULL, '{" + new Ticket(7, 0, 0, 0) + "}')");
    GuardedDataSource source = source("");
    try (Connection own = source.getConnection()) {
      assertThat(run(own, "SELECT id FROM t WHERE id = 2")).containsExactly("2");
      assertThat(source.hasMetForeignRows()).isFalse();
      assertThatThrownBy(() -> run(own, "TABLE t")).hasMessageContaining("restore");
    }
    assertThat(source.hasMetForeignRows()).isTrue();
    assertThat(new TablePurge(guard, source, "t").run()).isOne();
    assertThat(count("t WHERE id = 9")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"writer", "text stream", "reader"})
  void aParameterThatCanBeReadOnceOutlastsASecondRun(String kind) throws Exception {
    String text = "héllo".repeat(20_000);
    byte[] bytes = text.getBytes(UTF_8);
    String column = kind.equals("writer") ? "scan" : "body";
    try (var insert =
        connection.prepareStatement(
            withTickets("INSERT INTO t (id, " + column + ", tickets) VALUES (1, ?, $BOB)"))) {
      switch (kind) {
        case "writer" ->
            insert.setObject(
                1, ByteStreamWriter.of(ByteBuffer.allocateDirect(bytes.length).put(bytes).flip()));
        case "reader" -> insert.setCharacterStream(1, new StringReader(text));
        default -> insert.setObject(1, new ByteArrayInputStream(bytes), Types.LONGVARCHAR);
      }
      insert.execute();
    }
    String stored =
        run("SELECT md5(coalesce(scan, convert_to(body, 'UTF8'))) = md5(decode(repeat('68c3a96c6c6f', 20000), 'hex')) FROM t WHERE id = 1")
            .get(0);
    assertThat(stored).isEqualTo("t");
  }

  @Test
  void anArrayOfAnotherTypeIsNotSearchedForTickets() throws Exception {
    try (var query = connection.prepareStatement("SELECT cardinality(?)")) {
      query.setArray(
          1,
          connection.createArrayOf(
              "timestamp", new Object[] {LocalDateTime.parse("2026-01-02T03:04:05")}));
      assertThat(firstColumn(query.executeQuery())).containsExactly("1");
    }
  }

  @Test
  void aResultCountsNoRowThatItSkips() throws Exception {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery("SELECT * FROM t ORDER BY id DESC");
      List<String> places = new ArrayList<>(List.of("before " + rows.isBeforeFirst()));
      while (rows.next()) {
        places.add(
            rows.isFirst() + " " + rows.isLast() + " " + rows.getRow() + " " + rows.getInt("id"));
      }
      assertThat(places).containsExactly("before true", "true false 1 3", "false true 2 2");
      assertThat(rows.isAfterLast()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"&prepareThreshold=-1", "&options=-c%20quote_all_identifiers=on"})
  void largeStatementsWorkUnderOtherSettings(String options) throws Exception {
    create(
        """
        INSERT INTO t SELECT g, 'many', NULL, ARRAY(SELECT (CASE WHEN g >> b & 1 = 0 THEN $BOB ELSE $CY END::text[])[1] FROM generate_series(0, 10) b)
          FROM generate_series(10, 1509) g
        """);
    try (Connection own = source(options).getConnection()) {
      assertThat(run(own, "SELECT count(*) FROM t")).containsExactly("1502");
      assertThat(run(own, "UPDATE t SET body = '', tickets = '{}' WHERE id < 700"))
          .containsExactly("count 692");
    }
  }

  @Test
  void aCommitWorksInALocaleWithOtherDigits() throws Exception {
    Locale before = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("ar-EG"));
    try {
      connection.setAutoCommit(false);
      run("INSERT INTO plain VALUES (1)");
      assertThat(GuardedCommit.forbid(1)).contains("fenceline_1 ");
      connection.commit();
    } finally {
      Locale.setDefault(before);
    }
    assertThat(count("plain")).isOne();
  }

  @Test
  void aLostLeaseIsAnErrorThatFrameworksKnowAsPassing() throws Exception {
    TestHost host = cluster.addHost("cut-off");
    Guard alone = host.guard("store");
    host.cutOff();
    await().until(() -> !alone.hasLease());
    try (Connection own = new GuardedDataSource(alone, direct("")).getConnection()) {
      assertThatThrownBy(() -> run(own, "TABLE t"))
          .isInstanceOf(SQLTransactionRollbackException.class)
          .hasMessageStartingWith("lease expired");
    } finally {
      host.heal();
    }
  }

  @Test
  void aCommitThatMayHaveNotifiedUnseenFailsWithoutALease() throws Exception {
    TestHost host = cluster.addHost("notifier");
    Guard alone = host.guard("store");
    try (Connection own = new GuardedDataSource(alone, direct("")).getConnection()) {
      own.setAutoCommit(false);
      var permit = alone.begin(bob, EffectOptions.DEFAULT);
      try (permit) {
        run(own, "DO $$BEGIN EXECUTE 'NOTI' || 'FY jobs'; END$$");
      }
      host.cutOff();
      await().until(() -> !alone.hasLease());
      assertThatThrownBy(own::commit).hasMessageStartingWith("lease expired");
    } finally {
      host.heal();
    }
  }

  @Test
  void everyRefusalOfAQueryIsOfAKindThatHibernateKnows() throws Exception {
    try (Statement query = connection.createStatement()) {
      create("CREATE SEQUENCE numbers");
      assertThatThrownBy(() -> query.executeQuery("SELECT setval('numbers', 1) FROM t"))
          .isInstanceOfSatisfying(
              SQLTransactionRollbackException.class,
              refusal -> assertThat(refusal.getSQLState()).isEqualTo(SqlStates.UNCHECKED));
      cluster.revoke(patient, "bob");
      assertThatThrownBy(() -> query.executeQuery("TABLE t"))
          .isInstanceOfSatisfying(
              SQLTransactionRollbackException.class,
              refusal -> assertThat(refusal.getSQLState()).isEqualTo(SqlStates.REVOKED));
    }
  }
}
