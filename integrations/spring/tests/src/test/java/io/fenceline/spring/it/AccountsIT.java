package io.fenceline.spring.it;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.Targets;
import io.fenceline.harness.Wait;
import io.fenceline.spring.it.Site.Patient;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One service under each version of Boot shares two groups, while jobs and revokes keep coming.
 * Each is cut off and killed in turn. Every job must then be stored, be revoked, or have failed by
 * itself.
 */
class AccountsIT {
  private static final List<String> TOPICS = List.of("single", "batch");
  private static final int PARTITIONS = 2;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final List<Job> jobs = new ArrayList<>();
  private final List<Patient> patients = new ArrayList<>();
  private final Set<Patient> revoked = new HashSet<>();
  private Site site;
  private Broker broker;

  private record Job(String key, Patient patient, boolean isValid) {}

  @ParameterizedTest
  @ValueSource(strings = {"ledger", "task-ledger"})
  void everyJobIsAccountedFor(String listeners, @TempDir Path directory) throws Exception {
    try (var ownSite = new Site(directory);
        var ownBroker = new Broker(directory)) {
      site = ownSite;
      broker = ownBroker;
      start(listeners);
      for (Boot boot : Boot.values()) {
        App app = site.app(boot);
        loadUntilItStores(app);
        app.host.cutOff();
        loadUntil("a pause", () -> app.metric("fenceline.lease.remaining") == 0);
        // The other service's rejoining moves partitions while this one is paused.
        killAndRestart(site.app(boot == Boot.BOOT3 ? Boot.BOOT4 : Boot.BOOT3));
        app.host.heal();
        loadUntilItStores(app);
      }
      for (String topic : TOPICS) {
        Wait.until(
            "the end of " + topic,
            PATIENCE,
            () -> broker.committed(topic, 0) + broker.committed(topic, 1) == jobs.size() / 2);
      }
      judge();
    }
  }

  private void start(String listeners) throws Exception {
    for (String topic : TOPICS) {
      broker.createWithPartitions(topic, PARTITIONS);
      broker.createGuarded(topic + "-dlt");
    }
    site.startClinics(boot ->
        List.of(
            "--topic=" + boot.id(),
            "--" + listeners + "=true",
            "--spring.kafka.consumer.max-poll-records=20",
            "--spring.kafka.consumer.heartbeat-interval=200ms",
            "--spring.kafka.consumer.properties.session.timeout.ms=6000",
            broker.setting()));
  }

  private void killAndRestart(App app) throws Exception {
    loadUntilItStores(app);
    app.child.process().destroyForcibly().waitFor();
    app.start();
    loadUntilItStores(app);
  }

  private void loadUntilItStores(App app) throws Exception {
    for (String topic : TOPICS) {
      String line = "stored a job of " + topic;
      long before = app.said(line);
      loadUntil(line, () -> app.said(line) > before);
    }
  }

  private void loadUntil(String what, Callable<Boolean> done) throws Exception {
    Wait.until(
        what,
        PATIENCE,
        () -> {
          queueJobsOfOnePatient();
          Thread.sleep(250);
          return done.call();
        });
  }

  /** Every third patient is revoked as their jobs arrive. No receipt is waited for. */
  private void queueJobsOfOnePatient() {
    Patient patient = site.patient();
    patients.add(patient);
    for (String topic : TOPICS) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        var job = new Job(topic + "-" + jobs.size(), patient, jobs.size() % 13 != 0);
        jobs.add(job);
        String value = job.isValid() ? "valid" : "invalid";
        broker.send(topic, partition, job.key(), value, patient.ticket().toString());
      }
    }
    if (patients.size() % 3 == 0) {
      Patient earlier = patients.get(patients.size() - 1 - patients.size() % 2);
      revoked.add(earlier);
      var unused =
          site.cluster.client().revoke(Targets.grant(earlier.id(), TestCluster.APP, "labs"));
    }
  }

  private void judge() throws SQLException {
    Set<String> stored = storedKeys();
    Set<String> letters =
        TOPICS.stream()
            .flatMap(topic -> broker.read(topic + "-dlt").stream())
            .map(ConsumerRecord::key)
            .collect(toSet());
    assertThat(live(true).filter(key -> !stored.contains(key))).as("valid jobs lost").isEmpty();
    assertThat(live(false).filter(key -> !letters.contains(key)))
        .as("invalid jobs with no letter")
        .isEmpty();
    assertThat(jobs.stream().filter(Job::isValid).map(Job::key).filter(letters::contains))
        .as("valid jobs that reached the error handler")
        .isEmpty();
    assertThat(live(false)).as("jobs that failed by themselves").isNotEmpty();
    assertThat(jobs.stream().filter(job -> job.isValid() && !stored.contains(job.key())))
        .as("jobs that a revoke stopped")
        .isNotEmpty();
    System.out.printf(
        "%d jobs, %d stored, %d revokes%n", jobs.size(), stored.size(), revoked.size());
  }

  private Stream<String> live(boolean valid) {
    return jobs.stream()
        .filter(job -> job.isValid() == valid && !revoked.contains(job.patient()))
        .map(Job::key);
  }

  private Set<String> storedKeys() throws SQLException {
    Set<String> keys = new HashSet<>();
    try (var connection = DriverManager.getConnection(site.postgres.url());
        var statement = connection.createStatement();
        var rows = statement.executeQuery("SELECT id FROM chart_stored")) {
      while (rows.next()) {
        keys.add(rows.getString(1));
      }
    }
    return keys;
  }
}
