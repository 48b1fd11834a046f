package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.harness.FaultProxy;
import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** What the generated statements leave out: the driver's features, later revokes, and escapes. */
class StatementsIT extends Patients {
  @BeforeEach
  void store() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, value int, scan bytea, tickets text[] NOT NULL);
        CREATE TABLE plain (value int);
        INSERT INTO t VALUES (1, 777, NULL, $ANN), (2, 4, NULL, $BOB), (3, 888, NULL, $CY)
        """,
        "t");
    postgres.declareNoPatientData("s.plain");
  }

  @Test
  void pagesHoldEveryLiveRow() throws Exception {
    List<Note> all = IntStream.range(0, 1_000).mapToObj(id -> new Note(id, "x")).toList();
    notes.putAll(all.stream().map(note -> Ticketed.of(note.id() == 5 ? cy : bob, note)).toList());
    cluster.revoke(patient, "cy");
    for (int page = 0; page < 100; page++) {
      assertThat(notes.fetch("true ORDER BY id LIMIT 11 OFFSET ?", 10 * page))
          .hasSize(Math.min(11, 999 - 10 * page));
    }
    assertThat(
            notes
                .fetch("id = (SELECT min(id) FROM notes WHERE id >= 5)")
                .get(0)
                .uncheckedValue()
                .id())
        .isEqualTo(6);
  }

  @Test
  void theWorkGetsTheTicketsOfAllThatItsValuesComeFromAndNoMore() throws Exception {
    run("SELECT * FROM t ORDER BY value LIMIT 1");
    assertThat(given).containsExactly(List.of(bob));
    for (String sql :
        List.of(
            "SELECT sum(value) FROM t",
            "SELECT *, lead(value) OVER (ORDER BY id) FROM t ORDER BY id LIMIT 1",
            "SELECT *, (SELECT max(value) FROM t) FROM t WHERE id = 2",
            "SELECT b.value, a.tickets, a.tickets FROM t a, t b WHERE a.id = 2 AND b.id = 3",
            "SELECT *, query_to_xml('TABLE t', true, true, '') FROM t WHERE id = 2",
            "SELECT * FROM t WHERE id = 2 AND NOT EXISTS (SELECT FROM t WHERE id = 3)")) {
      given.clear();
      run(sql);
      assertThat(given).as(sql).contains(List.of(cy));
    }
  }

  @Test
  void aRevokeWhileAResultIsReadSkipsRowsOnlyIfThatLeavesItRight() throws Exception {
    connection.setAutoCommit(false);
    Statement streamed = connection.createStatement();
    streamed.setFetchSize(1);
    ResultSet stream = streamed.executeQuery("SELECT * FROM t ORDER BY id DESC");
    ResultSet all = connection.createStatement().executeQuery("SELECT * FROM t ORDER BY id DESC");
    ResultSet page =
        connection.createStatement().executeQuery("SELECT * FROM t ORDER BY value DESC LIMIT 1");
    cluster.revoke(patient, "cy");
    assertThat(firstColumn(stream)).containsExactly("2");
    assertThat(firstColumn(all)).containsExactly("2");
    assertThatThrownBy(page::next).hasMessageStartingWith("revoked");
  }

  @Test
  void aStreamMayReachAProtectedTableInALaterBatch() throws Exception {
    connection.setAutoCommit(false);
    Statement streamed = connection.createStatement();
    streamed.setFetchSize(1);
    String plain = "SELECT generate_series(5, 7)";
    assertThat(firstColumn(streamed.executeQuery(plain + " UNION ALL SELECT value FROM t")))
        .containsExactly("5", "6", "7", "4", "888");
    assertThat(firstColumn(streamed.executeQuery(plain))).containsExactly("5", "6", "7");
    assertThat(firstColumn(streamed.executeQuery("EXPLAIN " + plain))).hasSize(2);
    String insert = withTickets("INSERT INTO t VALUES (8, 0, NULL, $BOB) RETURNING id");
    assertThat(firstColumn(streamed.executeQuery(insert))).containsExactly("8");
  }

  @Test
  void noValueOutlivesItsRunInAPlanOrASetting() throws Exception {
    create(
        "CREATE FUNCTION top() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN (SELECT sum(value) FROM t); END'");
    run("PREPARE q AS SELECT top()");
    assertThat(run("EXECUTE q")).containsExactly("892");
    cluster.revoke(patient, "cy");
    assertThat(run("EXECUTE q")).containsExactly("4");

    run("SELECT FROM t WHERE id = 1 AND set_config('my.v', value::text, false) = ''");
    assertThat(run("SELECT current_setting('my.v', true)")).doesNotContain("777");
    assertFails("EXPLAIN ANALYZE SELECT * FROM t WHERE id = 1", "would tell of revoked rows");
  }

  @Test
  void notEvenAConditionOfOneCallSeesARevokedRow() throws Exception {
    create(
        """
        CREATE TABLE rules (id int8, pattern text, tickets text[] NOT NULL);
        INSERT INTO rules VALUES (1, '(', $ANN), (2, 'x', $BOB)
        """,
        "rules");
    connection.setAutoCommit(false);
    assertThat(run("SELECT id FROM rules WHERE 'x' ~ pattern")).containsExactly("2");
    assertThat(run("SELECT id FROM rules WHERE pg_try_advisory_lock(id)")).containsExactly("2");
    assertThat(
            run(
                "SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRunThatIsTakenBackLeavesTheSessionsAdvisoryLocksAsTheyWere(boolean autoCommit)
      throws Exception {
    String held =
        "SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() ORDER BY 1";
    connection.setAutoCommit(autoCommit);
    run("SELECT pg_advisory_lock(4), pg_advisory_lock(4), pg_advisory_lock_shared(-1, 5)");
    run("SELECT pg_advisory_lock(-4294967290)");
    for (String sql :
        List.of(
            "SELECT pg_advisory_lock(value) FROM t WHERE id = 1",
            "SELECT id FROM t WHERE pg_try_advisory_lock_shared(-7, value) ORDER BY id LIMIT 1",
            "UPDATE t SET scan = NULL WHERE pg_try_advisory_lock(value)")) {
      assertFails(sql, "use pg_advisory_xact_lock");
      assertThat(run(held)).as(sql).containsExactly("4", "5", "6");
      // A new transaction knows of no revoked ticket.
      connection.setAutoCommit(true);
      connection.setAutoCommit(autoCommit);
    }
    assertThat(run("SELECT id FROM t WHERE pg_try_advisory_xact_lock(value) ORDER BY id"))
        .containsExactly("2", "3");
    assertThat(run(held)).contains("4", "5", "6").doesNotContain("777");
    connection.setAutoCommit(true);
    assertThat(run("SELECT pg_advisory_unlock(4) FROM generate_series(1, 3)"))
        .containsExactly("t", "t", "f");
    assertThat(run(held)).containsExactly("5", "6");
  }

  @Test
  void aLargeScanKeepsItsConditionsFromRevokedRowsToo() throws Exception {
    List<Ticket> many =
        IntStream.range(0, 200).parallel().mapToObj(i -> cluster.grant(patient, "s" + i)).toList();
    String list = String.join(",", TicketsColumn.toParameter(many));
    create(
        """
        INSERT INTO t SELECT g, 1, NULL, ARRAY[('{%s}'::text[])[1 + g %% 200]] FROM generate_series(10, 20009) g;
        DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 777, NULL, $ANN)
        """
            .formatted(list));
    assertThat(run("SELECT count(*) FROM t")).containsExactly("20002");
    assertThat(run("SELECT id FROM t WHERE 1000 / (value - 777) > 0")).containsExactly("3");
    run("SELECT FROM t WHERE set_config('my.v', value::text, false) IS NULL");
    assertThat(run("SELECT current_setting('my.v')")).containsExactly("1");

    // No plan shows what a function calls while it claims to be stable.
    create(
        """
        CREATE FUNCTION keep(int) RETURNS boolean LANGUAGE sql COST 1 AS 'INSERT INTO plain SELECT $1 WHERE $1 = 777; SELECT false';
        CREATE FUNCTION wrap(int) RETURNS boolean LANGUAGE plpgsql STABLE COST 1 AS 'BEGIN RETURN keep($1); END'
        """);
    assertThat(run("SELECT count(*) FROM t WHERE wrap(value)")).containsExactly("0");
    assertThat(run("DELETE FROM t WHERE wrap(value)")).containsExactly("count 0");
    assertThat(run("TABLE plain")).isEmpty();

    // These are stopped and started again, and the grants that they met before still count.
    create("INSERT INTO t SELECT id + 20000, 1, NULL, tickets FROM t WHERE id >= 10");
    create("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 999, NULL, $ANN)");
    cluster.revoke(patient, "s7");
    given.clear();
    assertThat(run("SELECT count(*) FROM t")).containsExactly("39802");
    assertThat(given).hasSize(201).contains(List.of(cy)).doesNotContain(List.of(many.get(7)));
    assertThat(run("SELECT * FROM t ORDER BY value DESC LIMIT 2")).containsExactly("3", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ROLLBACK; INSERT INTO plain VALUES (1)",
        "INSERT INTO plain VALUES (1); COMMIT",
        "CLOSE ALL; END",
        "PREPARE TRANSACTION 'later'",
        "/* done */ COMMIT AND CHAIN",
        "DECLARE c CURSOR WITH HOLD FOR TABLE t; FETCH 1 FROM c"
      })
  void nothingCommitsBehindTheCheck(String sql) throws Exception {
    connection.setAutoCommit(false);
    run("INSERT INTO plain VALUES (1); INSERT INTO plain VALUES (2)");
    assertThatThrownBy(() -> run(sql))
        .isInstanceOfSatisfying(
            SQLException.class,
            failure -> assertThat(failure.getSQLState()).isEqualTo(SqlStates.UNCHECKED));
    connection.rollback();
    assertThat(postgres.number("SELECT count(*) FROM s.plain")).isZero();
  }

  @Test
  void aScrollingResultHoldsOnlyTheLiveRows() throws Exception {
    cluster.revoke(patient, "cy");
    try (var statement =
            connection.createStatement(
                ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_READ_ONLY);
        var rows = statement.executeQuery("SELECT id FROM t WHERE id > 1 ORDER BY id")) {
      assertThat(rows.last()).isTrue();
      assertThat(rows.getInt(1)).isEqualTo(2);
      assertThat(rows.getRow()).isEqualTo(1);
      assertThat(rows.absolute(2)).isFalse();
    }
  }

  @Test
  void neitherACursorNorTheDriversOwnConnectionGetsRowsUnchecked() throws Exception {
    connection.setAutoCommit(false);
    var copy = connection.unwrap(PGConnection.class).getCopyAPI();
    run("TABLE t");
    assertThatThrownBy(() -> copy.copyOut("COPY (TABLE t) TO STDOUT", new StringWriter()))
        .hasMessageContaining("not checked");
    connection.rollback();
    run("DECLARE c CURSOR FOR SELECT value FROM t WHERE id > 1 ORDER BY value");
    assertFails("FETCH 1 FROM c", "use setFetchSize");
  }

  /** The test kit declares the server's own port to the gate, and not a proxy's. */
  @Test
  void theDriversOwnLookUpsPassTheGate() throws Exception {
    create("CREATE TYPE mood AS ENUM ('calm')");
    try (var proxy = new FaultProxy(postgres.port());
        var remote = pool(proxy.port(), 1, "&currentSchema=s");
        Connection own = new GuardedDataSource(guard, remote).getConnection();
        var query =
            own.prepareStatement("SELECT id, ARRAY['calm'::mood], ?::inet FROM t WHERE id = 2")) {
      assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo("inet");
      query.setString(1, "::1");
      ResultSet row = query.executeQuery();
      assertThat(row.next() && !row.getMetaData().isAutoIncrement(1)).isTrue();
      assertThat(row.getArray(2).getBaseTypeName()).isEqualTo("mood");
      try (var echo = own.prepareStatement("SELECT ?")) {
        echo.setArray(1, row.getArray(2));
        assertThat(firstColumn(echo.executeQuery())).containsExactly("{calm}");
      }
    }
  }

  @Test
  void transactionControlInSqlStillWorks() throws Exception {
    connection.setAutoCommit(false);
    run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    run("SAVEPOINT mine");
    run("DELETE FROM t");
    run("ROLLBACK TO mine");
    assertThat(run("SELECT count(*) FROM t")).containsExactly("2");
    assertThat(run("SHOW transaction_isolation")).containsExactly("repeatable read");
    run("DELETE FROM t WHERE id = 2");
    connection.commit();
    assertThat(run("SELECT id FROM t")).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBatchThatRunsAgainKeepsItsValuesAndGivesEachRowItsOwnTickets(boolean autoCommit)
      throws Exception {
    connection.setAutoCommit(autoCommit);
    byte[] reused = new byte[1];
    String[] own = {bob.toString()};
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO t VALUES (?, 0, ?, ?)")) {
      for (int id : List.of(1, 4)) {
        reused[0] = (byte) id;
        insert.setInt(1, id);
        insert.setBinaryStream(2, new ByteArrayInputStream(reused), 1);
        insert.setObject(3, own);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsExactly(1, 1);
      assertThat((Object) insert.getWarnings()).isNull();
    }
    try (var replace =
        connection.prepareStatement(
            "UPDATE t SET value = ?, scan = NULL, tickets = ? WHERE id = ?")) {
      for (int id : List.of(2, 3)) {
        replace.setInt(1, id);
        replace.setObject(2, own);
        replace.setInt(3, id);
        replace.addBatch();
      }
      assertThat(replace.executeBatch()).containsExactly(1, 1);
    }
    connection.setAutoCommit(true);
    cluster.revoke(patient, "cy");
    assertThat(run("SELECT concat(value, scan) FROM t ORDER BY id"))
        .containsExactly("0\\x01", "2", "3", "0\\x04");
  }

  @Test
  void aTablesOwnTriggerMayKeepAnAudit() throws Exception {
    create(
        """
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO plain VALUES (OLD.id); RETURN NULL; END';
        CREATE TRIGGER audit AFTER UPDATE ON t_stored FOR EACH ROW EXECUTE FUNCTION audit()
        """);
    assertThat(run("UPDATE t SET value = 0")).containsExactly("count 2");
    assertThat(run("SELECT value FROM plain ORDER BY 1")).containsExactly("2", "3");
    assertFails("UPDATE plain SET value = t.value FROM t", "writes a table without tickets");
  }

  @Test
  void aTriggerComesBeforeTheRowsTicketsAreSettledOrNothingIsWritten() throws Exception {
    create(
        """
        CREATE FUNCTION relabel() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.tickets := $BOB; RETURN NEW; END$$;
        CREATE TRIGGER zzz BEFORE INSERT OR UPDATE ON t_stored FOR EACH ROW EXECUTE FUNCTION relabel()
        """);
    run("UPDATE t SET value = value + 1");
    // The data source has not yet read the catalog again.
    create("ALTER TRIGGER zzz ON t_stored RENAME TO \"~z\"");
    assertFails("UPDATE t SET value = value + 1", "give it an earlier name");
    create("DROP FUNCTION relabel CASCADE");
    cluster.revoke(patient, "cy");
    assertThat(run("SELECT value FROM t")).containsExactly("5");
  }

  @Test
  void aLiteralOfAMegabyteIsStoredSoughtAndReplaced() throws Exception {
    create("CREATE TABLE docs (id int PRIMARY KEY, body text, tickets text[] NOT NULL)", "docs");
    String body = "a;\"b\\'{},? ".repeat(100_000);
    String literal = "'" + body.replace("'", "''") + "'";
    run("INSERT INTO docs VALUES (1, %1$s, $CY), (2, %1$s, $BOB)".formatted(literal));
    assertThat(run("SELECT body, tickets FROM docs WHERE body = " + literal))
        .containsExactly(body, body);
    run(
        "UPDATE docs SET body = %1$s, tickets = $BOB WHERE id = 1 AND body = %1$s"
            .formatted(literal));
    cluster.revoke(patient, "cy");
    assertThat(run("SELECT id FROM docs ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void aWriteAfterTheLastStatementIsCommittedUnderTheCheck() throws Exception {
    for (boolean revoked : List.of(false, true)) {
      connection.setAutoCommit(false);
      var copy = connection.unwrap(PGConnection.class).getCopyAPI();
      run("TABLE t");
      copy.copyIn("COPY plain FROM STDIN", new StringReader("888\n"));
      if (revoked) {
        cluster.revoke(patient, "cy");
        assertThatThrownBy(connection::commit).hasMessageStartingWith("revoked");
      } else {
        connection.commit();
      }
      assertThat(postgres.number("SELECT count(*) FROM s.plain")).isOne();
    }
  }

  @Test
  void aWriteThatWaitsForARowThatIsRevokedMeanwhileIsNotLost() throws Exception {
    try (Connection other = hold(withTickets("INSERT INTO s.t VALUES (9, 999, NULL, $CY)"))) {
      var upsert =
          inBackground(() ->
              run(
                  "INSERT INTO t VALUES (9, 1, NULL, $BOB) ON CONFLICT (id) DO UPDATE SET value = t.value + 1 RETURNING value"));
      awaitWaiting("transactionid");
      cluster.revoke(patient, "cy");
      other.commit();
      assertThat(upsert.get()).containsExactly("1");
    }
  }
}
