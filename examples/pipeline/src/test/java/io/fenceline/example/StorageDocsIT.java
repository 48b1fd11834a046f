package io.fenceline.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.cache.GuardedCache;
import io.fenceline.data.Purger;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.jdbc.GuardedDataSource;
import io.fenceline.jdbc.GuardedTable;
import io.fenceline.jdbc.HeldRows;
import io.fenceline.jdbc.Protection;
import io.fenceline.testkit.DocExamples;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of the pages on PostgreSQL and the integrations, as they are printed. */
class StorageDocsIT {
  record Result(int id, String patient, double value) {}

  private static final Path POSTGRESQL = Path.of("../../docs/postgresql.md");
  private static final Result ANNS = new Result(1, "ann", 4.2);

  private static TestCluster cluster;
  private static TestPostgres postgres;
  private static HikariDataSource pool;
  private static Guard guard;

  private final List<Object> shown = new ArrayList<>();
  private Ticket source;
  private Ticket viewer;
  private boolean revokeDuringOtherWork;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    postgres = new TestPostgres();
    postgres.execute(Protection.script());
    postgres.execute(DocExamples.blocks(POSTGRESQL, "sql").getFirst());
    pool = new HikariDataSource();
    pool.setJdbcUrl(TestPostgres.url(postgres.port(), "importer"));
    cluster = new TestCluster(directory, 1);
    guard = cluster.addHost("host").guard("docs");
  }

  @AfterAll
  static void stop() throws Exception {
    pool.close();
    postgres.close();
    cluster.close();
  }

  @BeforeEach
  void grant() {
    source = cluster.grant("ann", "labs");
    viewer = cluster.grant("ann", "viewing");
  }

  @Test
  void thePagesShowThisCode() throws Exception {
    Path self = Path.of("src/test/java/io/fenceline/example/StorageDocsIT.java");
    assertThat(DocExamples.missingFrom(self, POSTGRESQL)).isEmpty();
    assertThat(DocExamples.missingFrom(self, POSTGRESQL.resolveSibling("integrations.md")))
        .isEmpty();
  }

  @Test
  void everyReadEndsWithTheReadersOwnGrant() throws Exception {
    var results = storeAndRead();
    readFromCache(results);
    query(new GuardedDataSource(guard, pool));
    assertThat(shown).containsExactly(ANNS, ANNS, 4.2);

    cluster.revoke("ann", "viewing");
    assertThatThrownBy(this::storeAndRead).isInstanceOf(Refused.class);
    assertThatThrownBy(() -> readFromCache(results)).isInstanceOf(Refused.class);
    assertThatThrownBy(() -> query(new GuardedDataSource(guard, pool))).isInstanceOf(Refused.class);
    assertThat(shown).hasSize(3);
    assertThat(results.fetch("true")).hasSize(1);
  }

  @Test
  void withNoHoldNothingIsLeftOut() throws Exception {
    var results = storeAndRead();
    try (HeldRows omitted = HeldRows.omit()) {
      show(results.fetch("value > ?", 4).size());
      show(omitted.count());
    }
    assertThat(shown).endsWith(1, 0);
  }

  @Test
  void revokedDataIsUnreadableAndThenPurged() throws Exception {
    var results = storeAndRead();
    cluster.revoke("ann", "labs");
    readFromCache(results);
    query(new GuardedDataSource(guard, pool));
    assertThatThrownBy(() -> query(pool)).hasMessageContaining("is not checked");
    assertThat(shown).containsExactly(ANNS);

    Purger purger = Purger.start(guard, results::purge);
    try (purger) {
      await().until(() -> postgres.number("SELECT count(*) FROM results") == 0);
    }
  }

  @Test
  void aTransactionIsCheckedAtItsCommit() throws Exception {
    remind();
    revokeDuringOtherWork = true;
    assertThatThrownBy(this::remind)
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("FL001"));
    assertThat(postgres.number("SELECT count(*) FROM reminders")).isOne();
  }

  private GuardedTable<Result> storeAndRead() throws Exception {
    var results = new GuardedTable<>(guard, pool, "results", Result.class);
    results.put(Ticketed.of(source, new Result(1, "ann", 4.2)));
    results.read(viewer, result -> show(result), "patient = ?", "ann");
    return results;
  }

  private void readFromCache(GuardedTable<Result> results) throws Refused {
    var cache =
        new GuardedCache<String, Result>(
            guard,
            Caffeine.newBuilder().maximumSize(100_000),
            patient -> results.fetch("patient = ?", patient).stream().findAny());
    cache.read(viewer, "ann", result -> show(result));
  }

  private void remind() throws Exception {
    DataSource database = new GuardedDataSource(guard, pool);
    try (Connection connection = database.getConnection();
        PreparedStatement remind =
            connection.prepareStatement("INSERT INTO reminders VALUES (?)")) {
      connection.setAutoCommit(false);
      remind.setString(1, "review the new results");
      guard.run(source, permit -> remind.executeUpdate());
      otherWork();
      connection.commit();
    }
  }

  private void query(DataSource database) throws Exception {
    guard.run(
        viewer,
        permit -> {
          try (Connection connection = database.getConnection();
              Statement query = connection.createStatement();
              ResultSet rows = query.executeQuery("SELECT * FROM results WHERE patient = 'ann'")) {
            while (rows.next()) {
              show(rows.getDouble("value"));
            }
          }
        });
  }

  private void otherWork() {
    if (revokeDuringOtherWork) {
      cluster.revoke("ann", "labs");
    }
  }

  private void show(Object value) {
    shown.add(value);
  }
}
