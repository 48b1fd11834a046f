package io.fenceline.spring.it;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.data.Tickets;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.spring.FencelineAutoConfiguration;
import io.fenceline.spring.bench.Lab;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The service that {@link RatesBench} times, with a database and a broker of its own. */
final class TimedService implements AutoCloseable {
  private static final int CLIENTS = 4;
  private static final int PATIENTS = 1_000;

  private final ExecutorService clients = Executors.newFixedThreadPool(CLIENTS);
  private final int port = FreePorts.one();
  private final Site site;
  private final Broker broker;
  private final Child child;

  /** Each patient has three in a row: two for her data, and one for its reader. */
  private final List<String> tickets;

  private final boolean guarded;
  private final Set<String> copied = new HashSet<>();
  private int turns;

  TimedService(Path parent, boolean guarded, List<String> more) throws Exception {
    this.guarded = guarded;
    String name = guarded ? "starter" : "plain";
    Path directory = Files.createDirectory(parent.resolve(name));
    site = new Site(directory, guarded);
    var grants =
        IntStream.range(0, 3 * PATIENTS)
            .mapToObj(i -> Grant.of("p" + i / 3, "app" + i % 3, "labs"));
    tickets =
        FencelineClient.await(site.cluster.client().grantBatch(grants.toList(), true)).tickets();
    site.postgres.execute(
        """
        INSERT INTO note SELECT kind || p || '-' || i, kind || p, repeat('x', 100), ARRAY[('{%s}'::text[])[3 * p + i %% 2 + 1]]
        FROM (VALUES ('one', 1), ('twenty', 20)) AS kinds (kind, size), generate_series(0, %s) AS p, generate_series(0, size - 1) AS i;
        CREATE TABLE letter (id text PRIMARY KEY, patient text, body bytea);
        CREATE INDEX ON letter (patient);
        CREATE TABLE stay (id int PRIMARY KEY, reason text, tickets text[] NOT NULL);
        CREATE TABLE dose (id text PRIMARY KEY, version int, stay_id int REFERENCES stay, drug text, amount int, tickets text[] NOT NULL);
        CREATE INDEX ON dose (stay_id);
        INSERT INTO stay SELECT substr(patient, 4)::int, patient, tickets FROM note WHERE patient LIKE 'one%%';
        INSERT INTO dose SELECT id || '-' || i, 0, id, (ARRAY['Aspirin', 'Insulin'])[i %% 2 + 1], 1, tickets FROM stay, generate_series(0, 39) AS i;
        GRANT SELECT, INSERT, UPDATE, DELETE ON letter, stay, dose TO notes;
        ANALYZE
        """
            .formatted(String.join(",", tickets), PATIENTS - 1));
    if (guarded) {
      site.postgres.protect("notes", "stay", "dose");
      site.postgres.declareNoPatientData("letter");
    }
    broker = new Broker(directory);
    broker.create("jobs");
    broker.createGuarded("changes");
    List<String> arguments = new ArrayList<>(more);
    Collections.addAll(
        arguments,
        "-XX:TieredStopAtLevel=4",
        "-XX:InitialHeapSize=512m",
        "--server.port=" + port,
        "--spring.datasource.url=" + site.databaseUrl(),
        "--fenceline.directory=" + site.cluster.addHost(name).directory(),
        "--spring.autoconfigure.exclude="
            + (guarded ? "" : FencelineAutoConfiguration.class.getName()),
        broker.setting());
    child = Boot.BOOT4.start(directory.resolve("service.log"), Lab.class, arguments.toArray());
  }

  void awaitStart() throws Exception {
    child.awaitOutput("Started Lab");
  }

  /** Makes so many requests. In the path and the expected text, # is a patient and @ a client. */
  int ask(int requests, String method, String path, String expected) throws Exception {
    forEach(
        requests,
        (client, turn) -> {
          int patient = somePatient();
          String body = request(method, path.replace("@", "" + client), patient);
          if (!body.contains(expected.replace("#", "" + patient))) {
            throw new AssertionError(body);
          }
        });
    return requests;
  }

  /** The path of the same rows with an encrypted column, which only the starter's service has. */
  String encrypted(String path) throws Exception {
    if (guarded && copied.add(path)) {
      forEach(PATIENTS, (client, patient) -> request("POST", "/letters" + path, patient));
    }
    return guarded ? "/letters" + path : path;
  }

  private interface Step {
    void take(int client, int turn) throws IOException;
  }

  private void forEach(int count, Step step) throws Exception {
    List<Future<?>> all = new ArrayList<>();
    for (int client : IntStream.range(0, CLIENTS).toArray()) {
      all.add(
          clients.submit(() -> {
            for (int turn = client; turn < count; turn += CLIENTS) {
              step.take(client, turn);
            }
            return null;
          }));
    }
    for (Future<?> done : all) {
      done.get();
    }
  }

  private String request(String method, String path, int patient) throws IOException {
    var call =
        (HttpURLConnection)
            URI.create("http://127.0.0.1:" + port + path.replace("#", "" + patient))
                .toURL()
                .openConnection();
    call.setRequestMethod(method);
    call.setRequestProperty(Tickets.HEADER, tickets.get(3 * patient + 2));
    try (var body = call.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  /** A tenth of the patients get nearly half of the work. */
  private static int somePatient() {
    return (int) (PATIENTS * Math.pow(ThreadLocalRandom.current().nextDouble(), 3));
  }

  /** Queues jobs with so many new keys, and waits until the broker has the send of each. */
  int work(int jobs, int keys, String way) throws Exception {
    long end = broker.end("changes") + jobs;
    String prefix = "job" + ++turns + "/";
    int[] patients = IntStream.generate(TimedService::somePatient).limit(keys).toArray();
    for (int i = 1; i <= jobs; i++) {
      String key = prefix + (i < jobs ? i % keys : "last");
      broker.send("jobs", key, way + i + "x".repeat(100), tickets.get(3 * patients[i % keys]));
    }
    Instant limit = Instant.now().plusSeconds(120);
    while (!child.output().contains("stored " + prefix + "last") || broker.end("changes") < end) {
      if (Instant.now().isAfter(limit)) {
        throw new AssertionError(child.output());
      }
      Thread.sleep(4);
    }
    return jobs;
  }

  /** Says how many messages to the database and how many system calls each operation takes. */
  String trace(Callable<Integer> load) throws Exception {
    Path file = site.directory.resolve("trace");
    Process strace =
        new ProcessBuilder(
                "strace",
                "-fqyy",
                "-s0",
                "-etrace=!futex",
                "-o" + file,
                "-p" + child.process().pid())
            .start();
    Thread.sleep(700);
    double count = load.call();
    strace.destroy();
    strace.waitFor();
    List<String> calls =
        Files.readAllLines(file).stream().filter(line -> line.matches("\\d+ +\\w+\\(.*")).toList();
    String toDatabase = ".* write\\(.*->.*:" + site.postgres.port() + "\\]>.*";
    return "%.1f trips, %.1f calls"
        .formatted(
            calls.stream().filter(line -> line.matches(toDatabase)).count() / count,
            calls.size() / count);
  }

  long cpuNanos() {
    return cpuNanos(child.process().pid());
  }

  /** Of all its threads but the compilers. */
  private static long cpuNanos(long process) {
    long sum = 0;
    for (File task :
        Objects.requireNonNullElse(
            new File("/proc/" + process + "/task").listFiles(), new File[0])) {
      try {
        if (!Files.readString(task.toPath().resolve("comm")).contains("Compiler")) {
          sum +=
              Long.parseLong(
                  Files.readString(task.toPath().resolve("schedstat")).split(" ", -1)[0]);
        }
      } catch (IOException ended) {
        // Its time is not counted.
      }
    }
    return sum;
  }

  long databaseCpuNanos() throws SQLException {
    long sum = 0;
    try (Connection connection = DriverManager.getConnection(site.postgres.url());
        ResultSet backends =
            connection
                .createStatement()
                .executeQuery("SELECT pid FROM pg_stat_activity WHERE usename = 'notes'")) {
      while (backends.next()) {
        sum += cpuNanos(backends.getLong(1));
      }
    }
    return sum;
  }

  @Override
  public void close() throws IOException {
    clients.shutdownNow();
    child.close();
    broker.close();
    site.close();
  }
}
