package io.fenceline.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.KeyRingFile;
import io.fenceline.data.Ticketed;
import io.fenceline.encryption.KeyRing;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Threads;
import io.fenceline.harness.Wait;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kept jobs run in their order, whenever the broker removes them. */
class SpareCopiesIT extends OnOneBroker {
  /** No job has finished behind them, so no commit names them. No later record wakes the owner. */
  @ParameterizedTest
  @CsvSource({"0, earliest", "2, earliest"})
  void aNewOwnerFindsThePartitionsLastJobs(int finished, String reset) throws Exception {
    List<String> first = send("bob", 0, finished);
    List<String> held = send("ann", 0, 5);
    long hold = hold("ann");
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.containsAll(first) && copies("ann") >= 5);
    }
    expireBefore(-1);
    lift(hold);
    try (var consumer = consumer(Map.of("auto.offset.reset", reset))) {
      pollUntil(consumer, () -> ran.containsAll(held));
    }
    assertThat(ran).containsSubsequence(held);
    assertThat(copies("ann")).as("the copies that are left").isZero();
  }

  @ParameterizedTest
  @CsvSource({"earliest, classic", "earliest, consumer", "none, classic"})
  void retentionInTheMiddleOfAReplayLosesNoJob(String reset, String protocol) throws Exception {
    List<String> held = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      held.addAll(send("ann", i, i + 1));
    }
    long removed = Topics.raw(kafka, topic).size();
    held.addAll(send("ann", 12, 14));
    List<String> free = send("bob", 0, 1);
    long hold = hold("ann");
    try (var consumer = consumer(Map.of("group.protocol", protocol))) {
      pollUntil(consumer, () -> ran.containsAll(free) && copies("ann") >= held.size());
    }
    var oneAtATime =
        Map.of(
            "auto.offset.reset", reset, "group.protocol", protocol, "max.partition.fetch.bytes", 1);
    try (var consumer = consumer(oneAtATime)) {
      List<String> later = send("bob", 1, 2);
      pollUntil(consumer, () -> ran.containsAll(later));
      lift(hold);
      pollUntil(consumer, () -> ran.contains(held.get(0)));
      expireBefore(removed);
      held.addAll(send("ann", 14, 15));
      pollUntil(consumer, () -> ran.contains("ann14"));
    }
    assertThat(ran).containsSubsequence(held);
  }

  /** The topic's own limit stands for a default of the brokers, or for a consumer's slow clock. */
  @Test
  void copiesRunThoughTheirTopicTakesNoTimeThatIsAhead() throws Exception {
    List<String> held = send("ann", 0, 5);
    long hold = hold("ann");
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> copies("ann") >= 5);
    }
    var strict =
        new AlterConfigOp(
            new ConfigEntry("message.timestamp.after.max.ms", "1000"), AlterConfigOp.OpType.SET);
    for (String name : topicsOfCopies()) {
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
      admin.incrementalAlterConfigs(Map.of(resource, List.of(strict))).all().get();
    }
    expireBefore(-1);
    lift(hold);
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.containsAll(held));
    }
    assertThat(ran).containsSubsequence(held);
  }

  @Test
  void aJobThatIsKeptBeforeAnEarlierOwnersCopyIsCopiedToo() throws Exception {
    List<String> first = send("ann", 0, 3);
    List<String> second = send("bob", 0, 1);
    long ofBob = hold("bob");
    try (var consumer = consumer(Map.of())) {
      Guard.HandOver<ConsumerRecord<String, String>, RuntimeException> failing =
          job -> {
            throw new IllegalStateException("a crash");
          };
      assertThatThrownBy(
              () -> Wait.until("a job", MINUTE, () -> consumer.poll(MINUTE, failing) < 0))
          .hasStackTraceContaining("a crash");
      Wait.until("the copy", MINUTE, () -> copies("bob") > 0);
    }
    long ofAnn = hold("ann");
    List<String> free = send("cy", 0, 1);
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.containsAll(free) && copies("ann") >= first.size());
      expireBefore(-1);
      lift(ofAnn);
      lift(ofBob);
      pollUntil(consumer, () -> ran.containsAll(first) && ran.containsAll(second));
    }
  }

  @Test
  void jobsThatAreKeptWhileTheBrokerIsPausedAreFoundByTheNextOwner() throws Exception {
    var unused = send("bob", 0, 1);
    List<String> held = send("ann", 0, 3);
    List<String> free = send("cy", 0, 1);
    long hold = hold("ann");
    try (var consumer = consumer(Map.of("max.poll.records", 1))) {
      pollUntil(consumer, () -> !ran.isEmpty());
      kafka.signal("STOP");
      try {
        pollFor(consumer, Duration.ofSeconds(5));
      } finally {
        kafka.signal("CONT");
      }
      pollUntil(consumer, () -> ran.containsAll(free) && copies("ann") >= held.size());
    }
    expireBefore(-1);
    lift(hold);
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.containsAll(held));
    }
  }

  @Test
  void copiesThatAreOutOfReachStopTheirPartitionAndACensus() throws Exception {
    List<String> held = new ArrayList<>(send("ann", 0, 3));
    List<String> free = send("bob", 0, 1);
    long hold = hold("ann");
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.containsAll(free) && copies("ann") >= held.size());
    }
    expireBefore(-1);
    lift(hold);
    try (var consumer = consumer(Map.of())) {
      try (AutoCloseable hidden = hideCopies()) {
        assertThatThrownBy(() -> TopicCensus.of(guard, config, topic))
            .hasMessageContaining("needs the right Read");
        held.addAll(send("ann", 3, 4));
        pollFor(consumer, Duration.ofSeconds(3));
        assertThat(ran).containsExactlyElementsOf(free);
      }
      pollUntil(consumer, () -> ran.contains("ann3"));
    }
    assertThat(ran).containsSubsequence(held);
  }

  @Test
  void aCensusThatMayNotAskTheControllerFails() throws Exception {
    var whole = new ResourcePattern(ResourceType.CLUSTER, "kafka-cluster", PatternType.LITERAL);
    var all = new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW);
    var but = new AccessControlEntry("User:*", "*", AclOperation.DESCRIBE, AclPermissionType.DENY);
    var denial = new AclBinding(whole, but);
    // The first rule stays, and allows what having none did.
    admin.createAcls(List.of(new AclBinding(whole, all))).all().get();
    admin.createAcls(List.of(denial)).all().get();
    try {
      Wait.until("the rule", MINUTE, () -> !mayAskController());
      assertThatThrownBy(() -> TopicCensus.of(guard, config, topic))
          .hasMessageContaining("the right Describe on that cluster");
    } finally {
      admin.deleteAcls(List.of(denial.toFilter())).all().get();
      Wait.until("the rule's end", MINUTE, SpareCopiesIT::mayAskController);
    }
  }

  private static boolean mayAskController() {
    var answer = admin.describeMetadataQuorum().quorumInfo().toCompletionStage();
    return answer.handle((quorum, refusal) -> refusal == null).toCompletableFuture().join();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobsThatCompactionRemovesRunFromTheirCopies(boolean restarts) throws Exception {
    var unused = send("first", 0, 1);
    List<String> held = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      held.addAll(send("ann", i, i + 1));
      unused = send("other" + i, 0, 1);
    }
    long hold = hold("ann");
    var consumer = consumer(Map.of());
    try {
      pollUntil(consumer, () -> ran.contains("other20") && copies("ann") >= held.size());
      compact();
      if (restarts) {
        consumer.close();
        consumer = consumer(Map.of());
      }
      lift(hold);
      pollUntil(consumer, () -> ran.contains("ann2"));
    } finally {
      consumer.close();
    }
    assertThat(ran).containsSubsequence(held);
  }

  @Test
  void evenForANewOwnerThatSeeksToAnOffsetOfItsOwn() throws Exception {
    var unused = send("first", 0, 1);
    List<String> held = send("ann", 0, 3);
    List<String> free = send("bob", 0, 1);
    long hold = hold("ann");
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.containsAll(free) && copies("ann") >= held.size());
    }
    compact();
    lift(hold);
    try (var owner = assignedOwner()) {
      owner.committed(owner.assignment()).forEach((each, at) -> owner.seek(each, at.offset()));
      Wait.until(
          "the last job",
          MINUTE,
          () -> {
            owner.poll(Duration.ofMillis(20)).forEach(job -> ran.add(job.value()));
            return ran.contains("ann2");
          });
    }
    assertThat(ran).containsSubsequence(held);
  }

  /** No job has finished behind them. With 1, a revoked job lies between the two offsets. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void andIfThatOffsetIsAtOrBeforeTheFirstKeptJob(int before) throws Exception {
    var unused = send("first", 0, 1);
    unused = send("gone", 0, 1);
    cluster.revoke("gone", topic);
    List<String> held = send("ann", 0, 3);
    long hold = hold("ann");
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> !ran.isEmpty() && copies("ann") >= held.size());
    }
    compact();
    lift(hold);
    try (var owner = assignedOwner()) {
      owner
          .committed(owner.assignment())
          .forEach((each, at) -> owner.seek(each, at.offset() - before));
      Wait.until(
          "the last job",
          MINUTE,
          () -> {
            owner.poll(Duration.ofMillis(20)).forEach(job -> ran.add(job.value()));
            return ran.contains("ann2");
          });
    }
    assertThat(ran).containsSubsequence(held);
  }

  @Test
  void anOwnerCommitsTheFirstJobThatItKeeps() throws Exception {
    var unused = send("ann", 0, 1);
    hold("ann");
    var partition = new TopicPartition(topic, 0);
    try (var owner = assignedOwner()) {
      owner.seek(partition, 0);
      Wait.until(
          "the commit",
          MINUTE,
          () ->
              owner.poll(Duration.ofMillis(20)).isEmpty()
                  && owner.committed(Set.of(partition)).get(partition) != null);
      assertThat(owner.committed(Set.of(partition))).containsValue(new OffsetAndMetadata(0));
    }
  }

  /** A framework's consumer that names its partition, and commits nothing by itself. */
  private Consumer<String, String> assignedOwner() {
    Map<String, Object> settings = new HashMap<>(config);
    settings.putAll(Map.of("group.id", topic, "enable.auto.commit", false));
    var text = new StringDeserializer();
    var opening =
        new KeptJobs.Deserializers<>(
            new Decrypting<>(guard, settings, text, true, Set.of()),
            new Decrypting<>(guard, settings, text, false, Set.of()));
    var plain = new KafkaConsumer<>(settings, opening.keys(), opening.values());
    var owner = new KeptJobs<>(guard, plain, settings, opening, job -> false).consumer();
    owner.assign(List.of(new TopicPartition(topic, 0)));
    return owner;
  }

  /** The copier stalls just after each check that finds the job unrevoked, in turn. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCopyThatIsHeldUpIsNotStoredAfterItsReceipt(int check) throws Exception {
    var unused = send("ann", 0, 1);
    unused = send("bob", 0, 1);
    hold("ann");
    hold("bob");
    var checks = new AtomicInteger();
    InvocationHandler stalling =
        (proxy, method, arguments) -> {
          Object answer;
          try {
            answer = method.invoke(guard, arguments);
          } catch (InvocationTargetException failure) {
            throw failure.getTargetException();
          }
          if (Thread.currentThread().getName().startsWith("fenceline-copier")
              && method.getName().endsWith("Revoked")
              && arguments[0].toString().contains(String.valueOf(tickets.get("ann")))
              && checks.incrementAndGet() == check) {
            Threads.submit(() -> cluster.revoke("ann", topic)).get();
          }
          return answer;
        };
    var stalled =
        (Guard)
            Proxy.newProxyInstance(
                Guard.class.getClassLoader(), new Class<?>[] {Guard.class}, stalling);
    try (var consumer = consumer(stalled, Map.of())) {
      // A later poll would drop the revoked job, and its copy would then be deleted.
      pollUntil(consumer, consumer::isPaused);
      Wait.until("the other copy", MINUTE, () -> copies("bob") > 0);
      assertThat(copies("ann")).as("the copies of the revoked job").isZero();
      assertThat(checks).hasValueGreaterThanOrEqualTo(check);
    }
  }

  @Test
  void noCopyComesAfterACensusThatMissedItsJob(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("ring");
    KeyRing old;
    try (var operator = Gate.exempt()) {
      KeyRingFile.create(file, cluster::grantKey);
      old = KeyRing.of(KeyRingFile.read(file));
      KeyRingFile.addKey(file, cluster::grantKey);
    }
    Map<String, Object> settings = new HashMap<>(config);
    settings.put(EncryptedRecords.KEY_RING_CONFIG, old);
    var job = Ticketed.of(cluster.grant("ann", topic), new ProducerRecord<>(topic, "ann", "ann0"));
    var text = new StringSerializer();
    try (var sender = new GuardedProducer<>(guard, settings, text, text)) {
      await()
          .atMost(MINUTE)
          .ignoreException(Refused.class)
          .until(() -> sender.send(job).hasOffset());
    }
    hold("ann");
    settings.put(EncryptedRecords.KEY_RING_CONFIG, file.toString());
    var copier = new StalledCopier();
    boolean isCounted;
    try (var consumer = consumer(copier.asGuard(), settings)) {
      try (copier) {
        pollUntil(consumer, () -> copier.hasJob);
        String retired = cluster.retireOldestKey(file);
        expireBefore(-1);
        isCounted = TopicCensus.of(guard, settings, topic).text().contains("\n" + retired + " ");
      }
      for (int i = 0; i < 400 && !isCounted && copies("ann") == 0; i++) {
        Thread.sleep(100);
      }
    }
    assertThat(isCounted ? 0 : copies("ann")).as("the copies that the census missed").isZero();
  }

  /** The copier has been at work for longer than such a job's read stays fresh. */
  @Test
  void aJobWithARetiredKeyStillGetsItsCopyAndIsCountedOnce(@TempDir Path directory)
      throws Exception {
    Path file = directory.resolve("ring");
    Map<String, Object> settings = new HashMap<>(config);
    try (var operator = Gate.exempt()) {
      KeyRingFile.create(file, cluster::grantKey);
      settings.put(EncryptedRecords.KEY_RING_CONFIG, KeyRing.of(KeyRingFile.read(file)));
      KeyRingFile.addKey(file, cluster::grantKey);
    }
    var text = new StringSerializer();
    try (var sender = new GuardedProducer<>(guard, settings, text, text)) {
      for (String patient : List.of("ann", "bob")) {
        var record = new ProducerRecord<>(topic, patient, patient + "0");
        var job = Ticketed.of(cluster.grant(patient, topic), record);
        await()
            .atMost(MINUTE)
            .ignoreException(Refused.class)
            .until(() -> sender.send(job).hasOffset());
      }
    }
    List<Long> holds = List.of(hold("ann"), hold("bob"));
    String retired = cluster.retireOldestKey(file);
    settings.put(EncryptedRecords.KEY_RING_CONFIG, file.toString());
    var copier = new StalledCopier();
    try (var consumer = consumer(copier.asGuard(), settings)) {
      try (copier) {
        pollUntil(consumer, () -> copier.hasJob);
        pollFor(consumer, CopyWriter.FRESH.plusSeconds(1));
      }
      pollUntil(consumer, () -> copies("ann") > 0 && copies("bob") > 0);
    }
    expireBefore(-1);
    assertThat(TopicCensus.of(guard, settings, topic).text())
        .contains("\n" + retired + " " + allCopies().size() + "\n");
    for (long hold : holds) {
      lift(hold);
    }
    try (var consumer = consumer(settings)) {
      pollUntil(consumer, () -> ran.containsAll(List.of("ann0", "bob0")));
    }
  }

  @Test
  @KnownBug(name = "removed-revoked-job-is-not-reported", failsWith = "the reported offsets")
  void aKeptJobThatIsRevokedAndRemovedIsReported() throws Exception {
    var unused = send("ann", 0, 1);
    hold("ann");
    var copier = new StalledCopier();
    try (var consumer = consumer(copier.asGuard(), Map.of())) {
      try (copier) {
        pollUntil(consumer, () -> copier.hasJob);
        cluster.revoke("ann", topic);
        expireBefore(-1);
      }
      List<String> later = send("bob", 0, 1);
      pollUntil(consumer, () -> ran.containsAll(later));
      pollFor(consumer, Duration.ofSeconds(3));
    }
    assertThat(reportedRevoked).as("the reported offsets").contains(0L);
  }

  @Test
  void copiesInTheFirstFormatStillRun() throws Exception {
    List<String> held = send("ann", 0, 3);
    var source = new TopicPartition(topic, 0);
    UUID place =
        Places.nameOf(Admins.describe(admin, topic).topicId(), source, Map.of("group.id", topic));
    String former = SpareCopies.prefixFor(topic) + place;
    var forEver = Map.of("retention.ms", "-1");
    admin.createTopics(List.of(new NewTopic(former, 1, (short) 1).configs(forEver))).all().get();
    var raw = new ByteArraySerializer();
    try (var reader = SpareCopies.reader(config);
        var writer = new KafkaProducer<>(config, raw, raw)) {
      SpareCopies.scan(
          reader,
          source,
          0,
          SpareCopies.endOf(reader, source),
          job -> {
            byte[] time = ByteBuffer.allocate(Long.BYTES).putLong(job.timestamp()).array();
            var headers = job.headers().add("fenceline-kept-time", time);
            var unused =
                writer.send(
                    new ProducerRecord<>(former, 0, job.offset(), job.key(), job.value(), headers));
          });
    }
    expireBefore(-1);
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.containsAll(held));
    }
    assertThat(ran).containsExactlyElementsOf(held);
    assertThat(copies("ann")).as("the copies that are left").isZero();
  }

  @Test
  void plainJobsRunFromCopiesThatNobodyCanRead() throws Exception {
    sendPlain("ann", "bob", "ann", "cy");
    long hold = hold("ann");
    hold("bob");
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.contains("cy3") && allCopies().size() >= 3);
    }
    assertThat(allCopies()).allSatisfy(copy -> assertThat(copy.key()).isNull());
    assertThat(allCopies().toString()).doesNotContain("ann0", "bob1", "ann2");
    expireBefore(-1);
    assertThat(TopicCensus.of(guard, config, topic).text())
        .endsWith(" " + allCopies().size() + "\nend\n");
    cluster.revoke("bob", topic);
    lift(hold);
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.contains("ann2"));
    }
    assertThat(ran).containsExactly("cy3", "ann0", "ann2");
  }

  @Test
  void noPlainJobIsCopiedUnderARetiredKey(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("ring");
    KeyRing ring;
    try (var operator = Gate.exempt()) {
      KeyRingFile.create(file, cluster::grantKey);
      ring = KeyRing.of(KeyRingFile.read(file));
      KeyRingFile.addKey(file, cluster::grantKey);
    }
    String retired = cluster.retireOldestKey(file);
    sendPlain("ann");
    producer.delete(topic, "ann");
    hold("ann");
    try (var consumer = consumer(Map.of(EncryptedRecords.KEY_RING_CONFIG, ring))) {
      pollUntil(consumer, () -> copies("ann") > 0);
      assertThat(allCopies()).as("the copies under " + retired).allMatch(Jobs::isDeletion);
      ring.update(KeyRingFile.read(file));
      pollUntil(consumer, () -> !allCopies().stream().allMatch(Jobs::isDeletion));
    }
  }

  @Test
  void aConsumerWithoutAKeyRingDoesNotStart(@TempDir Path directory) {
    var noRing = Map.of(EncryptedRecords.KEY_RING_CONFIG, directory.resolve("none").toString());
    assertThatThrownBy(() -> consumer(noRing)).hasMessageContainingAll("key ring", "none");
  }

  @ParameterizedTest
  @EnumSource(names = {"ALL", "CREATE", "DELETE", "READ", "WRITE"})
  void oneWithoutARightOnTheCopiesTakesNoJobUntilItHasIt(AclOperation right) throws Exception {
    List<String> free = send("bob", 0, 1);
    var copies =
        new ResourcePattern(ResourceType.TOPIC, SpareCopies.prefixFor(topic), PatternType.PREFIXED);
    var all = new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW);
    var denial =
        new AclBinding(
            copies, new AccessControlEntry("User:*", "*", right, AclPermissionType.DENY));
    admin.createAcls(List.of(new AclBinding(copies, all), denial)).all().get();
    Wait.until(
        "the rule", MINUTE, () -> !admin.describeAcls(denial.toFilter()).values().get().isEmpty());
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, this::isAssigned);
      pollFor(consumer, Duration.ofSeconds(2));
      assertThat(ran).isEmpty();

      admin.deleteAcls(List.of(denial.toFilter())).all().get();
      pollUntil(consumer, () -> ran.containsAll(free));
    }
  }

  private boolean isAssigned() throws Exception {
    return admin.listGroups().all().get().stream().anyMatch(each -> each.groupId().equals(topic))
        && admin.describeConsumerGroups(List.of(topic)).all().get().get(topic).members().stream()
            .anyMatch(each -> !each.assignment().topicPartitions().isEmpty());
  }

  @Test
  @KnownBug(name = "retention-removes-kept-job", failsWith = "the jobs after the lift")
  void aHeldJobThatNoConsumerHasMetOutlastsRetention() throws Exception {
    var unused = send("ann", 0, 1);
    long removed = Topics.raw(kafka, topic).size();
    unused = send("ann", 1, 2);
    long hold = hold("ann");
    expireBefore(removed);
    lift(hold);
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.contains("ann1"));
    }
    assertThat(ran).as("the jobs after the lift").contains("ann0");
  }

  /** If an earlier owner has kept them, they are set aside when only their copies are left. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobsThatTheWrongClusterSetAsideOutlastRetention(boolean wereKept) throws Exception {
    var unused = send("ann", 0, 1);
    producer.delete(topic, "ann");
    if (wereKept) {
      long hold = hold("ann");
      try (var consumer = consumer(Map.of())) {
        pollUntil(consumer, () -> allCopies().stream().anyMatch(Jobs::isDeletion));
      }
      expireBefore(-1);
      lift(hold);
      Wait.until("the lift", MINUTE, () -> guard.findHeld(List.copyOf(tickets.values())).isEmpty());
    }
    InvocationHandler foreign =
        (proxy, method, arguments) ->
            method.getName().equals("isForeign") ? true : method.invoke(guard, arguments);
    var misled =
        (Guard)
            Proxy.newProxyInstance(
                Guard.class.getClassLoader(), new Class<?>[] {Guard.class}, foreign);
    try (var consumer = consumer(misled, Map.of())) {
      assertThatThrownBy(() -> pollUntil(consumer, () -> false))
          .hasMessageEndingWith("its ticket is from another cluster");
      pollUntil(consumer, () -> ran.contains("deleted ann") && hasMarkerAside());
    }
    expireBefore(-1);
    ran.clear();
    List<String> later = send("bob", 0, 1);
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.containsAll(later));
    }
    assertThat(ran).containsExactly("ann0", "deleted ann", "bob0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupWhoseOffsetsHaveExpiredFindsItsKeptJobs(boolean areRemoved) throws Exception {
    List<String> held = send("ann", 0, 3);
    long hold = hold("ann");
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> copies("ann") >= held.size());
    }
    admin.deleteConsumerGroups(List.of(topic)).all().get();
    expireBefore(areRemoved ? -1 : 0);
    lift(hold);
    List<String> later = send("ann", 3, 4);
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> ran.containsAll(later));
    }
    assertThat(ran).containsExactly("ann0", "ann1", "ann2", "ann3");
  }

  @Test
  void aDeletionAmongJobsThatRanIsNotRepeatedWithoutThem() throws Exception {
    var unused = send("bob", 0, 1);
    try (var plain = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      plain.send(new ProducerRecord<>(topic, "bare")).get();
    }
    producer.delete(topic, "ann");
    List<String> later = send("ann", 0, 1);
    try (var consumer = consumer(Map.of())) {
      assertThatThrownBy(() -> pollUntil(consumer, () -> false)).hasMessageContaining("cannot run");
      pollUntil(consumer, () -> ran.containsAll(later) && !allCopies().isEmpty());
    }
    assertThat(allCopies()).noneMatch(Jobs::isDeletion);
  }

  @Test
  void theNextOwnerDeletesTheCopiesOfOneThatDiedAfterItsCommit() throws Exception {
    List<String> held = send("ann", 0, 3);
    hold("ann");
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> copies("ann") >= held.size());
    }
    var end = new OffsetAndMetadata(Topics.raw(kafka, topic).size());
    admin.alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(topic, 0), end)).all().get();
    try (var consumer = consumer(Map.of())) {
      pollUntil(consumer, () -> copies("ann") == 0);
    }
    assertThat(ran).isEmpty();
  }

  private boolean hasMarkerAside() throws Exception {
    return topicsOfCopies().stream()
        .filter(name -> name.endsWith("-aside"))
        .anyMatch(name -> Topics.raw(kafka, name).stream().anyMatch(Jobs::isDeletion));
  }

  private AutoCloseable hideCopies() throws Exception {
    String prefix = SpareCopies.prefixFor(topic);
    var rule =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, prefix, PatternType.PREFIXED),
            new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY));
    admin.createAcls(List.of(rule)).all().get();
    Wait.until("the rule", MINUTE, () -> topicsOfCopies().isEmpty());
    return () -> admin.deleteAcls(List.of(rule.toFilter())).all().get();
  }
}
