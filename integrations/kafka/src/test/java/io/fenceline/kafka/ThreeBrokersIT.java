package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Enforcement;
import io.fenceline.guard.Guard;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestKafka;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends that are held up after their check, on brokers whose clocks are far apart. */
class ThreeBrokersIT {
  private static final int RIGHT = 1;
  private static final int BEHIND = 2;
  private static final int AHEAD = 3;
  private static final Duration ERROR = Duration.ofSeconds(30);
  private static final StringSerializer TEXT = new StringSerializer();

  private static TestCluster cluster;
  private static TestKafka kafka;
  private static Guard guard;
  private static Admin admin;

  private final String topic = UUID.randomUUID().toString();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicBoolean holdNext = new AtomicBoolean();
  private final CompletableFuture<Boolean> checked = new CompletableFuture<>();
  private final CompletableFuture<Boolean> resume = new CompletableFuture<>();

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    kafka =
        new TestKafka(directory.resolve("kafka"), List.of(Duration.ZERO, ERROR.negated(), ERROR));
    cluster = new TestCluster(directory, 1);
    guard = cluster.addHost("host").guard("sender");
    admin = Admin.create(Map.of("bootstrap.servers", kafka.address()));
    until("three brokers", () -> admin.describeCluster().nodes().get().size() == 3);
  }

  @AfterAll
  static void stop() throws Exception {
    admin.close();
    kafka.close();
    cluster.close();
  }

  @AfterEach
  void release() {
    resume.complete(true);
    threads.shutdownNow();
  }

  @Test
  void eachJobIsStampedByItsOwnLeadersClock() throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, RIGHT, BEHIND, AHEAD);
    Ticket ticket = cluster.grant("clocks", topic);
    try (var producer = producer(Map.of())) {
      List<Duration> errors = List.of(Duration.ZERO, ERROR.negated(), ERROR);
      for (int i = 0; i < 3; i++) {
        var job = Ticketed.of(ticket, new ProducerRecord<>(topic, i, "key", "" + i));
        long before = System.currentTimeMillis();
        long stamp = producer.send(job).timestamp() - errors.get(i).toMillis();
        assertThat(stamp).isBetween(before - 1_000, System.currentTimeMillis());
      }
    }
    assertThat(Topics.values(kafka, cluster, topic)).contains("0", "1", "2");
  }

  @Test
  void aKeyGoesWhereKafkasOwnProducerPutsIt() throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, RIGHT, RIGHT, RIGHT, RIGHT, RIGHT);
    Ticket ticket = cluster.grant("keys", topic);
    try (var producer = producer(Map.of());
        var plain = new KafkaProducer<>(Map.of("bootstrap.servers", kafka.address()), TEXT, TEXT)) {
      for (int i = 0; i < 20; i++) {
        var record = new ProducerRecord<>(topic, "patient-" + i, "value");
        int partition = producer.send(Ticketed.of(ticket, record)).partition();
        var ahead = System.currentTimeMillis() + 60_000;
        var same = new ProducerRecord<>(topic, null, ahead, record.key(), "value");
        assertThat(partition).isEqualTo(plain.send(same).get().partition());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {BEHIND, AHEAD})
  void aFrozenLeaderWithAWrongClockStoresNothingLate(int leader) throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, leader);
    try (var producer = producer(Map.of())) {
      Future<BitSet> leftOut = sendAndHold(producer);
      whileFrozen(leader, () -> cluster.revoke("late", topic));
      assertThat(leftOut.get().stream()).containsExactly(0);
    }
    assertThat(Topics.values(kafka, cluster, topic)).containsOnly("valid");
  }

  @Test
  void aJobDoesNotFollowItsPartitionToALeaderWhoseClockIsBehind() throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, RIGHT);
    try (var producer = producer(Map.of())) {
      Future<BitSet> leftOut = sendAndHold(producer);
      cluster.revoke("late", topic);
      move(0, BEHIND);
      resume.complete(true);
      assertThat(leftOut.get().stream()).containsExactly(0);
    }
    assertThat(Topics.values(kafka, cluster, topic)).containsOnly("valid");
  }

  @Test
  void aJobDoesNotFollowItsTopicsNameToATopicWithoutTheRule() throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, RIGHT);
    try (var producer = producer(Map.of())) {
      Future<BitSet> leftOut = sendAndHold(producer);
      cluster.revoke("late", topic);
      remake(topic, RIGHT);
      resume.complete(true);
      assertThat(catchThrowable(leftOut::get)).hasMessageContaining("before.max.ms=1000");
    }
    assertThat(Topics.values(kafka, cluster, topic)).isEmpty();
  }

  @Test
  void aTopicThatWasMadeAgainWithoutTheRuleIsRefused() throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, BEHIND);
    try (var producer = producer(Map.of())) {
      producer.send(job("first"));
      remake(topic, BEHIND);
      assertThatThrownBy(() -> producer.send(job("second")))
          .hasMessageContaining("before.max.ms=1000");
    }
    assertThat(Topics.values(kafka, cluster, topic)).isEmpty();
  }

  @Test
  void aClockTopicThatIsOnAnotherBrokerIsMadeAgain() throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, BEHIND);
    try (var producer = producer(Map.of())) {
      producer.send(job("first"));
      remake("fenceline-clock-" + BEHIND, AHEAD);
      Thread.sleep(300);
      assertThat(producer.send(job("second")).timestamp())
          .isLessThanOrEqualTo(System.currentTimeMillis() - ERROR.toMillis());
    }
  }

  @Test
  void anInterceptorThatRebuildsRecordsRemovesNeitherDeadlineNorTickets() throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, RIGHT);
    try (var producer = producer(Map.of("interceptor.classes", Rebuilding.class.getName()))) {
      Future<BitSet> leftOut = sendAndHold(producer);
      cluster.revoke("late", topic);
      resume.complete(true);
      assertThat(leftOut.get().stream()).containsExactly(0);
    }
    assertThat(Topics.records(kafka, cluster, topic))
        .isNotEmpty()
        .allSatisfy(record -> {
          assertThat(record.value()).isEqualTo("VALID");
          assertThat(new String(record.headers().lastHeader(Tickets.HEADER).value(), US_ASCII))
              .isEqualTo(cluster.grant("valid", topic).toString());
        });
  }

  @Test
  void noAcknowledgedJobIsLostWhileLeadersMoveUnderLoad() throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, RIGHT, BEHIND, AHEAD);
    Ticket ticket = cluster.grant("load", topic);
    Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    try (var producer = producer(Map.of())) {
      List<Future<?>> senders = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        senders.add(
            threads.submit(() -> {
              while (!resume.isDone()) {
                var values =
                    IntStream.range(0, 20).mapToObj(unused -> "" + UUID.randomUUID()).toList();
                producer.sendAll(
                    values.stream()
                        .map(v -> Ticketed.of(ticket, new ProducerRecord<>(topic, v, v)))
                        .toList());
                acknowledged.addAll(values);
                Thread.sleep(5);
              }
              return null;
            }));
      }
      for (int[] step : new int[][] {{0, BEHIND}, {1, AHEAD}, {2, RIGHT}, {0, AHEAD}}) {
        move(step[0], step[1]);
        int before = acknowledged.size();
        until(
            "more sends",
            () -> acknowledged.size() > before + 200 || senders.stream().anyMatch(Future::isDone));
      }
      resume.complete(true);
      for (Future<?> sender : senders) {
        sender.get();
      }
    }
    List<String> stored = Topics.values(kafka, cluster, topic);
    System.out.printf("%d acknowledged, %d stored%n", acknowledged.size(), stored.size());
    assertThat(Set.copyOf(stored)).isEqualTo(acknowledged);
  }

  @Test
  void aRequestThatWasGivenUpIsRepeatedOnlyOnceItCannotLand() throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, RIGHT);
    Map<String, Object> config = Map.of("bootstrap.servers", kafka.address());
    List<Ticket> tickets = List.of(cluster.grant("order", topic));
    try (var encoder = new Encoder<>(config, TEXT, TEXT);
        var delivery = new Delivery(pausingAfterTheCheck(), config, encoder)) {
      var records = List.of(encoder.encode(new ProducerRecord<>(topic, "old"), tickets, List.of()));
      delivery.store(records, tickets);
      holdNext.set(true);
      var sending = threads.submit(() -> delivery.store(records, tickets));
      checked.get(1, TimeUnit.MINUTES);
      long checkedMillis = System.currentTimeMillis();
      PinnedProducer abandoned = delivery.producer();
      whileFrozen(
          RIGHT,
          () -> {
            await().pollInterval(Duration.ofMillis(1)).until(() -> isSending(abandoned));
            // As when the leader of another topic moves.
            abandoned.close();
          });
      assertThat(sending.get().get(0).timestamp()).isGreaterThan(checkedMillis + 1_000);
    }
  }

  @Test
  void aSendGoesToTheNewLeaderWhileTheOldOneStaysDown() throws Exception {
    var replicated = new NewTopic(topic, Map.of(0, List.of(BEHIND, RIGHT)));
    admin.createTopics(List.of(replicated.configs(GuardedProducer.TOPIC_CONFIG))).all().get();
    awaitBrokers();
    try (var producer =
        producer(Map.of("request.timeout.ms", 2_000, "delivery.timeout.ms", 60_000))) {
      producer.send(job("first"));
      var second = job("second");
      kafka.signal(BEHIND, "STOP");
      try {
        Thread.sleep(300);
        assertThat(producer.send(second).offset()).isPositive();
      } finally {
        kafka.signal(BEHIND, "CONT");
        until("three brokers", () -> admin.describeCluster().nodes().get().size() == 3);
        awaitBrokers();
      }
    }
  }

  @Test
  void aLetterWithoutDataIsStampedByItsLeadersClockToo() throws Exception {
    create(GuardedProducer.TOPIC_CONFIG, AHEAD);
    var letter = new ProducerRecord<String, String>(topic, null);
    letter.headers().add(Tickets.HEADER, "damaged".getBytes(US_ASCII));
    try (var producer = producer(Map.of())) {
      producer.asProducerOfMarkers().send(letter).get();
    }
    assertThat(Topics.records(kafka, cluster, topic))
        .singleElement()
        .matches(stored -> !Jobs.isDeletion(stored));
  }

  /** The leader appends the record, and holds its answer back for a frozen follower. */
  @Test
  void aSendWhoseAnswerIsLostIsStoredTwiceWithItsTickets() throws Exception {
    var replicated = new NewTopic(topic, Map.of(0, List.of(RIGHT, AHEAD)));
    admin.createTopics(List.of(replicated.configs(GuardedProducer.TOPIC_CONFIG))).all().get();
    awaitBrokers();
    Map<String, Object> config = Map.of("bootstrap.servers", kafka.address());
    List<Ticket> tickets = List.of(cluster.grant("twice", topic));
    try (var encoder = new Encoder<>(config, TEXT, TEXT);
        var delivery = new Delivery(pausingAfterTheCheck(), config, encoder)) {
      delivery.store(
          List.of(encoder.encode(new ProducerRecord<>(topic, "first"), tickets, List.of())),
          tickets);
      var records =
          List.of(encoder.encode(new ProducerRecord<>(topic, "once"), tickets, List.of()));
      long before = bytesOnLeader();
      holdNext.set(true);
      var sending = threads.submit(() -> delivery.store(records, tickets));
      checked.get(1, TimeUnit.MINUTES);
      whileFrozen(
          AHEAD,
          () -> {
            await().atMost(Duration.ofMinutes(1)).until(() -> bytesOnLeader() > before);
            delivery.producer().close();
          });
      sending.get();
    }
    var stored = Topics.records(kafka, cluster, topic);
    assertThat(stored).allMatch(record -> Jobs.of(guard, record).tickets().equals(tickets));
    assertThat(stored).map(record -> record.value()).startsWith("first").endsWith("once", "once");
  }

  @Test
  void aCensusReadsAsFarAsARecordThatAFollowerStillLacks() throws Exception {
    var replicated = new NewTopic(topic, Map.of(0, List.of(RIGHT, AHEAD)));
    admin.createTopics(List.of(replicated)).all().get();
    awaitBrokers();
    var leader = Admins.describe(admin, topic).partitions().get(0).leader();
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            leader.host() + ":" + leader.port(),
            "acks",
            "1",
            "request.timeout.ms",
            1_000);
    var partition = new TopicPartition(topic, 0);
    try (var plain = new KafkaProducer<>(config, TEXT, TEXT)) {
      plain.send(new ProducerRecord<>(topic, "copied")).get();
      kafka.signal(AHEAD, "STOP");
      try {
        long last = plain.send(new ProducerRecord<>(topic, "not copied")).get().offset();
        assertThat(LogEnds.of(config, List.of(partition))).containsEntry(partition, last + 1);
      } finally {
        kafka.signal(AHEAD, "CONT");
        until("three brokers", () -> admin.describeCluster().nodes().get().size() == 3);
        awaitBrokers();
      }
    }
  }

  @Test
  void aKeptJobsCopyHasAsManyReplicasAsTheJob() throws Exception {
    var wanted = new NewTopic(topic, Map.of(0, List.of(RIGHT, BEHIND)));
    admin.createTopics(List.of(wanted.configs(GuardedProducer.TOPIC_CONFIG))).all().get();
    awaitBrokers();
    try (var producer = producer(Map.of())) {
      producer.send(job("held"));
    }
    cluster.client().hold(Targets.grant("held", TestCluster.APP, topic), "case", "doubt").join();
    var config = Map.of("bootstrap.servers", kafka.address(), "group.id", topic);
    var text = new StringDeserializer();
    try (var consumer =
        new GuardedConsumer<>(guard, config, text, text, List.of(topic), (at, offset, why) -> {})) {
      until(
          "the job",
          () -> consumer.poll(Duration.ofMillis(20), job -> {}) == 0 && consumer.isPaused());
      until("the copies' topic", () -> !topicsOfCopies().isEmpty());
    }
    awaitBrokers();
    assertThat(Admins.describe(admin, topicsOfCopies().get(0)).partitions().get(0).replicas())
        .hasSize(2);
  }

  private List<String> topicsOfCopies() throws Exception {
    return admin.listTopics().names().get().stream()
        .filter(name -> name.startsWith(SpareCopies.prefixFor(topic)))
        .filter(name -> !name.equals(Safeguards.probeFor(topic)))
        .toList();
  }

  private long bytesOnLeader() throws Exception {
    var directories = admin.describeLogDirs(List.of(RIGHT)).descriptions().get(RIGHT).get();
    return directories
        .values()
        .iterator()
        .next()
        .replicaInfos()
        .get(new TopicPartition(topic, 0))
        .size();
  }

  private static boolean isSending(PinnedProducer producer) {
    return producer.metrics().entrySet().stream()
        .anyMatch(each ->
            each.getKey().name().equals("requests-in-flight")
                && (double) each.getValue().metricValue() > 0);
  }

  /** Keeps neither timestamp nor headers. */
  public static final class Rebuilding implements ProducerInterceptor<String, String> {
    @Override
    public ProducerRecord<String, String> onSend(ProducerRecord<String, String> record) {
      return record.value() == null
          ? record
          : new ProducerRecord<>(record.topic(), record.value().toUpperCase(Locale.ROOT));
    }

    @Override
    public void onAcknowledgement(RecordMetadata stored, Exception failure) {}

    @Override
    public void configure(Map<String, ?> config) {}

    @Override
    public void close() {}
  }

  /** Returns once a job that will be revoked, and a valid one, have passed their check. */
  private Future<BitSet> sendAndHold(GuardedProducer<String, String> producer) throws Exception {
    var jobs = List.of(job("late"), job("valid"));
    producer.send(jobs.get(jobs.size() - 1));
    holdNext.set(true);
    Future<BitSet> leftOut = threads.submit(() -> producer.sendAll(jobs));
    checked.get(1, TimeUnit.MINUTES);
    return leftOut;
  }

  /** The held jobs go into the frozen broker's socket. */
  private void whileFrozen(int broker, Runnable action) throws Exception {
    kafka.signal(broker, "STOP");
    try {
      resume.complete(true);
      action.run();
    } finally {
      kafka.signal(broker, "CONT");
    }
  }

  private GuardedProducer<String, String> producer(Map<String, ?> more) {
    Map<String, Object> config = new HashMap<>(more);
    config.put("bootstrap.servers", kafka.address());
    return new GuardedProducer<>(pausingAfterTheCheck(), config, TEXT, TEXT);
  }

  /** The real guard, in a process that can be made to pause as soon as it has a send's permit. */
  private Guard pausingAfterTheCheck() {
    return (Guard)
        Proxy.newProxyInstance(
            Guard.class.getClassLoader(),
            new Class<?>[] {Guard.class},
            (unused, method, arguments) -> {
              try {
                Object result = method.invoke(guard, arguments);
                if (method.getName().equals("begin")
                    && ((EffectOptions) arguments[1]).enforcement() == Enforcement.RECEIVER
                    && holdNext.getAndSet(false)) {
                  checked.complete(true);
                  resume.join();
                }
                return result;
              } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
              }
            });
  }

  private Ticketed<ProducerRecord<String, String>> job(String patient) {
    return Ticketed.of(cluster.grant(patient, topic), new ProducerRecord<>(topic, patient));
  }

  private void create(Map<String, String> config, int... leaders) throws Exception {
    create(topic, config, leaders);
  }

  private static void create(String name, Map<String, String> config, int... leaders)
      throws Exception {
    Map<Integer, List<Integer>> replicas = new HashMap<>();
    for (int leader : leaders) {
      replicas.put(replicas.size(), List.of(leader));
    }
    admin.createTopics(List.of(new NewTopic(name, replicas).configs(config))).all().get();
    awaitBrokers();
  }

  private static void remake(String name, int leader) throws Exception {
    admin.deleteTopics(List.of(name)).all().get();
    create(name, Map.of(), leader);
  }

  private void move(int partition, int broker) throws Exception {
    var target = Optional.of(new NewPartitionReassignment(List.of(broker)));
    var which = new TopicPartition(topic, partition);
    admin.alterPartitionReassignments(Map.of(which, target)).all().get();
    until("the move", () -> admin.listPartitionReassignments().reassignments().get().isEmpty());
    awaitBrokers();
  }

  /** Waits until every broker has fetched what the controller has decided so far. */
  private static void awaitBrokers() throws Exception {
    long end = admin.describeMetadataQuorum().quorumInfo().get().highWatermark();
    until(
        "the brokers to catch up",
        () ->
            admin.describeMetadataQuorum().quorumInfo().get().observers().stream()
                .allMatch(broker -> broker.logEndOffset() > end));
  }

  private static void until(String what, Callable<Boolean> done) throws Exception {
    Wait.until(what, Duration.ofMinutes(1), done);
  }
}
