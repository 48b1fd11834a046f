package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.KeyRingFile;
import io.fenceline.base.Ticket;
import io.fenceline.encryption.KeyRing;
import io.fenceline.spring.it.Site.Patient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No offset passes an unfinished job, and no job runs for a partition that an outage has moved. */
class OffsetsIT extends ClinicWithBroker {
  @ParameterizedTest
  @EnumSource
  void aPausedListenerOfAGroupWithNoOffsetGivesUpALostPartition(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "fresh");
    broker.send(topic, "key", "old", site.patient().ticket().toString());
    listen(boot, topic);
    app.awaitSaid("holding " + topic);
    try (var other = nextOwner(topic)) {
      duringOutage(
          app,
          () -> {
            app.child.awaitOutput("paused at " + topic);
            broker.dropMembers(topic);
            awaitPartition(app, other);
          });
      app.child.await(
          "the listener to join again",
          () -> other.poll(Duration.ofMillis(100)) != null && broker.members(topic) == 2);
      assertThat(app.said("ran " + topic + " 0 old")).as("jobs of the lost partition").isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void andOneWhoseAssignmentNeverShowedTheLoss(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "rejoins");
    String ticket = site.patient().ticket().toString();
    broker.send(topic, "key", "old", ticket);
    listen(boot, topic);
    app.awaitSaid("holding " + topic);
    duringOutage(
        app,
        () -> {
          app.child.awaitOutput("paused at " + topic);
          broker.dropMembers(topic, 1);
        });
    broker.send(topic, "key", "end", ticket);
    app.awaitSaid("ran " + topic + " 0 end");

    assertThat(app.said("ran " + topic + " 0 old")).as("jobs of the lost partition").isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aListenerThatAnOutageDidNotPauseTakesNoJobOfALostPartition(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "idles");
    String ticket = site.patient().ticket().toString();
    broker.send(topic, "key", null, null);
    broker.send(topic, "key", "old", ticket);
    broker.send(topic, "key", "end", ticket);
    listen(boot, topic);
    app.awaitSaid("at " + topic);
    duringOutage(app, () -> broker.dropMembers(topic, 2));
    site.open(topic);
    app.awaitSaid("ran " + topic + " end");

    assertThat(app.said("ran " + topic + " old")).as("jobs of the lost partition").isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aQueuedTaskIsLeftToWhoeverTookItsPartitionInAnOutage(Boot boot) throws Exception {
    String topic = newTopic(boot, "outlasts");
    runQueueAfterOutage(boot, topic, () -> broker.dropMembers(topic, 2));
    assertThat(site.app(boot).said("ran " + topic + "-job")).as("the old owner's runs").isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aQueuedTaskRunsAfterAnOutageThatMovedNothing(Boot boot) throws Exception {
    String topic = newTopic(boot, "stays");
    runQueueAfterOutage(boot, topic, () -> {});
    awaitCommitted(boot, topic, 2);
    assertThat(site.app(boot).said("ran " + topic + "-job")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void andSoDoesOneThatItsListenerIsWaitingFor(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "bounds");
    for (String key : List.of("-first", "-second", "-third")) {
      broker.send(topic, topic + key, null, null);
    }
    site.open(topic + "-second");
    site.open(topic + "-third");
    listen(boot, topic);
    try {
      app.awaitSaid("at " + topic + "-first");
      app.awaitSaid("taking " + topic + "-third");
      duringOutage(app, () -> {});
    } finally {
      site.open(topic + "-first");
    }
    assertThat(app.post("/after-queue?say=" + topic).statusCode()).isEqualTo(200);
    app.awaitSaid(topic);
    assertThat(app.said("ran " + topic + "-second")).as("runs of the awaited task").isOne();
    awaitCommitted(boot, topic, 3);
  }

  @Test
  void aListenerThatHearsNothingFromItsGroupStoresNothingUntilItDoes() throws Exception {
    Map<Patient, App> jobs = new HashMap<>();
    for (Boot boot : Boot.values()) {
      for (String name : List.of("unheard", "unheard-task")) {
        Patient patient = site.patient();
        queue(newTopic(boot, name), patient, "old");
        listen(boot, topic(boot, name));
        jobs.put(patient, site.app(boot));
      }
    }
    for (var job : jobs.entrySet()) {
      job.getValue().awaitSaid("at " + job.getKey().id());
    }
    broker.signal("STOP");
    try {
      // The session's timeout, after which a broker that others can reach has moved the partitions.
      Thread.sleep(6_000);
      for (var job : jobs.entrySet()) {
        site.open(job.getKey().id());
        job.getValue().awaitSaid("tried " + job.getKey().id());
      }
      for (Patient patient : jobs.keySet()) {
        assertThat(site.rows("chart", patient.id())).as("rows of a cut-off owner").isZero();
      }
    } finally {
      broker.signal("CONT");
    }
    for (var job : jobs.entrySet()) {
      job.getValue().child.await("its next run", () -> site.rows("chart", job.getKey().id()) == 1);
    }
  }

  /**
   * Each listener's first job shows that its topic takes such records, so later sends are queued.
   */
  @ParameterizedTest
  @EnumSource
  void aSendHoldsUpOnlyTheCommitsThatMustFollowIt(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient live = site.patient();
    Patient revoked = site.patient();
    String ahead = announce(boot, "ahead", live, "send", "wait send passed");
    String marks = announce(boot, "marks", live, "send", "wait send save");
    String follows = announce(boot, "follows", live, "send", "wait send passed", "save");
    String joins = announce(boot, "joins", revoked, "send", "wait send passed join");
    Patient quoted = site.patientWithChart();
    String quotes =
        announce(
            boot, "quotes", new Patient(quoted.id(), live.ticket()), "quote", "wait quote passed");
    List<String> topics = List.of(ahead, marks, follows, joins, quotes);
    for (String topic : topics) {
      app.awaitSaid("at " + topic + 1);
    }
    broker.signal("STOP");
    try {
      for (String topic : List.of(ahead, follows, joins, quotes)) {
        site.open(topic + 1);
        app.awaitSaid("passed " + topic + 1);
      }
      site.open(marks + 1);
      site.revoke(revoked);
      site.revoke(quoted);
      app.child.awaitOutput(joins + "-0@1 revoked");
      Thread.sleep(500);
      assertThat(site.rows("chart", marks)).as("rows before their own job's send").isZero();
      assertThat(site.rows("chart", follows)).as("rows before their key's earlier send").isZero();
    } finally {
      broker.signal("CONT");
    }
    for (String topic : topics) {
      awaitCommitted(boot, topic, topic.equals(follows) ? 3 : 2);
      assertThat(sentFor(topic).contains(1))
          .as("the send of " + topic)
          .isEqualTo(!topic.equals(joins));
    }
    assertThat(site.rows("chart", marks) + site.rows("chart", follows)).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void aQueuedSendThatFailsForGoodReachesItsOwnJobsErrorHandler(Boot boot) throws Exception {
    broker.createGuarded(topic(boot, "shrinks-dlt"));
    String topic = announce(boot, "shrinks", site.patient(), "large", "wait send", "large", "send");
    site.app(boot).awaitSaid("at " + topic + 1);
    broker.alter(topic + "-out", "max.message.bytes", "20000");
    site.open(topic + 1);
    awaitCommitted(boot, topic, 4);

    assertThat(broker.read(topic + "-dlt")).extracting(ConsumerRecord::value).containsOnly("large");
    assertThat(sentFor(topic)).containsOnly(1, 3).endsWith(3);
  }

  @ParameterizedTest
  @CsvSource({"BOOT3, 400", "BOOT4, 1000000"})
  void holdsAndRevokesAmongQueuedSendsCostNoOtherSend(Boot boot, String largestBatch)
      throws Exception {
    String topic = newTopic(boot, "streams");
    broker.createGuarded(topic + "-out");
    broker.alter(topic + "-out", "max.message.bytes", largestBatch);
    List<Patient> patients = Stream.generate(site::patient).limit(8).toList();
    int jobs = 3_000;
    for (int job = 0; job < jobs; job++) {
      queue(topic, patients.get(job % patients.size()), "send rest");
    }
    listen(boot, topic);
    site.app(boot).child.await("the first sends", () -> broker.end(topic + "-out") > 16);
    for (int turn = 0; turn < 12; turn++) {
      site.lift(site.hold(patients.get(3 + turn % 3)));
      if (turn < 3) {
        site.revoke(patients.get(turn));
      }
    }
    awaitCommitted(boot, topic, jobs);

    List<Integer> sent = sentFor(topic);
    for (int live = 3; live < patients.size(); live++) {
      var own =
          IntStream.iterate(live, job -> job < jobs, job -> job + patients.size()).boxed().toList();
      assertThat(own.stream().map(sent::lastIndexOf).toList())
          .as("where each send's last copy is")
          .doesNotContain(-1)
          .isSorted();
    }
  }

  /** The stop gives up waiting for the job, whose commit then reaches the new topic. */
  @ParameterizedTest
  @EnumSource
  void aTopicThatIsMadeAgainBeforeAnOrderlyStopLosesNoJob(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "remade");
    Patient patient = site.patient();
    queue(topic, patient, "old");
    listen(boot, topic);
    awaitCommitted(boot, topic, 1);
    queue(topic, patient, "wait");
    app.awaitSaid("at " + topic);
    broker.remake(topic);
    IntStream.range(0, 4).forEach(job -> queue(topic, patient, "new" + job));
    broker.flush();
    assertThat(app.post("/stop?to=" + topic).statusCode()).isEqualTo(200);
    site.open(topic);
    awaitCommitted(boot, topic, 2);

    listen(boot, topic);
    app.awaitSaid("ran " + topic + " new3");
    assertThat(app.said("ran " + topic + " new0")).as("runs of the first new job").isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aHeldJobOutlastsItsTopicsRetention(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "rescues");
    Patient held = site.patient();
    broker.sendEncrypted(
        topic, "save", held.ticket(), KeyRing.following(site.directory.resolve(KeyRingFile.NAME)));
    queue(topic, site.patient(), "passed");
    long hold = site.hold(held);
    listen(boot, topic);
    app.awaitSaid("passed " + topic + 1);
    app.child.await("the job's copy", () -> broker.hasSpareCopyFrom(topic));
    broker.removeBefore(topic, 2);
    site.lift(hold);
    awaitCommitted(boot, topic, 2);

    assertThat(site.chartCarries(topic + 0, held.ticket())).as("the held job's row").isTrue();
    assertThat(app.said("passed " + topic + 1)).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void soDoesAnUnguardedTopicsJobThatNeedsAHeldTicket(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "triggers");
    Patient held = site.patient();
    broker.send(topic, held.id(), held.ticket().toString(), null);
    long hold = site.hold(held);
    listen(boot, topic);
    app.child.await("the job's copy", () -> broker.hasSpareCopyFrom(topic));
    broker.removeBefore(topic, 1);
    site.lift(hold);
    awaitCommitted(boot, topic, 1);

    assertThat(app.said("triggered " + held.id())).isOne();
  }

  @Test
  void aQueuedTaskDoesNotOvertakeAHeldOneOfItsKey() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient held = site.patient();
    Patient other = site.patient();
    String topic = announce(Boot.BOOT4, "lines-up", other, "task");
    queue(topic, held, "task");
    queue(topic, new Patient(held.id(), other.ticket()), "task");
    queue(topic, other, "task passed");
    broker.flush();
    app.awaitSaid("passed " + topic + 3);
    long hold = site.hold(held);
    site.open(topic);
    app.awaitSaid("ran " + topic + 3);
    assertThat(app.said("ran " + topic + 2)).as("runs before the lift").isZero();

    site.lift(hold);
    awaitCommitted(Boot.BOOT4, topic, 4);
    assertThat(app.child.output()).containsSubsequence("ran " + topic + 1, "ran " + topic + 2);
  }

  @Test
  void norDoesAQueuedSend() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient held = site.patient();
    Patient other = site.patient();
    String topic = newTopic(Boot.BOOT4, "trails");
    broker.createGuarded(topic + "-out");
    queue(topic, other, "send");
    queue(topic, other, "wait send");
    queue(topic, held, "send");
    queue(topic, new Patient(held.id(), other.ticket()), "send");
    queue(topic, other, "send");
    listen(Boot.BOOT4, topic);
    app.awaitSaid("at " + topic + 1);
    long hold;
    broker.signal("STOP");
    try {
      // The producer must then ask the broker before it sends anything.
      Thread.sleep(300);
      site.open(topic + 1);
      Thread.sleep(300);
      hold = site.hold(held);
    } finally {
      broker.signal("CONT");
    }
    app.child.await("the other key's send", () -> sentFor(topic).contains(4));
    site.lift(hold);
    awaitCommitted(Boot.BOOT4, topic, 5);

    assertThat(sentFor(topic).stream().distinct()).containsSubsequence(2, 3);
  }

  private static String announce(Boot boot, String name, Patient patient, String... jobs)
      throws Exception {
    String topic = newTopic(boot, name);
    broker.createGuarded(topic + "-out");
    for (String job : jobs) {
      queue(topic, patient, job);
    }
    listen(boot, topic);
    return topic;
  }

  /** The offsets of the jobs whose small sends are stored. */
  private static List<Integer> sentFor(String topic) {
    return broker.read(topic + "-out").stream()
        .map(ConsumerRecord::value)
        .filter(value -> !value.startsWith("x"))
        .map(Integer::valueOf)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"dawdles", "dawdles-in-poll"})
  void norDoesOneThatHasLeftItsGroupForTakingTooLong(String listener) throws Exception {
    App app = site.app(Boot.BOOT4);
    String topic = newTopic(Boot.BOOT4, listener);
    Patient patient = site.patient();
    queue(topic, patient, "old");
    listen(Boot.BOOT4, topic);
    try {
      app.awaitSaid("at " + patient.id());
      app.child.await("the consumer to leave", () -> broker.members(topic) == 0);
      broker.commit(topic, 1);
    } finally {
      site.open(patient.id());
    }
    app.child.await("the consumer to join again", () -> broker.members(topic) == 1);
    assertThat(site.rows("chart", patient.id())).as("rows of a former owner").isZero();
  }

  /** A job's task is queued throughout, behind a marker's, which no outage aborts. */
  private static void runQueueAfterOutage(Boot boot, String topic, Step meanwhile)
      throws Exception {
    App app = site.app(boot);
    broker.send(topic, topic + "-first", null, null);
    broker.send(topic, topic + "-job", "job", site.patient().ticket().toString());
    site.open(topic + "-job");
    listen(boot, topic);
    try {
      app.awaitSaid("at " + topic + "-first");
      app.awaitSaid("took " + topic + "-job");
      duringOutage(app, meanwhile);
    } finally {
      site.open(topic + "-first");
    }
    assertThat(app.post("/after-queue?say=" + topic).statusCode()).isEqualTo(200);
    app.awaitSaid(topic);
  }

  @ParameterizedTest
  @EnumSource
  void aRefusedTasksFutureCompletesBehindAWrappingExecutor(Boot boot) throws Exception {
    assertRefusedFutureCompletes(boot, "wraps");
  }

  @ParameterizedTest
  @EnumSource
  void andBehindOneThatKeepsItInAList(Boot boot) throws Exception {
    assertRefusedFutureCompletes(boot, "hides");
  }

  @Test
  void evenIfTheApplicationMadeTheFutureItself() throws Exception {
    assertRefusedFutureCompletes(Boot.BOOT4, "buries");
  }

  @Test
  void orAnExecutorPassesAFuturesTaskOnLater() throws Exception {
    assertRefusedFutureCompletes(Boot.BOOT4, "defers");
  }

  @Test
  void orAnExecutorPassesAStagesTaskOnLater() throws Exception {
    assertRefusedFutureCompletes(Boot.BOOT4, "postpones");
  }

  @Test
  void orAHandlersTask() throws Exception {
    assertRefusedFutureCompletes(Boot.BOOT4, "shelves");
  }

  @Test
  void andAHandlerThatWasOnlyQueuedIsStillCalledOnce() throws Exception {
    Patient patient = assertRefusedFutureCompletes(Boot.BOOT4, "lingers");
    assertThat(site.app(Boot.BOOT4).said("handled " + patient.id())).isOne();
  }

  private static Patient assertRefusedFutureCompletes(Boot boot, String name) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, name);
    Patient patient = site.patient();
    broker.send(topic, topic + "-first", null, null);
    queue(topic, patient, "job");
    listen(boot, topic);
    try {
      app.awaitSaid("took " + patient.id());
      site.revoke(patient);
    } finally {
      site.open(topic + "-first");
    }
    assertThat(app.post("/after-queue?say=" + topic).statusCode()).isEqualTo(200);
    app.awaitSaid(topic);
    assertThat(app.said("ran " + patient.id())).as("runs of the revoked task").isZero();
    assertThat(app.said("completed " + patient.id())).as("ends of its future").isOne();
    awaitCommitted(boot, topic, 2);
    return patient;
  }

  @ParameterizedTest
  @EnumSource
  void aListenersOwnCommitWaitsForItsTasks(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "commits");
    String ticket = site.patient().ticket().toString();
    listen(boot, topic);
    int offset = 0;
    for (String way : List.of("all", "named", "async")) {
      String gate = topic + "-" + way;
      broker.send(topic, gate, way, ticket);
      broker.send(topic, gate, "plain", ticket);
      try {
        app.awaitSaid("took " + gate + " plain");
        assertThat(broker.committed(topic, 0)).as("the offset during " + way).isEqualTo(offset);
      } finally {
        site.open(gate);
      }
      offset += 2;
      awaitCommitted(boot, topic, offset);
    }
  }

  @ParameterizedTest
  @EnumSource
  void andPassesNoLaterJobOfItsPoll(Boot boot) throws Exception {
    String topic = newTopic(boot, "commits-poll");
    String ticket = site.patient().ticket().toString();
    broker.send(topic, topic, "plain", ticket);
    broker.send(topic, topic, "wait", ticket);
    listen(boot, topic);
    try {
      site.app(boot).awaitSaid("at " + topic);
      assertThat(broker.committed(topic, 0)).as("the offset during the second job").isOne();
    } finally {
      site.open(topic);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPausedConsumersPositionPassesNoWaitingJob(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "fixes");
    Patient patient = site.patient();
    for (String way : List.of("run", "hold", "run")) {
      queue(topic, patient, way);
    }
    listen(boot, topic);
    app.awaitSaid("holding " + topic);
    duringOutage(
        app,
        () -> {
          app.child.awaitOutput("paused at " + topic);
          assertThat(app.post("/stop?to=" + topic).statusCode()).isEqualTo(200);
          app.child.await("the consumer to leave", () -> broker.members(topic) == 0);
        });
    assertThat(broker.committed(topic, 0)).as("the offset after the stop").isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void aLaterRunOfARecurringTaskTakesNoPartitionBack(Boot boot) throws Exception {
    App app = site.app(boot);
    String topic = newTopic(boot, "recurs");
    Patient patient = site.patientWithChart();
    broker.send(topic, patient.id(), null, null);
    listen(boot, topic);
    awaitCommitted(boot, topic, 1);
    site.revoke(patient);
    app.child.await(
        "the task's end, or its job again",
        () -> app.said("ended " + topic) > 0 || app.said("took " + topic) > 1);
    assertThat(app.printed("going back to " + topic)).as("ways back to the old job").isZero();
  }

  @Test
  void norDoesItHoldTheOffset() throws Exception {
    App app = site.app(Boot.BOOT4);
    String topic = newTopic(Boot.BOOT4, "overlaps");
    broker.send(topic, "key", null, null);
    listen(Boot.BOOT4, topic);
    try {
      app.awaitSaid("repeated " + topic);
      broker.send(topic, "key", null, null);
      broker.send(topic, "key", null, null);
      app.awaitSaid("took " + topic + " 2");
      assertThat(broker.committed(topic, 0)).as("the offset after each first run").isPositive();
    } finally {
      site.open(topic);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCommitOrASendNeedsNoRoomBesideItsJob(Boot boot) throws Exception {
    String topic = topic(boot, "edits");
    Patient patient = site.patient();
    String overHalfTheGuard = String.join(",", site.grants(patient.id() + "-wide", 8_200));
    broker.send(topic, patient.id(), "code", overHalfTheGuard);
    broker.send(topic, patient.id(), "zstd", overHalfTheGuard);
    awaitCommitted(boot, topic, 2);
    assertThat(site.rows("chart", patient.id() + "-view")).as("the first job's rows").isOne();
    assertThat(broker.read(topic + "-out")).as("the second job's records").hasSize(1);
  }

  @Test
  void aJobThatTheStarterRefusesIsKeptUntilItsListenerIsMended() throws Exception {
    Patient revoked = site.patient();
    site.revoke(revoked);
    Map<String, Integer> jobs = new HashMap<>();
    for (Boot boot : Boot.values()) {
      String topic = topic(boot, "objects");
      broker.create(topic, topic + "-batch");
      String lax = topic(boot, "lax");
      broker.create(lax);
      broker.createGuarded(lax + "-out");
      List<String> anywhere =
          List.of(
              "here send " + lax,
              "future send " + lax,
              "here check " + revoked.ticket(),
              "here nothing -");
      for (String way :
          List.of("here change", "caught change", "async change", "here update", "future update")) {
        Patient patient = site.patientWithChart();
        queueFor(site.reader(patient, "viewer"), topic, way + " " + patient.id());
        jobs.merge(topic, 1, Integer::sum);
      }
      for (String each : List.of(topic, topic + "-batch")) {
        anywhere.forEach(job -> queueFor(site.patient().ticket(), each, job));
        jobs.merge(each, anywhere.size(), Integer::sum);
        listen(boot, each);
      }
    }
    List<String> names = List.of("objects", "objects-batch");
    forEachTopic(
        names,
        (boot, topic) -> {
          awaitRan(boot, topic, jobs.getOrDefault(topic, 0) - 1);
          assertThat(site.app(boot).post("/stop?to=" + topic).statusCode()).isEqualTo(200);
          assertThat(broker.committed(topic, 0)).as("the offset of " + topic).isZero();
          listen(boot, topic);
          queueFor(site.patient().ticket(), topic, "here nothing -");
        });
    forEachTopic(
        names,
        (boot, topic) -> {
          awaitRan(boot, topic, jobs.getOrDefault(topic, 0));
          site.open(topic);
        });
    forEachTopic(
        names,
        (boot, topic) -> {
          awaitRan(boot, topic, IntStream.range(0, jobs.getOrDefault(topic, 0)).toArray());
          awaitCommitted(boot, topic, jobs.getOrDefault(topic, 0) + 1L);
        });
  }

  @Test
  void heldJobsBlockNoOtherKeyAndRunInOrderAfterARestartAndTheLift() throws Exception {
    Patient held = site.patientWithChart();
    Patient free = site.patient();
    List<String> names = List.of("keeps", "keeps-batch", "keeps-manual");
    long hold = site.hold(held);
    forEachTopic(
        names,
        (boot, topic) -> {
          broker.create(topic);
          queue(topic, held, "here nothing -");
          broker.send(topic, held.id(), "here nothing -", free.ticket().toString());
          broker.sendEncrypted(
              topic, "here nothing -", held.ticket(), KeyRing.following(site.cluster.keyRing()));
          for (String job :
              List.of(
                  "here read " + held.id(),
                  "caught check " + held.ticket(),
                  "async check " + held.ticket(),
                  "here nothing -")) {
            broker.send(topic, job, job, free.ticket().toString());
          }
          listen(boot, topic);
        });
    forEachTopic(
        names,
        (boot, topic) -> {
          awaitRan(boot, topic, 6);
          site.app(boot)
              .child
              .await("a note of all kept jobs", () -> broker.metadata(topic).contains("@0 7 "));
          assertThat(site.app(boot).metric("fenceline.kafka.kept.keys")).isGreaterThanOrEqualTo(5);
          assertThat(site.app(boot).post("/stop?to=" + topic).statusCode()).isEqualTo(200);
          long runs = site.app(boot).said("ran " + topic + " 6");
          queue(topic, free, "here nothing -");
          listen(boot, topic);
          awaitRan(boot, topic, 7);
          assertThat(site.app(boot).child.output())
              .doesNotContainPattern("ran " + topic + " [0-5]");
          if (!topic.endsWith("batch")) {
            assertThat(site.app(boot).said("ran " + topic + " 6"))
                .as("runs of a finished job")
                .isEqualTo(runs);
          }
        });
    site.lift(hold);
    forEachTopic(
        names,
        (boot, topic) -> {
          awaitRan(boot, topic, 0, 1, 2, 3, 4, 5);
          String output = site.app(boot).child.output();
          assertThat(output.indexOf("[ran " + topic + " 0]"))
              .isLessThan(output.indexOf("[ran " + topic + " 1]"));
          awaitCommitted(boot, topic, 8);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aHeldChartIsNeitherMissingNorEvicted(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    Ticket viewer = site.reader(patient, "viewer");
    String cached = "/cached-body?id=" + patient.id();
    assertThat(app.get(cached, viewer).body()).isEqualTo("of-" + patient.id());
    long hold = site.hold(patient);
    assertThat(app.get(cached, viewer).statusCode()).isEqualTo(503);
    assertThat(app.get(cached, viewer).body()).contains("held").doesNotContain("of-");
    for (String way :
        List.of(
            "read&what=" + patient.id(),
            "cached&what=" + patient.id(),
            "check&what=" + patient.ticket())) {
      assertThat(app.get("/careless?way=" + way, viewer).statusCode()).as(way).isEqualTo(503);
    }
    site.postgres.execute(
        "UPDATE chart_stored SET body = 'uncached' WHERE id = '" + patient.id() + "'");
    site.lift(hold);
    app.child.await("the lift", () -> app.get(cached, viewer).statusCode() == 200);
    assertThat(app.get(cached, viewer).body()).isEqualTo("of-" + patient.id());
  }

  @Test
  void aQueuedTaskWhoseJobIsHeldBlocksNoOtherAndLeavesNoLag() throws Exception {
    App app = site.app(Boot.BOOT4);
    String topic = newTopic(Boot.BOOT4, "queues");
    Patient held = site.patient();
    Patient free = site.patient();
    broker.send(topic, topic + "-first", null, null);
    queue(topic, held, "job");
    queue(topic, free, "job");
    listen(Boot.BOOT4, topic);
    try {
      app.awaitSaid("took " + free.id());
      long hold = site.hold(held);
      site.open(topic + "-first");
      app.awaitSaid("at " + free.id());
      app.child.await("the other job's second turn", () -> app.said("took " + free.id()) > 1);
      site.lift(hold);
      app.child.await("the held job's second turn", () -> app.said("took " + held.id()) > 1);
    } finally {
      site.open(held.id());
      site.open(free.id());
    }
    awaitCommitted(Boot.BOOT4, topic, 3);
    assertThat(app.said("ran " + held.id())).isOne();
  }

  @Test
  void aHostWithoutALeaseDiscardsNoJobAsAnotherClusters() throws Exception {
    App app = site.app(Boot.BOOT4);
    String topic = newTopic(Boot.BOOT4, "full");
    broker.send(topic, "key", "job", new Ticket(1, 0, 0, 0).toString());
    duringOutage(
        app,
        () -> {
          listen(Boot.BOOT4, topic);
          app.child.await(
              "the job's turn",
              () -> app.printed("paused at " + topic) + broker.committed(topic, 0) > 0);
          assertThat(broker.committed(topic, 0)).as("the offset during the outage").isZero();
          assertThat(app.printed("cannot run " + topic)).isZero();
        });
    app.child.await("the job to be set aside", () -> broker.metadata(topic).contains("set-aside"));
    assertThat(broker.committed(topic, 0)).as("the offset with a lease").isZero();
  }

  @Test
  void noInterceptorIsShownARevokedJobAsADeletion() throws Exception {
    Patient revoked = site.patient();
    site.revoke(revoked);
    forEachTopic(
        List.of("watched", "watched-batch"),
        (boot, topic) -> {
          broker.create(topic);
          for (Patient patient : List.of(revoked, site.patient(), revoked)) {
            broker.sendEncrypted(
                topic,
                "here nothing -",
                patient.ticket(),
                KeyRing.following(site.cluster.keyRing()));
          }
          listen(boot, topic);
          awaitCommitted(boot, topic, 3);
          assertThat(site.app(boot).child.output())
              .contains(
                  topic + " shows its container a value",
                  topic(boot, "watched") + " shows its consumer a value")
              .doesNotContainPattern("shows its \\w+ null");
        });
  }

  /** The second nack's short sleep takes the place of the first one's. */
  @ParameterizedTest
  @EnumSource
  void aPartitionThatArrivesDuringANacksSleepStallsNoOther(Boot boot) throws Exception {
    String topic = newTopic(boot, "sleeps");
    Patient patient = site.patient();
    queue(topic, patient, "3600000");
    listen(boot, topic);
    site.app(boot).awaitSaid("nacked " + topic + " 0");
    broker.addPartition(topic, "1", patient.ticket());
    awaitRan(boot, topic, 1, 0);
    awaitCommitted(boot, topic, 1);
  }

  private interface TopicStep {
    void run(Boot boot, String topic) throws Exception;
  }

  private static void forEachTopic(List<String> names, TopicStep step) throws Exception {
    for (Boot boot : Boot.values()) {
      for (String name : names) {
        step.run(boot, topic(boot, name));
      }
    }
  }

  /** Queues a job as a request of that reader's would, under a key of its own. */
  private static void queueFor(Ticket reader, String topic, String job) {
    broker.sendForReader(topic, reader.toString(), job, reader);
  }

  private static void awaitRan(Boot boot, String topic, int... offsets) throws Exception {
    for (int offset : offsets) {
      site.app(boot).awaitSaid("ran " + topic + " " + offset);
    }
  }

  private interface Step {
    void run() throws Exception;
  }

  private static void duringOutage(App app, Step step) throws Exception {
    app.host.cutOff();
    try {
      app.child.await("the lease to end", () -> app.metric("fenceline.lease.remaining") == 0);
      step.run();
    } finally {
      heal(app);
    }
  }
}
