package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.agent.Agent;
import io.fenceline.api.http.ApiLimits;
import io.fenceline.client.Enrolment;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Profile;
import io.fenceline.client.Targets;
import io.fenceline.log.CredentialRecords;
import io.fenceline.protocol.Authority;
import io.fenceline.protocol.Credential;
import io.fenceline.protocol.HostCertificates;
import io.fenceline.protocol.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is left of the keys of n3, once its certificate has been withdrawn. */
class StolenNodeTest {
  private Cluster cluster;
  private FencelineClient admin;
  private ServerConfig n3;
  private Credential stolen;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    cluster = Cluster.start(directory, 3);
    admin = cluster.client(cluster.files.profile());
    n3 = cluster.files.config("n3");
    stolen = Credential.load(n3.keys());
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  private void withdraw() {
    List<CredentialRecords> others =
        List.of(
            new CredentialRecords(cluster.servers.get("n1").service(), stolen),
            new CredentialRecords(cluster.servers.get("n2").service(), stolen));
    Awaitility.await()
        .atMost(Cluster.START)
        .until(() -> others.getFirst().find(stolen.id()).isPresent());
    cluster.servers.get("n3").close();
    await(admin.withdraw(stolen.id()));
    Awaitility.await()
        .atMost(Cluster.START)
        .until(() -> others.stream().allMatch(each -> each.withdrawnNodes().contains(stolen.id())));
  }

  @Test
  void clientsOldAndNewSendItNoCallThoughItClaimsTheLead() throws Exception {
    withdraw();
    admin.revoke(Targets.patient("ada")).await();
    ServerConfig elsewhere = alone();
    HeldNode impostor = cluster.closing(HeldNode.start(elsewhere, ApiLimits.DEFAULT));
    impostor.service().leads = true;

    for (int i = 0; i < 10; i++) {
      try (FencelineClient fresh = FencelineClient.open(cluster.files.profile())) {
        fresh.revoke(Targets.patient("ada")).await();
      }
      admin.revoke(Targets.patient("ada")).await();
      Thread.sleep(200);
    }
    assertThat(impostor.service().held).isEmpty();
  }

  @Test
  void anAgentTakesNoLeaseFromItOnceTheOthersAreDown() throws Exception {
    withdraw();
    Agent agent = cluster.startAgent("h1");
    assertThat(agent.awaitServing(Cluster.START)).isTrue();
    cluster.servers.get("n1").close();
    cluster.servers.get("n2").close();
    cluster.closing(Server.start(alone()));

    Awaitility.await()
        .atMost(Cluster.START)
        .pollInterval(Duration.ofMillis(5))
        .until(() -> agent.status().trouble().contains("its certificate has been withdrawn"));
  }

  @Test
  void hostsThatItEnrolledGoOnAndThoseThatItsThiefMakesDoNot() throws Exception {
    KeyPair keys = HostCertificates.newKeys();
    Profile joining =
        cluster
            .files
            .profile()
            .withNodes(List.of(n3.apiListen()))
            .withToken(await(admin.inviteHost("h1", Duration.ofMinutes(5))).token());
    Enrolment enrolment = await(cluster.client(joining).enrol(keys.getPublic()));
    Credential enrolled =
        credential(ByteString.copyFrom(Base64.getDecoder().decode(enrolment.certificates())), keys);
    assertThat(enrolled.terms().issuer()).isEqualTo(stolen.id());
    withdraw();

    KeyPair thiefs = HostCertificates.newKeys();
    for (Identity claimed :
        List.of(enrolled.identity(), new Identity(Credential.Role.HOST, "h2", "4abc"))) {
      ByteString forged =
          HostCertificates.issue(
              stolen, claimed, 9, thiefs.getPublic(), Instant.now(), Authority.HOST_LIFETIME);
      try (Agent agent =
          cluster.startAgent("forged-" + claimed.name(), credential(forged, thiefs))) {
        Awaitility.await()
            .atMost(Cluster.START)
            .until(
                () -> agent.status().trouble().contains("from a log node that has been withdrawn"));
        assertThat(agent.status().serving()).isFalse();
      }
    }
    assertThat(cluster.startAgent("h1", enrolled).awaitServing(Cluster.START)).isTrue();
  }

  private Credential credential(ByteString chain, KeyPair keys) throws IOException {
    return Credential.of(stolen.authority(), HostCertificates.readChain(chain), keys.getPrivate());
  }

  /** The node's keys and addresses, in a log of its own. */
  private ServerConfig alone() {
    return new ServerConfig(
        n3.name(),
        n3.data().resolveSibling("thief"),
        n3.keys(),
        n3.peerListen(),
        n3.agentListen(),
        n3.apiListen(),
        Map.of(n3.name(), n3.peerListen()),
        Map.of(),
        false,
        n3.lease());
  }
}
