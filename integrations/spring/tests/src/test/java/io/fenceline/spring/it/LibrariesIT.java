package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.kafka.GuardedProducer;
import io.fenceline.spring.standalone.Libraries;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestKafka;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LibrariesIT {
  @Test
  void theLibrariesWorkOnBootsOwnVersions(@TempDir Path directory) throws Exception {
    assertThat(Boot.BOOT3.libraries()).contains("netty-common-4.1.", "kafka-clients-3.9.");
    assertThat(Boot.BOOT4.libraries()).contains("spring-boot-4.");
    try (var cluster = new TestCluster(directory, 1);
        var kafka = new TestKafka(directory.resolve("kafka"));
        var admin = Admin.create(Map.of("bootstrap.servers", kafka.address()))) {
      Path host = cluster.addHost("host").directory();
      for (Boot boot : Boot.values()) {
        var topic = new NewTopic(boot.id(), 1, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
        admin.createTopics(List.of(topic)).all().get();
        try (Child child =
            boot.start(
                directory.resolve(boot.id() + ".log"),
                Libraries.class,
                directory.resolve("cluster/client.json"),
                host,
                kafka.address(),
                boot.id(),
                FreePorts.one())) {
          child.finish();
          assertThat(child.output().lines())
              .contains("consumed a job", "exported a row", "revoked true");
        }
      }
    }
  }
}
