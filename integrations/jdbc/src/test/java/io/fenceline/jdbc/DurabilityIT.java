package io.fenceline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Refused;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.testkit.TestPostgres;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Many writers go on while the server fails. Each write that returned must be there afterwards. */
class DurabilityIT extends Database {
  private static final int WRITERS = 32;

  private final Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
  private final AtomicInteger lastId = new AtomicInteger();
  private final List<Future<?>> writers = new ArrayList<>();
  private volatile boolean writing = true;

  @Test
  void noAcknowledgedWriteIsLostBehindPgBouncerWhenTheServerCrashes() throws Exception {
    int port = FreePorts.one();
    try (Child unused = postgres.startPgBouncer(port, "component");
        var pool = pool(port, WRITERS, "&prepareThreshold=0")) {
      startWriters(pool);
      for (int crash = 0; crash < 5; crash++) {
        awaitMoreWrites();
        postgres.crash();
      }
      awaitMoreWrites();
      stopWriters();
    }
    assertThat(missingFrom(postgres)).as("of %d", acknowledged.size()).isEmpty();
  }

  @Test
  void noAcknowledgedWriteIsLostWhenASynchronousStandbyIsPromoted() throws Exception {
    try (TestPostgres standby = postgres.synchronousStandby();
        var pool = pool(postgres.port(), WRITERS, "")) {
      startWriters(pool);
      awaitMoreWrites();
      // The old primary lives on, and must acknowledge nothing more.
      standby.execute("SELECT pg_promote()");
      String waiting = sessions() + " AND wait_event = 'SyncRep'";
      await().atMost(Duration.ofSeconds(30)).until(() -> postgres.number(waiting) > 0);
      writing = false;
      postgres.crash();
      stopWriters();
      assertThat(missingFrom(standby)).as("of %d", acknowledged.size()).isEmpty();

      GuardedTable<Note> promoted = open(guard, standby.port());
      promoted.put(row("promoted", -1));
      assertThat(promoted.fetch("id < 0")).hasSize(1);
    } finally {
      setStandby("");
    }
  }

  private void startWriters(HikariDataSource pool) throws SQLException {
    pool.setConnectionTimeout(2_000);
    var table = new GuardedTable<>(guard, pool, "notes", Note.class);
    Ticket ticket = cluster.grant("durable", "labs");
    for (int i = 0; i < WRITERS; i++) {
      writers.add(inBackground(() -> write(table, ticket)));
    }
  }

  private Void write(GuardedTable<Note> table, Ticket ticket) throws InterruptedException {
    while (writing) {
      int id = lastId.incrementAndGet();
      try {
        table.put(Ticketed.of(ticket, new Note(id, "x")));
        acknowledged.add(id);
      } catch (SQLException | Refused notAcknowledged) {
        Thread.sleep(20);
      }
    }
    return null;
  }

  private void awaitMoreWrites() {
    int before = acknowledged.size();
    await().atMost(Duration.ofMinutes(1)).until(() -> acknowledged.size() > before + 500);
  }

  private void stopWriters() throws Exception {
    writing = false;
    // A write that began after a restart may be waiting for a standby that is gone.
    String stuck = sessions().replace("count(*)", "pg_terminate_backend(pid)");
    for (Future<?> writer : writers) {
      while (!writer.isDone()) {
        postgres.execute(stuck + " AND wait_event = 'SyncRep'");
      }
      writer.get();
    }
  }

  private Set<Integer> missingFrom(TestPostgres server) throws SQLException {
    Set<Integer> missing = new HashSet<>(acknowledged);
    try (var connection = DriverManager.getConnection(server.url());
        var ids = connection.createStatement().executeQuery("SELECT id FROM notes")) {
      while (ids.next()) {
        missing.remove(ids.getInt(1));
      }
    }
    return missing;
  }
}
