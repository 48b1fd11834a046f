package io.fenceline.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestKafka;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Clients can reach a broker, while its controller cannot. */
class CutOffBrokerIT {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Duration STEP = Duration.ofMillis(50);
  private static final TopicPartition JOBS = new TopicPartition("jobs", 0);

  @Test
  void aCensusCountsACopyThatItsFirstBrokerHasNotHeardOf(@TempDir Path directory) throws Exception {
    int port = FreePorts.one();
    try (var link = new FaultProxy(port);
        var kafka = TestKafka.withSecondBrokerBehind(link, port, directory.resolve("kafka"));
        var cluster = new TestCluster(directory, 1)) {
      Guard guard = cluster.addHost("host").guard("census");
      String[] addresses = kafka.address().split(",", -1);
      Map<String, Object> sound = Map.of("bootstrap.servers", addresses[0]);
      Map<String, Object> cutOff = Map.of("bootstrap.servers", addresses[1]);
      Wait.until("two brokers", MINUTE, () -> brokers(sound) == 2);
      create(sound, new NewTopic(JOBS.topic(), Map.of(0, List.of(2, 1))));
      var unused = CurrentBrokers.only(sound);
      link.hold();
      Wait.until("one broker", MINUTE, () -> brokers(sound) == 1);

      String copies = SpareCopies.allOf(JOBS, UUID.randomUUID()).get(0).partition().topic();
      create(sound, new NewTopic(copies, Map.of(0, List.of(1))));
      var tickets = List.of(cluster.grant("ann", "jobs"));
      byte[] key = {1};
      byte[] value = new EncryptedRecords(guard, sound).encrypt(tickets, key, key, List.of());
      var copy = new ProducerRecord<>(copies, key, value);
      copy.headers().add(EncryptedRecords.HEADER, new byte[0]);
      var raw = new ByteArraySerializer();
      try (var plain = new KafkaProducer<>(sound, raw, raw)) {
        plain.send(copy).get();
      }

      // Kafka's clients choose some of their brokers at random.
      for (int census = 0; census < 3; census++) {
        assertThat(TopicCensus.of(guard, cutOff, JOBS.topic()).text()).endsWith(" 1\nend\n");
      }
    }
  }

  /** It still takes itself for the leader, and gives readers its old end. */
  @Test
  void aDeposedLeaderOfCopiesConfirmsNoMarker(@TempDir Path directory) throws Exception {
    int port = FreePorts.one();
    try (var link = new FaultProxy(port);
        var kafka = TestKafka.withSecondBrokerBehind(link, port, directory.resolve("kafka"))) {
      String[] addresses = kafka.address().split(",", -1);
      Map<String, Object> sound = Map.of("bootstrap.servers", addresses[0]);
      Map<String, Object> cutOff = Map.of("bootstrap.servers", addresses[1]);
      Wait.until("two brokers", MINUTE, () -> brokers(sound) == 2);
      SpareCopies copies = SpareCopies.allOf(JOBS, UUID.randomUUID()).get(0);
      create(sound, new NewTopic(copies.partition().topic(), Map.of(0, List.of(2, 1))));
      Wait.until("the first marker", MINUTE, () -> markEnd(cutOff, copies) >= 0);
      link.hold();
      Wait.until("one broker", MINUTE, () -> brokers(sound) == 1);
      Wait.until("the new leader", MINUTE, () -> markEnd(sound, copies) >= 0);
      long newest = EndMarker.append(sound, copies);

      try (var misled = SpareCopies.reader(cutOff)) {
        assertThat(SpareCopies.endOf(misled, copies.partition())).isLessThan(newest);
      }
      long marked = markEnd(cutOff, copies);
      assertThat(marked < 0 || marked > newest).as("none, or one at the new leader").isTrue();
    }
  }

  private static long markEnd(Map<String, Object> config, SpareCopies copies) {
    try {
      return EndMarker.append(config, copies);
    } catch (TimeoutException unconfirmed) {
      return -1;
    }
  }

  /** The second broker has the jobs and the groups, so a plain consumer would go on. */
  @Test
  @KnownBug(name = "hole-waits-for-kafka-controller", failsWith = "the jobs without a controller")
  void aCompactedTopicIsReadWhileItsControllerIsAway(@TempDir Path directory) throws Exception {
    try (var kafka =
            new TestKafka(directory.resolve("kafka"), List.of(Duration.ZERO, Duration.ZERO));
        var cluster = new TestCluster(directory, 1)) {
      Guard guard = cluster.addHost("host").guard("reader");
      Map<String, Object> config = Map.of("bootstrap.servers", kafka.address().split(",", -1)[1]);
      Wait.until("two brokers", MINUTE, () -> brokers(config) == 2);
      create(config, new NewTopic("__consumer_offsets", Map.of(0, List.of(2))));
      var compacts = new HashMap<>(GuardedProducer.TOPIC_CONFIG);
      compacts.putAll(
          Map.of(
              "cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
      create(config, new NewTopic(JOBS.topic(), Map.of(0, List.of(2))).configs(compacts));
      var ticket = cluster.grant("ann", "jobs");
      var text = new StringSerializer();
      try (var producer = new GuardedProducer<>(guard, config, text, text)) {
        for (String key : List.of("first", "twice", "twice", "last")) {
          producer.send(Ticketed.of(ticket, new ProducerRecord<>(JOBS.topic(), key, key)));
        }
        Wait.until(
            "compaction",
            MINUTE,
            () -> {
              producer.delete(JOBS.topic(), "filler");
              return Topics.raw(kafka, JOBS.topic()).stream().noneMatch(job -> job.offset() == 1);
            });
      }
      assertThat(readOn(guard, config, () -> {})).containsExactly("first", "twice", "last");
      assertThat(readOn(guard, config, () -> kafka.signal(1, "KILL")))
          .as("the jobs without a controller")
          .containsExactly("first", "twice", "last");
    }
  }

  /** What a new group runs, if that happens after its first job. */
  private static List<String> readOn(Guard guard, Map<String, Object> config, Executable between)
      throws Exception {
    Map<String, Object> settings = new HashMap<>(config);
    settings.putAll(Map.of("group.id", UUID.randomUUID().toString(), "max.poll.records", 1));
    List<String> ran = new ArrayList<>();
    var text = new StringDeserializer();
    Skipped<String, String> skipped = (partition, offset, reason) -> {};
    try (var consumer =
        new GuardedConsumer<>(guard, settings, text, text, List.of(JOBS.topic()), skipped)) {
      Wait.until(
          "the first job",
          MINUTE,
          () -> {
            consumer.poll(STEP, job -> ran.add(job.value()));
            return !ran.isEmpty();
          });
      assertDoesNotThrow(between);
      long endNanos = System.nanoTime() + Duration.ofSeconds(25).toNanos();
      while (!ran.contains("last") && System.nanoTime() - endNanos < 0) {
        consumer.poll(STEP, job -> ran.add(job.value()));
      }
    }
    return ran;
  }

  private static int brokers(Map<String, Object> config) throws Exception {
    try (Admin admin = Admin.create(config)) {
      return admin.describeCluster().nodes().get().size();
    }
  }

  private static void create(Map<String, Object> config, NewTopic topic) throws Exception {
    try (Admin admin = Admin.create(config)) {
      admin.createTopics(List.of(topic)).all().get();
    }
  }
}
