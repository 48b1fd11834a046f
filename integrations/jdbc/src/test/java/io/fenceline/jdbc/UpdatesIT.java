package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.testkit.TestPostgres;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An updated row stays under the tickets of all the data in it. $T stands for the new ticket. */
class UpdatesIT extends Database {
  private static final String MERGE =
      "MERGE INTO r USING (VALUES (1)) v(n) ON id = n WHEN MATCHED THEN UPDATE SET tickets = tickets || $T";

  private final String patient = UUID.randomUUID().toString();
  private TestPostgres server;
  private HikariDataSource pool;
  private DataSource source;
  private Ticket old;
  private Ticket fresh;
  private int updated;

  @BeforeEach
  void storeOneRow() throws Exception {
    old = cluster.grant(patient, "old");
    fresh = cluster.grant(patient, "fresh");
    connect(postgres);
  }

  private void connect(TestPostgres target) throws Exception {
    server = target;
    server.execute(
        """
        DROP TABLE IF EXISTS r_stored CASCADE;
        CREATE TABLE r (id int PRIMARY KEY, secret text, other text, tickets text[] NOT NULL)
          PARTITION BY HASH (id);
        CREATE TABLE r0 PARTITION OF r FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        GRANT SELECT, INSERT, UPDATE, DELETE ON r TO component;
        INSERT INTO r VALUES (1, 'old', 'old', '{%s}')
        """
            .formatted(old));
    server.protect("component", "r");
    pool = pool(server.port(), 1, "");
    source = new GuardedDataSource(guard, pool);
  }

  @AfterEach
  void disconnect() {
    pool.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE r SET other = 'new', tickets = $T WHERE id = 1",
        "UPDATE r SET tickets = $T WHERE id = 1 RETURNING secret, other, tickets",
        "UPDATE r SET secret = secret || '!', other = 'new', tickets = $T WHERE id = 1",
        "UPDATE r AS a SET secret = 'new', other = a.secret, tickets = $T WHERE id = 1",
        "UPDATE r SET (secret, other, tickets) = (CASE WHEN true THEN other END, '', $T) WHERE id = 1",
        "UPDATE r SET secret = 'new', other = 'new', tickets = $T",
        "UPDATE r SET secret = 'new', other = 'new', tickets = $T WHERE NULL::int IS NULL OR id = 7",
        "UPDATE r SET other = 'old', tickets = $T WHERE id = 1",
        "UPDATE r SET secret = 'new', other = 'new', tickets = $T WHERE id >= 0",
        "UPDATE r SET secret = 'new', other = 'new', tickets = $T WHERE id != 0",
        "UPDATE r SET secret = 'new', other = r::text, tickets = $T WHERE id = 1",
        "UPDATE r a SET secret = 'new', other = to_jsonb(a.*), tickets = $T WHERE id = 1"
      })
  void revokedDataIsNotRevivedUnderANewTicket(String sql) throws Exception {
    Ticket reader = cluster.grant(patient, "reader");
    run(sql);
    assertThat(run("SELECT * FROM r", reader)).hasSize(1);
    cluster.revoke(patient, "old");
    assertThat(run("SELECT * FROM r", reader)).as("updated before the revoke").isEmpty();

    server.execute("UPDATE r SET tickets = '{%s}'".formatted(old));
    assertThat(run(sql)).isEmpty();
    assertThat(updated).isZero();
    assertThat(run("SELECT * FROM r")).as("updated after the revoke").isEmpty();
  }

  @Test
  void norIsItByAMergeUnderTheTablesOwnName() throws Exception {
    pool.close();
    try (TestPostgres newest = TestPostgres.newest()) {
      newest.execute("CREATE ROLE component LOGIN");
      connect(newest);
      assertThatThrownBy(() -> run(MERGE.replace("tickets || ", "")))
          .hasMessageContaining("SET tickets = tickets || ?");
      revokedDataIsNotRevivedUnderANewTicket(MERGE);
    }
  }

  @Test
  void beforeVersion17AMergeFailsUntilItNamesTheStoredTable() throws Exception {
    assertThatThrownBy(() -> run(MERGE)).hasMessageContaining("name NAME_stored");
    assertThat(run("SELECT * FROM r WHERE tickets = $T", old)).containsExactly("old old");
    postgres.execute("GRANT SELECT, UPDATE ON r_stored TO component");
    String onStored = MERGE.replace("INTO r", "INTO r_stored");
    assertThatThrownBy(() -> run(onStored.replace("tickets || ", "")))
        .hasMessageContaining("SET tickets = tickets || ?");
    revokedDataIsNotRevivedUnderANewTicket(onStored);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE r SET secret = 'new', other = lower('NEW'), tickets = $T WHERE id = 1",
        "UPDATE r SET (secret, \"other\", tickets) = ('new', 'new', $T) WHERE id IN (1, 2)",
        "INSERT INTO r VALUES (1, 'new', 'new', $T) ON CONFLICT (id) DO UPDATE"
            + " SET secret = excluded.secret, other = excluded.other, tickets = excluded.tickets"
      })
  void aRowThatIsReplacedWholeLeavesItsOldTicket(String sql) throws Exception {
    run(sql);
    cluster.revoke(patient, "old");
    assertThat(run("SELECT * FROM r")).containsExactly("new new");
    cluster.revoke(patient, "fresh");
    assertThat(run("SELECT * FROM r", cluster.grant(patient, "reader"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "fresh"})
  void aPartlyUpdatedRowDiesWithEitherTicket(String revoked) throws Exception {
    for (int repeat = 0; repeat < 2; repeat++) {
      run("UPDATE r SET other = 'new', tickets = tickets || $T WHERE id = 1");
    }
    assertThat(postgres.number("SELECT cardinality(tickets) FROM r")).isEqualTo(2);
    Ticket reader = cluster.grant(patient, "reader");
    assertThat(run("SELECT * FROM r", reader)).containsExactly("old new");
    cluster.revoke(patient, revoked);
    assertThat(run("SELECT * FROM r", reader)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "other = excluded.other, tickets = excluded.tickets",
        "secret = coalesce(excluded.secret, r.secret), other = '', tickets = excluded.tickets",
        "secret = excluded.secret, other = excluded.other"
      })
  void anUpsertFindsNoRowWhereOneIsRevoked(String set) throws Exception {
    cluster.revoke(patient, "old");
    run("INSERT INTO r VALUES (1, NULL, 'new', $T) ON CONFLICT (id) DO UPDATE SET " + set);
    assertThat(run("SELECT * FROM r")).containsExactly("null new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ON CONFLICT DO NOTHING", "ON CONFLICT (id) DO NOTHING"})
  void anInsertTakesTheKeyOfARevokedRow(String clause) throws Exception {
    cluster.revoke(patient, "old");
    run("INSERT INTO r VALUES (1, 'new', 'new', $T) " + clause);
    assertThat(updated).isOne();
    assertThat(run("SELECT * FROM r")).containsExactly("new new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(doc ->> 'id')", "jsonb_extract_path_text(doc, 'id')"})
  void anUpsertThatMatchesOnPartOfAColumnDoesNotReviveTheRest(String key) throws Exception {
    postgres.execute(
        """
        DROP TABLE r_stored CASCADE;
        CREATE TABLE r (doc jsonb, other text, tickets text[] NOT NULL);
        CREATE UNIQUE INDEX ON r (%s);
        GRANT SELECT, INSERT, UPDATE ON r TO component;
        INSERT INTO r VALUES ('{"id": 1, "secret": "old"}', 'old', '{%s}')
        """
            .formatted(key, old));
    postgres.protect("component", "r");
    cluster.revoke(patient, "old");
    run(
        "INSERT INTO r VALUES ('{\"id\": 1}', 'new', $T) ON CONFLICT (%s) DO UPDATE".formatted(key)
            + " SET other = excluded.other, tickets = excluded.tickets");
    assertThat(run("SELECT doc ->> 'secret' AS secret, other FROM r")).containsExactly("null new");
  }

  /** The effect's ticket could be that of the values' source, or a reader's. */
  @ParameterizedTest
  @ValueSource(strings = {"", ", tickets = tickets", ", tickets = r.tickets"})
  void anUpdateUnderAnotherTicketMustSayWhetherTheRowGainsIt(String set) throws Exception {
    String sql = "UPDATE r SET other = 'new'" + set + " WHERE id = 1";
    assertThatThrownBy(() -> run(sql)).hasMessageContaining("SET tickets = '{}'");
    cluster.revoke(patient, "fresh");
    assertThat(run("SELECT * FROM r", old)).containsExactly("old old");
    run(sql, old);
    assertThat(run("SELECT * FROM r", old)).containsExactly("old new");
  }

  @Test
  void aRowThatAReaderChangesEndsWithItsOwnGrantAlone() throws Exception {
    run("UPDATE r SET secret = 'new', other = 'seen', tickets = '{}' WHERE id = 1");
    cluster.revoke(patient, "fresh");
    Ticket doctor = cluster.grant(patient, "doctor");
    assertThat(run("SELECT * FROM r", doctor)).containsExactly("new seen");
    cluster.revoke(patient, "old");
    assertThat(run("SELECT * FROM r", doctor)).isEmpty();
  }

  @Test
  void aPartialUpsertUnderTheRowsOwnTicketWorks() throws Exception {
    run(
        "INSERT INTO r VALUES (1, NULL, 'new', $T) ON CONFLICT (id) DO UPDATE"
            + " SET other = excluded.other, tickets = excluded.tickets",
        old);
    assertThat(run("SELECT * FROM r")).containsExactly("old new");
  }

  private List<String> run(String sql) throws Exception {
    return run(sql, fresh);
  }

  private List<String> run(String sql, Ticket ticket) throws Exception {
    List<String> found = new ArrayList<>();
    guard.run(
        ticket,
        unused -> {
          try (Connection connection = source.getConnection();
              Statement statement = connection.createStatement()) {
            boolean hasRows = statement.execute(sql.replace("$T", "'{" + ticket + "}'"));
            updated = Math.max(0, statement.getUpdateCount());
            if (hasRows) {
              for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                found.add(rows.getString("secret") + " " + rows.getString("other"));
              }
            }
          }
        });
    return found;
  }
}
