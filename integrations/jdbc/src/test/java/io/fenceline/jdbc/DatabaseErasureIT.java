package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.jdbc.DatabaseErasure.Left;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a sweep of a whole database says is left. */
class DatabaseErasureIT extends Patients {
  private static final String TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL);";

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
  void aRowThatTheGuardCannotJudgeIsKept() throws Exception {
    Ticket foreign = new Ticket(bob.cluster() ^ 0x5555, 1, 1, 0);
    create(
        TABLE + "INSERT INTO t VALUES (1, $BOB), (2, '{damaged}'), (3, '{" + foreign + "}')", "t");

    assertThat(erase(own.position()).kept()).isEqualTo(2);
    assertThat(erase(own.position() + 1).kept()).as("with a table that lags").isEqualTo(3);
  }

  @Test
  void aTableThatIsSparedOrOutOfReachIsNamed() throws Exception {
    create(
        TABLE + "INSERT INTO t VALUES (1, $ANN); CREATE TABLE u (tickets text[] NOT NULL)",
        "t",
        "u");
    postgres.execute("SELECT fenceline_guard.purge_by_default('s.t', false)");
    assertThat(erase(own.position())).isEqualTo(new Left(0, "the table t is not purged"));

    postgres.execute("REVOKE ALL ON s.u, s.u_stored FROM component");

    assertThat(erase(own.position()).exceptions())
        .isEqualTo("the table t and 1 more are not purged");
    assertThat(count("t_stored")).isOne();
  }

  @Test
  void soIsOneThatHasBeenPutUnderAnUnprotectedParent() throws Exception {
    create(TABLE + "INSERT INTO t VALUES (1, $BOB)", "t");
    var erasure = new DatabaseErasure(own, direct("&options=-cfenceline.purge="));
    assertThat(erasure.erase(own.position())).isEqualTo(new Left(0, ""));

    postgres.execute("CREATE TABLE s.parent (id int); ALTER TABLE s.t_stored INHERIT s.parent");

    assertThat(erasure.erase(own.position()).exceptions()).isEqualTo("the table t is not purged");
  }

  /** The default purger may have a row locked for a moment, which then counts as kept too. */
  private void awaitLeftovers(Left expected) {
    await().atMost(Duration.ofMinutes(2)).until(() -> erase(own.position()), expected::equals);
  }

  private Left erase(long through) throws Exception {
    return new DatabaseErasure(own, direct("&options=-cfenceline.purge=")).erase(through);
  }
}
