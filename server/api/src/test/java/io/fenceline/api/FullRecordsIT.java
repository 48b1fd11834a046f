package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.harness.KnownBug;
import io.fenceline.log.CredentialRecord;
import io.fenceline.log.CredentialRecords;
import io.fenceline.log.Service;
import io.fenceline.protocol.HostCertificates;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullRecordsIT {
  @Test
  @KnownBug(name = "credential-records-fill-up", failsWith = "a new host enrols")
  void hostsThatAreLongGoneLeaveRoomForANewOne(@TempDir Path directory) throws Exception {
    try (Cluster cluster = Cluster.start(directory, 1)) {
      Service log = cluster.servers.get("n1").service();
      var records =
          new CredentialRecords(log, NodeKeys.read(cluster.files.config("n1").keys()).credential());
      Instant longAgo = Instant.parse("2020-01-01T00:00:00Z");
      for (int first = 0; first < CredentialRecords.MOST_SETTINGS; first += 1_000) {
        IntStream.range(first, first + 1_000)
            .mapToObj(i ->
                new CredentialRecord(
                    "gone" + i, CredentialRecord.HOST, "host" + i, longAgo, 0, "key"))
            .map(record -> log.submit(records.claim(record).build(), ""))
            .toList()
            .forEach(answer -> assertThat(answer.join().hasRejection()).isFalse());
      }
      String token =
          cluster
              .client(cluster.files.profile())
              .inviteHost("new", Duration.ofHours(1))
              .join()
              .token();
      FencelineClient host = cluster.client(cluster.files.profile().withToken(token));

      assertThat(
              host.enrol(HostCertificates.newKeys().getPublic())
                  .handle((_, failure) -> failure)
                  .join())
          .as("a new host enrols")
          .isNull();
    }
  }
}
