package io.fenceline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Targets;
import io.fenceline.protocol.HostCertificates;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Takes every kind of replicated state, from one list, through each restore and recovery. */
@Timeout(240)
class KindsOfStateIT {
  private enum Fate {
    KEPT,
    /** A restore ends it, and a recovery holds it until it is confirmed. */
    KEPT_BY_A_RECOVERY,
    /** The steps that both commands print say to make it again. */
    ENDED
  }

  /**
   * Calls are written as a method, a path and a body.
   *
   * @param stored the ledger's kinds of row that hold it, and how its settings' keys begin
   * @param shows what the reply to {@code ask} has while the state is there
   * @param named part of the words in which it is named, if it is a survivor's last request
   */
  private record Kind(
      String stored, String make, String ask, String shows, Fate fate, String named) {
    @Override
    public String toString() {
      return make;
    }
  }

  private static final String ANN = "{'patient':'ann','app':'diary','scope':'labs'";
  private static final String WHY = ",'reason':'r','case':";
  private static final String HOLDS = "POST /v1/holds/list {}";
  private static final String TOKEN = "0123456789abcdef";

  private static final List<Kind> KINDS =
      List.of(
          new Kind(
              "PATIENT APP LOAD PAGE CHANGED_CELLS END_DATE MOVED_END DOUBTED_END CONFIRMED_END",
              "POST /v1/grants " + ANN + ",'ends':'2090-01-01T00:00:00Z'}",
              "POST /v1/lookups " + ANN + "}",
              "2090",
              Fate.KEPT_BY_A_RECOVERY,
              ""),
          new Kind(
              "KEY EARLY_REVOKES FREE_NUMBERS UNRAISED_NUMBERS OWED",
              "POST /v1/revokes {'patient':'bob'}",
              "POST /v1/searches {'patient':'bob'}",
              "bob",
              Fate.KEPT,
              ""),
          new Kind(
              "OPEN_HOLD CLOSED_HOLD",
              "POST /v1/holds {'patient':'cy'" + WHY + "'held'}",
              HOLDS,
              "\"case\":\"held",
              Fate.KEPT,
              ""),
          new Kind(
              "APP_HOLD",
              "POST /v1/bars {'app':'leaky'" + WHY + "'c'}",
              HOLDS,
              "\"bar\":true",
              Fate.KEPT,
              ""),
          new Kind(
              "CONSENT",
              "POST /v1/consent-records/write {'records':[{'key':'k','revision':0,'value':'noted'}]}",
              "POST /v1/consent-records/read {'keys':['k']}",
              "noted\",\"restored\":false",
              Fate.ENDED,
              ""),
          new Kind(
              "STORE",
              "PUT /v1/stores/lake {'owner':'admin','erase_within_seconds':60}",
              "POST /v1/erasures/report {}",
              "lake",
              Fate.KEPT,
              "erasure declare lake --owner admin --within 60s"),
          new Kind(
              "HEAD CALL_KEY TABLE DEPARTED",
              "PUT /v1/declarations {'declared':[{'kind':'importer'}]}",
              "GET /v1/registry ",
              "importer",
              Fate.KEPT,
              "a declaration of components"),
          new Kind(
              "SETTING withdrawn/",
              "PUT /v1/withdrawals/" + TOKEN + " ",
              "GET /v1/withdrawals ",
              TOKEN,
              Fate.KEPT,
              ""),
          new Kind(
              "set-aside/",
              "PUT /v1/set-aside/host ",
              "GET /v1/status ",
              "\"set_aside\":[",
              Fate.KEPT,
              "host set-aside host"),
          new Kind(
              "archive backups former-backups",
              "PUT /v1/archive {'directories':['DIRECTORY']}",
              "GET /v1/archive ",
              "\"directories\":[\"",
              Fate.KEPT,
              "the setting 'archive'"),
          new Kind(
              "issuer. signed-in.",
              "PUT /v1/issuers/staff {'url':'URL','audience':'a','rules':[{'claim':'sub','value':'a','pool':'p'}]}",
              "GET /v1/issuers ",
              "staff",
              Fate.ENDED,
              ""),
          new Kind(
              "credential. copied. token-end. pruned. member-turn/",
              "",
              "GET /v1/credentials ",
              "\"name\":\"host",
              Fate.ENDED,
              ""));

  @TempDir Path directory;
  private Cluster cluster;
  private MockIssuer issuer;
  private Http http;

  @BeforeEach
  void start() throws Exception {
    cluster = Cluster.start(directory.resolve("cluster"), 1);
    issuer = cluster.closing(new MockIssuer());
    http = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2);
    // The client waits until the log takes holds.
    FencelineClient client = cluster.client(cluster.files.profile());
    client.hold(Targets.patient("first"), "c", "why").join();
    String join = http.post("/v1/join-tokens", "{'host':'host'}").json().get("token").asText();
    FencelineClient host = cluster.client(cluster.files.profile().withToken(join));
    host.enrol(HostCertificates.newKeys().getPublic()).join();
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void theListHasEveryKindOfRowAndSetting() throws Exception {
    KINDS.forEach(this::make);
    List<String> listed =
        KINDS.stream().flatMap(kind -> Stream.of(kind.stored().split(" "))).toList();
    Field[] rows = Class.forName("io.fenceline.log.ledger.Rows").getDeclaredFields();

    assertThat(listed)
        .containsAll(
            Arrays.stream(rows)
                .filter(row -> row.getType() == byte.class)
                .map(Field::getName)
                .toList());
    assertThat(settings()).allMatch(key -> listed.stream().anyMatch(key::startsWith));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void eachMeetsItsFate(boolean fromSurvivor, boolean recovers) throws Exception {
    KINDS.forEach(this::make);
    assertThat(KINDS).allMatch(this::isThere);
    Path backup = Path.of(http.post("/v1/backups", "").json().get("directory").asText());
    FileUtils.copyDirectory(backup.toFile(), directory.resolve("backup").toFile());

    Restore restore = refound(fromSurvivor ? "survivor" : "backup", recovers);

    assertThat(restore.dropped()).isEmpty();
    for (Kind kind : KINDS) {
      assertThat(isThere(kind)).as(kind.stored()).isEqualTo(isKept(kind, recovers));
    }
  }

  static Stream<Object[]> lastRequests() {
    return KINDS.stream()
        .filter(kind -> kind.fate() == Fate.KEPT)
        .flatMap(kind -> Stream.of(new Object[] {kind, false}, new Object[] {kind, true}));
  }

  /** Nothing follows it that would show the survivor that it was committed. */
  @ParameterizedTest
  @MethodSource("lastRequests")
  void aSurvivorsLastRequestIsKeptOrNamed(Kind kind, boolean recovers) throws Exception {
    make(kind);

    Restore restore = refound("survivor", recovers);

    if (!isThere(kind)) {
      assertThat(kind.named()).isNotEmpty();
      assertThat(restore.dropped()).singleElement().asString().contains(kind.named());
    }
  }

  private static boolean isKept(Kind kind, boolean recovers) {
    return kind.fate() == Fate.KEPT || (recovers && kind.fate() == Fate.KEPT_BY_A_RECOVERY);
  }

  private Restore refound(String source, boolean recovers) throws Exception {
    cluster.log.stopAll();
    ServerConfig config = cluster.files.config("n1");
    Files.deleteIfExists(config.restartMark());
    Files.move(config.data(), directory.resolve("survivor"));
    Restore restore =
        recovers
            ? Recover.run(cluster.files, directory.resolve(source), Instant.now()).restore()
            : Restore.run(cluster.files, directory.resolve(source));
    Path mark = cluster.files.config("n1").restartMark();
    cluster.closing(() -> Files.deleteIfExists(mark));
    cluster.log.startAll();
    http = Http.to(cluster.files, "n1", HttpClient.Version.HTTP_2);
    await().atMost(Cluster.START).until(() -> http.get("/v1/recovery").status() == 200);
    await()
        .atMost(Cluster.START)
        .until(() ->
            !recovers || http.post("/v1/recovery/opening", "").json().at("/last/open").asBoolean());
    return restore;
  }

  private Set<String> settings() {
    return Objects.requireNonNull(cluster.servers.get("n1")).service().settings().keySet();
  }

  private void make(Kind kind) {
    if (!kind.make().isEmpty()) {
      // The log bars an id that it does not know, and answers 404.
      assertThat(send(kind.make()).status()).as(kind.make()).isIn(200, 202, 404);
    }
  }

  private boolean isThere(Kind kind) {
    Http.Response reply = send(kind.ask());
    assertThat(reply.status()).as(reply.raw().body()).isEqualTo(200);
    return reply.raw().body().contains(kind.shows());
  }

  private Http.Response send(String call) {
    String[] parts =
        call.replace("URL", issuer.url).replace("DIRECTORY", directory.toString()).split(" ", 3);
    return http.send(parts[0], parts[1], parts[2]);
  }
}
