package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.testkit.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A held row is not shown, left out, changed or cleared away, and no error tells of it. */
class HeldRowsIT extends Patients {
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT note FROM t",
          "SELECT count(*) FROM t",
          "SELECT id FROM t WHERE id = 2 AND note::int = 1",
          "SELECT 1 / (length(note) - 6) FROM t WHERE id = 2",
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
        INSERT INTO child VALUES (1, $CY)
        """,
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
}
