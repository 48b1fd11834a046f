package io.fenceline.blackbox;

import static io.fenceline.blackbox.Route.repeated;
import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.kafka.EncryptedRecords;
import io.fenceline.kafka.GuardedConsumer;
import io.fenceline.kafka.GuardedProducer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends imports for the Spring service to store, and copies the changes that it sends. */
final class KafkaRoutes {
  /** One listener thread cannot keep up through the recorder's proxy, so the service has four. */
  private static final int PARTITIONS = 4;

  private final Guard guard;
  private final String broker;
  private final String keyRing;
  private final Map<String, Object> config;

  KafkaRoutes(Guard guard, String broker, String keyRing) {
    this.guard = guard;
    this.broker = broker;
    this.keyRing = keyRing;
    // The recorder reads the broker's segments to see when each record lands.
    config = Map.of("bootstrap.servers", broker, GuardedProducer.PLAIN_TOPICS_CONFIG, "imports");
  }

  Map<String, Route> all() throws ExecutionException, InterruptedException {
    createTopics();
    var text = new StringSerializer();
    var producer = new GuardedProducer<>(guard, config, text, text);
    KafkaProducer<String, String> unguarded;
    try (var _ = Gate.ownConnections("org.apache.kafka.")) {
      unguarded = new KafkaProducer<>(config, text, text);
    }
    return Map.of(
        "send",
        repeated(40, job -> guard.run(job.ticket(), _ -> producer.send(record("imports", job)))),
        "unguarded-send",
        repeated(200, job -> unguarded.send(record("unguarded", job)).get()));
  }

  void consume(String route, Path path, Dispatcher dispatcher)
      throws IOException, InterruptedException {
    var text = new StringDeserializer();
    Map<String, Object> member =
        Map.of(
            "bootstrap.servers",
            broker,
            "group.id",
            route,
            "group.instance.id",
            "only",
            EncryptedRecords.KEY_RING_CONFIG,
            keyRing);
    try (GuardedFile file = GuardedFile.append(path);
        var consumer =
            new GuardedConsumer<>(
                guard,
                member,
                text,
                text,
                List.of("changes"),
                (_, _, refusal) ->
                    dispatcher.refused(refusal.reason(), requireNonNull(refusal.ticket())))) {
      while (true) {
        consumer.poll(
            Duration.ofMillis(100),
            change -> file.write(change.value().replaceFirst("<\\S+", "<" + route)));
      }
    }
  }

  private void createTopics() throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(config)) {
      for (String name : List.of("imports", "changes", "unguarded")) {
        var topic = new NewTopic(name, PARTITIONS, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
        try {
          admin.createTopics(List.of(topic)).all().get();
        } catch (ExecutionException e) {
          if (!(e.getCause() instanceof TopicExistsException)) {
            throw e;
          }
        }
      }
    }
  }

  private static ProducerRecord<String, String> record(String topic, Job job) {
    return new ProducerRecord<>(topic, job.patient(), job.data());
  }
}
