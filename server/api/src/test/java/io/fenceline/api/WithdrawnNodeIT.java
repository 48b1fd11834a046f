package io.fenceline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import io.fenceline.client.Enrolment;
import io.fenceline.client.Grant;
import io.fenceline.protocol.HostCertificates;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WithdrawnNodeIT extends OnOwnNodes {
  @Test
  void itGetsNothingWhenTheOthersRestartBeforeTheirNextSnapshot() throws Exception {
    String withdrawn = othersThan(leader()).getFirst();
    List<String> rest = othersThan(withdrawn);
    client.grant(Grant.of("patient-before", "app", "labs")).join();
    await().atMost(Cluster.START).until(() -> holds(withdrawn, "patient-before"));
    compactAll();
    client.withdraw(NodeKeys.read(config(withdrawn).keys()).credential().id()).join();
    await()
        .atMost(Cluster.START)
        .until(() -> client.status().join().nodes().stream().anyMatch(node -> !node.reachable()));
    client.grant(Grant.of("patient-after", "app", "labs")).join();

    rest.forEach(cluster.log::stop);
    for (String node : rest) {
      start(node);
    }
    await()
        .atMost(Cluster.START)
        .until(() ->
            holds(withdrawn, "patient-after")
                || rest.stream().allMatch(node -> cluster.servers.get(node).service().inTouch()));

    await()
        .during(Duration.ofSeconds(2))
        .untilAsserted(() ->
            assertThat(holds(withdrawn, "patient-after"))
                .as("the withdrawn node has a later entry")
                .isFalse());
  }

  @Test
  void aHostCanEnrolWhileItIsStillAMember() throws Exception {
    String withdrawn = othersThan(leader()).getFirst();
    assertThat(enrol("before").logs()).hasSize(3);
    client.withdraw(NodeKeys.read(config(withdrawn).keys()).credential().id()).join();

    assertThat(enrol("after").logs()).hasSize(2).doesNotContain(config(withdrawn).agentListen());
  }

  private Enrolment enrol(String host) throws IOException {
    String token = client.inviteHost(host, Duration.ofHours(1)).join().token();
    return cluster
        .client(cluster.files.profile().withToken(token))
        .enrol(HostCertificates.newKeys().getPublic())
        .join();
  }

  private boolean holds(String node, String text) throws IOException {
    try (DirectoryStream<Path> logs =
        Files.newDirectoryStream(
            config(node).raft().resolve("data/entries"), "{*.log,*.sst,tail}")) {
      for (Path file : logs) {
        if (Bytes.indexOf(Files.readAllBytes(file), text.getBytes(UTF_8)) >= 0) {
          return true;
        }
      }
    }
    return false;
  }
}
