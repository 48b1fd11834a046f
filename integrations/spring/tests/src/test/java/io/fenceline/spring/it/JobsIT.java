package io.fenceline.spring.it;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Wait;
import io.fenceline.jdbc.GuardedDataSource;
import io.fenceline.jdbc.GuardedTable;
import io.fenceline.kafka.GuardedConsumer;
import io.fenceline.spring.it.Site.Patient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * What becomes of valid jobs beside revokes, outages and failures, and which tickets they leave.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class JobsIT {
  private static Site site;
  private static Broker broker;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    broker = new Broker(directory);
    site.startClinics(boot ->
        List.of(
            "--topic=" + boot.id(),
            "--fenceline.kafka.unguarded=" + topic(boot, "open"),
            "--spring.kafka.consumer.properties.max.poll.interval.ms=300000",
            "--spring.kafka.consumer.heartbeat-interval=200ms",
            broker.setting()));
    for (Boot boot : Boot.values()) {
      broker.createGuarded(topic(boot, "edits-out"));
      broker.create(topic(boot, "edits"));
      listen(boot, topic(boot, "edits"));
    }
  }

  @AfterAll
  static void stop() throws IOException {
    site.close();
    broker.close();
  }

  @ParameterizedTest
  @EnumSource
  void aDeletionMarkerIsNotOvertakenByTheNextValue(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = topic(boot, "pairs");
    broker.createGuarded(topic);
    assertThat(app.post("/replace?keys=50&to=" + topic, site.patient().ticket()).statusCode())
        .isEqualTo(200);
    var records = broker.read(topic);
    assertThat(records).hasSize(100);
    for (int i = 0; i < records.size(); i += 2) {
      assertThat(records.get(i).value()).as("the first record of its key").isNull();
      assertThat(records.get(i).headers().lastHeader(Tickets.HEADER)).isNull();
      assertThat(records.get(i + 1).value()).isEqualTo("new");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDeletionMarkerSurvivesAPauseOfTheBroker(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = topic(boot, "markers");
    broker.createGuarded(topic);
    app.post("/delete?key=first&to=" + topic);
    app.child.await("the first marker", () -> !broker.read(topic).isEmpty());
    broker.signal("STOP");
    var answer = app.send("POST", "/delete?key=paused&to=" + topic);
    try {
      app.awaitSaid("deleting paused");
      Thread.sleep(2_000);
    } finally {
      broker.signal("CONT");
    }
    assertThat(answer.join().statusCode()).isEqualTo(200);
    assertThat(broker.read(topic)).extracting(ConsumerRecord::key).contains("paused");
  }

  @ParameterizedTest
  @EnumSource
  void aBatchThatCatchesAnothersRefusalRunsAgain(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "catches");
    Patient revoked = site.patient();
    Patient valid = site.patient();
    queue(topic, revoked, "hold");
    queue(topic, valid, "valid");
    listen(boot, topic);
    app.awaitSaid("holding " + revoked.id());
    site.revoke(revoked);
    awaitCommitted(boot, topic, 2);
    assertThat(site.chartCarries(valid.id(), valid.ticket())).as("the valid job's row").isTrue();
    assertThat(site.rows("chart", revoked.id())).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aJobThatCatchesARefusedSendRunsAgain(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "sends");
    broker.createGuarded(topic + "-out");
    Patient patient = site.patient();
    queue(topic, patient, "");
    listen(boot, topic);
    app.child.await("a send", () -> !broker.read(topic + "-out").isEmpty());
    app.host.cutOff();
    try {
      app.awaitSaid("logged " + patient.id());
    } finally {
      heal(app);
    }
    awaitCommitted(boot, topic, 1);
    assertThat(broker.read(topic + "-out")).extracting(ConsumerRecord::value).endsWith("last");
  }

  @ParameterizedTest
  @EnumSource
  void aSkippedJobCommitsNoUnfinishedOne(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "manual");
    Patient first = site.patient();
    Patient last = site.patient();
    Patient revoked = revokedPatient();
    for (Patient patient : List.of(first, revoked, last, revoked)) {
      queue(topic, patient, topic);
    }
    listen(boot, topic);
    app.awaitSaid("took " + last.id());
    try {
      assertThat(broker.committed(topic, 0)).as("the offset with no job done").isZero();
    } finally {
      site.open(topic);
    }
    awaitCommitted(boot, topic, 4);
  }

  @ParameterizedTest
  @EnumSource
  void aJobsTaskThatLosesTheLeaseRunsAgain(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "tasks");
    Patient first = site.patient();
    queue(topic, first, "");
    listen(boot, topic);
    app.awaitSaid("holding " + first.id());
    app.host.cutOff();
    try {
      app.child.await("the lease to end", () -> app.metric("fenceline.lease.remaining") == 0);
    } finally {
      heal(app);
    }
    Patient next = site.patient();
    broker.send(topic, first.id(), "later", next.ticket().toString());
    awaitCommitted(boot, topic, 2);
    assertThat(site.chartCarries(first.id(), first.ticket(), next.ticket()))
        .as("both jobs' tickets")
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aPausedListenerGivesUpThePartitionThatItLost(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = topic(boot, "moves");
    broker.createWithPartitions(topic, 2);
    String ticket = site.patient().ticket().toString();
    for (int i = 0; i < 6; i++) {
      broker.send(topic, i % 2, "key", "old", ticket);
    }
    listen(boot, topic);
    app.awaitSaid("holding " + topic);
    app.host.cutOff();
    var text = new StringDeserializer();
    try (var other = new KafkaConsumer<>(broker.settingsOfGroup(topic), text, text)) {
      try {
        app.child.awaitOutput("paused at " + topic);
        other.subscribe(List.of(topic));
        app.child.await(
            "a partition to move",
            () -> {
              other.poll(Duration.ofMillis(50));
              return !other.assignment().isEmpty();
            });
      } finally {
        heal(app);
      }
      int moved = other.assignment().iterator().next().partition();
      int kept = 1 - moved;
      broker.send(topic, kept, "key", "end", ticket);
      app.child.await("the kept partition", () -> broker.committed(topic, kept) == 4);

      assertThat(app.printed("[ran " + topic + " " + moved))
          .as("jobs of the lost partition")
          .isZero();
      assertThat(broker.committed(topic, moved)).isZero();
      assertThat(app.said("ran " + topic + " " + kept + " old")).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPollThatFailsInAPauseStopsNoListener(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "shaky");
    queue(topic, site.patient(), "valid");
    listen(boot, topic);
    app.awaitSaid("holding " + topic);
    app.host.cutOff();
    try {
      app.awaitSaid("a poll fails");
    } finally {
      heal(app);
    }
    assertThat(app.printed("the listener stops")).as("stopped listeners").isZero();
    awaitCommitted(boot, topic, 1);
    assertThat(app.said("ran " + topic + " 0 valid")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aFullGuardMakesAJobWait(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "full");
    Patient patient = site.patient();
    queue(topic, patient, "");
    app.post("/fill?ticket=" + site.patient().ticket());
    try {
      listen(boot, topic);
      app.child.await(
          "the job's turn",
          () -> app.printed("paused at " + topic) + broker.committed(topic, 0) > 0);
    } finally {
      app.post("/free");
    }
    awaitCommitted(boot, topic, 1);
    assertThat(app.said("ran " + patient.id())).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aBatchThatCanNeverFitInTheGuardIsSplit(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "huge");
    for (int job = 0; job < 10; job++) {
      broker.send(topic, topic, "", String.join(",", site.grants(topic + job, 1_700)));
    }
    listen(boot, topic);
    awaitCommitted(boot, topic, 10);
    assertThat(app.said("ran " + topic)).isEqualTo(10);
  }

  @ParameterizedTest
  @EnumSource
  void aJobThatMeetsRevokedEntitiesInTheCacheStillRuns(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient source = site.patient();
    Ticket job = site.reader(source, "importer");
    site.postgres.execute(
        "INSERT INTO profile SELECT '%s-' || n, '', '{%s}' FROM generate_series(0, 29) n"
            .formatted(source.id(), source.ticket()));
    edit(boot, source.id(), "cards", job);
    assertThat(app.said("found 30 of " + source.id())).isOne();
    site.revoke(source);
    edit(boot, source.id(), "cards", job);
    assertThat(app.said("found 0 of " + source.id())).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aRecordWithNoTicketCostsARetriedBatchNoOtherJob(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "flaky");
    Patient before = site.patient();
    Patient after = site.patient();
    queue(topic, before, "flaky");
    broker.send(topic, "bare", "", null);
    queue(topic, after, "");
    listen(boot, topic);
    awaitCommitted(boot, topic, 3);
    assertThat(app.said("ran " + before.id())).isOne();
    assertThat(app.said("ran " + after.id())).as("runs of the job behind it").isOne();
  }

  @ParameterizedTest
  @EnumSource
  void anIndexNamesTheJobThatTheListenerMeant(Boot boot) throws Exception {
    Patient revoked = revokedPatient();
    Patient good = site.patient();
    Patient bad = site.patient();
    String named = newTopic(boot, "named");
    broker.createGuarded(named + "-dlt");
    queue(named, revoked, "");
    queue(named, good, "");
    queue(named, bad, "bad");
    listen(boot, named);
    awaitCommitted(boot, named, 3);
    assertThat(broker.read(named + "-dlt"))
        .extracting(ConsumerRecord::key)
        .containsExactly(bad.id());
  }

  @ParameterizedTest
  @EnumSource
  void aNackNamesTheJobThatTheListenerMeant(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient good = site.patient();
    Patient flaky = site.patient();
    String topic = newTopic(boot, "nacks");
    queue(topic, revokedPatient(), "");
    queue(topic, good, "");
    queue(topic, flaky, "flaky");
    listen(boot, topic);
    awaitCommitted(boot, topic, 3);
    assertThat(app.said("ran " + good.id())).as("runs of the job before it").isOne();
    assertThat(app.said("ran " + flaky.id())).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aDeadLetterQuotesNoOtherPatient(Boot boot) throws Exception {
    String topic = newTopic(boot, "quoted");
    broker.createGuarded(topic + "-dlt");
    queue(topic, site.patient(), "plain");
    queue(topic, site.patient(), "secret");
    listen(boot, topic);
    awaitCommitted(boot, topic, 2);
    var letter = broker.read(topic + "-dlt").get(0);
    assertThat(letter.value()).isEqualTo("plain");
    assertThat(letter.headers())
        .noneMatch(header -> Broker.header(letter, header.key()).contains("secret"));
  }

  @ParameterizedTest
  @EnumSource
  void aBatchsRecovererThatCopiesNoTicketsBlocksNothing(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "careless");
    broker.createGuarded(topic + "-dlt");
    Patient next = site.patient();
    queue(topic, site.patient(), "bad");
    queue(topic, next, "");
    listen(boot, topic);
    app.awaitSaid("ran " + next.id());
    app.child.await("the letter", () -> !broker.read(topic + "-dlt").isEmpty());
    assertThat(broker.read(topic + "-dlt")).extracting(ConsumerRecord::value).containsOnlyNulls();
  }

  @ParameterizedTest
  @EnumSource
  void aCompressedSendIsStoredOnce(Boot boot) throws Exception {
    Patient patient = site.patient();
    edit(boot, patient.id(), "zstd", patient.ticket());
    assertThat(sent(boot, patient)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void aRecordWithCopiedHeadersGainsWhatWasRead(Boot boot) throws Exception {
    Patient patient = site.patientWithChart();
    Ticket job = site.reader(patient, "importer");
    edit(boot, patient.id(), "forward", job);
    assertThat(Tickets.parse(Broker.header(sent(boot, patient).get(0), Tickets.HEADER)))
        .containsExactlyInAnyOrder(job, patient.ticket());
  }

  @ParameterizedTest
  @EnumSource
  void aSecondSaveKeepsTheJobsTicket(Boot boot) throws Exception {
    assertRowGetsBothTickets(boot, "twice", "");
  }

  @ParameterizedTest
  @EnumSource
  void aRowThatIsDerivedFromAnUnflushedInputGetsTheJobsTicket(Boot boot) throws Exception {
    assertRowGetsBothTickets(boot, "changed", "-summary");
    assertRowGetsBothTickets(boot, "added", "-summary");
  }

  @ParameterizedTest
  @EnumSource
  void aReadInAParallelStreamKeepsItsTickets(Boot boot) throws Exception {
    assertRowGetsBothTickets(boot, "parallel", "-view");
  }

  @ParameterizedTest
  @EnumSource
  void aCacheHitPassesOnOnlyWhatWasReadForIt(Boot boot) throws Exception {
    Patient ann = site.patientWithChart();
    Patient bob = site.patientWithChart();
    edit(boot, ann.id(), "code", ann.ticket());
    edit(boot, bob.id(), "code", bob.ticket());
    assertThat(site.chartCarries(bob.id() + "-view", bob.ticket()))
        .as("after a code's look-up")
        .isTrue();

    Patient cy = site.patientWithChart();
    String topic = newTopic(boot, "admissions");
    queue(topic, ann, "");
    queue(topic, cy, "");
    listen(boot, topic);
    awaitCommitted(boot, topic, 2);
    Ticket job = site.reader(cy, "importer");
    edit(boot, cy.id(), "cached", job);
    assertThat(site.chartCarries(cy.id() + "-view", job, cy.ticket()))
        .as("after a batch's fill")
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aRefusedAttemptsAcknowledgementDoesNotCount(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "early");
    Patient patient = site.patient();
    queue(topic, patient, "");
    listen(boot, topic);
    app.awaitSaid("holding " + patient.id());
    app.host.cutOff();
    try {
      app.child.awaitOutput("paused at " + topic);
      assertThat(broker.committed(topic, 0)).as("the offset during the pause").isZero();
    } finally {
      heal(app);
    }
    awaitCommitted(boot, topic, 1);
  }

  @ParameterizedTest
  @EnumSource
  void aDeadLetterQuotesNoRowOfAnotherGrant(Boot boot) throws Exception {
    String topic = newTopic(boot, "parses");
    broker.createGuarded(topic + "-dlt");
    Patient patient = site.patientWithChart();
    broker.send(topic, patient.id(), "job", site.reader(patient, "importer").toString());
    listen(boot, topic);
    awaitCommitted(boot, topic, 1);
    var letter = broker.read(topic + "-dlt").get(0);
    assertThat(letter.value()).isEqualTo("job");
    assertThat(letter.headers())
        .noneMatch(header -> Broker.header(letter, header.key()).contains("of-" + patient.id()));
  }

  @ParameterizedTest
  @EnumSource
  void aRevokedJobThatCannotBeParkedIsSkipped(Boot boot) throws Exception {
    assertJobBehindRuns(boot, "parks", revokedPatient().ticket().toString());
  }

  @ParameterizedTest
  @EnumSource
  void aRecordWithNoTicketThatCannotBeParkedBlocksNothing(Boot boot) throws Exception {
    assertJobBehindRuns(boot, "bare", null);
    assertThat(site.app(boot).printed(topic(boot, "bare") + "-0@0 is passed over")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void anAsyncMethodThatAListenerCallsOutlivesAnOutage(Boot boot) throws Exception {
    App app = site.app(boot);
    for (String way : List.of("async", "async-send", "submit", "future")) {
      Patient patient = site.patient();
      edit(boot, patient.id(), way, patient.ticket());
      app.awaitSaid("holding " + patient.id());
      app.host.cutOff();
      try {
        app.child.await("the lease to end", () -> app.metric("fenceline.lease.remaining") == 0);
      } finally {
        heal(app);
      }
      edit(boot, patient.id(), "last-async", patient.ticket());
      app.awaitSaid("last " + patient.id());
      app.awaitSaid("finished " + patient.id());
      assertThat(app.said("finished " + patient.id())).as("ends of the job's " + way).isOne();
      assertThat(site.chartCarries(patient.id(), patient.ticket())).as(way).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void anothersRevokeThatStopsATaskLosesNoValidJob(Boot boot) throws Exception {
    String topic = newTopic(boot, "handed");
    Patient ann = site.patient();
    Patient bob = site.patient();
    queue(topic, ann, "hold");
    queue(topic, bob, "");
    listen(boot, topic);
    assertJobOutlivesRevoke(boot, topic, ann, bob);

    Patient source = site.patientWithChart();
    broker.send(topic, source.id(), "hold", site.reader(source, "importer").toString());
    assertJobOutlivesRevoke(boot, topic, source, source);
  }

  private static void assertJobOutlivesRevoke(Boot boot, String topic, Patient job, Patient revoked)
      throws Exception {
    site.app(boot).awaitSaid("at " + job.id());
    queue(topic, site.patient(), "later");
    broker.flush();
    site.revoke(revoked);
    awaitCommitted(boot, topic, broker.read(topic).size());
    assertThat(site.rows("chart", job.id() + "-done")).as("rows of the valid job").isOne();
  }

  @ParameterizedTest
  @EnumSource
  void anAttemptThatFollowsARefusedOneGetsUnusedValues(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "buffers");
    Patient valid = site.patient();
    Patient revoked = site.patient();
    queue(topic, valid, "first");
    queue(topic, revoked, "second");
    listen(boot, topic);
    app.awaitSaid("holding " + valid.id());
    site.revoke(revoked);
    awaitCommitted(boot, topic, 2);
    assertThat(app.said(valid.id() + " ran with [first]")).as("after a revoke").isOne();

    Patient paused = site.patient();
    queue(topic, paused, "third");
    app.awaitSaid("holding " + paused.id());
    app.host.cutOff();
    try {
      app.child.awaitOutput("paused at " + topic);
    } finally {
      heal(app);
    }
    awaitCommitted(boot, topic, 3);
    assertThat(app.said(paused.id() + " ran with [third]")).as("after an outage").isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aPutThatFollowsAnUnfilledMissPassesOnItsJobsTicket(Boot boot) throws Exception {
    Patient patient = site.patient();
    Ticket other = site.reader(patient, "importer");
    edit(boot, patient.id(), "find-or-create", patient.ticket());
    edit(boot, patient.id(), "found", other);
    assertThat(site.chartCarries(patient.id() + "-view", patient.ticket(), other)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aJobThatRunsAgainTakesItsOwnRowForNoSecondSource(Boot boot) throws Exception {
    Patient patient = site.patientWithChart();
    Ticket job = site.reader(patient, "importer");
    edit(boot, patient.id(), "store-and-send", job);
    edit(boot, patient.id(), "store-and-send", job);
    assertThat(sent(boot, patient))
        .extracting(record -> Set.copyOf(Tickets.parse(Broker.header(record, Tickets.HEADER))))
        .containsExactly(Set.of(job, patient.ticket()), Set.of(job, patient.ticket()));
  }

  @ParameterizedTest
  @EnumSource
  void aJobWhosePartCatchesAnothersRefusalRunsAgain(Boot boot) throws Exception {
    Patient source = site.patientWithChart();
    String topic = topic(boot, "edits");
    broker.send(topic, source.id(), "part", site.reader(source, "importer").toString());
    site.app(boot).awaitSaid("at " + source.id());
    site.revoke(source);
    awaitCommitted(boot, topic, broker.read(topic).size());
    assertThat(site.rows("chart", source.id() + "-done")).as("rows of the valid job").isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aDeletionMarkersLetterQuotesNoRow(Boot boot) throws Exception {
    String topic = newTopic(boot, "deletes");
    broker.createGuarded(topic + "-dlt");
    Patient patient = site.patientWithChart();
    broker.send(topic, patient.id(), null, null);
    listen(boot, topic);
    awaitCommitted(boot, topic, 1);
    var letter = broker.read(topic + "-dlt").get(0);
    assertThat(letter.key()).isEqualTo(patient.id());
    assertThat(letter.headers())
        .noneMatch(header -> Broker.header(letter, header.key()).contains("of-" + patient.id()));
  }

  @Test
  @KnownBug(name = "moved-partition-loses-refused-task", failsWith = "the job's offset")
  void aJobWhoseTaskIsRefusedAfterItsPartitionHasLeftIsNotCommitted() throws Exception {
    App app = site.app(Boot.BOOT4);
    String topic = newTopic(Boot.BOOT4, "leaves");
    Patient source = site.patientWithChart();
    broker.send(topic, source.id(), "", site.reader(source, "importer").toString());
    listen(Boot.BOOT4, topic);
    app.awaitSaid("at " + source.id());
    app.post("/stop?to=" + topic);
    site.revoke(source);
    app.awaitSaid("ended " + source.id());
    assertThat(site.rows("chart", source.id() + "-done")).isZero();
    assertThat(broker.committed(topic, 0)).as("the job's offset").isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aRecovererIsToldNothingOfAnotherGrantsRow(Boot boot) throws Exception {
    for (String name : List.of("explains", "explains-batch")) {
      String topic = newTopic(boot, name);
      broker.createGuarded(topic + "-dlt");
      Patient patient = site.patientWithChart();
      broker.send(topic, patient.id(), "job", site.reader(patient, "importer").toString());
      listen(boot, topic);
      awaitCommitted(boot, topic, 1);
      assertThat(broker.read(topic + "-dlt").get(0).value())
          .as(name)
          .startsWith("job: java.lang.NumberFormatException")
          .doesNotContain("of-" + patient.id());
    }
  }

  @Test
  @KnownBug(name = "own-error-handler-quotes-another-grant", failsWith = "the handler's letter")
  void anErrorHandlerOfTheApplicationsOwnIsToldNothingOfAnotherGrantsRow() throws Exception {
    String topic = newTopic(Boot.BOOT4, "hand-made");
    broker.createGuarded(topic + "-dlt");
    Patient patient = site.patientWithChart();
    broker.send(topic, patient.id(), "job", site.reader(patient, "importer").toString());
    listen(Boot.BOOT4, topic);
    awaitCommitted(Boot.BOOT4, topic, 1);
    assertThat(broker.read(topic + "-dlt").get(0).value())
        .as("the handler's letter")
        .doesNotContain("of-" + patient.id());
  }

  @ParameterizedTest
  @EnumSource
  void aFailedCommitOfOffsetsIsNotTheJobsFailure(Boot boot) throws Exception {
    String topic = newTopic(boot, "evicted");
    broker.createGuarded(topic + "-dlt");
    queue(topic, site.patient(), "");
    listen(boot, topic);
    site.app(boot).awaitSaid("at " + topic);
    site.app(boot).child.await("the group to drop it", () -> broker.members(topic) == 0);
    site.open(topic);
    awaitCommitted(boot, topic, 1);
    assertThat(broker.read(topic + "-dlt")).as("letters of a job that succeeded").isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aJobOfAnUnguardedTopicKeepsItsDataInARetryTopic(Boot boot) throws Exception {
    String topic = newTopic(boot, "open");
    broker.createGuarded(topic + "-dlt");
    broker.send(topic, "price", "bad", null);
    listen(boot, topic);
    awaitCommitted(boot, topic, 1);
    assertThat(broker.read(topic + "-dlt"))
        .extracting(ConsumerRecord::value)
        .containsExactly("bad");
    listen(boot, topic + "-dlt");
    site.app(boot).awaitSaid("ran price");
  }

  @ParameterizedTest
  @EnumSource
  void aRecordWithDataOnlyInItsHeadersIsAJob(Boot boot) throws Exception {
    Patient patient = site.patientWithChart();
    edit(boot, patient.id(), "headers", patient.ticket());
    assertThat(sent(boot, patient))
        .extracting(record -> Broker.header(record, Tickets.HEADER))
        .as("the tickets of the event, and of a traced deletion")
        .containsExactly(patient.ticket().toString(), "");
  }

  @ParameterizedTest
  @EnumSource
  void aCachedResultThatMayHoldAnArgumentsDataIsNoKnownSource(Boot boot) throws Exception {
    Patient patient = site.patientWithChart();
    edit(boot, patient.id(), "render", patient.ticket());
    assertThat(site.chartCarries(patient.id() + "-view", patient.ticket())).isTrue();
    edit(boot, patient.id(), "rendered", site.reader(patient, "importer"));
    assertThat(site.rows("chart", patient.id() + "-copy"))
        .as("copies without the source's ticket")
        .isZero();
    assertThat(site.app(boot).said("hit of-" + patient.id())).isPositive();
  }

  private static void assertJobBehindRuns(Boot boot, String name, String tickets) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, name);
    Patient behind = site.patient();
    broker.send(topic, topic, "garbled", tickets);
    queue(topic, behind, "1234");
    listen(boot, topic);
    app.child.await(
        "an end", () -> app.said("parking " + topic) > 2 || app.said("ran " + behind.id()) > 0);
    assertThat(app.said("ran " + behind.id())).as("runs of the job behind the parked one").isOne();
  }

  public record Chart(String id, String body) {}

  /** It is last, because its guard's gate then refuses this process's requests. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aPlainConsumerStoresNoReadersTicket() throws Exception {
    broker.createGuarded("seen");
    Patient patient = site.patientWithChart();
    site.app(Boot.BOOT4)
        .post("/announce?to=seen&id=" + patient.id(), site.reader(patient, "viewer"));
    Guard guard = site.cluster.addHost("plain").guard("plain");
    var database = new PGSimpleDataSource();
    database.setUrl(site.databaseUrl());
    var table =
        new GuardedTable<>(guard, new GuardedDataSource(guard, database), "chart", Chart.class);
    var text = new StringDeserializer();
    try (var consumer =
        new GuardedConsumer<>(
            guard,
            broker.settingsOfGroup("seen"),
            text,
            text,
            List.of("seen"),
            (partition, offset, why) -> {})) {
      Wait.until(
          "the job",
          Duration.ofMinutes(1),
          () ->
              consumer.pollBatch(
                      Duration.ofMillis(50),
                      jobs ->
                          table.putAll(
                              Ticketed.mapAll(jobs, job -> new Chart(job.key(), job.value()))))
                  > 0);
    }
    assertThat(site.chartCarries(patient.id(), patient.ticket())).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aRecordThatAHandlerLooksUpIsChecked(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "status");
    Patient patient = site.patient();
    Ticket viewer = site.reader(patient, "viewer");
    queue(topic, patient, "secret");
    broker.flush();
    assertThat(app.get("/receive?from=" + topic, viewer).body()).isEqualTo("secret");
    assertThat(app.get("/receive?from=" + topic).statusCode()).isEqualTo(500);
    site.revoke(patient);
    assertThat(app.get("/receive?from=" + topic, viewer).body()).isEqualTo("gone");
  }

  @ParameterizedTest
  @EnumSource
  void aListenerFeedsOnlyAStreamThatNamesItsReader(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient named = site.patient();
    var served = app.open("/follow?id=" + named.id(), site.reader(named, "viewer"));
    edit(boot, named.id(), "push", named.ticket());
    assertThat(new String(served.body().readAllBytes(), UTF_8)).contains("secret");

    Patient unnamed = site.patient();
    try (var refused = app.open("/follow?id=" + unnamed.id()).body()) {
      edit(boot, unnamed.id(), "push", unnamed.ticket());
      assertThat(app.said("cannot push " + unnamed.id())).isOne();
    }
  }

  private static void assertRowGetsBothTickets(Boot boot, String way, String suffix)
      throws Exception {
    Patient patient = site.patientWithChart();
    Ticket job = site.reader(patient, "importer");
    edit(boot, patient.id(), way, job);
    assertThat(site.chartCarries(patient.id() + suffix, patient.ticket(), job)).as(way).isTrue();
  }

  /** Returns once the job's offset is committed. */
  private static void edit(Boot boot, String id, String way, Ticket ticket) throws Exception {
    String topic = topic(boot, "edits");
    broker.send(topic, id, way, ticket.toString());
    broker.flush();
    awaitCommitted(boot, topic, broker.read(topic).size());
  }

  private static List<ConsumerRecord<String, String>> sent(Boot boot, Patient patient) {
    return broker.read(topic(boot, "edits-out")).stream()
        .filter(each -> each.key().equals(patient.id()))
        .toList();
  }

  private static Patient revokedPatient() {
    Patient patient = site.patient();
    site.revoke(patient);
    return patient;
  }

  private static String topic(Boot boot, String name) {
    return boot.id() + "-" + name;
  }

  private static String newTopic(Boot boot, String name) throws Exception {
    broker.create(topic(boot, name));
    return topic(boot, name);
  }

  private static void queue(String topic, Patient patient, String value) {
    broker.send(topic, patient.id(), value, patient.ticket().toString());
  }

  private static void listen(Boot boot, String topic) {
    broker.flush();
    assertThat(site.app(boot).post("/listen?to=" + topic).statusCode()).isEqualTo(200);
  }

  private static void heal(App app) throws Exception {
    app.host.heal();
    app.awaitHealth("UP");
  }

  private static void awaitCommitted(Boot boot, String topic, long offset) throws Exception {
    site.app(boot)
        .child
        .await("offset " + offset + " of " + topic, () -> broker.committed(topic, 0) >= offset);
  }
}
