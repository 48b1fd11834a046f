package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.KeyRingFile;
import io.fenceline.data.Tickets;
import io.fenceline.encryption.KeyRing;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import io.fenceline.spring.it.Site.Patient;
import io.fenceline.spring.letters.DeadLetters;
import io.fenceline.testkit.TestHost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.springframework.kafka.support.serializer.ErrorHandlingDeserializer;

class DeadLettersIT {
  private static final List<String> WAYS = List.of("single", "custom", "batch", "retryable");

  private static Site site;
  private static Broker broker;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    broker = new Broker(directory);
  }

  @AfterAll
  static void stop() throws IOException {
    site.close();
    broker.close();
  }

  @ParameterizedTest
  @EnumSource
  void noJobBlocksItsPartitionAndOnlyAValidOneIsCopied(Boot boot) throws Exception {
    String valid = site.patient().ticket().toString();
    Patient revoked = site.patient();
    site.revoke(revoked);
    List<String> topics = WAYS.stream().map(way -> boot.id() + "-" + way).toList();
    for (String topic : topics) {
      broker.create(topic);
      broker.createGuarded(topic + "-dlt");
      broker.send(topic, "ann", "failing", valid);
      broker.send(topic, "secret", "secret with no ticket", null);
      broker.send(topic, "secret", "secret with a damaged ticket", valid.substring(1));
      broker.send(topic, "secret", "garbled secret", revoked.ticket().toString());
      broker.send(topic, "ann", "good", valid);
    }

    try (Child app = start(boot, boot.id(), site.cluster.addHost(boot.id()))) {
      for (String topic : topics) {
        app.awaitOutput("ran " + topic + " good");
        // A batch's listener is given what could not be read, and so drops it as revoked.
        int expected = topic.endsWith("batch") ? 3 : 4;
        Wait.until(
            topic, Duration.ofSeconds(30), () -> broker.read(topic + "-dlt").size() >= expected);
        List<ConsumerRecord<String, String>> letters = broker.read(topic + "-dlt");

        assertThat(letters).as(topic).hasSize(expected);
        assertThat(letters.get(0).value()).as(topic).isEqualTo("failing");
        assertThat(Broker.header(letters.get(0), Tickets.HEADER)).as(topic).isEqualTo(valid);
        for (var letter : letters.subList(1, expected)) {
          assertThat(Broker.header(letter, "fenceline-withheld")).as(topic).isNotEmpty();
          assertThat(letter.key() + letter.value()).isEqualTo("nullnull");
          letter
              .headers()
              .forEach(header ->
                  assertThat(Broker.header(letter, header.key())).doesNotContain("secret"));
        }
      }
      assertThat(broker.read(topics.get(0) + "-dlt"))
          .allMatch(
              letter -> Broker.header(letter, "kafka_dlt-original-topic").equals(topics.get(0)));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aListenerWithRetryTopicsOutlivesAnOutageAndTheRevokeOfAWaitingJob(Boot boot)
      throws Exception {
    String topic = boot.id() + "-later-again";
    String valid = site.patient().ticket().toString();
    Patient revoked = site.patient();
    broker.create(topic, topic + "-retry");
    broker.createGuarded(topic + "-dlt");
    broker.send(topic + "-retry", "key", "hold", valid);
    TestHost host = site.cluster.addHost(boot.id() + "-later");
    try (Child app = start(boot, boot.id() + "-later", host)) {
      app.awaitOutput("holding " + topic);
      host.cutOff();
      app.awaitOutput("paused at " + topic);
      host.heal();
      app.awaitOutput("ran " + topic + "-retry hold");

      broker.sendDue(
          topic + "-retry", "waiting", revoked.ticket().toString(), Duration.ofSeconds(6));
      app.awaitOutput("backing off on " + topic);
      site.revoke(revoked);
      broker.send(topic + "-retry", "key", "behind", valid);
      app.awaitOutput("ran " + topic + "-retry behind");
    }
  }

  @ParameterizedTest
  @EnumSource
  void anEncryptedJobWaitsForItsKeyAndItsLetterIsEncryptedInAnyTopic(Boot boot) throws Exception {
    String name = boot.id() + "-locked";
    Path newer = site.directory.resolve(name + "-ring");
    Files.copy(site.cluster.keyRing(), newer);
    KeyRingFile.addKey(newer);
    KeyRing keys = KeyRing.of(Files.readString(newer));
    Patient valid = site.patient();
    Patient revoked = site.patient();
    site.revoke(revoked);
    List<String> topics = WAYS.stream().map(way -> name + "-" + way).toList();
    for (String topic : topics) {
      broker.create(topic);
      broker.createGuarded(topic + "-dlt");
      broker.sendOlder(topic + "-dlt");
      broker.sendEncrypted(topic, "failing", valid.ticket(), keys);
      broker.sendEncrypted(topic, "secret", revoked.ticket(), keys);
      broker.sendEncrypted(topic, "good", valid.ticket(), keys);
    }

    try (Child app = start(boot, name, site.cluster.addHost(name))) {
      for (String topic : topics) {
        app.awaitOutput("paused at " + topic + "-0@0: its key");
        assertThat(broker.committed(topic, 0)).isZero();
      }
      Files.move(newer, site.cluster.keyRing(), StandardCopyOption.ATOMIC_MOVE);
      for (String topic : topics) {
        app.awaitOutput("ran " + topic + " good");
        Wait.until(topic, Duration.ofSeconds(30), () -> broker.read(topic + "-dlt").size() > 1);
        assertThat(broker.read(topic + "-dlt"))
            .extracting(ConsumerRecord::value)
            .containsOnly("older", "failing");
        assertThat(broker.readRaw(topic + "-dlt").toString())
            .doesNotContain("failing", "exception");
      }
      assertThat(app.output()).doesNotContainPattern("ran \\S+ secret").contains("is unprotected");
    }
  }

  private static Child start(Boot boot, String name, TestHost host) throws Exception {
    return boot.start(
        site.directory.resolve(name + ".log"),
        DeadLetters.class,
        "--topic=" + name,
        "--fenceline.directory=" + host.directory(),
        "--spring.datasource.url=" + site.databaseUrl(),
        "--spring.main.web-application-type=none",
        "--spring.kafka.producer.value-serializer=" + DeadLetters.Picky.class.getName(),
        "--spring.kafka.consumer.value-deserializer=" + ErrorHandlingDeserializer.class.getName(),
        "--spring.kafka.consumer.properties.spring.deserializer.value.delegate.class="
            + DeadLetters.Picky.class.getName(),
        broker.setting());
  }
}
