package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Clock;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One host of two has a wrong wall clock, which widens every receipt's times by its error. */
class WrongHostClockIT {
  private static final Target DIARY = Targets.grant("ann", "diary", "patient/Observation.read");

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

  @TempDir Path directory;

  @Test
  void anOlderDenialRevokesNoNewerGrant() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      FencelineClient client = withAHostOffBy(Duration.ofHours(-1), cluster);
      await(client.grant(new Grant(DIARY, 0)));

      deny(client, Instant.now().minus(Duration.ofMinutes(30)));

      assertThat(await(client.lookUp(DIARY)).epoch()).isZero();
    }
  }

  @Test
  void aNewerDenialEndsAGrantThatWasMadeAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      FencelineClient client = withAHostOffBy(Duration.ofHours(1), cluster);
      await(client.grant(new Grant(DIARY, 0)));
      client.revoke(DIARY).await();
      await(client.grant(new Grant(DIARY, 1)));
      // Events within a second of each other cannot be ordered by FHIR's times.
      Thread.sleep(1_500);

      deny(client, Instant.now());

      assertThat(await(client.lookUp(DIARY)).epoch()).isGreaterThan(1);
    }
  }

  @Test
  void anOlderDenialHoldsNoGrantThatWasMadeAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      FencelineClient client = withAHostOffBy(Duration.ofHours(-1), cluster);
      await(client.grant(new Grant(DIARY, 0)));
      client.revoke(DIARY).await();
      await(client.grant(new Grant(DIARY, 1)));

      deny(client, Instant.now().minus(Duration.ofMinutes(30)));

      assertThat(await(client.lookUp(DIARY)).ticket()).isNotNull();
      assertThat(await(client.lookUp(DIARY)).hold()).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void onlyAPermitThatIsNewerThanARevokeGivesItsGrantAgain(long hours) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      FencelineClient client = withAHostOffBy(Duration.ofHours(hours), cluster);
      await(client.grant(new Grant(DIARY, 0)));
      Instant before = Instant.now().minusSeconds(1);
      client.revoke(DIARY).await();

      decide(client, "permit", before);
      assertThat(await(client.lookUp(DIARY)).ticket()).isNull();
      Thread.sleep(2_500);
      decide(client, "permit", Instant.now());
      assertThat(await(client.lookUp(DIARY)).ticket()).isNotNull();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void aStoreIsOverdueOnTime(long hours) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      FencelineClient client = withAHostOffBy(Duration.ofHours(hours), cluster);
      await(client.stores().declare("lake", "team", Duration.ofSeconds(1)));
      Instant before = Instant.now();
      client.revoke(DIARY, "key", "B-1").await();

      assertThat(await(client.stores().report("B-1")).stores().get(0).due())
          .isBetween(before.plusSeconds(1), Instant.now().plusSeconds(3));
      Awaitility.await()
          .atMost(Duration.ofSeconds(30))
          .until(() ->
              new String(await(client.stores().reportFile("B-1", null, true)), UTF_8)
                  .contains("\"overdue\""));
    }
  }

  private static FencelineClient withAHostOffBy(Duration error, TestCluster cluster)
      throws Exception {
    cluster.addHost("right");
    cluster.addHostOnClock("wrong", new Shifted(error));
    FencelineClient client = cluster.client();
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          Moment accepted = client.revoke(Targets.patient("other")).await().accepted();
          return Duration.between(accepted.earliest(), accepted.latest()).toMinutes() > 50;
        });
    return client;
  }

  private static void deny(FencelineClient client, Instant at) {
    decide(client, "deny", at);
  }

  private static void decide(FencelineClient client, String type, Instant at) {
    var consent =
        Samples.consent(
            type.equals("deny") ? "/provision={'type':'deny'}" : "/provision/type='permit'",
            "/patient={'reference':'Patient/ann'}",
            "/dateTime='" + at + "'",
            "/meta={'versionId':'" + at.getEpochSecond() + "','lastUpdated':'" + at + "'}");
    Load.of(client, false, consent);
  }
}
