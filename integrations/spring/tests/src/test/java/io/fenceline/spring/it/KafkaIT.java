package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.harness.Wait;
import io.fenceline.spring.it.Site.Patient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.springframework.kafka.support.LoggingProducerListener;

/** Listeners and sends, judged by what PostgreSQL and the broker hold. */
class KafkaIT {
  /** Twice the listeners' max.poll.interval.ms, and more than the error handler's ten attempts. */
  private static final Duration OUTAGE = Duration.ofSeconds(13);

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static Site site;
  private static Broker broker;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    broker = new Broker(directory);
    broker.createGuarded("changes");
    broker.create("audit", "lax");
    for (Boot boot : Boot.values()) {
      broker.createGuarded(boot.id() + "-seen");
      broker.create(boot.id(), boot.id() + "-batch", boot.id() + "-slow");
    }
    site.startApps(boot ->
        List.of(
            "--topic=" + boot.id(),
            "--fenceline.kafka.unguarded=audit",
            "--spring.kafka.producer.properties.fenceline.plain.topics=" + boot.id() + "-older",
            broker.setting()));
  }

  @AfterAll
  static void stop() throws IOException {
    site.close();
    broker.close();
  }

  @ParameterizedTest
  @EnumSource
  void aJobsTicketsGoToItsRowAndItsSendAndARevokedJobIsDropped(Boot boot) throws Exception {
    for (String topic : List.of(boot.id(), boot.id() + "-batch")) {
      Patient before = site.patient();
      Patient revoked = site.patient();
      Patient after = site.patient();
      site.revoke(revoked);
      queue(topic, before);
      queue(topic, revoked);
      broker.send(topic, "bare-" + before.id(), "no ticket", null);
      queue(topic, after);
      awaitStored(after);

      assertThat(site.noteCarries(before.id(), before.ticket())).isTrue();
      assertThat(site.noteCarries(after.id(), after.ticket())).isTrue();
      assertThat(site.rows("note", revoked.id()) + site.rows("note", "bare-")).isZero();
      assertThat(site.app(boot).child.output())
          .containsPattern(topic + "-0@\\d+ revoked: ")
          .contains("cannot run " + topic + "-0@");
      if (topic.equals(boot.id())) {
        assertThat(stored("changes"))
            .containsEntry(after.id(), after.ticket().toString())
            .doesNotContainKey(revoked.id());
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRevokeDuringABatchCostsNoOtherJob(Boot boot) throws Exception {
    Patient first = site.patient();
    Patient revoked = site.patient();
    Patient last = site.patient();
    try (Connection locker = DriverManager.getConnection(site.postgres.url());
        Statement statement = locker.createStatement()) {
      locker.setAutoCommit(false);
      statement.execute("LOCK TABLE note");
      List.of(revoked, first, last).forEach(patient -> queue(boot.id() + "-batch", patient));
      Wait.until(
          "the batch to wait",
          PATIENCE,
          () -> site.postgres.number("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);
      site.revoke(revoked);
    }
    awaitStored(first);
    awaitStored(last);
    assertThat(site.rows("note", revoked.id())).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aSendCarriesWhatWasReadAndNeedsATopicThatHoldsItsDeadline(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithNote();
    Ticket viewer = site.reader(patient, "viewer");
    assertThat(app.post("/send?to=changes&id=" + patient.id(), viewer).statusCode()).isEqualTo(200);
    assertThat(Tickets.parse(stored("changes").get(patient.id())))
        .containsExactlyInAnyOrder(patient.ticket(), viewer);

    assertThat(app.post("/send?to=lax&id=" + patient.id(), viewer).statusCode()).isEqualTo(500);
    assertThat(stored("lax")).isEmpty();
    assertThat(app.post("/send?to=changes&id=nobody").statusCode()).isEqualTo(500);
    app.child.awaitOutput("a record for the topic 'changes' has no ticket");
    assertThat(app.post("/send?to=audit&id=" + boot).statusCode()).isEqualTo(200);
    Wait.until("the plain record", PATIENCE, () -> stored("audit").containsKey(boot.name()));
  }

  @ParameterizedTest
  @EnumSource
  void aReadersTicketDoesNotReachARowByWayOfAJob(Boot boot) throws Exception {
    for (String way : List.of("send", "announce")) {
      Patient patient = site.patientWithNote();
      String path = "/%s?to=%s-seen&id=%s".formatted(way, boot.id(), patient.id());
      assertThat(site.app(boot).post(path, site.reader(patient, "viewer")).statusCode())
          .isEqualTo(200);
      String seen = "SELECT count(*) FROM note WHERE body = 'seen' AND id = '" + patient.id() + "'";
      Wait.until("the job to run", PATIENCE, () -> site.postgres.number(seen) == 1);
      assertThat(site.noteCarries(patient.id(), patient.ticket())).as(way).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRevokedSendReachesNeitherTheBrokerNorTheLog(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithNote();
    var answer = app.send("POST", "/send-late?id=" + patient.id(), site.reader(patient, "viewer"));
    app.child.awaitOutput("holding " + patient.id());
    site.revoke(patient);
    assertThat(answer.join().statusCode()).isEqualTo(403);
    assertThat(stored("changes")).doesNotContainKey("late");
    assertThat(app.printed("withheld a line of " + LoggingProducerListener.class.getName()))
        .isPositive();
    assertThat(app.printed("of-" + patient.id())).isZero();

    assertThat(app.post("/send-stated?ticket=" + patient.ticket()).statusCode()).isEqualTo(403);
    assertThat(app.child.output())
        .contains("when sending a message")
        .doesNotContain("stated-key", "stated-value");
  }

  @ParameterizedTest
  @EnumSource
  void aMeterCountsTheTopicsThatAreNotEncrypted(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = boot.id() + "-older";
    broker.createGuarded(topic);
    broker.sendOlder(topic);
    assertThat(app.metric("fenceline.kafka.unprotected.topics")).isZero();
    assertThat(app.post("/announce?id=key&to=" + topic, site.patient().ticket()).statusCode())
        .isEqualTo(200);
    assertThat(app.metric("fenceline.kafka.unprotected.topics")).isOne();
  }

  /** The application under Boot 4 is also stopped in good order while it is paused. */
  @Test
  void anOutageLosesNoValidJobAndRunsNoRevokedOne() throws Exception {
    List<Patient> valid = new ArrayList<>();
    for (Boot boot : Boot.values()) {
      valid.add(site.patient());
      queue(boot.id() + "-slow", valid.get(valid.size() - 1));
      site.app(boot).child.awaitOutput("began " + valid.get(valid.size() - 1).id());
    }
    Instant end = Instant.now().plus(OUTAGE);
    Patient revoked = site.patient();
    Stream.of(Boot.values()).forEach(boot -> site.app(boot).host.cutOff());
    site.revoke(revoked);
    for (Boot boot : Boot.values()) {
      for (String topic : List.of(boot.id(), boot.id() + "-batch")) {
        queue(topic, revoked);
        for (int i = 0; i < 3; i++) {
          valid.add(site.patient());
          queue(topic, valid.get(valid.size() - 1));
        }
        site.app(boot).child.awaitOutput("paused at " + topic + "-0@");
      }
      site.app(boot).child.awaitOutput("swallowed ");
    }
    Thread.sleep(Math.max(0, Duration.between(Instant.now(), end).toMillis()));
    for (Patient patient : valid) {
      assertThat(site.rows("note", patient.id())).isZero();
    }
    App stopped = site.app(Boot.BOOT4);
    stopped.stop();
    Stream.of(Boot.values()).forEach(boot -> site.app(boot).host.heal());
    stopped.start("--hurry=true");
    stopped.awaitStart();

    for (Patient patient : valid) {
      awaitStored(patient);
    }
    assertThat(site.rows("note", revoked.id())).isZero();
    assertThat(site.app(Boot.BOOT3).child.output()).doesNotContain("poll timeout has expired");
  }

  @ParameterizedTest
  @EnumSource
  void theDefaultErrorHandlerLetsNoOffsetPassAJobWithNoTicket(Boot boot) throws Exception {
    for (String topic : List.of(boot.id(), boot.id() + "-batch")) {
      String group = (topic.equals(boot.id()) ? "importer-" : "batch-") + boot.id();
      Patient after = site.patient();
      broker.send(topic, after.id(), "forgotten", null);
      queue(topic, after);
      awaitStored(after);
      var job =
          broker.readRaw(topic).stream().filter(each -> "forgotten".equals(each.value())).toList();
      String end = " " + (job.get(0).offset() + 2) + " ";
      Wait.until(
          "the commit of the job behind it",
          PATIENCE,
          () -> {
            boolean isCommitted = broker.metadata(group, topic).contains(end);
            assertThat(broker.committed(group, topic, 0))
                .as("the offset at a job with no ticket")
                .isLessThanOrEqualTo(job.get(0).offset());
            return isCommitted;
          });
    }
  }

  private static void queue(String topic, Patient patient) {
    broker.send(topic, patient.id(), "imported", patient.ticket().toString());
  }

  private static void awaitStored(Patient patient) throws Exception {
    Wait.until("the note of " + patient.id(), PATIENCE, () -> site.rows("note", patient.id()) == 1);
  }

  /** The tickets of each key in the topic. */
  private static Map<String, String> stored(String topic) {
    Map<String, String> tickets = new HashMap<>();
    broker
        .read(topic)
        .forEach(record -> tickets.put(record.key(), Broker.header(record, Tickets.HEADER)));
    return tickets;
  }
}
