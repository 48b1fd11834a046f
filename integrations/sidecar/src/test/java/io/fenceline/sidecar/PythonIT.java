package io.fenceline.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.export.ExportServer;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Child;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.StalledDisk;
import io.fenceline.receipt.Receipt;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import io.fenceline.testkit.TestPostgres;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Python package, through a real sidecar to files, readers and PostgreSQL. */
class PythonIT {
  private static final Path PACKAGE =
      Path.of(System.getProperty("fenceline.home"), "clients/python");

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static TestPostgres postgres;
  private static Child sidecar;
  private static TestHost host;
  private static Path exports;
  private static String database;
  private static int apiPort;
  private static int servicePort;
  private static int proxyPort;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(directory, 1);
    host = cluster.addHost("host");
    exports = Files.createDirectory(directory.resolve("exports"));
    postgres = new TestPostgres();
    postgres.execute(
        """
        CREATE ROLE worker LOGIN;
        CREATE TABLE landed (number int);
        CREATE TABLE results (id int, tickets text[] NOT NULL);
        GRANT SELECT, INSERT, UPDATE ON landed, results TO worker
        """);
    postgres.protect("worker", "results");
    postgres.declareNoPatientData("landed");
    database = "host=127.0.0.1 dbname=postgres user=worker port=" + postgres.port();
    apiPort = FreePorts.one();
    servicePort = FreePorts.one();
    proxyPort = FreePorts.one();
    sidecar =
        startSidecar(
            "python", apiPort, "--service-port=" + servicePort, "--port=" + proxyPort, "--direct");
  }

  @AfterAll
  static void stop() throws Exception {
    sidecar.close();
    postgres.close();
    cluster.close();
  }

  @Test
  void aWorkerFrozenAtAnyLineOfAFileWriteLandsNothingLate(@TempDir Path files) throws Exception {
    String output = freezeAndRevoke("file", apiPort, files, () -> bytesIn(files), () -> {});
    assertThat(output).as("those that held a permit were killed").containsPattern("killed [1-9]");
  }

  @Test
  void norIfTheSidecarFreezesToo(@TempDir Path files) throws Exception {
    int port = FreePorts.one();
    try (Child own = startSidecar("frozen", port)) {
      String output =
          freezeAndRevoke("file", port, files, () -> bytesIn(files), () -> own.signal("STOP"));
      assertThat(output).containsPattern("killed [1-9]");
    }
  }

  @Test
  void norIfTheSidecarCannotDie(@TempDir Path files, @TempDir Path scratch) throws Exception {
    int port = FreePorts.one();
    try (var disk = new StalledDisk(scratch);
        Child own = startSidecar(disk.launcher(), "stuck", port);
        AutoCloseable thaw = disk::free) {
      String output =
          freezeAndRevoke("file", port, files, () -> bytesIn(files), () -> disk.trap(own));
      assertThat(output).containsPattern("killed [1-9]");
      assertThat(disk.holdsThreadOf(own)).as("SIGKILL has not ended it").isTrue();
    }
  }

  @Test
  void aWorkerFrozenAtAnyLineOfAnExportLandsNothingLateAndLives() throws Exception {
    assertThat(freezeAndRevoke("export", apiPort, exports, () -> bytesIn(exports), () -> {}))
        .contains("killed 0");
  }

  @Test
  void aWorkerFrozenAtAnyLineOfACommitLandsNothingLateAndLives() throws Exception {
    Callable<Long> rows = () -> postgres.number("SELECT count(*) FROM landed");
    assertThat(freezeAndRevoke("commit", apiPort, database, rows, () -> {})).contains("killed 0");
  }

  @Test
  void aCommitThatTheNetworkHoldsUpDoesNotLandAfterTheReceipt() throws Exception {
    try (var proxy = new FaultProxy(postgres.port())) {
      proxy.holdAfter("lock_timeout");
      String through = database + " sslmode=disable port=" + proxy.port();
      try (Child worker =
          python(List.of(), "commit.py", apiPort, through, cluster.grant("held", "proxy"))) {
        worker.await("the commit", proxy::isHolding);
        cluster.revoke("held", "proxy");
        proxy.heal();
        worker.process().waitFor();
        assertThat(worker.output()).containsPattern("CommitMissed|OutcomeUnknown");
      }
    }
    assertThat(postgres.number("SELECT count(*) FROM landed WHERE number = -100")).isZero();
  }

  @Test
  void aTransactionUnderAHeldTicketNeverBegins() throws Exception {
    Ticket ticket = cluster.grant("unbegun", "labs");
    FencelineClient.await(
        cluster.client().hold(Targets.grant("unbegun", TestCluster.APP, "labs"), "case", "doubt"));
    try (Child worker = python(List.of(), "commit.py", apiPort, database, ticket)) {
      worker.process().waitFor();
      // Rows that are rolled back would still reach the heap and the WAL.
      assertThat(worker.output()).contains("Held", "on hold", "in __enter__");
    }
  }

  @Test
  void aValidCommitOutlastsAStall() throws Exception {
    try (var proxy = new FaultProxy(postgres.port())) {
      proxy.holdAfter("lock_timeout");
      String through = database + " sslmode=disable port=" + proxy.port();
      try (Child worker =
          python(List.of(), "commit.py", apiPort, through, cluster.grant("stalled", "proxy"))) {
        worker.await("the commit", proxy::isHolding);
        Thread.sleep(1_000);
        proxy.heal();
        worker.finish();
      }
      assertThat(postgres.number("SELECT count(*) FROM landed WHERE number = -100")).isOne();
    } finally {
      postgres.execute("DELETE FROM landed WHERE number = -100");
    }
  }

  @Test
  void anHttpExportIsCheckedAfterAFrozenServiceAnswers() throws Exception {
    Ticket ann = cluster.grant("ann", "http");
    Ticket bob = cluster.grant("bob", "http");
    try (Child service = python(List.of(), "service.py", servicePort);
        var reader = Gate.exempt();
        var client = HttpClient.newHttpClient()) {
      service.awaitOutput("listening");
      var text = HttpResponse.BodyHandlers.ofString();
      assertThat(client.send(get(ann + "?whole"), text).body()).isEqualTo("whole");

      service.signal("STOP");
      var bulk = client.sendAsync(get(ann + "/" + bob), text);
      var whole = client.sendAsync(get(ann + "?whole"), text);
      cluster.revoke("ann", "http");
      service.signal("CONT");
      assertThat(bulk.get().body()).isEqualTo("1\n{\"fenceline_left_out\":1}\n");
      assertThat(whole.get().statusCode()).isEqualTo(403);
    }
  }

  @Test
  void theCallsDoAsDocumented() throws Exception {
    var environment =
        List.of(
            "LIVE=" + cluster.grant("live", "calls"),
            "DEAD=" + cluster.grant("dead", "calls"),
            "HELD=" + cluster.grant("doubted", "calls"),
            "EXPORTS=" + exports,
            "DATABASE=" + database,
            "API_PORT=" + apiPort,
            "UNUSED_PORT=" + FreePorts.one());
    cluster.client().hold(Targets.patient("doubted"), "python", "a doubt").join();
    assertThat(cluster.revoke("dead", "calls").components())
        .filteredOn(component -> component.name().equals("python"))
        .singleElement()
        .satisfies(
            component -> assertThat(component.enforcement()).isEqualTo("kernel-timer-sidecar"));
    try (Child tests = python(environment, "calls.py")) {
      tests.finish();
    }
  }

  @ParameterizedTest(name = "gevent: {0}")
  @ValueSource(booleans = {false, true})
  void aProtectedTableGivesWhatAPurgedOneWould(boolean gevent) throws Exception {
    var environment = new ArrayList<>(List.of("DATABASE=" + database, "API_PORT=" + apiPort));
    environment.add("ADMIN=" + database.replace("user=worker", "user=postgres"));
    for (String name : List.of("LIVE", "OTHER", "DEAD")) {
      environment.add(name + "=" + cluster.grant(name, "tables"));
    }
    cluster.revoke("DEAD", "tables");
    environment.add("HELD=" + cluster.grant("held-" + gevent, "tables"));
    cluster.client().hold(Targets.patient("held-" + gevent), "python", "a doubt").join();
    try (Child tests = python(environment, gevent ? "patched.py" : "tables.py")) {
      tests.finish();
    }
  }

  @Test
  void revokedRowsArePurgedAndNoOthers() throws Exception {
    Ticket dead = cluster.grant("gone", "purging");
    Ticket deadToo = cluster.grant("gone-too", "purging");
    postgres.execute(
        """
        CREATE ROLE sweeper LOGIN; ALTER ROLE sweeper SET fenceline.purge = '';
        CREATE TABLE visits (id int PRIMARY KEY, tickets text[] NOT NULL);
        CREATE TABLE notes (visit int REFERENCES visits, tickets text[] NOT NULL);
        INSERT INTO visits VALUES (0, '{%s}'), (1, '{%s}'), (2, '{damaged,NULL}');
        INSERT INTO visits SELECT generate_series(3, 2500), '{%s}'; INSERT INTO notes VALUES (3, '{%s}');
        GRANT SELECT, DELETE ON visits TO sweeper
        """
            .formatted(
                cluster.grant("staying", "purging"),
                cluster.grant("disputed", "purging"),
                dead,
                deadToo));
    postgres.protect("sweeper", "visits", "notes");
    cluster.client().hold(Targets.patient("disputed"), "python", "a doubt").join();
    cluster.revoke("gone-too", "purging");
    var environment = List.of("DATABASE=" + database.replace("user=worker", "user=sweeper"));
    try (Child worker = python(environment, "purging.py", apiPort)) {
      worker.awaitOutput("has read");
      cluster.revoke("gone", "purging");
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> postgres.number("SELECT count(*) FROM visits_stored WHERE id > 2") == 0);
      assertThat(worker.output()).doesNotContain("failed");
    }
    assertThat(postgres.number("SELECT count(*) FROM visits_stored")).isEqualTo(3);
    assertThat(postgres.number("SELECT count(*) FROM notes_stored")).isZero();

    postgres.execute(
        "SET fenceline.migrating = on; INSERT INTO visits_stored SELECT generate_series(3, 2500), tickets FROM visits_stored WHERE id = 0; INSERT INTO visits_stored VALUES (9999, '{%s}'); DELETE FROM fenceline_guard.sweeps"
            .formatted(dead));
    try (Child brief = python(environment, "purging.py", apiPort)) {
      brief.endInput();
      brief.finish();
    }
    assertThat(postgres.number("SELECT max(id) FROM visits_stored")).isEqualTo(2500);
  }

  @Test
  void soAreThoseOfEveryRoleThatTheLoginCanTake() throws Exception {
    Ticket dead = cluster.grant("gone", "tenants");
    postgres.execute(
        """
        CREATE ROLE switcher LOGIN NOINHERIT; ALTER ROLE switcher SET fenceline.purge = '';
        SELECT fenceline_guard.hide_values('switcher');
        CREATE ROLE east ROLE switcher; CREATE ROLE west ROLE switcher;
        CREATE SCHEMA east; GRANT USAGE ON SCHEMA east TO east; CREATE SCHEMA west; GRANT USAGE ON SCHEMA west TO west;
        CREATE TABLE east.visits (id int PRIMARY KEY, tickets text[] NOT NULL); INSERT INTO east.visits VALUES (1, '{%1$s}');
        CREATE TABLE west.visits (LIKE east.visits); INSERT INTO west.visits TABLE east.visits;
        CREATE TABLE bills (tenant name, tickets text[] NOT NULL);
        INSERT INTO bills VALUES ('east', '{%1$s}'), ('west', '{%1$s}'), ('west', '{%2$s}');
        ALTER TABLE bills ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON bills USING (tenant = current_user);
        GRANT SELECT, DELETE ON east.visits, bills TO east; GRANT SELECT, DELETE ON west.visits, bills TO west
        """
            .formatted(dead, cluster.grant("staying", "tenants")));
    postgres.protect("east", "east.visits", "bills");
    postgres.protect("west", "west.visits");
    cluster.revoke("gone", "tenants");
    String login = "DATABASE=" + database.replace("user=worker", "user=switcher");
    String left =
        "SELECT count(*) FROM (SELECT FROM east.visits_stored UNION ALL SELECT FROM west.visits_stored UNION ALL SELECT FROM bills_stored) AS stored";
    try (Child worker = python(List.of(login, "QUERY=SELECT 1"), "purging.py", apiPort)) {
      worker.awaitOutput("has read");
      await().atMost(Duration.ofMinutes(1)).until(() -> postgres.number(left) <= 1);
      assertThat(worker.output()).doesNotContain("failed");
    }
    assertThat(postgres.number(left)).isOne();
  }

  @Test
  void aSweepThatAPolicyMayHaveNarrowedKeepsNoOtherFromItsTurn() throws Exception {
    postgres.execute(
        """
        CREATE ROLE overseer LOGIN; ALTER ROLE overseer SET fenceline.purge = '';
        CREATE TABLE claims (id int PRIMARY KEY, tickets text[] NOT NULL);
        INSERT INTO claims VALUES (1, '{%s}'), (2, '{%s}');
        ALTER TABLE claims ENABLE ROW LEVEL SECURITY; CREATE POLICY every ON claims TO overseer USING (true);
        GRANT SELECT, DELETE ON claims TO overseer
        """
            .formatted(cluster.grant("gone", "claims"), cluster.grant("staying", "claims")));
    postgres.protect("overseer", "claims");
    cluster.revoke("gone", "claims");
    String tenantsSweep = "SELECT fenceline_guard.note_sweep('claims_stored'::regclass, '0')";
    postgres.execute(tenantsSweep);
    String login = "DATABASE=" + database.replace("user=worker", "user=overseer");
    try (Child worker = python(List.of(login, "QUERY=SELECT 1"), "purging.py", apiPort)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> {
            postgres.execute(tenantsSweep);
            return postgres.number("SELECT count(*) FROM claims_stored") < 2;
          });
      assertThat(worker.output()).doesNotContain("failed");
    }
    assertThat(postgres.number("SELECT sum(id) FROM claims_stored")).isEqualTo(2);
  }

  @Test
  void aTimeoutAnywhereInAWriteLeavesNoPermit(@TempDir Path files) throws Exception {
    Ticket ticket = cluster.grant("timeouts", "idle");
    try (Child worker =
        python(List.of(), "interrupted.py", apiPort, files.resolve("log"), ticket)) {
      worker.awaitOutput("lines");
      assertThat(worker.output()).containsPattern("interrupted at \\d\\d+ lines");
      assertHoldsNothing(worker, "timeouts");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"before", "after"})
  void greenletsShareASidecarWheneverGeventPatches(String order, @TempDir Path files)
      throws Exception {
    Path log = files.resolve("log");
    try (Child worker =
        python(List.of(), "greenlets.py", apiPort, log, cluster.grant(order, "idle"), order)) {
      worker.awaitOutput("written");
      assertThat(Files.readString(log).replace("t", "")).isEqualTo("w".repeat(400));
      assertHoldsNothing(worker, order);
    }
  }

  /** A permit that was left open would have the worker killed before the receipt. */
  private static void assertHoldsNothing(Child worker, String patient) throws Exception {
    cluster.revoke(patient, "idle");
    worker.endInput();
    worker.finish();
  }

  @Test
  void anExportIsKeptWhileItsWorkerRestsAndNotOnceNobodyHoldsIt(@TempDir Path files)
      throws Exception {
    Guard guard = host.guard("impatient");
    var now = new AtomicLong();
    var calls = new AtomicLong();
    var impatient =
        new FileExports(guard, files, Duration.ofMillis(300), now::get, FileExports.MAX_TICKETS);
    String abandoned = impatient.create("abandoned", null);
    try (var api = new LocalApi(guard, Set.of(Caller.ownUser()), false, impatient);
        var server =
            ExportServer.onLoopback(
                guard,
                0,
                (request, response) -> {
                  api.handle(request, response);
                  calls.incrementAndGet();
                });
        Child worker = python(List.of(), "slow.py", server.port(), cluster.grant("slow", "rest"))) {
      for (String name : List.of("slow", "unseen")) {
        worker.awaitOutput(name + " rests");
        // The sidecar's clock moves on only once a worker that it cannot see has had its turn.
        for (int step = 0; step < 15; step++) {
          now.addAndGet(Duration.ofMillis(100).toNanos());
          long before = calls.get();
          Thread.sleep(100);
          worker.await("a reminder", () -> name.equals("slow") || calls.get() > before + 1);
        }
        worker.tell("");
      }
      worker.finish();
    }
    assertThat(files.resolve("slow")).hasContent("first last");
    assertThat(files.resolve("unseen")).hasContent("first last");
    assertThatThrownBy(() -> impatient.finish(abandoned)).hasMessageContaining("discarded");
  }

  @Test
  void callsToAFrozenSidecarEnd() throws Exception {
    int port = FreePorts.one();
    try (Child own = startSidecar("silent", port)) {
      own.signal("STOP");
      try (Child worker = python(List.of(), "silent.py", port, cluster.grant("silent", "calls"))) {
        worker.finish();
      }
    }
  }

  @Test
  void aWorkerThatHasLeftItsWriteOutlivesAPausedSidecar(@TempDir Path files) throws Exception {
    int port = FreePorts.one();
    try (Child own = startSidecar("paused", port);
        Child worker =
            python(
                List.of(),
                "idle.py",
                port,
                files.resolve("log"),
                cluster.grant("paused", "idle"),
                own.process().pid())) {
      worker.await("the sidecar's kill timer", () -> !own.process().isAlive());
      worker.endInput();
      worker.finish();
    }
  }

  @Test
  void aSidecarThatIsStoppedLetsAWriteFinish(@TempDir Path files) throws Exception {
    int port = FreePorts.one();
    Path log = files.resolve("log");
    try (Child own = startSidecar("stopped", port);
        Child worker =
            python(
                List.of(),
                "stopping.py",
                port,
                log,
                cluster.grant("stopped", "idle"),
                own.process().pid())) {
      worker.finish();
    }
    assertThat(log).hasContent("written");
  }

  @Test
  void aWorkerThatIsNotDumpableCanWrite(@TempDir Path files) throws Exception {
    List<String> ordinary = ordinary();
    int port = FreePorts.one();
    Path log = files.resolve("log");
    try (Child own = startSidecar(ordinary, "ordinary", port);
        Child worker =
            python(ordinary, "undumpable.py", port, log, cluster.grant("undumpable", "idle"))) {
      worker.process().waitFor();
    }
    assertThat(log).content().startsWith("before");
    assertThat(log).content().as("the file after both writes").isEqualTo("before after");
  }

  @Test
  void aWorkerThatIsNotDumpableCanWriteWhileItForks(@TempDir Path files) throws Exception {
    int port = FreePorts.one();
    Path log = files.resolve("log");
    try (Child own = startSidecar(ordinary(), "forking", port);
        Child worker =
            python(ordinary(), "forking.py", port, log, cluster.grant("forks", "idle"))) {
      worker.finish();
    }
    assertThat(log).hasContent("valid");
  }

  /** Root may look at any process's descriptors, unless it gives that up. */
  private static List<String> ordinary() throws Exception {
    return Caller.ownUser() == 0 ? List.of("setpriv", "--bounding-set=-sys_ptrace") : List.of();
  }

  @ParameterizedTest(name = "the sidecar dies: {0}")
  @ValueSource(booleans = {false, true})
  void aFrozenWorkerThatIsNotDumpableWritesNothingLate(boolean dies, @TempDir Path files)
      throws Exception {
    int port = FreePorts.one();
    List<String> hidden = new ArrayList<>(List.of("UNDUMPABLE=1"));
    hidden.addAll(ordinary());
    try (Child own = startSidecar(ordinary(), "hidden", port)) {
      Fault fault = dies ? own::kill : () -> {};
      freezeAndRevoke(hidden, "file", port, files, () -> bytesIn(files), fault);
    }
  }

  private interface Fault {
    void apply() throws Exception;
  }

  /** Returns what the workers' parent printed. */
  private static String freezeAndRevoke(
      String kind, int port, Object place, Callable<Long> landed, Fault fault) throws Exception {
    return freezeAndRevoke(List.of(), kind, port, place, landed, fault);
  }

  private static String freezeAndRevoke(
      List<String> environment,
      String kind,
      int port,
      Object place,
      Callable<Long> landed,
      Fault fault)
      throws Exception {
    String scope = kind + port;
    Object[] arguments = {
      kind, port, place, cluster.grant("warm", scope), cluster.grant("late", scope)
    };
    long before = landed.call();
    try (Child workers = python(environment, "frozen.py", arguments)) {
      workers.awaitOutput("frozen ");
      fault.apply();
      Receipt receipt = cluster.revoke("late", scope);
      long atReceipt = landed.call();
      workers.process().getOutputStream().close();
      workers.finish();

      assertThat(atReceipt).as("what landed in time").isGreaterThan(before);
      assertThat(landed.call()).as("after the workers woke").isEqualTo(atReceipt);
      assertThat(receipt.lastStale()).isBefore(receipt.accepted().latest().plusSeconds(5));
      System.out.println(kind + ": " + workers.output());
      assertThat(workers.output()).containsPattern("frozen \\d\\d");
      return workers.output();
    }
  }

  private static long bytesIn(Path files) throws Exception {
    try (Stream<Path> all = Files.list(files)) {
      return all.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static HttpRequest get(String target) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + proxyPort + "/" + target))
        .build();
  }

  /** Debian's Python, which has Debian's psycopg. */
  private static Child python(List<String> environment, String script, Object... arguments)
      throws Exception {
    List<String> command = new ArrayList<>(List.of("env", "PYTHONPATH=" + PACKAGE));
    command.addAll(environment);
    command.addAll(
        List.of("/usr/bin/python3", "-B", "" + PACKAGE.resolve("tests").resolve(script)));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    return Child.start(directory.resolve(script + ".log"), command);
  }

  private static Child startSidecar(String name, int port, String... options) throws Exception {
    return startSidecar(List.of(), name, port, options);
  }

  private static Child startSidecar(List<String> launcher, String name, int port, String... options)
      throws Exception {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("--host-dir=" + host.directory(), "--name=" + name, "--owner=tests"));
    arguments.addAll(List.of("--api-port=" + port, "--export-dir=" + exports));
    Path log = directory.resolve(name + ".log");
    List<String> command = new ArrayList<>(launcher);
    command.addAll(Child.javaCommand(SidecarCommand.class.getName(), arguments.toArray()));
    Child child = Child.start(log, command);
    child.awaitOutput("holds a lease");
    return child;
  }
}
