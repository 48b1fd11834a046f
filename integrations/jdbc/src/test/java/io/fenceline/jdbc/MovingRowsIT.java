package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.data.Erasure.Left;
import io.fenceline.guard.Guard;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A database is not called erased while its owner moves a revoked row about. */
class MovingRowsIT extends Patients {
  private static final Left NOTHING = new Left(0, "");
  private static final List<String> LEAVES = List.of("a", "b", "c", "p1");
  private static final String MIGRATING = "SET LOCAL fenceline.migrating = on; ";
  private static final String DETACH = "ALTER TABLE s.p_stored DETACH PARTITION s.p1_stored";
  private static final String ATTACH =
      "ALTER TABLE s.p_stored ATTACH PARTITION s.p1_stored FOR VALUES IN (1)";

  private Guard own;

  @BeforeEach
  void createTables() throws Exception {
    own = testHost.guard("eraser");
    create(
        """
        CREATE TABLE a (id int, tickets text[] NOT NULL); CREATE TABLE b (LIKE a); CREATE TABLE c (LIKE a);
        CREATE TABLE p (LIKE a) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)
        """,
        "a",
        "b",
        "c",
        "p");
  }

  @AfterEach
  void closeGuard() {
    own.close();
  }

  @Test
  void aPartitionThatIsLeftHalfDetachedIsNamed() throws Exception {
    try (Connection reader = hold("TABLE s.p_stored");
        Connection owner = hold("SELECT")) {
      owner.setAutoCommit(true);
      run(owner, "SET statement_timeout = '2s'");
      assertThatThrownBy(() -> run(owner, DETACH + " CONCURRENTLY"))
          .hasMessageContaining("timeout");
    }

    assertThat(erase()).isEqualTo(new Left(0, "the table s.p1 is not purged"));

    postgres.execute(DETACH + " FINALIZE");
    postgres.execute(ATTACH);
    assertThat(erase()).isEqualTo(NOTHING);
  }

  @Test
  void aRowThatTheOwnerKeepsMovingIsDeletedOrCounted() throws Exception {
    Random random = new Random(1);
    for (int round = 0; round < 40; round++) {
      postgres.execute(withTickets(MIGRATING + "INSERT INTO s.c_stored VALUES (1, $ANN)"));
      AtomicBoolean moving = new AtomicBoolean(true);
      Random moves = new Random(random.nextLong());
      Future<?> owner =
          inBackground(() -> {
            while (moving.get()) {
              change(moves);
            }
            return true;
          });
      boolean erased;
      try {
        erased = erase().equals(NOTHING);
      } catch (SQLException statesNothing) {
        erased = false;
      }
      moving.set(false);
      owner.get();

      assertThat(erased && rows() > 0).as("erased beside a row, in round %s", round).isFalse();
      await().atMost(Duration.ofMinutes(2)).until(this::erase, NOTHING::equals);
      assertThat(rows()).isZero();
    }
  }

  /** No change makes a row that did not exist, so one that is there later was there all along. */
  private static void change(Random random) throws SQLException {
    List<String> order = new ArrayList<>(LEAVES);
    Collections.shuffle(order, random);
    String sql =
        switch (random.nextInt(8)) {
          case 0 -> DETACH + "; " + ATTACH;
          case 1, 2 ->
              "LOCK s.%1$s_stored; INSERT INTO s.%2$s_stored TABLE s.%1$s_stored; TRUNCATE s.%1$s_stored";
          default ->
              "WITH gone AS (DELETE FROM s.%1$s_stored RETURNING *) INSERT INTO s.%2$s_stored TABLE gone";
        };
    try (Connection owner = hold(MIGRATING + sql.formatted(order.get(0), order.get(1)))) {
      owner.commit();
    }
  }

  private static long rows() throws SQLException {
    return postgres.number(
        LEAVES.stream()
            .map("(SELECT count(*) FROM s.%s_stored)"::formatted)
            .collect(Collectors.joining(" + ", "SELECT ", "")));
  }

  private Left erase() throws SQLException {
    return new DatabaseErasure(own, direct("&options=-cfenceline.purge=")).erase(own.position());
  }
}
