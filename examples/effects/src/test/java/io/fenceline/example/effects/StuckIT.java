package io.fenceline.example.effects;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Child;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Plain I/O in a component that cannot answer its abort. */
@Tag("java17")
class StuckIT extends OnCluster {
  @Test
  void frozenComponentsChildAndSocketAreStoppedByTheKernel() throws Exception {
    Path ticks = directory.resolve("ticks");
    try (Peer peer = new Peer();
        Child component =
            Child.java(
                directory.resolve("log"),
                Component.class.getName(),
                host.directory(),
                ticket,
                ticks,
                peer.address().getPort())) {
      component.awaitOutput("returned");
      Ticker.awaitTicking(ticks);
      component.signal("STOP");
      revoke();
      Ticker.assertStopped(ticks);
      peer.assertNothingMoreArrives();
      assertThat(component.process().waitFor()).as("ended by SIGKILL").isEqualTo(137);
    }
  }

  @Test
  void statementThatWaitsForALockIsCancelledAndItsConnectionLives() throws Exception {
    try (TestPostgres postgres = new TestPostgres();
        Connection locker =
            DriverManager.getConnection(TestPostgres.url(postgres.port(), "postgres"));
        Connection worker =
            DriverManager.getConnection(TestPostgres.url(postgres.port(), "postgres"));
        Statement lock = locker.createStatement();
        Statement insert = worker.createStatement()) {
      lock.execute("CREATE TABLE notes (patient text)");
      locker.setAutoCommit(false);
      lock.execute("LOCK TABLE notes");
      Future<?> job = begin(permit -> insert.execute("INSERT INTO notes VALUES ('revoked')"));
      Wait.until(
          "the wait",
          PATIENCE,
          () -> postgres.number("SELECT count(*) FROM pg_locks WHERE NOT granted") == 1);
      revoke();
      locker.commit();
      assertRevoked(job);
      guard.run(othersTicket, permit -> insert.execute("INSERT INTO notes VALUES ('other')"));
      assertThat(postgres.number("SELECT count(*) FROM notes WHERE patient = 'revoked'")).isZero();
      assertThat(postgres.number("SELECT count(*) FROM notes")).isOne();
    }
  }

  @Test
  void statementThatASilentServerIgnoresCostsTheConnectionAndNotTheProcess() throws Exception {
    try (TestPostgres postgres = new TestPostgres();
        FaultProxy proxy = new FaultProxy(postgres.port());
        Connection worker =
            DriverManager.getConnection(TestPostgres.url(proxy.port(), "postgres"));
        Statement query = worker.createStatement()) {
      proxy.holdAfter("SELECT 'si");
      Future<?> job = begin(permit -> query.execute("SELECT 'silent'"));
      Wait.until("the statement", PATIENCE, proxy::isHolding);
      revoke();
      assertRevoked(job);
      assertThat(worker.isClosed()).isTrue();
    }
  }

  @Test
  void abortedEffectCanStillRollBack() throws Exception {
    try (TestPostgres postgres = new TestPostgres();
        Connection worker =
            DriverManager.getConnection(TestPostgres.url(postgres.port(), "postgres"));
        Statement query = worker.createStatement()) {
      worker.setAutoCommit(false);
      Future<?> job =
          begin(permit -> {
            try {
              query.execute("SELECT pg_sleep(60)");
            } finally {
              worker.rollback();
            }
          });
      String sleeping = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
      Wait.until("the statement", PATIENCE, () -> postgres.number(sleeping) == 1);
      revoke();
      assertRevoked(job);
      assertThat(query.execute("SELECT 1")).isTrue();
    }
  }
}
