package io.fenceline.spring.it;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import io.fenceline.spring.app.NotesApplication;
import io.fenceline.spring.clinic.Clinic;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster and a database, and the notes application under each version of Spring Boot. */
final class Site implements AutoCloseable {
  final Path directory;
  final TestCluster cluster;
  final TestPostgres postgres;

  private final Map<Boot, App> apps = new EnumMap<>(Boot.class);
  private int patients;

  /** A patient with a grant for the app that the notes come from. */
  record Patient(String id, Ticket ticket) {}

  Site(Path directory) throws Exception {
    this(directory, true);
  }

  Site(Path directory, boolean protect) throws Exception {
    this.directory = directory;
    cluster = new TestCluster(directory, 1);
    postgres = new TestPostgres();
    try (var schema = Site.class.getResourceAsStream("/notes.sql")) {
      postgres.execute(new String(schema.readAllBytes(), UTF_8));
    }
    if (protect) {
      postgres.protect("notes", "note", "profile");
      postgres.declareNoPatientData("visit");
    }
  }

  String databaseUrl() {
    return TestPostgres.url(postgres.port(), "notes");
  }

  void startApps(Function<Boot, List<String>> arguments) throws Exception {
    startApps(NotesApplication.class, arguments);
  }

  /** Starts the clinic in place of the notes application. */
  void startClinics(Function<Boot, List<String>> arguments) throws Exception {
    postgres.execute(
        """
        CREATE TABLE chart (id text PRIMARY KEY, body text, tickets text[] NOT NULL);
        CREATE TABLE item (id text PRIMARY KEY, chart_id text, body text, tickets text[] NOT NULL);
        GRANT SELECT, INSERT, UPDATE, DELETE ON chart, item TO notes
        """);
    postgres.protect("notes", "chart", "item");
    startApps(Clinic.class, arguments);
  }

  /** A patient with a chart, which has the patient's id and "of-ID" as body. */
  Patient patientWithChart() throws SQLException {
    Patient patient = patient();
    postgres.execute(
        "INSERT INTO chart VALUES ('%1$s', 'of-%1$s', '{%2$s}')"
            .formatted(patient.id(), patient.ticket()));
    return patient;
  }

  /** Lets the clinic go on from where it waits under that name. */
  void open(String gate) throws IOException {
    Files.createFile(directory.resolve(gate + ".go"));
  }

  /** Grants the patient's data to so many apps. */
  List<String> grants(String patient, int count) {
    var wanted = IntStream.range(0, count).mapToObj(i -> Grant.of(patient, "app" + i, "labs"));
    return FencelineClient.await(cluster.client().grantBatch(wanted.toList(), true)).tickets();
  }

  void startApps(Class<?> main, Function<Boot, List<String>> arguments) throws Exception {
    for (Boot boot : Boot.values()) {
      apps.put(boot, new App(this, boot, main, arguments.apply(boot)));
    }
    for (App app : apps.values()) {
      app.awaitStart();
    }
  }

  App app(Boot boot) {
    return apps.get(boot);
  }

  Patient patient() {
    String id = "p" + ++patients + "x";
    return new Patient(id, cluster.grant(id, "labs"));
  }

  /** A patient with one note and one profile, which have the patient's id and "of-ID" as body. */
  Patient patientWithNote() throws SQLException {
    Patient patient = patient();
    postgres.execute(
        """
        INSERT INTO note VALUES ('%1$s', '%1$s', 'of-%1$s', '{%2$s}');
        INSERT INTO profile VALUES ('%1$s', 'of-%1$s', '{%2$s}')
        """
            .formatted(patient.id(), patient.ticket()));
    return patient;
  }

  /** Stores notes of one patient, which come in turn under so many grants. */
  void insertNotes(String patient, int rows, int grants) throws SQLException {
    List<String> tickets = grants(patient, grants);
    postgres.execute(
        IntStream.range(0, rows)
            .mapToObj(i ->
                "('%1$s-%2$d', '%1$s', repeat('x', 100), '{%3$s}')"
                    .formatted(patient, i, tickets.get(i % grants)))
            .collect(Collectors.joining(",", "INSERT INTO note VALUES ", "")));
  }

  /** Grants another app the right to read the patient's data. */
  Ticket reader(Patient patient, String app) {
    return Ticket.parse(
        FencelineClient.await(cluster.client().grant(Grant.of(patient.id(), app, "labs"))));
  }

  Receipt revoke(Patient patient) {
    return cluster.revoke(patient.id(), "labs");
  }

  /** Returns the hold's id, once its receipt is complete. */
  long hold(Patient patient) {
    var grant = Targets.grant(patient.id(), TestCluster.APP, "labs");
    return FencelineClient.await(cluster.client().hold(grant, "case", "doubt")).id();
  }

  void lift(long hold) {
    FencelineClient.await(cluster.client().lift(hold, "cleared"));
  }

  void revokeReader(Patient patient, String app) {
    cluster.client().revoke(Targets.grant(patient.id(), app, "labs")).await();
  }

  long rows(String table, String idPrefix) throws SQLException {
    return postgres.number(
        "SELECT count(*) FROM %s WHERE id LIKE '%s%%'".formatted(table, idPrefix));
  }

  boolean noteCarries(String id, Ticket... tickets) throws SQLException {
    return carries("note", id, tickets);
  }

  boolean chartCarries(String id, Ticket... tickets) throws SQLException {
    return carries("chart", id, tickets);
  }

  boolean carries(String table, String id, Ticket... tickets) throws SQLException {
    String array = List.of(tickets).toString().replace('[', '{').replace(']', '}');
    return postgres.number(
            "SELECT count(*) FROM %3$s WHERE id = '%1$s' AND tickets @> '%2$s' AND tickets <@ '%2$s'"
                .formatted(id, array, table))
        == 1;
  }

  @Override
  public void close() throws IOException {
    apps.values().forEach(App::close);
    postgres.close();
    cluster.close();
  }
}
