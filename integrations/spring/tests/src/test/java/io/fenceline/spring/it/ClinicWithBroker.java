package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.spring.it.Site.Patient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The clinic under each version of Boot, with a broker and the steps that drive its listeners. */
abstract class ClinicWithBroker {
  static Site site;
  static Broker broker;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    broker = new Broker(directory);
    site.startClinics(boot ->
        List.of(
            "--topic=" + boot.id(),
            "--fenceline.kafka.unguarded=" + topic(boot, "open") + "," + topic(boot, "triggers"),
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

  static String topic(Boot boot, String name) {
    return boot.id() + "-" + name;
  }

  static String newTopic(Boot boot, String name) throws Exception {
    broker.create(topic(boot, name));
    return topic(boot, name);
  }

  static void queue(String topic, Patient patient, String value) {
    broker.send(topic, patient.id(), value, patient.ticket().toString());
  }

  static void listen(Boot boot, String topic) {
    broker.flush();
    assertThat(site.app(boot).post("/listen?to=" + topic).statusCode()).isEqualTo(200);
  }

  /** It joins the topic's group at its first poll. */
  static KafkaConsumer<String, String> nextOwner(String topic) {
    var text = new StringDeserializer();
    Map<String, Object> settings = new HashMap<>(broker.settingsOfGroup(topic));
    // The only partition goes to the member whose id comes first.
    settings.put("client.id", "a");
    var other = new KafkaConsumer<>(settings, text, text);
    other.subscribe(List.of(topic));
    return other;
  }

  static void awaitPartition(App app, KafkaConsumer<?, ?> other) throws Exception {
    app.child.await(
        "the partition to move",
        () -> other.poll(Duration.ofMillis(100)) != null && !other.assignment().isEmpty());
  }

  static void heal(App app) throws Exception {
    app.host.heal();
    app.awaitHealth("UP");
  }

  static void awaitCommitted(Boot boot, String topic, long offset) throws Exception {
    site.app(boot)
        .child
        .await("offset " + offset + " of " + topic, () -> broker.committed(topic, 0) >= offset);
  }
}
