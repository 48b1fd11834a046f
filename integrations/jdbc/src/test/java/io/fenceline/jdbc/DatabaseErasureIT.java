package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.data.Erasure.Left;
import io.fenceline.guard.Guard;
import io.fenceline.testkit.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;

/** What a sweep of a whole database says is left. */
class DatabaseErasureIT extends Patients {
  private static final String TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL);";

  private static final int LONGEST_PAGE_HEADER = 40;

  private Guard own;

  @BeforeEach
  void openAGuardWhoseDefaultPurgerEndsWithTheTest() throws Exception {
    own = testHost.guard("eraser");
  }

  @AfterEach
  void closeIt() {
    own.close();
  }

  @Test
  void aLockedRowIsKeptUntilItCanBeDeleted() throws Exception {
    create(TABLE + "INSERT INTO t VALUES (1, $ANN), (2, $ANN), (3, $BOB)", "t");

    try (Connection writer = hold("SELECT FROM s.t_stored WHERE id = 1 FOR UPDATE")) {
      assertThat(erase(own.position()).kept()).isPositive();
      awaitLeftovers(new Left(1, ""));
    }

    awaitLeftovers(new Left(0, ""));
    assertThat(run("SELECT id FROM t")).containsExactly("3");
  }

  @Test
  void aRowThatALiveOneRefersToIsKept() throws Exception {
    create(
        TABLE
            + "CREATE TABLE results (parent int REFERENCES t, tickets text[] NOT NULL);"
            + "INSERT INTO t VALUES (1, $ANN); INSERT INTO results VALUES (1, $BOB)",
        "t",
        "results");

    assertThat(erase(own.position())).isEqualTo(new Left(1, ""));
  }

  @Test
  void aTenantsTableIsSweptWhicheverSchemaEachConnectionIsIn() throws Exception {
    create(
        "CREATE SCHEMA north; GRANT USAGE ON SCHEMA north TO component;"
            + TABLE
            + """
            CREATE TABLE north.t (LIKE t); INSERT INTO north.t VALUES (1, '{damaged}');
            GRANT ALL ON north.t TO component
            """,
        "t");
    postgres.protect("component", "north.t");
    try {
      for (int first = 0; first < 2; first++) {
        var turn = new AtomicInteger(first);
        var pool =
            new PGSimpleDataSource() {
              @Override
              public Connection getConnection() throws SQLException {
                Connection lent = direct("&options=-cfenceline.purge=").getConnection();
                lent.setSchema(turn.getAndIncrement() % 2 == 0 ? "north" : "s");
                return lent;
              }
            };

        assertThat(new DatabaseErasure(own, pool).erase(own.position())).isEqualTo(new Left(1, ""));
      }
    } finally {
      postgres.execute("DROP SCHEMA north CASCADE");
    }
  }

  @Test
  void aRowThatTheGuardCannotJudgeIsKept() throws Exception {
    Ticket foreign = new Ticket(bob.cluster() ^ 0x5555, 1, 1, 0);
    create(
        TABLE + "INSERT INTO t VALUES (1, $BOB), (2, '{damaged}'), (3, '{" + foreign + "}')", "t");

    assertThat(erase(own.position()).kept()).isEqualTo(2);
    assertThat(erase(own.position() + 1).kept()).as("with a table that lags").isEqualTo(3);
  }

  @Test
  void aDeletionThatWasCommittedWithoutWaitingIsOnTheDiskBeforeItCounts() throws Exception {
    create(TABLE + "INSERT INTO t VALUES (1, $BOB), (2, $BOB)", "t");
    setWalWriterDelay("'10s'");
    try {
      postgres.execute("SET synchronous_commit = off; DELETE FROM s.t_stored WHERE id = 1");
      long deleted = postgres.number("SELECT pg_current_wal_insert_lsn() - '0/0'");

      assertThat(erase(own.position())).isEqualTo(new Left(0, ""));

      // The place of the next record can be past the header of a page that is not written yet.
      assertThat(postgres.number("SELECT pg_current_wal_flush_lsn() - '0/0'"))
          .isGreaterThanOrEqualTo(deleted - LONGEST_PAGE_HEADER);
    } finally {
      setWalWriterDelay("DEFAULT");
    }
  }

  private static void setWalWriterDelay(String delay) throws Exception {
    postgres.execute("ALTER SYSTEM SET wal_writer_delay = " + delay);
    postgres.execute("SELECT pg_reload_conf(); SELECT pg_sleep(0.5)");
  }

  @Test
  void aTableThatIsSparedOrOutOfReachIsNamed() throws Exception {
    create(
        TABLE + "INSERT INTO t VALUES (1, $ANN); CREATE TABLE u (tickets text[] NOT NULL)",
        "t",
        "u");
    postgres.execute("SELECT fenceline_guard.purge_by_default('s.t', false)");
    assertThat(erase(own.position())).isEqualTo(new Left(0, "the table s.t is not purged"));

    postgres.execute("REVOKE ALL ON s.u, s.u_stored FROM component");

    assertThat(erase(own.position()).exceptions())
        .isEqualTo("the table s.t and 1 more are not purged");
    assertThat(count("t_stored")).isOne();
  }

  @Test
  void soIsOneThatHasBeenPutUnderAnUnprotectedParent() throws Exception {
    create(TABLE + "INSERT INTO t VALUES (1, $BOB)", "t");
    var erasure = new DatabaseErasure(own, direct("&options=-cfenceline.purge="));
    assertThat(erasure.erase(own.position())).isEqualTo(new Left(0, ""));

    postgres.execute("CREATE TABLE s.parent (id int); ALTER TABLE s.t_stored INHERIT s.parent");

    assertThat(erasure.erase(own.position()).exceptions()).isEqualTo("the table s.t is not purged");
  }

  @Test
  void aMigrationIsNoRestoreButATableThatIsMadeAnewIs() throws Exception {
    create(TABLE + "CREATE TABLE old (tickets text[] NOT NULL)", "t", "old");
    var erasure = new DatabaseErasure(own, direct(""));
    String first = erasure.mark();

    create("CREATE TABLE added (tickets text[] NOT NULL)", "added");
    assertThat(erasure.wasRestoredSince(first)).isFalse();
    String second = erasure.mark();
    postgres.execute("DROP TABLE s.old_stored CASCADE");
    postgres.execute("VACUUM FULL s.t_stored");
    assertThat(erasure.wasRestoredSince(second)).isFalse();
    String third = erasure.mark();

    postgres.execute("DROP TABLE s.t_stored CASCADE");
    create(TABLE, "t");

    assertThat(erasure.wasRestoredSince(third)).isTrue();
    assertThat(erasure.wasRestoredSince(erasure.mark())).isFalse();
    assertThat(erasure.wasRestoredSince("another program's")).isTrue();
  }

  @Test
  void soIsATableThatArrivesWithRowsAfterAMarkThatLackedIt() throws Exception {
    create("CREATE TABLE older (tickets text[] NOT NULL); INSERT INTO older VALUES ($ANN)");
    create("CREATE TABLE other (tickets text[] NOT NULL)", "other");
    var erasure = new DatabaseErasure(own, direct(""));
    String without = erasure.mark();

    create(TABLE + "INSERT INTO t VALUES (1, $ANN), (2, $BOB)", "t");

    assertThat(erasure.wasRestoredSince(without)).isTrue();
    String with = erasure.mark();
    assertThat(erasure.wasRestoredSince(with)).isFalse();
    postgres.protect("component", "s.older");
    assertThat(erasure.wasRestoredSince(with)).as("once an older table is protected").isTrue();
  }

  @Test
  void soIsAPartitionThatArrivesWithRows() throws Exception {
    create(
        """
        CREATE TABLE early (id int, tickets text[] NOT NULL); INSERT INTO early VALUES (1, $ANN);
        CREATE TABLE slow (LIKE early); INSERT INTO slow VALUES (2, $ANN);
        CREATE TABLE t (LIKE early) PARTITION BY LIST (id)
        """,
        "t");
    var erasure = new DatabaseErasure(own, direct(""));
    String first = erasure.mark();
    postgres.execute("CREATE TABLE s.ahead PARTITION OF s.t_stored FOR VALUES IN (0)");
    assertThat(erasure.wasRestoredSince(first)).as("an empty one").isFalse();
    String second = erasure.mark();

    postgres.execute("ALTER TABLE s.t_stored ATTACH PARTITION s.early FOR VALUES IN (1)");

    assertThat(erasure.wasRestoredSince(second)).isTrue();
    String during;
    try (Connection rolling =
        hold("DROP TABLE s.ahead; ALTER TABLE s.t_stored ATTACH PARTITION s.slow DEFAULT")) {
      postgres.execute("CREATE TABLE s.later (id int)");
      during = erasure.mark();
      assertThat(erasure.wasRestoredSince(during)).isFalse();
      rolling.commit();
    }
    assertThat(erasure.wasRestoredSince(during)).as("one that was on its way").isTrue();
    assertThat(erasure.wasRestoredSince(erasure.mark())).isFalse();
  }

  @Test
  void aPromotedCopyAndAnotherDatabaseAreNoticed() throws Exception {
    try (TestPostgres first = new TestPostgres()) {
      first.execute("CREATE ROLE purger LOGIN");
      first.protect("purger");
      String mark = erasureOf(first).mark();
      first.restart();
      assertThat(erasureOf(first).wasRestoredSince(mark)).as("after a restart").isFalse();
      first.crash();
      assertThat(erasureOf(first).wasRestoredSince(mark)).as("after a crash").isFalse();
      assertThat(new DatabaseErasure(own, direct("")).wasRestoredSince(mark)).isTrue();

      try (TestPostgres copy = first.synchronousStandby()) {
        copy.execute("SELECT pg_promote()");
        assertThat(erasureOf(copy).wasRestoredSince(mark)).isTrue();
      }
    }
  }

  @Test
  void soIsAnOlderImageOfItsDiskHoweverMuchIsWrittenAfterwards() throws Exception {
    try (TestPostgres live = new TestPostgres()) {
      live.execute("CREATE ROLE purger LOGIN");
      live.protect("purger");
      try (TestPostgres image = live.backup()) {
        live.execute(
            "SELECT pg_switch_wal(); CREATE TABLE later AS SELECT 1; SELECT pg_switch_wal()");
        String mark = erasureOf(live).mark();
        assertThat(erasureOf(image).wasRestoredSince(mark)).isTrue();

        for (int i = 0; i < 5; i++) {
          image.execute("CREATE TABLE t" + i + " AS SELECT 1; SELECT pg_switch_wal()");
        }

        assertThat(erasureOf(image).wasRestoredSince(mark)).isTrue();
      }
    }
  }

  private DatabaseErasure erasureOf(TestPostgres server) throws Exception {
    var database = new PGSimpleDataSource();
    database.setUrl(TestPostgres.url(server.port(), "purger"));
    return new DatabaseErasure(own, database);
  }

  /** The default purger may have a row locked for a moment, which then counts as kept too. */
  private void awaitLeftovers(Left expected) {
    await().atMost(Duration.ofMinutes(2)).until(() -> erase(own.position()), expected::equals);
  }

  private Left erase(long through) throws Exception {
    return new DatabaseErasure(own, direct("&options=-cfenceline.purge=")).erase(through);
  }
}
