package io.fenceline.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.fenceline.api.http.AccessLog;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Problem;
import io.fenceline.client.Targets;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

/** A node logs refusals and looks by their caller, and never names the patient. */
class AccessLogTest {
  private static final String PATIENT = "secret-patient";
  private static final Logger LOGGER = (Logger) LoggerFactory.getLogger(AccessLog.class);
  private static final List<String> LINES = new CopyOnWriteArrayList<>();

  private static Cluster cluster;
  private static Http admin;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    AppenderBase<ILoggingEvent> lines =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            LINES.add(
                event.getKeyValuePairs().stream()
                    .map(pair -> pair.key + "=" + pair.value)
                    .collect(joining("; ", event.getFormattedMessage() + "; ", "")));
          }
        };
    lines.start();
    LOGGER.addAppender(lines);
    LOGGER.setLevel(Level.INFO);
    LOGGER.setAdditive(false);
    cluster = Cluster.start(directory, 1);
    admin = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2);
    FencelineClient client = cluster.client(cluster.files.profile().withPatience(Cluster.START));
    client.grant(Grant.of(PATIENT, "diary", "labs")).join();
  }

  @BeforeEach
  void forget() {
    LINES.clear();
  }

  @AfterAll
  static void stop() throws IOException {
    LOGGER.detachAndStopAllAppenders();
    LOGGER.setAdditive(true);
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "/v1/grants/list | {'patient':'secret-patient'} | a patient's grants",
        "/v1/grants/history | {'patient':'secret-patient'} | a patient's grants and receipts",
        "/v1/recovery/grants | {} | the recovered grants",
        "/v1/affected | {'app':'diary'} | a page of the affected"
      })
  void aLookIsLogged(String path, String body, String what) throws IOException {
    Token token = token(Role.AUDIT, Role.GRANT);

    assertThat(admin.as(token.text()).post(path, body).status()).isEqualTo(200);

    assertThat(LINES).containsExactly("Look; by=" + token + "; at=" + what);
  }

  @Test
  void aLookupAndBadInputAreNot() {
    String body = "{'patient':'secret-patient','app':'diary','scope':'labs'}";

    assertThat(admin.post("/v1/lookups", body).status()).isEqualTo(200);
    assertThat(admin.post("/v1/lookups", "{}").status()).isEqualTo(400);

    assertThat(LINES).isEmpty();
  }

  @Test
  void aForgedTokenIsNotQuoted() throws IOException {
    String forged = token(Role.AUDIT).text() + "0";

    assertThat(admin.as(forged).post("/v1/grants/list", "{'patient':'secret-patient'}").status())
        .isEqualTo(401);

    assertThat(LINES)
        .singleElement()
        .asString()
        .startsWith("Refusal; by=a caller with no good token; refused=POST /v1/grants/list; why=")
        .doesNotContain(PATIENT, forged);
  }

  @Test
  void aRevokeWithoutTheRoleIsLoggedAsARequestAndOnACallStream() throws IOException {
    Token token = token(Role.GRANT);
    FencelineClient client =
        cluster.client(cluster.files.profile().withPatience(Cluster.START).withToken(token.text()));

    assertThat(admin.as(token.text()).post("/v1/revokes", "{'patient':'secret-patient'}").status())
        .isEqualTo(403);
    assertThat(client.revoke(Targets.patient(PATIENT)).accepted()).failsWithin(Cluster.START);

    assertThat(LINES)
        .hasSize(2)
        .allSatisfy(line ->
            assertThat(line)
                .startsWith("Refusal; by=" + token + "; refused=POST /v1/revokes; why=")
                .doesNotContain(PATIENT, token.text()));
  }

  @Test
  void anyFailureOfAdministrationIsLogged() throws IOException {
    Token token = token(Role.ADMIN);

    assertThat(admin.as(token.text()).send("PUT", "/v1/withdrawals/no-id", "").status())
        .isEqualTo(400);

    assertThat(LINES)
        .singleElement()
        .asString()
        .startsWith("Administration; by=" + token + "; refused=PUT /v1/withdrawals/{id}; why=");
  }

  @Test
  void aFloodOfRefusalsIsCountedAndHidesNoOtherCaller() throws Exception {
    AccessLog log = new AccessLog();
    Endpoint endpoint = Endpoint.constant("/any", Reply.json(List.of()));
    RuntimeException refusal = Problem.Kind.FORBIDDEN.because("no");
    Token flooder = token(Role.GRANT);
    Token other = token(Role.GRANT);

    for (int i = 0; i < 5_000; i++) {
      log.failed(endpoint, flooder, refusal);
    }
    log.failed(endpoint, other, refusal);
    Thread.sleep(1_001);
    log.failed(endpoint, other, refusal);

    long logged = LINES.stream().filter(line -> line.startsWith("Refusal; by=" + flooder)).count();
    long counted =
        LINES.stream()
            .filter(line -> line.endsWith(" further refusals; by=" + flooder))
            .mapToLong(line -> Long.parseLong(line.substring(0, line.indexOf(' '))))
            .sum();
    assertThat(logged).isBetween(50L, 4_999L);
    assertThat(logged + counted).isEqualTo(5_000);
    assertThat(LINES).filteredOn(line -> line.startsWith("Refusal; by=" + other)).hasSize(2);
  }

  private static Token token(Role... roles) throws IOException {
    return cluster.files.issueToken("caller", Set.of(roles));
  }
}
