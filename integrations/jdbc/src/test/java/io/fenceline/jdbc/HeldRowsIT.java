package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.testkit.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A held row is not shown, left out, changed or cleared away, and no error tells of it. */
class HeldRowsIT extends Patients {
  private static final String CATCHING =
      """
      CREATE FUNCTION catching() RETURNS text LANGUAGE plpgsql STABLE AS $$BEGIN
        PERFORM FROM t WHERE id = 2 AND note::int = 7; RETURN 'none'; EXCEPTION WHEN OTHERS THEN RETURN SQLERRM; END$$
      """;

  private static final List<String> STATEMENTS =
      List.of(
          "SELECT note FROM t",
          "SELECT count(*) FROM t",
          "SELECT id FROM t WHERE id = 2 AND note::int = 1",
          "SELECT 1 / (length(note) - 6) FROM t WHERE id = 2",
          "SELECT catching()",
          "SELECT (SELECT id FROM t WHERE set_config('x.seen', note, true) = ''), current_setting('x.seen')",
          "INSERT INTO t VALUES (3, 'new', $CY)",
          "INSERT INTO t VALUES (2, 'new', $BOB)",
          "INSERT INTO t VALUES (2, 'new', $BOB) ON CONFLICT DO NOTHING",
          "INSERT INTO t VALUES (2, 'new', $BOB) ON CONFLICT (id) DO UPDATE SET note = excluded.note, tickets = excluded.tickets",
          "UPDATE t SET note = 'new', tickets = $BOB WHERE id = 2",
          "DELETE FROM t WHERE id = 2",
          "DELETE FROM t WHERE id = 1",
          "INSERT INTO child VALUES (2, $BOB)");

  @Test
  void statementsThatMeetItFailUntilTheLiftAndItIsKept() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, note text, tickets text[] NOT NULL);
        INSERT INTO t VALUES (1, 'other', $BOB), (2, 'secret', $CY);
        CREATE TABLE child (parent int REFERENCES t ON DELETE CASCADE, tickets text[] NOT NULL);
        INSERT INTO child VALUES (1, $CY);
        """
            + CATCHING,
        "t",
        "child");
    FencelineClient client = cluster.client();
    long hold =
        FencelineClient.await(
                client.hold(Targets.grant(patient, TestCluster.APP, "cy"), "case", "doubt"))
            .id();

    assertSoftly(softly ->
        STATEMENTS.forEach(
            sql -> softly.assertThatCode(() -> run(sql)).as(sql).hasMessageContaining("on hold")));
    assertThat(run("SELECT note FROM t WHERE id = 1")).containsExactly("other");
    assertThat(run("SELECT id FROM t WHERE note = 'other'")).containsExactly("1");

    FencelineClient.await(client.lift(hold, "cleared"));
    assertThat(run("SELECT note FROM t ORDER BY id")).containsExactly("other", "secret");
  }

  /**
   * The scan is so large that the server is told to report only the rows that meet their
   * conditions.
   */
  @Test
  void norDoesAnErrorThatAFunctionCatchesLateInALargeScanTellOfARevokedRow() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, note text, tickets text[] NOT NULL);
        INSERT INTO t SELECT i, '', ARRAY(SELECT ($BOB::text[] || $CY::text[])[1 + (i >> bit & 1)] FROM generate_series(0, 9) bit) FROM generate_series(3, 500) i;
        INSERT INTO t VALUES (2, 'secret', $ANN);
        """
            + CATCHING,
        "t");
    assertThat(run("SELECT catching() FROM t WHERE id + 0 = 500 LIMIT 1")).containsExactly("none");
  }

  record Line(int id) {}

  @Test
  void aQueryLeavesItOutOnRequestAndCountsItButNoWriteDoes() throws Exception {
    create(
        """
        CREATE TABLE t (id int PRIMARY KEY, tickets text[] NOT NULL);
        INSERT INTO t SELECT i, CASE i % 3 WHEN 0 THEN $ANN WHEN 1 THEN $CY ELSE $BOB::text[] END FROM generate_series(1, 3000) i;
        CREATE FUNCTION take() RETURNS int LANGUAGE sql AS $$INSERT INTO t VALUES (1, $BOB) RETURNING id$$;
        CREATE FUNCTION disguised() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN take(); END'
        """,
        "t");
    var table = new GuardedTable<>(guard, direct(""), "t", Line.class);
    long hold =
        cluster
            .client()
            .hold(Targets.grant(patient, TestCluster.APP, "cy"), "case", "doubt")
            .join()
            .id();

    try (HeldRows omitted = HeldRows.omit()) {
      assertThat(run("SELECT id FROM t WHERE id + 0 = 2")).containsExactly("2");
      assertThat(omitted.count()).as("after a scan past held rows").isZero();
      assertThat(run("SELECT id FROM t ORDER BY id LIMIT 2 FOR UPDATE")).containsExactly("2", "5");
      assertThat(omitted.count()).isOne();
      assertThat(run("SELECT count(*) FROM t WHERE 1 / (id - 1) >= 0")).containsExactly("1000");
      for (String write :
          List.of(
              "INSERT INTO t VALUES (1, $BOB)",
              "DELETE FROM t",
              "SELECT take()",
              "SELECT disguised()",
              "WITH gone AS (DELETE FROM t RETURNING id) TABLE gone")) {
        assertFails(write, "on hold");
      }
    }
    try (HeldRows omitted = HeldRows.omit()) {
      assertThat(table.fetch("true")).as("a stream").hasSize(1000);
      assertThat(omitted.count()).isOne();
    }
    connection.setAutoCommit(false);
    try (HeldRows omitted = HeldRows.omit();
        var stream = connection.createStatement()) {
      stream.setFetchSize(1);
      assertThat(firstColumn(stream.executeQuery("SELECT * FROM t WHERE id + 0 > 1")))
          .hasSize(1000);
      assertThat(omitted.count()).isOne();
    }
    assertFails("INSERT INTO t VALUES (4, $BOB)", "on hold");
    connection.rollback();
    connection.setAutoCommit(true);
    assertFails("SELECT count(*) FROM t", "on hold");

    cluster.client().lift(hold, "cleared").join();
    await().until(() -> guard.findHeld(List.of(cy)).isEmpty());
    assertThat(run("SELECT count(*) FROM t")).containsExactly("2000");
  }
}
