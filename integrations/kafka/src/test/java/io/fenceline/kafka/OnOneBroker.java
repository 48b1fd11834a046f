package io.fenceline.kafka;

import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestKafka;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test of spare copies a topic of its own, on a broker that its class shares. */
abstract class OnOneBroker {
  static final Duration MINUTE = Duration.ofMinutes(1);

  static TestCluster cluster;
  static TestKafka kafka;
  static Guard guard;
  static Map<String, Object> config;
  static Admin admin;
  static GuardedProducer<String, String> producer;

  final String topic = UUID.randomUUID().toString();
  final Map<String, Ticket> tickets = new HashMap<>();

  /** In the order of their first runs. */
  final Set<String> ran = new LinkedHashSet<>();

  final List<Long> reportedRevoked = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    kafka = TestKafka.withAccessRules(directory.resolve("kafka"));
    cluster = new TestCluster(directory, 1);
    guard = cluster.addHost("host").guard("queue");
    config = Map.of("bootstrap.servers", kafka.address());
    admin = Admin.create(config);
    producer = new GuardedProducer<>(guard, config, new StringSerializer(), new StringSerializer());
  }

  @AfterAll
  static void stop() throws Exception {
    producer.close();
    admin.close();
    kafka.close();
    cluster.close();
  }

  @BeforeEach
  void createTopic() throws Exception {
    var wanted = new NewTopic(topic, 1, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
    admin.createTopics(List.of(wanted)).all().get();
  }

  /** Stops a copier that has read its first job, and has no permit yet, until this is closed. */
  static final class StalledCopier implements AutoCloseable {
    private final CountDownLatch closed = new CountDownLatch(1);
    private final String stallsAt;
    volatile boolean hasJob;

    StalledCopier() {
      this("Revoked");
    }

    /** At the guard's first method whose name ends so. */
    StalledCopier(String stallsAt) {
      this.stallsAt = stallsAt;
    }

    Guard asGuard() {
      InvocationHandler stalling =
          (proxy, method, arguments) -> {
            if (Thread.currentThread().getName().startsWith("fenceline-copier")
                && method.getName().endsWith(stallsAt)) {
              hasJob = true;
              closed.await();
            }
            try {
              return method.invoke(guard, arguments);
            } catch (InvocationTargetException failure) {
              throw failure.getTargetException();
            }
          };
      return (Guard)
          Proxy.newProxyInstance(
              Guard.class.getClassLoader(), new Class<?>[] {Guard.class}, stalling);
    }

    @Override
    public void close() {
      closed.countDown();
    }
  }

  /** Each job's value is its patient and its offset. */
  void sendPlain(String... patients) throws Exception {
    try (var plain = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (int i = 0; i < patients.length; i++) {
        Ticket ticket = tickets.computeIfAbsent(patients[i], first -> cluster.grant(first, topic));
        var job = new ProducerRecord<>(topic, patients[i], patients[i] + i);
        job.headers().add(Tickets.HEADER, ticket.toString().getBytes(StandardCharsets.US_ASCII));
        plain.send(job).get();
      }
    }
  }

  List<ConsumerRecord<String, String>> allCopies() throws Exception {
    SpareCopies any = SpareCopies.allOf(new TopicPartition(topic, 0), new UUID(0, 0)).get(0);
    return topicsOfCopies().stream()
        .flatMap(name -> Topics.raw(kafka, name).stream())
        .filter(copy -> any.offsetOf(copy) >= 0)
        .toList();
  }

  void compact() throws Exception {
    var changes =
        Stream.of("cleanup.policy=compact", "segment.ms=100", "min.cleanable.dirty.ratio=0")
            .map(each -> new ConfigEntry(each.split("=", -1)[0], each.split("=", -1)[1]))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    admin.incrementalAlterConfigs(Map.of(resource, changes)).all().get();
    Wait.until(
        "compaction",
        MINUTE,
        () -> {
          // Only a new record ends the last segment.
          producer.delete(topic, "filler");
          return count(topic, "ann") == 1;
        });
  }

  /** Sends the jobs with these numbers under the patient's key, and returns their values. */
  List<String> send(String patient, int from, int end) throws Exception {
    Ticket ticket = tickets.computeIfAbsent(patient, first -> cluster.grant(first, topic));
    Wait.until("a lift", MINUTE, () -> guard.findHeld(List.of(ticket)).isEmpty());
    List<String> values = IntStream.range(from, end).mapToObj(i -> patient + i).toList();
    producer.sendAll(
        values.stream()
            .map(value -> Ticketed.of(ticket, new ProducerRecord<>(topic, patient, value)))
            .toList());
    return values;
  }

  long hold(String patient) {
    var grant = Targets.grant(patient, TestCluster.APP, topic);
    return cluster.client().hold(grant, "case", "doubt").join().id();
  }

  static void lift(long hold) throws Exception {
    cluster.client().lift(hold, "cleared").get();
  }

  /** As retention does. The offset -1 is the end. */
  void expireBefore(long offset) throws Exception {
    var which = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset));
    admin.deleteRecords(which).all().get();
  }

  List<String> topicsOfCopies() throws ExecutionException, InterruptedException {
    return admin.listTopics().names().get().stream()
        .filter(name -> name.startsWith(SpareCopies.prefixFor(topic)))
        .toList();
  }

  long copies(String key) throws Exception {
    return topicsOfCopies().stream().mapToLong(name -> count(name, key)).sum();
  }

  static long count(String name, String key) {
    return Topics.raw(kafka, name).stream().filter(record -> key.equals(record.key())).count();
  }

  GuardedConsumer<String, String> consumer(Map<String, ?> more) {
    return consumer(guard, more);
  }

  GuardedConsumer<String, String> consumer(Guard owner, Map<String, ?> more) {
    Map<String, Object> settings = new HashMap<>(config);
    settings.putAll(Map.of("group.id", topic, "fetch.max.wait.ms", 50));
    settings.putAll(more);
    var text = new StringDeserializer();
    var skipped =
        new Skipped<String, String>() {
          @Override
          public void revoked(TopicPartition partition, long offset, Refused reason) {
            reportedRevoked.add(offset);
          }

          @Override
          public void deleted(ConsumerRecord<String, String> marker) {
            ran.add("deleted " + marker.key());
          }
        };
    return new GuardedConsumer<>(owner, settings, text, text, List.of(topic), skipped);
  }

  void pollFor(GuardedConsumer<String, String> consumer, Duration time) throws Exception {
    long startNanos = System.nanoTime();
    pollUntil(consumer, () -> System.nanoTime() - startNanos > time.toNanos());
  }

  void pollUntil(GuardedConsumer<String, String> consumer, Callable<Boolean> done)
      throws Exception {
    Wait.until(
        "the consumer",
        MINUTE,
        () -> {
          consumer.poll(Duration.ofMillis(20), job -> ran.add(job.value()));
          return done.call();
        });
  }
}
