package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.agent.Agent;
import io.fenceline.client.FencelineClient;
import io.fenceline.log.CredentialRecord;
import io.fenceline.log.CredentialRecords;
import io.fenceline.log.LogNode;
import io.fenceline.log.Service;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.HostCertificates;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullRecordsIT {
  private static final Duration MONTH = Duration.ofDays(30);

  @Test
  void hostsThatAreLongGoneLeaveRoomForANewOne(@TempDir Path directory) throws Exception {
    try (Cluster cluster = Cluster.start(directory, 1)) {
      Service log = cluster.servers.get("n1").service();
      var records =
          new CredentialRecords(log, NodeKeys.read(cluster.files.config("n1").keys()).credential());
      Instant longAgo = Instant.parse("2020-01-01T00:00:00Z");
      Authority authority = Authority.load(cluster.files.directory().resolve("secrets"));
      Credential replaced = authority.issueHost("replaced", longAgo.minus(MONTH), longAgo);
      Instant lately = Instant.now().minus(Duration.ofDays(20));
      Credential resting = authority.issueHost("resting", lately.minus(MONTH), lately);
      for (CredentialRecord record :
          List.of(
              new CredentialRecord(
                  replaced.id(),
                  CredentialRecord.HOST,
                  "replaced",
                  longAgo.minusSeconds(1),
                  1,
                  "later-key"),
              new CredentialRecord("recent", CredentialRecord.HOST, "recent", lately, 1, "key"))) {
        log.submit(records.claim(record).build(), "").join();
      }
      cluster
          .client(cluster.files.profile())
          .withdraw(cluster.files.issueToken("lost", Set.of(Role.AUDIT)).id())
          .join();
      fill(
          log,
          i ->
              records.claim(
                  new CredentialRecord(
                      "gone" + i, CredentialRecord.HOST, "host" + i, longAgo, 0, "key")));
      fill(
          log,
          i ->
              Request.newBuilder()
                  .setSetting(
                      SettingRequest.newBuilder().setKey(LogNode.WITHDRAWN + i).setValue("admin")));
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
      assertThat(records.find("recent")).isPresent();
      assertThat(CredentialRecords.withdrawnIds(log)).hasSize(1 + CredentialRecords.MOST_SETTINGS);

      assertThat(records.find(replaced.id())).isEmpty();
      Agent copy = cluster.startAgent("replaced", replaced);
      await().atMost(Cluster.START).until(() -> copy.status().trouble().contains("too long ago"));
      Agent back = cluster.startAgent("resting", resting);
      await().atMost(Cluster.START).until(() -> back.status().leaseMillisLeft() > 0);

      fill(
          log,
          i ->
              records.claim(
                  new CredentialRecord(
                      "kept" + i, CredentialRecord.HOST, "host" + i, lately, 0, "key")));
      String last =
          cluster
              .client(cluster.files.profile())
              .inviteHost("last", Duration.ofHours(1))
              .join()
              .token();
      assertThat(
              cluster
                  .client(cluster.files.profile().withToken(last))
                  .enrol(HostCertificates.newKeys().getPublic()))
          .as("a host enrols although no record is old enough to drop")
          .succeedsWithin(Cluster.START);
    }
  }

  /** Submits as many settings as there is room for records. */
  private static void fill(Service log, IntFunction<Request.Builder> setting) {
    for (int first = 0; first < CredentialRecords.MOST_SETTINGS; first += 1_000) {
      IntStream.range(first, first + 1_000)
          .mapToObj(i -> log.submit(setting.apply(i).build(), ""))
          .toList()
          .forEach(answer -> assertThat(answer.join().hasRejection()).isFalse());
    }
  }
}
