package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.fenceline.base.Clock;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Profile;
import io.fenceline.client.Status;
import io.fenceline.client.Targets;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.CertificateTerms;
import io.fenceline.protocol.Credential;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tokens and certificates end, and no end or wrong clock stops the cluster. */
class ExpiryTest {
  private static final Duration DECADE = Duration.ofDays(3_650);

  @TempDir Path directory;
  private Cluster cluster;

  private record Shifted(Duration by) implements Clock {
    @Override
    public long bootNanos() {
      return Clock.system().bootNanos();
    }

    @Override
    public long wallMicros() {
      return Clock.system().wallMicros() + by.toSeconds() * 1_000_000;
    }

    @Override
    public long kernelNanosAt(long bootNanos) {
      return Clock.system().kernelNanosAt(bootNanos);
    }
  }

  @BeforeEach
  void makeFiles() throws IOException {
    cluster = new Cluster(directory, 3);
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  private static ConditionFactory soon() {
    return Awaitility.await().atMost(Cluster.START);
  }

  private FencelineClient start(Duration errorOfN1) throws IOException {
    for (ServerConfig config : cluster.files.configs()) {
      Clock clock = new Shifted(config.name().equals("n1") ? errorOfN1 : Duration.ZERO);
      cluster.log.start(config, clock, () -> {});
    }
    soon()
        .until(() ->
            cluster.servers.values().stream().allMatch(s -> s.service().agreedTime().isPresent()));
    return cluster.client(cluster.files.profile());
  }

  private Authority authority() throws IOException {
    return Authority.load(directory.resolve("secrets"));
  }

  private static List<Status.Credential> listed(FencelineClient client) {
    return await(client.status()).credentials().listed();
  }

  @Test
  void aClientKeepsItsTokenAliveAndFollowsItsFileWhileACopyEnds() throws Exception {
    FencelineClient admin = start(Duration.ZERO);
    Token token = cluster.files.issueToken("portal", Set.of(Role.REVOKE), Duration.ofSeconds(8));
    Path file = Files.writeString(directory.resolve("portal.token"), token.text());
    Profile base = cluster.files.profile();
    FencelineClient client =
        cluster.client(
            new Profile(base.nodes(), base.authority(), token.text(), base.patience(), file));

    while (Instant.now().isBefore(token.ends().plusSeconds(3))) {
      assertThat(client.revoke(Targets.patient("ada")).await().requester()).isEqualTo("portal");
      Thread.sleep(20);
    }
    assertThat(Files.readString(file)).contains(token.id()).doesNotContain(token.text());
    FencelineClient copy = cluster.client(base.withToken(token.text()));
    assertThatThrownBy(() -> copy.revoke(Targets.patient("ada")).await())
        .hasMessageContaining("expired at");
    assertThatThrownBy(copy::renewToken).hasMessageContaining("expired at");

    await(admin.withdraw(token.id()));
    assertThatThrownBy(client::renewToken).hasMessageContaining("withdrawn");
    Files.writeString(file, cluster.files.issueToken("next", Set.of(Role.REVOKE)).text());
    soon()
        .ignoreExceptions()
        .until(() -> client.revoke(Targets.patient("ada")).await().requester().equals("next"));
  }

  @Test
  void aNodeWhoseClockIsADecadeAheadEndsNothing() throws Exception {
    start(DECADE);
    ServerConfig wrong = cluster.files.config("n1");
    FencelineClient client =
        cluster.client(cluster.files.profile().withNodes(List.of(wrong.apiListen())));

    assertThat(client.revoke(Targets.patient("ada")).await().isComplete()).isTrue();
    assertThat(client.renewToken().token()).isEqualTo(cluster.files.profile().token());
    assertThat(Instant.parse(await(client.inviteHost("h", Duration.ofHours(1))).ends()))
        .isBefore(Instant.now().plus(Duration.ofHours(2)));
    assertThat(cluster.startAgent("h1").awaitServing(Cluster.START)).isTrue();
  }

  @Test
  void hostsThatAWrongClockIssuedRenewEvenWithNoDiskToWrite() throws Exception {
    FencelineClient client = start(Duration.ZERO);
    Instant past = Instant.now().minus(DECADE);
    Credential expired = authority().issueHost("h1", past, past.plus(Authority.HOST_LIFETIME));
    assertThat(cluster.startAgent("h1", expired).awaitServing(Cluster.START)).isTrue();

    Instant future = Instant.now().plus(DECADE);
    Path home = directory.resolve("h2");
    authority().issueHost("h2", future, future.plus(Authority.HOST_LIFETIME)).save(home);
    assertThat(cluster.startAgent("h2", Credential.load(home)).awaitServing(Cluster.START))
        .isTrue();
    soon().until(() -> Credential.load(home).terms().ends().isBefore(future));

    Credential withdrawn = authority().issueHost("h3", past, past.plus(Authority.HOST_LIFETIME));
    await(client.withdraw(withdrawn.id()));
    var refused = cluster.startAgent("h3", withdrawn);
    soon().until(() -> refused.status().trouble().contains("withdrawn"));
    assertThat(refused.status().serving()).isFalse();
  }

  @Test
  void nodesThatHaveExpiredElectAndServeAndAreRenewedWithoutARestart() throws Exception {
    for (ServerConfig config : cluster.files.configs()) {
      List<String> names = List.of(ApiProtocol.SERVER_NAME, "127.0.0.1");
      authority()
          .issueNode(config.name(), names, Instant.now().minusSeconds(60))
          .save(config.keys());
    }
    FencelineClient client = start(Duration.ZERO);
    assertThat(cluster.startAgent("h1").awaitServing(Cluster.START)).isTrue();
    assertThat(client.revoke(Targets.patient("ada")).await().isComplete()).isTrue();
    soon().until(() -> listed(client).size() == 3);
    assertThat(listed(client)).allMatch(each -> each.trouble().contains("node renew"));
    assertThat(await(client.metrics("n1"))).contains("fenceline_credentials_in_trouble 1");
    Http strict = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_1_1);
    assertThatThrownBy(() -> strict.get("/healthz")).hasStackTraceContaining("CertificateExpired");

    cluster.files.renewNodes();

    soon().ignoreExceptions().until(() -> strict.get("/healthz").status() == 200);
    soon().until(() -> listed(client).isEmpty());
  }

  @Test
  void whatHasNoEndKeepsWorkingAndIsListedUntilItIsWithdrawn() throws Exception {
    authority()
        .issueNode("n2", List.of(ApiProtocol.SERVER_NAME), CertificateTerms.NO_END)
        .save(cluster.files.config("n2").keys());
    FencelineClient admin = start(Duration.ZERO);
    FencelineClient old = cluster.clientWithClaims("flt1~0123456789abcdef~old~revoke");
    Credential host = authority().issueHost("h1", Instant.EPOCH, CertificateTerms.NO_END);

    assertThat(cluster.startAgent("h1", host).awaitServing(Cluster.START)).isTrue();
    assertThat(old.revoke(Targets.patient("ada")).await().requester()).isEqualTo("old");
    soon().until(() -> listed(old).size() == 3);
    assertThat(listed(admin))
        .extracting(Status.Credential::kind, Status.Credential::name, Status.Credential::ends)
        .containsExactly(
            tuple("node", "n2", null), tuple("token", "old", null), tuple("host", "h1", null));

    await(admin.withdraw("0123456789abcdef"));
    soon().until(() -> await(admin.status()).credentials().endless() == 2);
  }
}
