package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jwt.JWTClaimsSet;
import io.fenceline.base.Clock;
import io.fenceline.client.FencelineClient;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The wall clocks of three running nodes step an hour ahead, and so does the issuer's. */
class SteppedSignInTest {
  private static final long STEP_SECONDS = 3_600;

  private static final class SteppingClock implements Clock {
    volatile long aheadSeconds;

    @Override
    public long bootNanos() {
      return Clock.system().bootNanos();
    }

    @Override
    public long wallMicros() {
      return Clock.system().wallMicros() + aheadSeconds * 1_000_000;
    }

    @Override
    public long kernelNanosAt(long bootNanos) {
      return Clock.system().kernelNanosAt(bootNanos);
    }
  }

  @Test
  void anIssuersTimesAreJudgedByTheWallClocks(@TempDir Path directory) throws Exception {
    SteppingClock clock = new SteppingClock();
    try (Cluster cluster = new Cluster(directory, 3);
        MockIssuer issuer = new MockIssuer()) {
      for (ServerConfig config : cluster.files.configs()) {
        cluster.log.start(config, clock, () -> {});
      }
      Awaitility.await()
          .atMost(Cluster.START)
          .until(() -> cluster.servers.values().stream().allMatch(s -> s.service().inTouch()));
      FencelineClient admin = cluster.client(cluster.files.profile());
      await(admin.issuers().trust("corp", issuer.with(MockIssuer.group("officers", "audit"))));
      Http http = Http.to(cluster.files, cluster.follower(), HttpClient.Version.HTTP_2);

      clock.aheadSeconds = STEP_SECONDS;

      long now = Instant.now().getEpochSecond() + STEP_SECONDS;
      var fresh = issuer.claims("ada", "officers").claim("nbf", now).claim("exp", now + 600);
      String attempt = UUID.randomUUID().toString();
      // The nodes hear of each other's steps within a second or so.
      Http.Response signedIn =
          Awaitility.await()
              .atMost(Cluster.START)
              .until(() -> exchange(http, issuer, fresh, attempt), reply -> reply.status() == 200);
      Http ada = http.as(signedIn.json().at("/token/token").asText());
      assertThat(ada.get("/v1/registry").status()).isEqualTo(200);

      Http.Response expired = exchange(http, issuer, issuer.claims("bo", "officers"), attempt);
      assertThat(expired.status()).isEqualTo(401);
      assertThat(expired.detail()).containsIgnoringCase("expired");
    }
  }

  private static Http.Response exchange(
      Http http, MockIssuer issuer, JWTClaimsSet.Builder claims, String attempt) throws Exception {
    String body = "{'token':'%s','attempt':'%s'}".formatted(issuer.sign(claims), attempt);
    return http.as("").post("/v1/sign-ins", body);
  }
}
