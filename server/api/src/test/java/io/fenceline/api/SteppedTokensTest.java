package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Clock;
import java.io.IOException;
import java.net.http.HttpClient;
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

/** Tokens end on time, and stay ended, while the wall clocks of running nodes step. */
class SteppedTokensTest {
  private static final long DAY_SECONDS = 86_400;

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

  private final List<SteppingClock> clocks =
      List.of(new SteppingClock(), new SteppingClock(), new SteppingClock());
  private Cluster cluster;

  @BeforeEach
  void makeFiles(@TempDir Path directory) throws IOException {
    cluster = new Cluster(directory, 3);
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @Test
  void oneSlowClockBesideAnAbsentNodeRevivesNoToken() throws Exception {
    Http http = start(0);
    Token token = issue(Duration.ofSeconds(1));
    soon().until(() -> statusWith(http, token) == 401);

    cluster.log.stop("n3");
    clocks.get(1).aheadSeconds = -DAY_SECONDS;

    assertStaysRefused(http, token);
  }

  @Test
  void norDoesAStepBackOfAllClocks() throws Exception {
    Http http = start(0);
    Token token = issue(Duration.ofSeconds(1));
    soon().until(() -> statusWith(http, token) == 401);

    stepAll(-DAY_SECONDS);

    assertStaysRefused(http, token);
  }

  @Test
  void aStepAheadOfAllClocksLocksNobodyOut() throws Exception {
    Http http = start(0);
    Token token = issue(Duration.ofHours(1));

    stepAll(DAY_SECONDS);

    awaitWallTimeAfter(token.ends());
    soon().until(() -> statusWith(http, token) == 200);
  }

  @Test
  void aTokenFromAfterTheClocksWereMendedIsRenewedAndEndsByThem() throws Exception {
    Http http = start(-DAY_SECONDS);
    stepAll(0);
    awaitWallTimeAfter(Instant.now());
    Instant now = Instant.now();
    Tokens tokens = NodeKeys.read(cluster.files.config("n1").keys()).tokens();
    Set<Role> roles = Set.of(Role.AUDIT);
    Token ended = tokens.issue("ended", roles, now.minusSeconds(100), Duration.ofSeconds(50));
    Token ageing = tokens.issue("ageing", roles, now.minusSeconds(400), Duration.ofMinutes(10));

    assertStaysRefused(http, ended);
    Http.Response renewed = http.as(ageing.text()).post("/v1/tokens/renewal", "");
    assertThat(Instant.parse(renewed.json().get("ends").asText())).isAfter(ageing.ends());
  }

  private Http start(long aheadSeconds) throws Exception {
    stepAll(aheadSeconds);
    for (int i = 0; i < clocks.size(); i++) {
      cluster.log.start(cluster.files.config("n" + (i + 1)), clocks.get(i), () -> {});
    }
    Http http = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2);
    soon().ignoreExceptions().until(() -> http.get("/v1/registry").status() == 200);
    awaitWallTimeAfter(Instant.now().plusSeconds(aheadSeconds));
    return http;
  }

  private void awaitWallTimeAfter(Instant time) {
    soon()
        .until(() ->
            cluster.servers.get("n1").service().wallTime().filter(time::isBefore).isPresent());
  }

  private void stepAll(long aheadSeconds) {
    clocks.forEach(clock -> clock.aheadSeconds = aheadSeconds);
  }

  private Token issue(Duration lifetime) throws IOException {
    return cluster.files.issueToken("auditor", Set.of(Role.AUDIT), lifetime);
  }

  /** It may be refused for want of a leader too. */
  private static void assertStaysRefused(Http http, Token token) throws Exception {
    for (int tries = 0; tries < 40; tries++) {
      assertThat(statusWith(http, token)).isIn(401, 503);
      Thread.sleep(100);
    }
    soon().until(() -> statusWith(http, token) == 401);
  }

  private static int statusWith(Http http, Token token) {
    return http.as(token.text()).get("/v1/registry").status();
  }

  private static ConditionFactory soon() {
    return Awaitility.await().atMost(Cluster.START);
  }
}
