package io.fenceline.example;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.zaxxer.hikari.HikariDataSource;
import io.fenceline.base.Ticket;
import io.fenceline.cache.GuardedCache;
import io.fenceline.data.Purger;
import io.fenceline.data.Ticketed;
import io.fenceline.export.ExportServer;
import io.fenceline.export.HttpExport;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.jdbc.GuardedDataSource;
import io.fenceline.jdbc.GuardedTable;
import io.fenceline.kafka.GuardedConsumer;
import io.fenceline.kafka.GuardedProducer;
import io.fenceline.kafka.Skipped;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.sql.DataSource;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Four components, each run as a process of its own:
 *
 * <pre>
 * imports -> importer -> observations -> exporter -> GET /PATIENT
 *               '-> changes -> viewer -> summaries -> cache -> GET /PATIENT
 * </pre>
 *
 * No line here checks a ticket: the data carries them, and each destination checks. A read needs
 * the reading app's own grant too, so many apps can share one record and be revoked one by one.
 */
public final class Pipeline {
  record Observation(String id, String patient, String scope, double value) {
    /** The key is the id, and the value is "patient,scope,number". */
    static Observation of(ConsumerRecord<String, String> record) {
      String[] fields = record.value().split(",", -1);
      return new Observation(record.key(), fields[0], fields[1], Double.parseDouble(fields[2]));
    }

    byte[] line() {
      return (scope + "," + id + "," + value + "\n").getBytes(UTF_8);
    }
  }

  record Summary(String patient, String scopes, double mean) {
    static Summary of(List<Observation> all) {
      return new Summary(
          all.getFirst().patient(),
          all.stream().map(Observation::scope).distinct().sorted().collect(joining("+")),
          all.stream().mapToDouble(Observation::value).average().orElseThrow());
    }

    byte[] line() {
      return (scopes + ",mean," + mean + "\n").getBytes(UTF_8);
    }
  }

  /** Answers an app that has asked for a patient's data, under that app's own ticket. */
  private interface Reading {
    void answer(Ticket app, String patient, HttpExport response) throws Exception;
  }

  private final Guard guard;
  private final String kafka;
  private final DataSource database;
  private final GuardedTable<Observation> observations;
  private final GuardedTable<Summary> summaries;

  Pipeline(Guard guard, String kafka, String databaseUrl) throws SQLException {
    this.guard = guard;
    this.kafka = kafka;
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(databaseUrl);
    pool.setMaximumPoolSize(4);
    database = new GuardedDataSource(guard, pool);
    observations = new GuardedTable<>(guard, database, "observations", Observation.class);
    summaries = new GuardedTable<>(guard, database, "summaries", Summary.class);
  }

  /** Arguments: ROLE NAME HOST_DIRECTORY KAFKA JDBC_URL HTTP_PORT. */
  public static void main(String[] args) throws Exception {
    try (Guard guard = Guard.open(GuardOptions.of(Path.of(args[2]), args[1], args[0], "example"))) {
      guard.awaitLease(Duration.ofSeconds(30));
      new Pipeline(guard, args[3], args[4]).run(args[0], Integer.parseInt(args[5]));
    }
  }

  void run(String role, int port) throws Exception {
    switch (role) {
      case "importer" -> importer();
      case "viewer" -> viewer();
      case "cache" -> cache(port);
      case "exporter" -> exporter(port);
      default -> throw new IllegalArgumentException("no such role: " + role);
    }
  }

  private void importer() throws Exception {
    var text = new StringSerializer();
    try (var changes =
            new GuardedProducer<>(guard, Map.of("bootstrap.servers", kafka), text, text);
        var _ = Purger.start(guard, observations::purge)) {
      consume(
          "imports",
          jobs -> {
            var rows = Ticketed.mapAll(jobs, Observation::of);
            BitSet revoked = observations.putAll(rows);
            changes.sendAll(
                Ticketed.mapAll(rows, row -> new ProducerRecord<>("changes", row.patient(), "")));
            return revoked;
          });
    }
  }

  private void viewer() throws Exception {
    try (var _ = Purger.start(guard, summaries::purge)) {
      consume(
          "changes",
          jobs -> {
            Object patients =
                jobs.stream().map(job -> job.uncheckedValue().key()).toArray(String[]::new);
            var inputs = observations.fetch("patient = ANY (?)", patients);
            summaries.putAll(Ticketed.combineBy(inputs, Observation::patient, Summary::of));
            return new BitSet();
          });
    }
  }

  private void cache(int port) throws Exception {
    var settings =
        Caffeine.newBuilder().maximumSize(100_000).expireAfterWrite(Duration.ofSeconds(5));
    GuardedCache<String, Summary> cache =
        new GuardedCache<>(
            guard, settings, patient -> summaries.fetch("patient = ?", patient).stream().findAny());
    serve(
        port,
        (app, patient, response) -> {
          var summary = cache.fetch(app, patient);
          if (summary.isPresent()) {
            response.write(summary.get().map(Summary::line));
          }
        });
  }

  private void exporter(int port) throws Exception {
    serve(
        port,
        (app, patient, response) -> {
          response.closingLine(count -> "# left out: " + count + "\n");
          observations.scan(
              app,
              rows -> response.writeAll(Ticketed.mapAll(rows, Observation::line)),
              "patient = ? ORDER BY id",
              patient);
        });
  }

  private void consume(
      String topic, GuardedConsumer.BatchHandler<String, String, Exception> handler)
      throws Exception {
    var config =
        Map.of("bootstrap.servers", kafka, "group.id", topic, "session.timeout.ms", 10_000);
    var text = new StringDeserializer();
    Skipped<String, String> log =
        (partition, offset, why) ->
            System.out.println(partition + "@" + offset + " " + why.getMessage());
    try (var consumer = new GuardedConsumer<>(guard, config, text, text, List.of(topic), log)) {
      System.out.println("ready");
      while (true) {
        try {
          consumer.pollBatch(Duration.ofSeconds(1), handler);
        } catch (SQLException e) {
          System.out.println("the batch will run again after SQL state " + e.getSQLState());
          Thread.sleep(100);
        }
      }
    }
  }

  /** An app only states its name here, where it would show a token, so this is loopback only. */
  private void serve(int port, Reading reading) throws IOException, InterruptedException {
    ExportServer.Handler handler =
        (request, response) -> {
          String patient = request.path().substring(1);
          Optional<Ticket> app = ticketOf(request.headers().get("App", ""), patient);
          if (app.isPresent()) {
            reading.answer(app.get(), patient, response);
          } else {
            response.fail(403, "not-granted", "this app has no grant for that patient");
          }
        };
    try (var _ = ExportServer.onLoopback(guard, port, handler).direct()) {
      System.out.println("ready");
      Thread.currentThread().join();
    }
  }

  /** A ticket names no patient, so one that a reader sent could be for anyone. Look it up. */
  private Optional<Ticket> ticketOf(String app, String patient) throws SQLException {
    try (Connection connection = database.getConnection();
        PreparedStatement find =
            connection.prepareStatement(
                "SELECT ticket FROM readers WHERE app = ? AND patient = ?")) {
      find.setString(1, app);
      find.setString(2, patient);
      ResultSet found = find.executeQuery();
      return found.next() ? Optional.of(Ticket.parse(found.getString(1))) : Optional.empty();
    }
  }
}
