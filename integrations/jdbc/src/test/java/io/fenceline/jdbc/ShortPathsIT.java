package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.harness.FaultProxy;
import io.fenceline.jdbc.Verdict.Path;
import java.io.ByteArrayInputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.core.BaseConnection;

/** Each statement here first takes its short path, and then meets what that path must not miss. */
class ShortPathsIT extends Patients {
  private static final String POINT = "SELECT * FROM t WHERE id = ?";
  private static final String INSERT = "INSERT INTO t VALUES (?, 0, ?)";

  private final Verdicts verdicts = new Verdicts(0);
  private Connection own;
  private @Nullable String fence;

  @Override
  public @Nullable String fence() {
    return fence;
  }

  @BeforeEach
  void store() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, value int, tickets text[] NOT NULL); CREATE SEQUENCE kept;
        INSERT INTO t VALUES (1, 777, $ANN), (2, 4, $BOB), (3, 5, $CY);
        CREATE TABLE outbox (id int); SELECT fenceline_guard.declare_no_patient_data('outbox');
        CREATE VIEW v AS SELECT id::int8 FROM outbox
        """,
        "t");
    own = connect(direct(""));
  }

  @AfterEach
  void close() throws SQLException {
    own.close();
  }

  private Connection connect(DataSource database) throws SQLException {
    return new GuardedDataSource(guard, database, this, verdicts).getConnection();
  }

  /** The first column of its rows, or its count. */
  private List<String> ask(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepare(sql, parameters)) {
      return statement.execute()
          ? firstColumn(statement.getResultSet())
          : List.of("count " + statement.getUpdateCount());
    }
  }

  private PreparedStatement prepare(String sql, Object... parameters) throws SQLException {
    return bind(own.prepareStatement(sql), parameters);
  }

  private static PreparedStatement bind(PreparedStatement statement, Object... parameters)
      throws SQLException {
    for (int i = 0; i < parameters.length; i++) {
      Object value = parameters[i];
      statement.setObject(i + 1, value instanceof Ticket ? new String[] {value.toString()} : value);
    }
    return statement;
  }

  private List<String> askBy(Path path, String sql, Object... parameters) throws SQLException {
    long before = verdicts.taken(path);
    List<String> answer = ask(sql, parameters);
    assertThat(verdicts.taken(path))
        .as("runs of %s on the path %s", sql, path)
        .isEqualTo(before + 1);
    return answer;
  }

  private void change(String sql) throws SQLException {
    postgres.execute("SET search_path = s; " + withTickets(sql));
  }

  @Test
  void eachKindOfQueryLeavesOutTheRevokedRowAndGivesTheWorkItsTickets() throws Exception {
    assertThat(askBy(Path.ROWS, POINT, 1)).isEmpty();
    assertThat(askBy(Path.ROWS, "SELECT * FROM t ORDER BY id LIMIT ? OFFSET ?", 1, 1))
        .containsExactly("3");
    assertThat(askBy(Path.ROWS_WITH_COLUMN_ADDED, "SELECT value FROM t WHERE id < 3"))
        .containsExactly("4");
    assertThat(given).containsExactly(List.of(cy), List.of(bob));
    given.clear();
    assertThat(askBy(Path.COUNT, "SELECT count(*) FROM t")).containsExactly("2");
    assertThat(given).containsExactlyInAnyOrder(List.of(bob), List.of(cy));
    assertThat(askBy(Path.PLAIN, "SELECT nextval('kept')")).containsExactly("1");
    assertThat(askBy(Path.REPORTED, "SELECT * FROM t WHERE 1 / (value - 777) = 0")).hasSize(2);
  }

  @Test
  void aRowThatIsRevokedAfterItWasFetchedIsSkippedOrFailsItsPageOrCount() throws Exception {
    ResultSet all = prepare("SELECT * FROM t ORDER BY id").executeQuery();
    ResultSet page = prepare("SELECT value FROM t ORDER BY id LIMIT 2").executeQuery();
    ResultSet count = prepare("SELECT count(*) FROM t").executeQuery();
    assertThat(verdicts.taken(Path.REPORTED)).isZero();
    assertThat(page.getMetaData().getColumnCount()).isOne();
    cluster.revoke(patient, "cy");
    assertThat(firstColumn(all)).containsExactly("2");
    assertThatThrownBy(() -> firstColumn(page)).hasMessageContaining("revoked");
    assertThatThrownBy(count::next).hasMessageContaining("revoked");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE t_stored DISABLE ROW LEVEL SECURITY | not protected
          ALTER TABLE t_stored DISABLE TRIGGER ALL | not protected
          GRANT SELECT ON t TO PUBLIC | PUBLIC
          CREATE POLICY tenant ON t_stored USING (false) | enforce_policies
          ALTER ROLE component BYPASSRLS | BYPASSRLS
          """)
  void anUnsafeSetUpIsRefusedAtOnce(String unsafe, String remedy) throws Exception {
    askBy(Path.ROWS, POINT, 2);
    try {
      change(unsafe);
      assertThatThrownBy(() -> ask(POINT, 2)).hasMessageContaining(remedy);
    } finally {
      change("ALTER ROLE component NOBYPASSRLS");
    }
  }

  @Test
  void aChangeThatTheStatementWaitsForIsSeenBeforeItRuns() throws Exception {
    askBy(Path.PLAIN, "TABLE v");
    try (Connection migration =
        hold(
            "CREATE OR REPLACE VIEW s.v AS SELECT setval('s.kept', value) AS id FROM s.t WHERE id = 1")) {
      var read = inBackground(() -> catchThrowable(() -> ask("TABLE v")));
      awaitWaiting("relation");
      migration.commit();
      assertThat(read.get()).hasMessageContaining("setval");
    }
    assertThat(postgres.number("SELECT last_value FROM s.kept")).isOne();
  }

  @Test
  void soIsATriggerThatAnInsertWaitsFor() throws Exception {
    askBy(Path.INSERT, INSERT, 4, bob);
    change(
        "CREATE FUNCTION swap() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.tickets := $ANN; RETURN NEW; END$$");
    try (Connection migration =
        hold(
            "CREATE TRIGGER swap BEFORE INSERT ON s.t_stored FOR EACH ROW EXECUTE FUNCTION s.swap()")) {
      var write = inBackground(() -> catchThrowable(() -> ask(INSERT, 5, bob)));
      awaitWaiting("relation");
      migration.commit();
      assertThat(write.get()).hasMessageContaining("revoked");
    }
    assertThat(count("t_stored WHERE id = 5")).isZero();
  }

  @Test
  void anotherSearchPathGetsAVerdictOfItsOwnAndKeepsTheTransactionsWork() throws Exception {
    change(
        "CREATE VIEW public.outbox AS SELECT value FROM t; GRANT SELECT ON public.outbox TO component");
    own.setAutoCommit(false);
    askBy(Path.INSERT, INSERT, 4, bob);
    askBy(Path.PLAIN, "TABLE outbox");
    ask("SELECT set_config('search_path', 'public', true)");
    assertThat(ask("TABLE outbox")).containsExactlyInAnyOrder("0", "4", "5");
    own.commit();
    assertThat(count("t_stored")).isEqualTo(4);
  }

  @Test
  void aNewFunctionIsSeenByATextThatIsParsedAgain() throws Exception {
    String sql = "SELECT * FROM t WHERE mod(value, ?) = 0";
    askBy(Path.ROWS, sql, 2);
    change(
        "CREATE FUNCTION mod(int, int8) RETURNS int8 LANGUAGE sql AS $$SELECT setval('s.kept', $1)$$");
    assertThatThrownBy(() -> ask(sql, 2L)).hasMessageContaining("setval");
    assertThat(postgres.number("SELECT last_value FROM s.kept")).isOne();
  }

  @Test
  void aTableThatIsNoLongerDeclaredTakesNoWrite() throws Exception {
    askBy(Path.PLAIN, "INSERT INTO outbox VALUES (?)", 1);
    change("DROP TRIGGER fenceline_no_patient_data ON outbox");
    assertThatThrownBy(() -> ask("INSERT INTO outbox VALUES (?)", 2))
        .hasMessageContaining("outlive a revoke");
    assertThat(count("outbox")).isOne();
  }

  @Test
  void aNewForeignKeyFindsNoRevokedParent() throws Exception {
    create("CREATE TABLE child (parent int, tickets text[] NOT NULL)", "child");
    askBy(Path.INSERT, "INSERT INTO child VALUES (?, ?)", 2, bob);
    change("ALTER TABLE child_stored ADD FOREIGN KEY (parent) REFERENCES t_stored");
    assertThatThrownBy(() -> ask("INSERT INTO child VALUES (?, ?)", 1, bob))
        .hasMessageContaining("23503");
  }

  @Test
  void norDoesAnUpdateWhichIsShortWhileItKeepsItsParent() throws Exception {
    create(
        "CREATE TABLE child (parent int REFERENCES t_stored, tickets text[] NOT NULL); INSERT INTO child VALUES (2, $BOB)",
        "child");
    String update = "UPDATE child SET parent = ?, tickets = ? WHERE true";
    assertThat(askBy(Path.UPDATE, update, 2, bob)).containsExactly("count 1");
    assertThatThrownBy(() -> ask(update, 1, bob)).hasMessageContaining("23503");
    assertThat(askBy(Path.REPORTED, update, 3, bob)).containsExactly("count 1");
  }

  @Test
  void aTextThatIsCopiedFromTheServerIsNotUnchecked() throws Exception {
    askBy(Path.ROWS, "TABLE t");
    String sent =
        ask("SELECT statement FROM pg_prepared_statements WHERE statement ~ 'TABLE t$'").get(0);
    assertThat(sent).isNotEqualTo("TABLE t");
    try (Connection plain = direct("").getConnection()) {
      assertThatThrownBy(() -> run(plain, sent)).hasMessageContaining("not checked");
    }
    assertThatThrownBy(() -> ask(sent)).hasMessageContaining("comment");
  }

  @Test
  void anInsertCommitsUnderTheTicketsThatWereBoundThoughTheirArrayIsReused() throws Exception {
    own.setAutoCommit(false);
    String[] reused = {cy.toString()};
    try (PreparedStatement insert = prepare(INSERT, 4, reused)) {
      reused[0] = bob.toString();
      assertThat(insert.executeUpdate()).isOne();
    }
    assertThat(verdicts.taken(Path.INSERT)).isOne();
    cluster.revoke(patient, "cy");
    assertThatThrownBy(own::commit).hasMessageContaining("revoked");
    assertThat(count("t_stored WHERE id = 4")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ON CONFLICT DO NOTHING"})
  void aBatchStoresEachRowOnceAndTakesARevokedRowsKey(String onConflict) throws Exception {
    own.setAutoCommit(false);
    try (PreparedStatement insert = own.prepareStatement(INSERT + onConflict)) {
      for (int first : new int[] {100, -298}) {
        for (int id = first; id < first + 300; id++) {
          bind(insert, id, id % 2 == 0 ? bob : cy).addBatch();
        }
        assertThat(insert.executeBatch()).hasSize(300).containsOnly(1);
        assertThat(verdicts.taken(Path.INSERT)).isOne();
      }
    }
    own.commit();
    assertThat(
            count(
                withTickets(
                    "t_stored WHERE value = 0 AND tickets = CASE id % 2 WHEN 0 THEN $BOB::text[] ELSE $CY END")))
        .isEqualTo(600);
  }

  @Test
  void anUpdateIsShortOnlyIfItsRowsKeepTheirTickets() throws Exception {
    String update = "update t set value=?,tickets=? where id=?";
    assertThat(ask(update, 9, cy, 1)).containsExactly("count 0");
    assertThat(askBy(Path.REPORTED, "UPDATE t SET tickets = ? WHERE id = 2", cy))
        .containsExactly("count 1");
    assertThat(count("t_stored WHERE value = 777 OR cardinality(tickets) = 2")).isEqualTo(2);
    assertThat(askBy(Path.UPDATE, update, 8, cy, 3)).containsExactly("count 1");
    own.setAutoCommit(false);
    askBy(Path.UPDATE, update, 9, cy, 3);
    cluster.revoke(patient, "cy");
    assertThatThrownBy(own::commit).hasMessageContaining("revoked");
    assertThat(count("t_stored WHERE value = 8")).isOne();
  }

  @Test
  void anInsertGivesItsGeneratedKey() throws Exception {
    create(
        "CREATE TABLE made (id int GENERATED ALWAYS AS IDENTITY, tickets text[] NOT NULL)", "made");
    try (var insert =
        own.prepareStatement("INSERT INTO made (tickets) VALUES (ARRAY[?])", new String[] {"id"})) {
      assertThat(bind(insert, bob.toString()).executeUpdate()).isOne();
      assertThat(firstColumn(insert.getGeneratedKeys())).containsExactly("1");
    }
    assertThat(verdicts.taken(Path.INSERT)).isOne();
  }

  @Test
  void aTransactionDoesNotInheritTheTicketsOfTheOneBefore() throws Exception {
    var source = new GuardedDataSource(guard, direct(""), TicketScope.NONE, verdicts);
    own.close();
    own = source.getConnection();
    own.setAutoCommit(false);
    guard.run(cy, permit -> askBy(Path.PLAIN, "INSERT INTO outbox VALUES (?)", 1));
    own.rollback();
    cluster.revoke(patient, "cy");
    askBy(Path.PLAIN, "INSERT INTO outbox VALUES (?)", 2);
    own.commit();
    assertThat(count("outbox")).isOne();
  }

  @Test
  void aCommitInOneMessageFailsWithItsFence() throws Exception {
    fence = "SELECT fenceline_guard.require_owner('" + patient + "', 2, gen_random_uuid(), NULL)";
    askBy(Path.INSERT, INSERT, 4, bob);
    fence = fence.replace(", 2,", ", 1,");
    assertThatThrownBy(() -> ask(INSERT, 5, bob)).hasMessageContaining("FL004");
    assertThat(count("t_stored WHERE id > 3")).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"t", "t WHERE (SELECT count(*) > 0 FROM t)", "generate_series(2, 3) AS id"})
  void resultsThatStayOpenReadAsTheDriversOwnDo(String from) throws Exception {
    String select = "SELECT id, id::float8, 'AB'::bytea FROM ";
    try (Connection plain = direct("").getConnection()) {
      assertThat(readTogether(own, select + from))
          .isEqualTo(readTogether(plain, select + "generate_series(2, 3) AS id"));
    }
  }

  /**
   * The driver changes to its binary format after five uses, unless the statement is not prepared.
   */
  private static List<String> readTogether(Connection on, String sql) throws SQLException {
    List<ResultSet> results = new ArrayList<>();
    for (int use = 0; use < 7; use++) {
      results.add(on.createStatement().executeQuery(sql));
      try (PreparedStatement warming = on.prepareStatement(sql)) {
        warming.execute();
      }
    }
    results.add(on.prepareStatement(sql).executeQuery());
    results.add(on.prepareStatement(sql).executeQuery());
    List<String> values = new ArrayList<>();
    for (ResultSet row : results) {
      while (row.next()) {
        values.add(row.getInt(1) + " " + row.getString(2) + " " + Arrays.toString(row.getBytes(3)));
      }
    }
    return values;
  }

  @Test
  void nothingElseCommitsAfterAShortStatement() throws Exception {
    own.setAutoCommit(false);
    askBy(Path.INSERT, INSERT, 4, bob);
    assertThatThrownBy(() -> run(own, "COMMIT")).hasMessageContaining("escape the check");
    own.rollback();
    askBy(Path.ROWS, POINT, 2);
    own.prepareStatement("SELECT ?").setBlob(1, new ByteArrayInputStream(new byte[1]));
    assertThatThrownBy(own::commit).hasMessageContaining("large object");
    askBy(Path.ROWS, POINT, 2);
    Connection driver = own.unwrap(BaseConnection.class);
    run(driver, "INSERT INTO outbox VALUES (1)");
    assertThatThrownBy(driver::commit).hasMessageContaining("escape the check");
    assertThat(count("outbox") + count("t_stored WHERE id = 4")).isZero();
  }

  @Test
  void aCommitInOneMessageThatTheNetworkHoldsUpDoesNotLandAfterTheReceipt() throws Exception {
    try (var proxy = new FaultProxy(postgres.port());
        var pool = pool(proxy.port(), 1, "&currentSchema=s");
        Connection near = own) {
      own = connect(pool);
      askBy(Path.INSERT, INSERT, 4, cy);
      proxy.holdAfter("SAVEPOINT fenceline_commit");
      var write = inBackground(() -> catchThrowable(() -> ask(INSERT, 5, cy)));
      await().until(proxy::isHolding);
      cluster.revoke(patient, "cy");
      proxy.heal();
      assertThat(write.get()).hasMessageContaining("missed its window");
      own.close();
    }
    assertThat(count("t_stored WHERE id = 5")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT * FROM t WHERE id = 4", "SELECT count(*) + 3 FROM outbox"})
  void aShortReadWaitsUntilWhatItSawIsDurable(String read) throws Exception {
    ask(read);
    try {
      setStandby("absent");
      var written =
          inBackground(
              () -> run("INSERT INTO t VALUES (4, 0, $BOB); INSERT INTO outbox VALUES (1)"));
      awaitWaiting("SyncRep");
      var seen = inBackground(() -> ask(read));
      await()
          .until(() ->
              seen.isDone() || postgres.number(sessions() + " AND wait_event = 'advisory'") == 1);
      assertThat(seen).as("the answer, while no standby has the commit").isNotDone();
      setStandby("");
      written.get();
      assertThat(seen.get()).containsExactly("4");
      assertThat(verdicts.taken(Path.ROWS) + verdicts.taken(Path.PLAIN)).isEqualTo(2);
    } finally {
      setStandby("");
    }
  }

  @Test
  void aShortReadObeysItsTimeLimit() throws Exception {
    askBy(Path.ROWS, POINT, 2);
    try (Connection blocker = hold("LOCK s.t");
        PreparedStatement query = prepare(POINT, 2)) {
      query.setQueryTimeout(1);
      assertThatThrownBy(query::executeQuery).hasMessageContaining("57014");
    }
    assertThat(askBy(Path.ROWS, POINT, 2)).containsExactly("2");
  }
}
