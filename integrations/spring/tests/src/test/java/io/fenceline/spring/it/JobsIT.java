package io.fenceline.spring.it;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Wait;
import io.fenceline.jdbc.GuardedDataSource;
import io.fenceline.jdbc.GuardedTable;
import io.fenceline.kafka.GuardedConsumer;
import io.fenceline.spring.it.Site.Patient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * What becomes of valid jobs beside revokes, outages and failures, and which tickets they leave.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class JobsIT extends ClinicWithBroker {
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
  void aTasksAcknowledgementDoesNotTakeTheOffsetBack(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "overtakes");
    Patient patient = site.patient();
    queue(topic, patient, "keep");
    queue(topic, patient, "after-kept");
    listen(boot, topic);
    app.awaitSaid("acknowledged " + patient.id());
    assertThat(app.post("/stop?to=" + topic).statusCode()).isEqualTo(200);
    assertThat(broker.committed(topic, 0)).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void aJobThatIsRevokedInItsTaskIsAcknowledgedAfterThoseBeforeIt(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "abandons");
    Patient ann = site.patient();
    Patient bob = site.patient();
    queue(topic, ann, "task");
    queue(topic, site.patient(), "keep");
    queue(topic, bob, "task");
    queue(topic, revokedPatient(), "task");
    listen(boot, topic);
    app.awaitSaid("at " + ann.id());
    app.awaitSaid("at " + bob.id());
    site.revoke(bob);
    site.revoke(ann);
    awaitCommitted(boot, topic, 1);
    assertThat(broker.committed(topic, 0)).as("the offset before the unfinished job").isOne();
    assertThat(app.post("/acknowledge-kept").statusCode()).isEqualTo(200);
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
  void andOneThatItHasNotYetHeardOfLosing(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "dropped");
    String ticket = site.patient().ticket().toString();
    for (int i = 0; i < 3; i++) {
      broker.send(topic, "key", "old", ticket);
    }
    listen(boot, topic);
    app.awaitSaid("holding " + topic);
    app.host.cutOff();
    try {
      app.child.awaitOutput("paused at " + topic);
      broker.dropMembers(topic, 3);
    } finally {
      heal(app);
    }
    broker.send(topic, "key", "end", ticket);
    app.awaitSaid("ran " + topic + " 0 end");

    assertThat(app.said("ran " + topic + " 0 old")).as("jobs of the lost partition").isZero();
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
  void aRecovererIsGivenTheRecordWithoutWhatItsListenerFilledIn(Boot boot) throws Exception {
    String topic = newTopic(boot, "fills-in");
    Patient patient = site.patientWithChart();
    broker.send(topic, patient.id(), "job", site.reader(patient, "importer").toString());
    listen(boot, topic);
    awaitCommitted(boot, topic, 1);
    assertThat(site.app(boot).said("recovered " + topic + ": job, null")).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void evenIfInterceptorsMadeTheValueThatWasFilledIn(Boot boot) throws Exception {
    String topic = newTopic(boot, "fills-marked");
    Patient patient = site.patientWithChart();
    broker.send(topic, patient.id(), "job", site.reader(patient, "importer").toString());
    listen(boot, topic);
    awaitCommitted(boot, topic, 1);
    assertThat(site.app(boot).child.output()).contains("recovered " + topic + ": job+, null");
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
      queue(topic(boot, "edits"), patient, way);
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

  @ParameterizedTest
  @EnumSource
  void aJobWhoseTaskIsRefusedAfterItsPartitionHasLeftIsNotCommitted(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "leaves");
    Patient source = site.patientWithChart();
    broker.send(topic, source.id(), "", site.reader(source, "importer").toString());
    listen(boot, topic);
    app.awaitSaid("at " + source.id());
    app.post("/stop?to=" + topic);
    site.revoke(source);
    app.awaitSaid("ended " + source.id());
    assertThat(site.rows("chart", source.id() + "-done")).isZero();
    assertThat(broker.committed(topic, 0)).as("the job's offset").isZero();

    listen(boot, topic);
    awaitCommitted(boot, topic, 1);
    assertThat(site.rows("chart", source.id() + "-done")).as("rows of its next run").isOne();
  }

  @ParameterizedTest
  @EnumSource
  void anOffsetWaitsForEachKindOfTaskAndNoLonger(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "waits");
    Patient patient = site.patient();
    listen(boot, topic);
    int offset = 0;
    for (String way : List.of("async", "submit", "chain", "nested", "thread")) {
      String gate = topic + "-" + way;
      broker.send(topic, gate, way, patient.ticket().toString());
      app.awaitSaid("at " + gate);
      // With one record in a poll, the container has committed the first when it runs this.
      broker.send(topic, gate, "none", patient.ticket().toString());
      app.awaitSaid("took " + gate + " none");
      try {
        assertThat(broker.committed(topic, 0)).as("the offset during " + way).isEqualTo(offset);
      } finally {
        site.open(gate);
      }
      offset += 2;
      awaitCommitted(boot, topic, offset);
      assertThat(app.said("took " + gate + " " + way)).as("runs of " + way).isOne();
    }
    broker.send(topic, topic, "never", patient.ticket().toString());
    app.awaitSaid("took " + topic + " never");
    long end = offset + 1L;
    app.child.await(
        "the offset of a job whose task can never run",
        () -> app.post("/collect").statusCode() == 200 && broker.committed(topic, 0) == end);
  }

  @ParameterizedTest
  @EnumSource
  void aQueuedTaskIsLeftToItsPartitionsNextOwner(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "queues");
    String ticket = site.patient().ticket().toString();
    List<String> queued = List.of(topic + "-job", topic + "-marker");
    broker.send(topic, topic + "-first", "job", ticket);
    broker.send(topic, queued.get(0), "job", ticket);
    broker.send(topic, queued.get(1), null, null);
    for (String gate : queued) {
      site.open(gate);
    }
    listen(boot, topic);
    app.awaitSaid("at " + topic + "-first");
    app.awaitSaid("took " + queued.get(1));
    try (var other = nextOwner(topic)) {
      awaitPartition(app, other);
      app.child.awaitOutput("leaving the queued tasks of " + topic + "-0");
      site.open(topic + "-first");
      assertThat(app.post("/after-queue?say=" + topic).statusCode()).isEqualTo(200);
      app.awaitSaid(topic);
      for (String job : queued) {
        assertThat(app.said("ran " + job)).as("the old owner's runs of " + job).isZero();
      }
    }
    awaitCommitted(boot, topic, 3);
    for (String job : queued) {
      assertThat(app.said("ran " + job)).as("the next owner's runs of " + job).isOne();
    }
  }

  @ParameterizedTest
  @EnumSource
  void butNotOneWhosePartitionStaysThroughARebalance(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "stays");
    broker.send(topic, topic + "-first", null, null);
    broker.send(topic, topic + "-job", "job", site.patient().ticket().toString());
    site.open(topic + "-job");
    listen(boot, topic);
    app.awaitSaid("at " + topic + "-first");
    app.awaitSaid("took " + topic + "-job");
    try (var other = nextOwner(topic)) {
      other.subscribe(List.of(newTopic(boot, "beside")));
      awaitPartition(app, other);
      app.child.await("the partition's return", () -> app.said("took " + topic + "-job") > 1);
    } finally {
      site.open(topic + "-first");
    }
    awaitCommitted(boot, topic, 2);
    app.child.await(
        "every queued task to run",
        () -> app.said("ran " + topic + "-job") == app.said("took " + topic + "-job"));
    assertThat(app.child.output().contains("leaving the queued tasks of " + topic + "-0"))
        .as("the tasks given up")
        .isFalse();
  }

  /** An administrator removes a rival, and a twin takes over within one generation of the group. */
  @ParameterizedTest
  @ValueSource(strings = {"rivals", "twins"})
  void aConsumerThatHasNotYetHeardOfTheMoveOverwritesNoRow(String topic) throws Exception {
    App old = site.app(Boot.BOOT3);
    App next = site.app(Boot.BOOT4);
    Patient patient = site.patient();
    broker.create(topic);
    queue(topic, patient, "job");
    listen(Boot.BOOT3, topic);
    old.awaitSaid("at " + topic(Boot.BOOT3, topic));
    String newer =
        "SELECT count(*) FROM chart WHERE body = 'boot4' AND id = '" + patient.id() + "'";
    try {
      if (topic.equals("rivals")) {
        broker.dropMembers(topic);
      }
      site.open(topic(Boot.BOOT4, topic));
      listen(Boot.BOOT4, topic);
      next.child.await("the next owner's row", () -> site.postgres.number(newer) == 1);
    } finally {
      site.open(topic(Boot.BOOT3, topic));
    }
    old.awaitSaid("tried " + patient.id());

    assertThat(site.postgres.number(newer)).as("the next owner's rows").isOne();
    old.child.awaitOutput(
        "going back to "
            + topic
            + "-0@0, whose task was refused: lease expired: the database knows");
  }

  @ParameterizedTest
  @EnumSource
  void anOffsetWaitsForAStageThatIsStillQueued(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "stages");
    String ticket = site.patient().ticket().toString();
    listen(boot, topic);
    int offset = 0;
    for (String way : List.of("fallback", "function")) {
      String gate = topic + "-" + way;
      broker.send(topic, gate, way, ticket);
      broker.send(topic, gate, "none", ticket);
      app.awaitSaid("took " + gate + " none");
      assertThat(broker.committed(topic, 0)).as("the offset before " + way).isEqualTo(offset);
      site.open(gate);
      assertThat(app.post("/run-queued").statusCode()).isEqualTo(200);
      offset += 2;
      awaitCommitted(boot, topic, offset);
      assertThat(app.said("at " + gate)).as("runs of " + way).isOne();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPoolsThreadKeepsNothingOfAnEarlierJob(Boot boot) throws Exception {
    String topic = newTopic(boot, "pooled");
    Patient ann = site.patientWithChart();
    Patient bob = site.patient();
    queue(topic, ann, "save");
    queue(topic, bob, "save");
    listen(boot, topic);
    awaitCommitted(boot, topic, 2);
    assertThat(site.chartCarries(bob.id(), bob.ticket())).as("the later job's row").isTrue();
    assertThat(site.app(boot).get("/work-after-transaction").body()).isEqualTo("none");
  }

  @ParameterizedTest
  @EnumSource
  void whatATaskSavesOrSendsGainsTheTicketsOfWhatItRead(Boot boot) throws Exception {
    String topic = newTopic(boot, "copies");
    broker.createGuarded(topic + "-out");
    Patient patient = site.patientWithChart();
    Ticket job = site.reader(patient, "importer");
    broker.send(topic, patient.id(), "copy", job.toString());
    listen(boot, topic);
    awaitCommitted(boot, topic, 1);
    assertThat(Tickets.parse(Broker.header(broker.read(topic + "-out").get(0), Tickets.HEADER)))
        .containsExactlyInAnyOrder(job, patient.ticket());
    assertThat(site.chartCarries(patient.id() + "-copy", job, patient.ticket())).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aJobMayPassThroughAnyNumberOfTasks(Boot boot) throws Exception {
    String topic = newTopic(boot, "relays");
    listen(boot, topic);
    int jobs = 0;
    for (String way : List.of("relay", "spring-relay")) {
      Patient patient = site.patient();
      queue(topic, patient, way);
      awaitCommitted(boot, topic, ++jobs);
      assertThat(site.chartCarries(patient.id(), patient.ticket())).as(way).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aTaskCannotWriteARowThatItReadOnceThatIsRevoked(Boot boot) throws Exception {
    assertThat(printedAfterRevoke(boot, "prints", "print")).hasContent("gone");
  }

  @ParameterizedTest
  @EnumSource
  void anEffectCannotWriteARowThatItReadOnceThatIsRevoked(Boot boot) throws Exception {
    assertThat(printedAfterRevoke(boot, "effects", "here")).hasContent("gone");
  }

  @ParameterizedTest
  @EnumSource
  void anEffectsTaskCannotWriteARowThatItReadOnceThatIsRevoked(Boot boot) throws Exception {
    assertThat(printedAfterRevoke(boot, "effects-task", "in-task")).hasContent("gone");
  }

  @ParameterizedTest
  @EnumSource
  void anEffectWithNoWorkReadsOnlyWhatItsTicketsCover(Boot boot) throws Exception {
    Patient patient = site.patientWithChart();
    String path = "/read-without-work?id=" + patient.id() + "&ticket=";
    assertThat(site.app(boot).get(path + site.reader(patient, "importer")).body())
        .isEqualTo("refused, refused, refused, refused, read, read");
    assertThat(site.app(boot).get(path + patient.ticket()).body())
        .isEqualTo("read, read, read, read, read, read");
  }

  @ParameterizedTest
  @EnumSource
  void andSoDoesItsTaskThatATimerGivesToSpring(Boot boot) throws Exception {
    Patient patient = site.patientWithChart();
    String path = "/read-later-without-work?id=" + patient.id() + "&ticket=";
    assertThat(site.app(boot).get(path + site.reader(patient, "importer")).body())
        .isEqualTo("refused, refused, read");
    assertThat(site.app(boot).get(path + patient.ticket()).body()).isEqualTo("read, read, read");
  }

  @ParameterizedTest
  @EnumSource
  void andSoDoesATaskThatOutlivesThatOne(Boot boot) throws Exception {
    assertLastTaskReadsOnlyWhatIsNamed(boot, false);
  }

  @Test
  void evenOnAPoolOfTheJdk() throws Exception {
    assertLastTaskReadsOnlyWhatIsNamed(Boot.BOOT4, true);
  }

  private static void assertLastTaskReadsOnlyWhatIsNamed(Boot boot, boolean onJdk)
      throws Exception {
    Patient patient = site.patientWithChart();
    String path = "/read-last-without-work?onJdk=" + onJdk + "&id=" + patient.id() + "&ticket=";
    assertThat(site.app(boot).get(path + patient.ticket()).body()).isEqualTo("read");
    assertThat(site.app(boot).get(path + site.reader(patient, "importer")).body())
        .as("another grant's row")
        .isEqualTo("refused");
  }

  @ParameterizedTest
  @EnumSource
  void aJobRunsAgainIfItsTaskCatchesTheRefusalOfAWrite(Boot boot) throws Exception {
    assertThat(printedAfterRevoke(boot, "logs", "print")).hasContent("gone");
  }

  @ParameterizedTest
  @EnumSource
  void theTaskOfAJobWithNoTicketsIsWaitedForAndRunsAgain(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "removes");
    List<String> gates = new ArrayList<>();
    List<Patient> patients = new ArrayList<>();
    for (String way : List.of("callable", "execute", "future", "hand-off")) {
      Patient patient = site.patientWithChart();
      patients.add(patient);
      gates.add(patient.id() + "-" + way);
      broker.send(topic, patient.id() + " " + way, null, null);
    }
    listen(boot, topic);
    for (int i = 0; i < gates.size() - 1; i++) {
      app.awaitSaid("at " + gates.get(i));
      assertThat(broker.committed(topic, 0)).as("the offset at " + gates.get(i)).isLessThan(i + 1L);
      site.open(gates.get(i));
    }
    String last = gates.get(gates.size() - 1);
    app.awaitSaid("at " + last);
    String named = newTopic(boot, "names");
    broker.send(named, site.patient().ticket().toString(), null, null);
    listen(boot, named);
    app.awaitSaid("at " + named);
    app.host.cutOff();
    try {
      app.child.await("the lease to end", () -> app.metric("fenceline.lease.remaining") == 0);
      site.open(last);
      site.open(named);
      app.child.awaitOutput("paused at " + named + "-0@0");
      app.child.awaitOutput("paused at " + topic + "-0@3");
      assertThat(app.said("at " + last)).as("the runs during the outage").isOne();
    } finally {
      heal(app);
    }
    awaitCommitted(boot, named, 1);
    assertThat(app.said("ran " + named)).as("the runs of the task's own effect").isOne();
    awaitCommitted(boot, topic, gates.size());
    for (Patient patient : patients) {
      assertThat(site.rows("chart", patient.id())).as("rows of " + patient.id()).isZero();
    }
  }

  /** The file to which a job writes a chart that is revoked after the job has read it. */
  private static Path printedAfterRevoke(Boot boot, String name, String way) throws Exception {
    String topic = newTopic(boot, name);
    Patient patient = site.patientWithChart();
    broker.send(topic, patient.id(), way, site.reader(patient, "importer").toString());
    listen(boot, topic);
    site.app(boot).awaitSaid("at " + topic);
    site.revoke(patient);
    site.open(topic);
    awaitCommitted(boot, topic, 1);
    return site.directory.resolve(topic + ".txt");
  }

  @ParameterizedTest
  @EnumSource
  void aJobWhoseTaskCatchesARefusedSendInATransactionRunsAgain(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "announces");
    broker.createGuarded(topic + "-out");
    Patient patient = site.patient();
    queue(topic, patient, "announce");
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
  void aTaskThatIsRefusedDuringTheFetchForALaterOneRunsAgainToo(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "refetches");
    List<Patient> sources = List.of(site.patientWithChart(), site.patientWithChart());
    for (Patient source : sources) {
      broker.send(topic, source.id(), "", site.reader(source, "importer").toString());
    }
    listen(boot, topic);
    for (Patient source : sources) {
      app.awaitSaid("at " + source.id());
    }
    site.revoke(sources.get(1));
    app.awaitSaid("at " + topic);
    site.revoke(sources.get(0));
    app.child.awaitOutput("going back to " + topic + "-0@0");
    site.open(topic);
    for (Patient source : sources) {
      app.child.await("a row of " + source, () -> site.rows("chart", source.id() + "-done") == 1);
    }
    awaitCommitted(boot, topic, 2);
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

  @ParameterizedTest
  @EnumSource
  void anErrorHandlerOfTheApplicationsOwnIsToldNothingOfAnotherGrantsRow(Boot boot)
      throws Exception {
    for (String name : List.of("hand-made", "delegating")) {
      Patient patient = site.patientWithChart();
      assertThat(letterForRowOf(patient, boot, name).value())
          .as("the letter of the handler that is " + name)
          .contains("java.lang.NumberFormatException")
          .doesNotContain("of-" + patient.id());
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDeadLettersOwnHeaderQuotesNoRowOfAnotherGrant(Boot boot) throws Exception {
    Patient patient = site.patientWithChart();
    var letter = letterForRowOf(patient, boot, "annotated");
    assertThat(letter.value()).isEqualTo("job");
    assertThat(Broker.header(letter, "reason"))
        .as("the reason, which only an exception of the listener's own class has")
        .contains("Unreadable", "filled=false final=true")
        .doesNotContain("of-" + patient.id());
    site.app(boot)
        .child
        .awaitOutput("Unreadable.isFilled, which may come from another grant's data");
  }

  /** For a job of another grant, which fails with the text of the patient's chart. */
  private static ConsumerRecord<String, String> letterForRowOf(
      Patient patient, Boot boot, String name) throws Exception {
    String topic = newTopic(boot, name);
    broker.createGuarded(topic + "-dlt");
    broker.send(topic, patient.id(), "job", site.reader(patient, "importer").toString());
    listen(boot, topic);
    awaitCommitted(boot, topic, 1);
    return broker.read(topic + "-dlt").get(0);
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
    String topic = topic(boot, "edits");
    int offset = broker.read(topic).size();
    broker.send(topic, patient.id(), "rendered", site.reader(patient, "importer").toString());
    site.app(boot)
        .child
        .awaitOutput("keeping %s-0@%d to run it later: cannot tell".formatted(topic, offset));
    assertThat(site.rows("chart", patient.id() + "-copy"))
        .as("copies without the source's ticket")
        .isZero();
    assertThat(site.app(boot).said("hit of-" + patient.id())).isPositive();
    site.revokeReader(patient, "importer");
    awaitCommitted(boot, topic, offset + 1L);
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
  void anEncryptedRecordThatAHandlerLooksUpOpensUntilItsReceipt(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = topic(boot, "locked");
    broker.createGuarded(topic);
    Patient patient = site.patientWithChart();
    Ticket viewer = site.reader(patient, "viewer");
    app.post("/announce?to=" + topic + "&id=" + patient.id(), viewer);
    assertThat(broker.readRaw(topic)).hasSize(1).asString().doesNotContain("of-" + patient.id());
    assertThat(app.get("/receive?from=" + topic, viewer).body()).isEqualTo("of-" + patient.id());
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
}
