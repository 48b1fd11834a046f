package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.harness.Child;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.StalledDisk;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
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
      postgres.runProtectScript();
      postgres.declareNoPatientData("notes");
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

  @Test
  void childThatIsPausedWithItsComponentNeverWakes() throws Exception {
    Path ticks = directory.resolve("ticks");
    try (Child component =
        Child.java(
            directory.resolve("log"), Parent.class.getName(), host.directory(), ticket, ticks)) {
      component.awaitOutput("waiting");
      Ticker.awaitTicking(ticks);
      // The child has made a group of its own, which the guard needs a moment to find.
      Thread.sleep(500);
      List<ProcessHandle> children = component.process().descendants().toList();
      List<ProcessHandle> all = Stream.concat(children.stream(), watchdogsOf(component)).toList();
      component.signal("STOP");
      try {
        for (ProcessHandle process : all) {
          Child.signal(process, "STOP");
        }
        revoke();
        for (ProcessHandle child : children) {
          Child.signal(child, "CONT");
        }
        Ticker.assertStopped(ticks);
      } finally {
        all.forEach(ProcessHandle::destroyForcibly);
      }
    }
  }

  @Test
  void childOfAComponentThatCannotDieIsStopped() throws Exception {
    Path ticks = directory.resolve("ticks");
    try (var disk = new StalledDisk(directory)) {
      List<String> command = new ArrayList<>(disk.launcher());
      command.addAll(Child.javaCommand(Parent.class.getName(), host.directory(), ticket, ticks));
      try (Child component = Child.start(directory.resolve("log"), command);
          AutoCloseable thaw = disk::free) {
        component.awaitOutput("waiting");
        Ticker.awaitTicking(ticks);
        disk.trap(component);
        revoke();
        Ticker.assertStopped(ticks);
        assertThat(disk.holdsThreadOf(component)).as("SIGKILL has not ended it").isTrue();
      }
    }
  }

  /** They are nobody's children, but read a pipe of the component's. */
  private static Stream<ProcessHandle> watchdogsOf(Child component) {
    long child = component.process().children().findFirst().orElseThrow().pid();
    return ProcessHandle.allProcesses().filter(process -> sharePipe(process.pid(), child));
  }

  private static boolean sharePipe(long one, long other) {
    try {
      return Files.isSameFile(
          Path.of("/proc/" + one + "/fd/9"), Path.of("/proc/" + other + "/fd/9"));
    } catch (IOException none) {
      return false;
    }
  }

  /** Waits in an effect for a shell, which has the writing done in another process group. */
  static final class Parent {
    private Parent() {}

    public static void main(String[] args) throws Exception {
      Guard own = Guard.open(GuardOptions.of(Path.of(args[0]), "parent", "test", "tests"));
      own.awaitLease(PATIENCE);
      String loop = "for i in $(seq 3000); do echo secret >>\"$0\"; sleep 0.01; done";
      var shell =
          new ProcessBuilder("bash", "-c", "set -m; (%s) & set +m; %1$s".formatted(loop), args[2]);
      own.<Exception>run(
          Ticket.parse(args[1]),
          permit -> {
            Process child = shell.start();
            System.out.println("waiting");
            child.waitFor();
          });
    }
  }

  @Test
  void shellsIdleTimeoutDoesNotEndAValidChild() throws Exception {
    var builder = new ProcessBuilder("sleep", "2");
    builder.environment().put("TMOUT", "1");
    int status =
        guard.call(List.of(ticket), EffectOptions.DEFAULT, permit -> builder.start().waitFor());
    assertThat(status).isZero();
  }
}
