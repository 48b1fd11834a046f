package io.fenceline.example;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.cache.GuardedCache;
import io.fenceline.client.Grant;
import io.fenceline.data.Ticketed;
import io.fenceline.example.Pipeline.Observation;
import io.fenceline.export.ExportServer;
import io.fenceline.export.FileExport;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Directories;
import io.fenceline.jdbc.GuardedTable;
import io.fenceline.kafka.GuardedProducer;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestPostgres;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Times each part on one thread, with and without the guard in turn, and prints the medians. */
final class Throughput {
  private static final int ROUNDS = 9;
  private static final List<String> PARTS = List.of("queues", "sends", "exports", "store", "cache");
  private static final int GRANTS = 100_000;
  private static final int HITS = 1_000_000;
  private static final int ROWS = 30_000;
  private static final int BATCH = 500;
  private static final int EXPORT_MEBIBYTES = 512;

  private final Path directory;
  private final Site site;
  private final Guard guard;
  private final List<Ticket> tickets = new ArrayList<>();
  private final HikariDataSource database = new HikariDataSource();

  /** Keeps the compiler from dropping the work. */
  private long sink;

  /** Does some work, and returns how many units it was. */
  private interface Work {
    long run() throws Exception;
  }

  /** Units a second. */
  record Rates(double without, double with) {}

  private interface Round {
    Rates run(int number) throws Exception;
  }

  private Throughput(Path directory, TestCluster cluster, Site site) throws Exception {
    this.directory = directory;
    this.site = site;
    guard = cluster.addHost("host").guard("throughput");
    database.setJdbcUrl(TestPostgres.url(site.postgres.port(), "pipeline"));
    var grants =
        IntStream.range(0, GRANTS).mapToObj(i -> Grant.of("p" + i, "app", "labs")).toList();
    for (int from = 0; from < GRANTS; from += 10_000) {
      var granted = cluster.client().grantBatch(grants.subList(from, from + 10_000), true).get();
      granted.tickets().forEach(text -> tickets.add(Ticket.parse(text)));
    }
    Collections.shuffle(tickets, new Random(1));
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("fenceline-throughput");
    try (var cluster = new TestCluster(directory, 1);
        var site = new Site(directory, Program.of(Pipeline.class), 1)) {
      var parts = new Throughput(directory, cluster, site);
      for (String part : arguments.length == 0 ? PARTS : List.of(arguments)) {
        parts.time(part);
      }
    }
    Directories.delete(directory);
    System.exit(0);
  }

  private void time(String part) throws Exception {
    switch (part) {
      case "queues" -> {
        queue("idle-100B", 500_000, "x".repeat(100), record -> sink += record.value().length());
        jsonQueue();
      }
      case "json-queue" -> jsonQueue();
      case "sends" -> sends();
      case "exports" -> exports();
      case "store" -> store();
      case "cache" -> cache();
      default -> throw new IllegalArgumentException("expected one of " + PARTS + ", not " + part);
    }
  }

  /** Both sides wait until each batch is stored. */
  private void sends() throws Exception {
    var jobs =
        tickets.stream()
            .map(ticket ->
                Ticketed.of(ticket, new ProducerRecord<>("changes", "key", "x".repeat(1_000))))
            .toList();
    var text = new StringSerializer();
    try (var guarded =
        new GuardedProducer<>(
            guard, Map.of("bootstrap.servers", site.kafka.address()), text, text)) {
      compare(
          "send 1,000 B, 500 a call: jobs",
          () -> {
            for (int i = 0; i < GRANTS; i++) {
              var _ = site.producer.send(jobs.get(i).uncheckedValue());
              if ((i + 1) % BATCH == 0) {
                site.producer.flush();
              }
            }
            return GRANTS;
          },
          () -> GRANTS - guarded.sendAll(jobs).cardinality());
    }
  }

  private void jsonQueue() throws Exception {
    var json = new ObjectMapper();
    String document =
        json.writeValueAsString(
            IntStream.range(0, 16).mapToObj(i -> row(i).uncheckedValue()).toList());
    String topic = "parse-" + document.length() + "B-of-JSON";
    queue(topic, 100_000, document, record -> sink += json.readTree(record.value()).size());
  }

  private void queue(String topic, int messages, String value, QueueRace.Job job) throws Exception {
    site.createTopic(topic);
    for (int i = 0; i < messages; i++) {
      var _ = site.producer.send(Site.job(topic, tickets.get(i % GRANTS), "" + i, value));
    }
    site.producer.flush();
    var race = new QueueRace(guard, site.kafka.address(), topic, messages, job);
    report(topic + ", a permit a batch: jobs", _ -> race.run(true));
    report(topic + ", a permit a job: jobs", _ -> race.run(false));
  }

  private void exports() throws Exception {
    compare("export to a file: MiB", () -> exportFile(new NoGuard()), () -> exportFile(guard));
    compare("export over HTTP: MiB", () -> exportHttp(new NoGuard()), () -> exportHttp(guard));
  }

  private long exportFile(Guard owner) throws Exception {
    var chunk = Ticketed.of(tickets.getFirst(), new byte[1 << 20]);
    try (var export = new FileExport(owner, directory.resolve("export"))) {
      for (int i = 0; i < EXPORT_MEBIBYTES; i++) {
        export.write(chunk);
      }
    }
    return EXPORT_MEBIBYTES;
  }

  private long exportHttp(Guard owner) throws Exception {
    var chunk = Ticketed.of(tickets.getFirst(), new byte[1 << 20]);
    ExportServer.Handler handler =
        (_, response) -> {
          for (int i = 0; i < EXPORT_MEBIBYTES; i++) {
            response.write(chunk);
          }
        };
    try (var server = ExportServer.onLoopback(owner, 0, handler).direct();
        var body = URI.create("http://127.0.0.1:" + server.port()).toURL().openStream()) {
      return body.transferTo(OutputStream.nullOutputStream()) >> 20;
    }
  }

  /** The plain side has no tickets column. Both commit durably. */
  private void store() throws Exception {
    site.postgres.execute(
        "CREATE TABLE plain (LIKE observations_stored INCLUDING ALL); ALTER TABLE plain DROP tickets;"
            + " GRANT ALL ON plain TO pipeline");
    var table = new GuardedTable<>(guard, database, "observations", Observation.class);
    var rows = IntStream.range(0, ROWS).mapToObj(this::row).toList();
    var few = rows.subList(0, 500);
    compare("write, a row a commit: rows", () -> putPlain(few, 1), () -> put(table, few, 1));
    compare(
        "write, 500 a commit: rows", () -> putPlain(rows, BATCH), () -> put(table, rows, BATCH));
    compare("read, a permit a row: rows", this::readPlain, () -> read(table));
  }

  private Ticketed<Observation> row(int i) {
    return Ticketed.of(tickets.get(i), new Observation("" + i, "p" + i, "labs", i));
  }

  private long put(GuardedTable<Observation> table, List<Ticketed<Observation>> rows, int batch)
      throws Exception {
    site.postgres.execute("TRUNCATE observations_stored");
    for (int from = 0; from < rows.size(); from += batch) {
      table.putAll(rows.subList(from, from + batch));
    }
    return rows.size();
  }

  private long putPlain(List<Ticketed<Observation>> rows, int batch) throws Exception {
    site.postgres.execute("TRUNCATE plain");
    String upsert =
        "INSERT INTO plain VALUES (?, ?, ?, ?) ON CONFLICT (id) DO UPDATE"
            + " SET patient = excluded.patient, scope = excluded.scope, value = excluded.value";
    try (var connection = database.getConnection();
        var statement = connection.prepareStatement(upsert)) {
      connection.setAutoCommit(false);
      for (int i = 0; i < rows.size(); i++) {
        Observation row = rows.get(i).uncheckedValue();
        statement.setString(1, row.id());
        statement.setString(2, row.patient());
        statement.setString(3, row.scope());
        statement.setDouble(4, row.value());
        statement.addBatch();
        if ((i + 1) % batch == 0) {
          statement.executeBatch();
          connection.commit();
        }
      }
    }
    return rows.size();
  }

  private long read(GuardedTable<Observation> table) throws Exception {
    table.read(row -> sink += row.id().length(), "true");
    return ROWS;
  }

  private long readPlain() throws Exception {
    try (var connection = database.getConnection();
        var statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(1_000);
      for (var row = statement.executeQuery("SELECT * FROM plain"); row.next(); ) {
        var read =
            new Observation(row.getString(1), row.getString(2), row.getString(3), row.getDouble(4));
        sink += read.id().length();
      }
    }
    return ROWS;
  }

  private void cache() throws Exception {
    Cache<Integer, Integer> plain = Caffeine.newBuilder().maximumSize(GRANTS).build();
    GuardedCache<Integer, Integer> guarded =
        new GuardedCache<>(
            guard,
            Caffeine.newBuilder().maximumSize(GRANTS),
            key -> Optional.of(Ticketed.of(tickets.get(key), key)));
    Work plainHits =
        () -> {
          for (int i = 0; i < HITS; i++) {
            sink += plain.get(i % GRANTS, key -> key);
          }
          return HITS;
        };
    compare(
        "cache, fetch: hits",
        plainHits,
        () -> {
          for (int i = 0; i < HITS; i++) {
            sink += guarded.fetch(i % GRANTS).orElseThrow().uncheckedValue();
          }
          return HITS;
        });
    compare(
        "cache, read as a direct effect: hits",
        plainHits,
        () -> {
          for (int i = 0; i < HITS; i++) {
            guarded.read(i % GRANTS, value -> sink += value);
          }
          return HITS;
        });
  }

  /** Whichever side goes second may inherit the other's garbage or dirty pages, so they swap. */
  private static void compare(String name, Work without, Work with) throws Exception {
    report(
        name,
        number -> {
          if (number % 2 == 0) {
            return new Rates(rate(without), rate(with));
          }
          double guarded = rate(with);
          return new Rates(rate(without), guarded);
        });
  }

  private static void report(String name, Round round) throws Exception {
    var _ = round.run(0);
    double[] plain = new double[ROUNDS];
    double[] guarded = new double[ROUNDS];
    double[] percent = new double[ROUNDS];
    for (int i = 0; i < ROUNDS; i++) {
      Rates rates = round.run(i);
      plain[i] = rates.without();
      guarded[i] = rates.with();
      percent[i] = 100 * guarded[i] / plain[i];
    }
    System.out.printf(
        "%s a second: without %s, with %s, pairs %s%%%n",
        name, spread(plain), spread(guarded), spread(percent));
  }

  private static double rate(Work work) throws Exception {
    long startNanos = System.nanoTime();
    return work.run() * 1e9 / (System.nanoTime() - startNanos);
  }

  private static String spread(double[] rates) {
    Arrays.sort(rates);
    return "%,.0f (%,.0f to %,.0f)".formatted(rates[ROUNDS / 2], rates[0], rates[ROUNDS - 1]);
  }
}
