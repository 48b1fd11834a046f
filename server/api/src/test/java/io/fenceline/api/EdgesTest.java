package io.fenceline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.google.common.hash.Hashing;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantHistory;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Answers at the edges of names, times and sizes, and what an operator is told. */
class EdgesTest extends OnThreeNodes {
  @Test
  void aGrantThatCouldNotBeRevokedAsAListSpellsItIsRefused() {
    for (Grant grant :
        List.of(
            Grant.of("grows", "\u095b".repeat(30), "s"),
            Grant.of("space", "a", "meds\u00a0 labs"))) {
      assertThatThrownBy(() -> client.grant(grant).join())
          .hasMessageMatching(".*(over 128 bytes|white space)");
    }
  }

  @Test
  void noLookupFindsAGrantLiveAfterTheRefusalOfItsPassedEnd() {
    for (int i = 0; i < 50; i++) {
      Grant grant = Grant.of("ended" + i, "a", "s");
      Grant over = grant.until(Instant.parse("2020-01-01T00:00:00Z"));
      client.grant(grant).join();
      if (i % 2 == 0) {
        assertThatThrownBy(() -> client.grant(over).join()).hasMessageContaining("has passed");
      } else {
        assertThat(client.grantBatch(List.of(over), false).join().granted()).isZero();
      }
      assertThat(client.lookUp(grant.target()).join().ticket()).isNull();
    }
  }

  @Test
  void theEndOf9999StaysInThatYearInEveryZone() {
    String grant =
        "{'patient': 'west', 'app': 'a', 'scope': 's', 'ends': '9999-12-31T23:59:59-05:00'}";
    assertThat(http.post("/v1/grants", grant).json().path("ends").asText())
        .startsWith("9999-12-31T23:59:59");
  }

  @Test
  void theHistoryOfAPatientWithTheMostGrantsIsAnswered() throws Exception {
    List<Grant> grants =
        IntStream.range(0, 10_000).mapToObj(i -> Grant.of("many", "many" + i, "s")).toList();
    client.grantBatch(grants, false).join();
    client
        .revokeBatch(grants.stream().map(grant -> Targets.app(grant.target().app())).toList())
        .await();

    GrantHistory history = client.grantHistory(Targets.patient("many")).get(30, SECONDS);

    assertThat(history.grants()).hasSize(10_000).allMatch(grant -> grant.endedBy().size() == 1);
  }

  @Test
  void theArchivesTroubleOnEveryNodeIsShown(@TempDir Path directory) {
    client.setArchive(List.of(directory + "/absent", directory + "/gone")).join();

    await()
        .atMost(Cluster.START)
        .untilAsserted(() ->
            assertThat(client.archive().join().trouble())
                .filteredOn(cause -> cause.contains("/absent"))
                .hasSize(3));
    assertThat(client.status().join().nodes())
        .allMatch(node -> node.trouble().contains("archive: "));
    client.setArchive(List.of()).join();
  }

  @Test
  void administrationIsLoggedWithItsTokensIdAlsoWhenItIsRefused() throws Exception {
    Token admin = cluster.files.issueToken("ops", Set.of(Role.ADMIN));
    Token other = cluster.files.issueToken("portal", Set.of(Role.REVOKE));
    List<String> lines = new CopyOnWriteArrayList<>();
    var logger = (ch.qos.logback.classic.Logger) LoggerFactory.getLogger("io.fenceline.api");
    var recorder =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            lines.add(String.valueOf(event.getKeyValuePairs()));
          }
        };
    recorder.start();
    logger.addAppender(recorder);
    logger.setLevel(ch.qos.logback.classic.Level.INFO);

    http.as(admin.text()).send("PUT", "/v1/declarations", "{'declared': []}");
    http.as(admin.text()).send("DELETE", "/v1/nodes/n9", "");
    http.as(other.text()).send("POST", "/v1/backups", "");

    logger.detachAppender(recorder);
    assertThat(lines).filteredOn(line -> line.contains(admin.id())).hasSize(2);
    assertThat(lines).filteredOn(line -> line.contains(other.id())).hasSize(1);
  }

  @Test
  void aTokenWithAShortLifeIsReportedNearItsEndUntilItIsRenewed() throws Exception {
    Tokens tokens = NodeKeys.read(cluster.files.config("n1").keys()).tokens();
    Instant began = Instant.now().minus(Duration.ofDays(6));
    Token week = tokens.issue("week", Set.of(Role.AUDIT), began, Duration.ofDays(7));

    await().atMost(Duration.ofSeconds(20)).until(() -> isInTroubleAfterUse(week));
    Token renewed = tokens.renew(week, Instant.now());
    await().atMost(Duration.ofSeconds(20)).until(() -> !isInTroubleAfterUse(renewed));
  }

  private static boolean isInTroubleAfterUse(Token token) {
    return http.as(token.text())
        .send("GET", "/v1/status", "")
        .json()
        .toString()
        .contains(token.id());
  }

  @Test
  void anIdThatWasNeverIssuedIsNotCalledWithdrawn() throws Exception {
    // It has the four check digits of release 0.4.0, as one slip in 65,536 does.
    String issuer = NodeKeys.read(cluster.files.config("n1").keys()).tokens().ids().issuer();
    String body = "0123456789ab";
    String slip =
        body + Hashing.sha256().hashString(issuer + body, UTF_8).toString().substring(0, 4);

    assertThat(http.send("PUT", "/v1/withdrawals/" + slip, "").status())
        .as("the answer for an id that was never issued")
        .isEqualTo(404);
  }

  @Test
  void revokesThatEndedNothingOfAPatientsHideNoEnding() {
    List<Target> idle = List.of(Targets.patient("nightly"), Targets.grant("nightly", "a", "s"));
    List<Long> endings = new ArrayList<>();
    for (int life = 0; life < 2; life++) {
      Target grant = idle.getLast();
      client.grant(Grant.asOf(grant, client.lookUp(grant).join())).join();
      endings.add(client.revoke(Targets.patient("nightly")).await().id());
      client
          .revokeBatch(IntStream.range(0, 10_000).mapToObj(i -> idle.get(i % 2)).toList())
          .await();
    }

    GrantHistory history = client.grantHistory(Targets.patient("nightly")).join();

    assertThat(history.grants().getFirst().endedBy()).isEqualTo(endings);
    assertThat(history.omittedThrough()).isNull();
  }

  @Test
  void aHistoryThatStopsShortOfAnEndingSaysSo() {
    client.grant(Grant.of("often", "a-often", "s")).join();
    long ending = client.revoke(Targets.patient("often")).await().id();
    client.revokeBatch(Collections.nCopies(10_000, Targets.app("a-often"))).await();

    GrantHistory history = client.grantHistory(Targets.patient("often")).join();

    assertThat(history.grants().getFirst().endedBy()).isEmpty();
    assertThat(history.omittedThrough()).isEqualTo(ending);
  }
}
