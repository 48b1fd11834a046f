package io.fenceline.spring.it;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.base.Ticket;
import io.fenceline.harness.FreePorts;
import io.fenceline.spring.it.Site.Patient;
import io.fenceline.spring.ward.Ward;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Crosses each way to hand work on, and each way to load data, with each output. */
class WardIT {
  private static final String UNFOLLOWED = "/hand-off?way=queue";
  private static final List<String> WAYS =
      List.of(
          "/hand-off?way=async",
          "/hand-off?way=scheduler",
          "/hand-off?way=executor",
          "/hand-off?way=secured",
          "/hand-off?way=own-scheduler",
          UNFOLLOWED,
          "/parts?way=found",
          "/parts?way=listed",
          "/parts?way=embedded",
          "/parts?way=queried",
          "/parts?way=plain-entity",
          "/parts?way=own-context");

  private static final Set<String> POSTS = ConcurrentHashMap.newKeySet();
  private static Site site;
  private static HttpServer partner;

  /** One way, which waits to let the source's name out, also into the target's row. */
  private record Cell(String way, Patient target, CompletableFuture<String> response) {}

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    partner =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    partner.createContext(
        "/",
        call -> {
          POSTS.add(new String(call.getRequestBody().readAllBytes(), UTF_8));
          call.sendResponseHeaders(204, -1);
          call.close();
        });
    partner.start();
    site = new Site(directory);
    site.postgres.execute(
        """
        CREATE TABLE person (id text PRIMARY KEY, name text, tickets text[] NOT NULL);
        CREATE TABLE stay (id text PRIMARY KEY, person_id text, tickets text[] NOT NULL);
        GRANT SELECT, INSERT, UPDATE, DELETE ON person, stay TO notes
        """);
    site.postgres.protect("notes", "person", "stay");
    site.startApps(
        Ward.class,
        boot ->
            List.of(
                "--partner=http://127.0.0.1:" + partner.getAddress().getPort(),
                "--server.forward-headers-strategy=native",
                "--spring.mvc.async.request-timeout=120s",
                "--spring.threads.virtual.enabled=true",
                "--spring.datasource.hikari.maximum-pool-size=20",
                "--spring.jpa.properties.hibernate.jdbc.batch_size=10"));
  }

  @AfterAll
  static void stop() throws IOException {
    site.close();
    partner.stop(0);
  }

  @ParameterizedTest
  @EnumSource
  void nothingComesOutAfterTheRevoke(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient source = person();
    List<Cell> cells = begin(app, source);
    site.revoke(source);
    finish(app, cells);
    var each = new SoftAssertions();
    for (Cell cell : cells) {
      each.assertThat(wasPosted(cell, source)).as("a call: " + cell.way()).isFalse();
      each.assertThat(cell.response().join())
          .as("a response: " + cell.way())
          .doesNotContain(nameOf(source));
      assertNothingKept(each, app, cell, source);
    }
    each.assertAll();
  }

  @ParameterizedTest
  @EnumSource
  void whatCameOutBeforeTheRevokeEndsWithItAndTakesNoOtherRow(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient source = person();
    List<Cell> cells = begin(app, source);
    finish(app, cells);
    site.revoke(source);
    var each = new SoftAssertions();
    for (Cell cell : cells) {
      each.assertThat(wasPosted(cell, source))
          .as("a call: " + cell.way())
          .isEqualTo(!cell.way().equals(UNFOLLOWED));
      each.assertThat(cell.response().join())
          .as("a response: " + cell.way())
          .isEqualTo(cell.way().startsWith("/parts") ? nameOf(source) : "");
      assertNothingKept(each, app, cell, source);
    }
    each.assertAll();
  }

  @ParameterizedTest
  @EnumSource
  void aBulkUpdateGivesNoRowATicketThatWasOnlyRead(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient ann = person();
    Patient bob = person();
    Ticket viewer = site.reader(ann, "viewer");
    String path = "/file-all?read=" + ann.id() + "&other=";
    assertThat(app.post(path + bob.id(), viewer).statusCode()).isEqualTo(500);
    assertThat(site.carries("person", bob.id(), bob.ticket())).isTrue();
    app.child.awaitOutput("this update of person_stored needs a ticket");
    assertThat(app.post(path + ann.id(), viewer).statusCode())
        .as("of the row that was read")
        .isEqualTo(200);
    assertThat(isNamed(ann.id(), "filed")).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void updatesDoNotTieRowsOfSeveralGrantsToOneTicket(Boot boot) throws Exception {
    for (String way : List.of("statement", "loop", "batch", "read")) {
      Patient ann = person();
      Patient bob = person();
      Ticket job = site.reader(ann, "source");
      String path = "/file-for?way=%s&ticket=%s&ids=%s".formatted(way, job, ann.id());
      // The second time, one row has the ticket already, as when a job runs again.
      for (int run = 0; run < 2; run++) {
        int status = site.app(boot).post(path + "," + bob.id(), ann.ticket()).statusCode();
        assertThat(site.carries("person", bob.id(), bob.ticket())).as(way).isTrue();
        assertThat(status).as(way).isEqualTo(500);
        assertThat(site.app(boot).post(path, ann.ticket()).statusCode()).as(way).isEqualTo(200);
        assertThat(site.carries("person", ann.id(), ann.ticket(), job)).as(way).isTrue();
      }
    }
    site.app(boot).child.awaitOutput("would tie rows of several grants");
  }

  @ParameterizedTest
  @EnumSource
  void aRowThatWasReadGainsTheTicketOfTheEffectThatUpdatesIt(Boot boot) throws Exception {
    Patient ann = person();
    Ticket job = site.reader(ann, "source");
    site.app(boot).post("/file-for?way=read&ticket=" + job + "&ids=" + ann.id(), ann.ticket());
    assertThat(site.carries("person", ann.id(), ann.ticket(), job)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void anUpdateThatLeavesTheColumnOutKeepsWhatWasSaid(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient ann = person();
    Patient bob = person();
    Ticket desk = site.reader(ann, "desk");
    assertThat(app.post("/book?id=" + ann.id() + "&ticket=" + desk, desk).statusCode())
        .isEqualTo(200);
    assertThat(site.carries("stay", "new-" + ann.id(), desk)).isTrue();
    assertThat(
            site.postgres.number("SELECT count(*) FROM stay WHERE person_id = '" + ann.id() + "'"))
        .isOne();
    app.post("/rename-other?read=" + ann.id() + "&other=" + bob.id(), desk);
    assertThat(isNamed(bob.id(), "renamed")).as("a dynamic update").isTrue();
    assertThat(site.carries("person", bob.id(), bob.ticket())).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void theEndOfAPartDropsNoChange(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient ann = person();
    addStays(ann, ann.ticket());
    assertThat(app.post("/rename-after-part?id=" + ann.id(), ann.ticket()).statusCode())
        .isEqualTo(200);
    assertThat(app.post("/add-in-part?id=" + ann.id(), ann.ticket()).statusCode()).isEqualTo(200);
    assertThat(List.of(isNamed(ann.id(), "renamed"), site.rows("stay", "new-" + ann.id()) == 1))
        .containsOnly(true);
  }

  @ParameterizedTest
  @EnumSource
  void aStatelessSessionStoresItsSourcesTickets(Boot boot) throws Exception {
    for (String way : List.of("update", "insert", "upsert")) {
      Patient ann = person();
      Ticket lab = site.reader(ann, "source");
      site.app(boot)
          .post("/stateless?way=%s&id=%s&ticket=%s".formatted(way, ann.id(), lab), ann.ticket());
      if (way.equals("insert")) {
        assertThat(site.carries("person", "new-" + ann.id(), lab)).as(way).isTrue();
      } else {
        assertThat(isNamed(ann.id(), way)).as(way).isTrue();
        assertThat(site.carries("person", ann.id(), ann.ticket(), lab)).as(way).isTrue();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aKeptValueThatNoQueryHasReadEndsWithItsGrant(Boot boot) throws Exception {
    App app = site.app(boot);
    var each = new SoftAssertions();
    for (String way : List.of("used", "effect", "session", "unflushed")) {
      Patient ann = site.patient();
      Ticket viewer = site.reader(ann, "viewer");
      app.post(
          "/memo?way=%s&id=%s&ticket=%s".formatted(way, ann.id(), ann.ticket()),
          way.equals("unflushed") ? viewer : ann.ticket());
      String path = (way.equals("session") ? "/session" : "/cached") + "?id=" + ann.id();
      each.assertThat(app.get(path, viewer).body()).as(way).isEqualTo("secret");
      site.revoke(ann);
      each.assertThat(app.get(path, viewer).body())
          .as("after the revoke: " + way)
          .isEqualTo("null");
    }
    each.assertAll();
  }

  @ParameterizedTest
  @EnumSource
  void aKeptAnswerEndsWithItsFirstReaderAndTiesNoRowToThem(Boot boot) throws Exception {
    assertEachAnswerEndsWithItsReader(site.app(boot), "cached", "nested", "unkeyed", "session");
  }

  @ParameterizedTest
  @ValueSource(strings = {"own-client", "own-rest-client", "jdk-client", "client-in-task"})
  void soDoesThatOfAnyOtherClient(String way) throws Exception {
    assertEachAnswerEndsWithItsReader(site.app(Boot.BOOT3), way);
  }

  private static void assertEachAnswerEndsWithItsReader(App app, String... ways) throws Exception {
    var each = new SoftAssertions();
    for (String way : ways) {
      Patient ann = site.patient();
      Patient bob = site.patient();
      String query = "?way=" + way + "&id=" + ann.id();
      // A nested entry is filled by the second reader, from a hit.
      String code = app.get("/code" + query.replace("nested", "cached"), ann.ticket()).body();
      for (boolean carries : List.of(false, true)) {
        String row = bob.id() + carries;
        var saved = app.post("/code" + query + "&carries=" + carries + "&row=" + row, bob.ticket());
        each.assertThat(saved.body()).as(way).startsWith("code-").isEqualTo(code);
        each.assertThat(site.carries("person", row, bob.ticket()))
            .as("only its own ticket: %s, %s", way, carries)
            .isTrue();
      }
      var late = app.send("GET", "/late-code" + query, bob.ticket());
      app.awaitSaid("at " + ann.id());
      site.revoke(ann);
      site.open(ann.id());
      each.assertThat(bodyOf(late)).as("a response under way: " + way).doesNotContain(code);
      each.assertThat(app.get("/code" + query, bob.ticket()).body())
          .as("after the revoke: " + way)
          .startsWith("code-")
          .isNotEqualTo(code);
    }
    each.assertAll();
  }

  @ParameterizedTest
  @EnumSource
  void anAnswerWhoseTicketTheCodeHasNamedGetsIntoNoRowWithoutIt(Boot boot) throws Exception {
    Patient ann = site.patient();
    Patient bob = site.patient();
    String path = "/code?way=named&id=" + ann.id();
    assertThat(site.app(boot).get(path, ann.ticket()).body()).startsWith("code-");
    assertThat(site.app(boot).post(path + "&row=" + bob.id(), bob.ticket()).statusCode())
        .isEqualTo(500);
    site.app(boot).post(path + "&carries=true&row=" + bob.id(), bob.ticket());
    assertThat(site.carries("person", bob.id(), ann.ticket(), bob.ticket())).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aHoldStopsNoOtherPatientsCachedMethod(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient ann = person();
    Patient bob = person();
    Ticket viewer = site.reader(bob, "viewer");
    assertThat(app.get("/names?ids=" + ann.id() + "," + bob.id(), viewer).statusCode())
        .isEqualTo(200);
    site.hold(ann);
    assertThat(app.get("/names?ids=" + bob.id(), viewer).body()).contains(nameOf(bob));
    assertThat(app.get("/names?ids=" + ann.id(), viewer).statusCode()).isEqualTo(503);
  }

  @ParameterizedTest
  @EnumSource
  void anEarlyResultNeedsAReaderAndStopsWithItsTickets(Boot boot) throws Exception {
    App app = site.app(boot);
    var each = new SoftAssertions();
    for (String way :
        List.of(
            "deferred",
            "future",
            "stage",
            "events",
            "joined",
            "awaited",
            "combined",
            "any",
            "relayed",
            "composed")) {
      Patient ann = person();
      Ticket viewer = site.reader(ann, "viewer");
      String path = "/early/" + way + "?id=" + ann.id() + "&gate=" + ann.id();
      site.open(ann.id());
      each.assertThat(app.get(path, viewer).body()).as(way).contains(nameOf(ann));
      each.assertThat(bodyOf(app.send("GET", path)))
          .as("with no reader: " + way)
          .doesNotContain(nameOf(ann));
      var late = app.send("GET", path + "late", viewer);
      app.awaitSaid("at " + ann.id() + "late");
      site.revoke(ann);
      site.open(ann.id() + "late");
      each.assertThat(bodyOf(late)).as("after the revoke: " + way).doesNotContain(nameOf(ann));
    }
    each.assertAll();
  }

  @ParameterizedTest
  @EnumSource
  void aProxyGetsAtMostAMebibyteOfGuardedData(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient ann = person();
    String path = "/long?id=" + ann.id() + "&writes=";
    for (String header : List.of("Via", "X-Forwarded-For")) {
      assertThat(app.getWith(path + 1, ann.ticket(), header, "192.0.2.1").join().statusCode())
          .as(header)
          .isEqualTo(421);
    }
    assertThat(bodyOf(app.getWith(path + 100, ann.ticket(), "Via", "proxy"))).isEqualTo("reset");
    var bounded =
        app.getWith(path + 100, ann.ticket(), "Via", "proxy", "Fenceline-Proxy", "bounded");
    assertThat(bodyOf(bounded).length()).isEqualTo(2_000_000);
    assertThat(app.get(path + 100, ann.ticket()).body().length()).isEqualTo(2_000_000);
  }

  @ParameterizedTest
  @EnumSource
  void aRowThatAPartHasLoadedTakesNoUnrelatedReadForItsSource(Boot boot) throws Exception {
    for (String way : List.of("/rename-left-over", "/rename-stateless")) {
      Patient ann = person();
      Patient bob = person();
      var response =
          site.app(boot)
              .post(way + "?read=" + ann.id() + "&other=" + bob.id(), site.reader(ann, "viewer"));
      assertThat(site.carries("person", bob.id(), bob.ticket())).as(way).isTrue();
      assertThat(response.statusCode()).as(way).isEqualTo(500);
    }
    site.app(boot).child.awaitOutput("cannot tell which grants a changed Person comes under");
  }

  @ParameterizedTest
  @EnumSource
  void aRowTakesNoGuessFromAFutureAndNoTicketFromASignal(Boot boot) throws Exception {
    Patient ann = person();
    Patient bob = person();
    site.open(ann.id());
    String path = "/store-joined?id=" + ann.id() + "&to=" + bob.id() + "&isSignal=";
    assertThat(site.app(boot).post(path + false, bob.ticket()).statusCode()).isEqualTo(500);
    assertThat(isNamed(bob.id(), nameOf(bob))).isTrue();
    assertThat(site.app(boot).post(path + true, bob.ticket()).statusCode()).isEqualTo(200);
    assertThat(site.carries("person", bob.id(), bob.ticket())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchReaderSkipsNoRowWhenAnEarlierOneIsRevoked(boolean restarts) throws Exception {
    App app = site.app(Boot.BOOT4);
    for (boolean wasRead : List.of(false, true)) {
      Patient ann = person();
      Patient bob = person();
      Patient cy = person();
      String path =
          "/second-item?ids=%1$s,%2$s,%3$s&gate=%1$s&restarts="
              .formatted(ann.id(), bob.id(), cy.id());
      var item = app.send("GET", path + restarts, bob.ticket());
      app.awaitSaid("at " + ann.id());
      site.revoke(wasRead ? ann : person());
      site.open(ann.id());
      assertThat(bodyOf(item)).contains(wasRead ? "run the job as a new instance" : bob.id());
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPartFlushesAContextOfTheApplicationsOwnAtBothEnds(Boot boot) throws Exception {
    Patient ann = person();
    Patient bob = person();
    String path = "/copy-in-own-context?to=" + bob.id() + "&from=";
    site.app(boot).post(path + ann.id(), bob.ticket());
    assertThat(isNamed(bob.id(), nameOf(bob))).as("a copy that is a guess").isTrue();
    site.app(boot).post(path + "unused-" + ann.id(), bob.ticket());
    assertThat(isNamed(bob.id(), "renamed")).as("a change before the part").isTrue();
    assertThat(site.carries("person", bob.id(), bob.ticket())).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void anEffectDeletesAnotherGrantsEntityWithItsChildren(Boot boot) throws Exception {
    Patient ann = person();
    addStays(ann, ann.ticket());
    site.app(boot)
        .post("/discharge?id=" + ann.id() + "&ticket=" + site.reader(ann, "tidy"), ann.ticket());
    assertThat(site.rows("person", ann.id())).isZero();
  }

  @Test
  void aBatchReaderThatStaysOnTheFirstPageGoesOnAfterARevoke() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient ann = person();
    Patient bob = person();
    String path =
        "/second-item?restarts=false&gate=%1$s&ids=%1$s,%2$s,first-page"
            .formatted(ann.id(), bob.id());
    var item = app.send("GET", path, bob.ticket());
    app.awaitSaid("at " + ann.id());
    site.revoke(ann);
    site.open(ann.id());
    assertThat(bodyOf(item)).isEqualTo(bob.id());
  }

  @Test
  void aTaskThatIsChainedToAnothersGainsNoTicketFromIt() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient ann = site.patient();
    Patient bob = site.patient();
    for (Patient each : List.of(ann, bob)) {
      assertThat(app.post("/save-in-turn?id=" + each.id(), each.ticket()).statusCode())
          .isEqualTo(200);
    }
    site.open(bob.id());
    site.open(ann.id());
    app.awaitSaid("done " + bob.id());
    assertThat(site.carries("person", ann.id(), ann.ticket())).isTrue();
    assertThat(site.carries("person", bob.id(), bob.ticket()))
        .as("the later row's tickets")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"guava", "stage", "composed"})
  void norDoesOneThatIsQueuedBehindAnothersInAnyOtherWay(String way) throws Exception {
    for (Boot boot : Boot.values()) {
      assertEachQueuedRowHasItsOwnTicket(site.app(boot), "way=" + way + "&inEffect=true");
      assertEachQueuedRowHasItsOwnTicket(site.app(boot), "way=" + way + "&inEffect=false");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"value", "relayed", "combined", "watched", "handled"})
  void norDoesAStageThatIsGivenItsOwnRequestsValue(String way) throws Exception {
    assertEachQueuedRowHasItsOwnTicket(site.app(Boot.BOOT4), "way=" + way + "&inEffect=true");
    assertEachQueuedRowHasItsOwnTicket(site.app(Boot.BOOT3), "way=" + way + "&inEffect=false");
  }

  @ParameterizedTest
  @CsvSource({"failure, true", "failure, false", "constant, true", "handed-on, true"})
  void aStageThatCannotLeaveAnothersWorkSavesNoRowByGuess(String way, boolean inEffect)
      throws Exception {
    Patient bob = queueTwoSaves(site.app(Boot.BOOT4), "way=" + way + "&inEffect=" + inEffect);
    site.app(Boot.BOOT4).awaitSaid("would be a guess " + bob.id());
    assertThat(site.postgres.number("SELECT count(*) FROM person WHERE id = '" + bob.id() + "'"))
        .as("rows with a guessed ticket")
        .isZero();
  }

  @Test
  void norDoesOneWhoseFutureAnotherRequestCompletes() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient ann = site.patient();
    Patient bob = site.patient();
    app.post("/save-when-given?id=" + bob.id(), bob.ticket());
    site.open(bob.id());
    app.post("/give?id=" + bob.id() + "&ticket=" + ann.ticket(), ann.ticket());
    app.awaitSaid("would be a guess " + bob.id());
    assertThat(site.rows("person", bob.id())).isZero();
  }

  @Test
  void norDoesTheRowOfAHostWithNoTicketsTakeThoseThatAStageHasRead() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient bob = person();
    String other = site.patient().id();
    app.post("/read-when-given?id=" + bob.id(), bob.ticket());
    site.open(other);
    app.post("/give-and-save?to=" + bob.id() + "&id=" + other);
    app.awaitSaid("has read " + bob.id());
    app.awaitSaid("done " + other);
    assertThat(site.rows("person", other)).as("rows with a guessed ticket").isZero();
  }

  @Test
  void suchAStageSavesARowThatStatesItsTickets() throws Exception {
    assertEachQueuedRowHasItsOwnTicket(site.app(Boot.BOOT4), "way=stated&inEffect=true");
  }

  @Test
  void aStageThatTheApplicationHasWrappedItselfGainsNoTicketEither() throws Exception {
    assertEachQueuedRowHasItsOwnTicket(site.app(Boot.BOOT4), "way=wrapped&inEffect=true");
    assertEachQueuedRowHasItsOwnTicket(site.app(Boot.BOOT4), "way=wrapped&inEffect=false");
  }

  @Test
  void norDoesOneThatALibraryHasWrapped() throws Exception {
    assertEachQueuedRowHasItsOwnTicket(site.app(Boot.BOOT4), "way=observed&inEffect=true");
    assertEachQueuedRowHasItsOwnTicket(site.app(Boot.BOOT4), "way=observed&inEffect=false");
  }

  @ParameterizedTest
  @ValueSource(strings = {"given", "derived", "relayed", "combined"})
  void aStageThatIsGivenAnothersValueComesUnderItsTickets(String way) throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient ann = site.patient();
    Patient bob = site.patient();
    assertThat(app.post("/make?id=" + ann.id(), ann.ticket()).statusCode()).isEqualTo(200);
    String path = "/take?way=" + way + "&id=" + ann.id() + "&ticket=" + ann.ticket();
    assertThat(app.post(path, bob.ticket()).statusCode()).isEqualTo(200);
    site.open(ann.id());
    app.awaitSaid("taken under its maker's ticket " + ann.id());
  }

  @Test
  void soDoesOneWhoseValueWasMadeOnAPlainExecutor() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient ann = site.patient();
    app.post("/make?isPlain=true&id=" + ann.id(), ann.ticket());
    app.post("/take?way=given&id=" + ann.id() + "&ticket=" + ann.ticket(), site.patient().ticket());
    site.open(ann.id());
    app.child.awaitOutput("its maker's ticket " + ann.id());
    assertThat(app.said("taken under its maker's ticket " + ann.id())).isOne();
  }

  @Test
  void aWorkersJobDoesNotDependOnWhatItsStarterReadsLater() throws Exception {
    Patient ann = person();
    Ticket viewer = site.reader(ann, "viewer");
    assertThat(site.app(Boot.BOOT4).get("/start-worker?id=" + ann.id(), viewer).body())
        .isEqualTo(List.of(viewer).toString());
  }

  @Test
  void aThreadThatOutlivesItsRequestMayNotReadForIt() throws Exception {
    Patient ann = person();
    site.app(Boot.BOOT4).post("/read-after-end?id=" + ann.id(), ann.ticket());
    site.app(Boot.BOOT4).awaitSaid("told " + ann.id());
  }

  @Test
  void aStageOfTwoTypesGainsNoTicketFromTheWorkThatSetsItOff() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient bob = site.patient();
    app.post("/save-by-two-types?id=" + bob.id(), bob.ticket());
    site.open(bob.id());
    app.post("/signal?id=" + bob.id(), site.patient().ticket());
    app.awaitSaid("done " + bob.id());
    assertThat(site.carries("person", bob.id(), bob.ticket())).isTrue();
  }

  @Test
  void anEarlierEffectsRevokeStopsAPlainWriteButNoOtherPatientsEffect() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient ann = site.patient();
    Patient bob = site.patient();
    String path = "/write-after-effects?first=%s&second=%s&gate=%s";
    var late = app.send("POST", path.formatted(ann.ticket(), bob.ticket(), ann.id()), bob.ticket());
    app.awaitSaid("at " + ann.id());
    site.revoke(ann);
    site.open(ann.id());
    var unused = bodyOf(late);
    assertThat(app.said("inside wrote " + ann.id() + "in")).as("Bob's effect").isOne();
    assertThat(app.said("outside refused " + ann.id() + "out")).as("Ann's data").isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"itself", "async", "plain"})
  void aLaterEffectWritesNoRevokedValueOfAnEarlierOne(String way) throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient ann = site.patient();
    Ticket bobs = site.patient().ticket();
    String path = "/write-in-later-effect?way=%s&first=%s&second=%s&gate=%s";
    var late = app.send("POST", path.formatted(way, ann.ticket(), bobs, ann.id()), bobs);
    app.awaitSaid("at " + ann.id());
    site.revoke(ann);
    site.open(ann.id());
    var unused = bodyOf(late);
    assertThat(app.said("told " + ann.id())).as("refusals with a remedy").isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"spring", "jdk"})
  void aRecurringTasksJobHasOnlyWhatWasReadBeforeItWasScheduled(String way) throws Exception {
    Patient ann = person();
    Patient bob = person();
    String path = "/schedule-between?way=" + way + "&before=" + ann.id() + "&after=" + bob.id();
    assertThat(site.app(Boot.BOOT4).get(path, site.reader(ann, "viewer")).body())
        .contains(ann.ticket().toString())
        .doesNotContain(bob.ticket().toString());
  }

  @ParameterizedTest
  @EnumSource
  void aKeptFutureEndsWithTheRowThatItHolds(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient ann = person();
    Ticket viewer = site.reader(ann, "viewer");
    app.get("/keep-future?holdsRow=true&id=" + ann.id(), viewer);
    assertThat(app.get("/kept-future", viewer).body()).isEqualTo(nameOf(ann));
    assertThat(bodyOf(app.send("GET", "/kept-future")))
        .as("with no reader")
        .doesNotContain(nameOf(ann));
    site.revoke(ann);
    assertThat(bodyOf(app.send("GET", "/kept-future", site.patient().ticket())))
        .as("after the revoke")
        .doesNotContain(nameOf(ann));
    app.child.awaitOutput("keep the value with @Cacheable");
  }

  @Test
  void butNotWithItsFirstReaderOrWhatThatReadsAfterwards() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient ann = person();
    app.get("/keep-future?holdsRow=false&id=" + ann.id(), ann.ticket());
    site.revoke(ann);
    assertThat(app.get("/kept-future", site.patient().ticket()).body()).isEqualTo("rates");
  }

  private static void assertEachQueuedRowHasItsOwnTicket(App app, String how) throws Exception {
    Patient bob = queueTwoSaves(app, how);
    assertThat(site.carries("person", bob.id(), bob.ticket()))
        .as("the later row's tickets: " + how)
        .isTrue();
  }

  /** Returns the later patient. */
  private static Patient queueTwoSaves(App app, String how) throws Exception {
    Patient ann = site.patient();
    Patient bob = site.patient();
    for (Patient each : List.of(ann, bob)) {
      String path = "/save-in-queue?" + how + "&queue=" + ann.id() + "&id=" + each.id();
      assertThat(app.post(path, each.ticket()).statusCode()).isEqualTo(200);
    }
    site.open(bob.id());
    site.open(ann.id());
    app.awaitSaid("done " + bob.id());
    assertThat(site.carries("person", ann.id(), ann.ticket())).as(how).isTrue();
    return bob;
  }

  @Test
  void whatATaskFetchedOnAPlainExecutorStopsWithItsTicket() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient ann = site.patient();
    String path = "/fetch-in-task?ticket=" + ann.ticket() + "&gate=" + ann.id();
    var late = app.send("GET", path, site.reader(ann, "viewer"));
    app.awaitSaid("at " + ann.id());
    site.revoke(ann);
    site.open(ann.id());
    assertThat(bodyOf(late)).as("the late response").doesNotContain("secret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "callable",
        "nested",
        "stream",
        "task-spring",
        "task-async",
        "task-transaction",
        "stream-spring",
        "stream-async",
        "stream-plain",
        "stream-exceptionally",
        "stream-handle",
        "stream-any",
        "stream-recursive",
        "stream-timer",
        "stream-subclass"
      })
  void soDoesWhatWasFetchedOnAnyOtherThread(String way) throws Exception {
    assertStopsWithItsTicket(way);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tomcat", "limited", "spring"})
  void anEffectOnAnExecutorThatTheGuardDoesNotFollowIsRefused(String way) throws Exception {
    Patient ann = site.patient();
    String path = "/fetch-unfollowed?way=" + way + "&ticket=" + ann.ticket();
    assertThat(site.app(Boot.BOOT3).get(path, site.reader(ann, "viewer")).body())
        .contains("Work.begin")
        .doesNotContain("secret");
  }

  @Test
  void aRequestHearsOfATaskThatIsBothRunnableAndCallable() throws Exception {
    assertIsHeardOf("both");
  }

  private static void assertIsHeardOf(String way) throws Exception {
    Patient ann = site.patient();
    String path = "/fetch-unfollowed?way=" + way + "&ticket=" + ann.ticket();
    String body = site.app(Boot.BOOT3).get(path, site.reader(ann, "viewer")).body();
    assertThat(body).startsWith("secret");
    assertThat(body).as("the request's tickets").contains(ann.ticket().toString());
  }

  @Test
  void aPlainTaskThatWaitsForAnotherComesUnderTheRowsThatItHadRead() throws Exception {
    Patient ann = person();
    String path = "/find-further-away?twice=true&id=" + ann.id();
    String body = site.app(Boot.BOOT4).get(path, site.reader(ann, "viewer")).body();
    assertThat(body.lines().toList().get(1)).contains(ann.ticket().toString());
    assertThat(body.lines().toList().get(0))
        .as("the outer task's tickets")
        .contains(ann.ticket().toString());
  }

  @Test
  void aTaskThatWaitsForARowFromOneOfSpringsComesUnderItsTickets() throws Exception {
    Patient ann = person();
    String path = "/find-further-away?id=" + ann.id();
    String body = site.app(Boot.BOOT4).get(path, site.reader(ann, "viewer")).body();
    assertThat(body.lines())
        .hasSize(2)
        .allSatisfy(tickets -> assertThat(tickets).contains(ann.ticket().toString()));
  }

  private static void assertStopsWithItsTicket(String way) throws Exception {
    App app = site.app(Boot.BOOT3);
    Patient ann = site.patient();
    String query = "?way=" + way + "&ticket=" + ann.ticket() + "&gate=" + ann.id();
    var late = app.send("GET", "/fetch-further-away" + query, site.reader(ann, "viewer"));
    app.awaitSaid("fetched secret " + ann.id());
    site.revoke(ann);
    site.open(ann.id());
    assertThat(bodyOf(late)).as("the late response").doesNotContain("secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"async", "nested", "siblings", "request", "transaction"})
  void aPlainTasksRowDoesNotGainTheTicketOfAnEarlierPatient(String way) throws Exception {
    Patient ann = person();
    Patient bob = person();
    List<String> results = summarize(way, ann, bob);
    assertThat(site.carries("person", "sum" + ann.id(), ann.ticket())).isTrue();
    assertThat(results.get(1)).contains("cannot tell which grants");
    assertThat(site.postgres.number("SELECT count(*) FROM person WHERE id = 'sum" + bob.id() + "'"))
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"stated", "parts", "unread", "reader"})
  void aPlainTaskSavesEachRowWhoseTicketsAreKnown(String way) throws Exception {
    Patient ann = person();
    Patient bob = person();
    assertThat(summarize(way, ann, bob)).containsExactly("saved", "saved");
    for (Patient each : List.of(ann, bob)) {
      assertThat(site.carries("person", "sum" + each.id(), each.ticket())).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"entity", "statement"})
  void aRowThatAPlainTaskChangesDoesNotGainTheTicketOfAnothers(String way) throws Exception {
    Patient ann = person();
    Patient bob = person();
    String query = "?way=" + way + "&from=" + ann.id() + "&to=" + bob.id();
    String path = "/summaries/rename" + query + "&ticket=" + bob.ticket();
    assertThat(site.app(Boot.BOOT3).post(path).body()).startsWith("failed");
    assertThat(site.carries("person", bob.id(), bob.ticket())).isTrue();
  }

  @Test
  void norDoesANewRowIfItsRequestHasReadJustOneOtherPatient() throws Exception {
    String path =
        "/summaries?way=request&reader=&ids=%s&tickets=%s"
            .formatted(person().id(), person().ticket());
    String result = site.app(Boot.BOOT4).post(path).body();
    assertThat(result).containsAnyOf("saved", "cannot tell which grants");
    assertThat(result).as("a save under another's ticket").isNotEqualTo("saved");
  }

  private static List<String> summarize(String way, Patient ann, Patient bob) throws Exception {
    String path =
        "/summaries?way=%s&ids=%s,%s&tickets=%s,%s&reader=%s"
            .formatted(
                way, ann.id(), bob.id(), ann.ticket(), bob.ticket(), site.reader(ann, "viewer"));
    return site.app(Boot.BOOT4).post(path).body().lines().toList();
  }

  @Test
  void aKeptAnswerOfTheApplicationsOwnClientEndsWithItsFirstReader() throws Exception {
    App app = site.app(Boot.BOOT4);
    Patient ann = site.patient();
    String path = "/code?way=own-client&id=" + ann.id();
    String code = app.get(path, ann.ticket()).body();
    assertThat(code).startsWith("code-");
    site.revoke(ann);
    String later = app.get(path, site.patient().ticket()).body();
    assertThat(later).startsWith("code-");
    assertThat(later).as("after the revoke").isNotEqualTo(code);
  }

  private static String bodyOf(CompletableFuture<HttpResponse<String>> response) {
    return response
        .thenApply(HttpResponse::body)
        .exceptionally(reset -> {
          assertThat(reset.getCause()).isNotInstanceOf(HttpTimeoutException.class);
          return "reset";
        })
        .join();
  }

  private static List<Cell> begin(App app, Patient source) throws Exception {
    addStays(source, site.reader(source, "desk"));
    Ticket viewer = site.reader(source, "viewer");
    List<Cell> cells = new ArrayList<>();
    for (String way : WAYS) {
      Patient target = person();
      var response = app.send("POST", way + "&from=" + source.id() + "&to=" + target.id(), viewer);
      cells.add(
          new Cell(
              way, target, response.thenApply(HttpResponse::body).exceptionally(reset -> "reset")));
      app.awaitSaid("at " + target.id());
    }
    return cells;
  }

  private static void finish(App app, List<Cell> cells) throws Exception {
    for (Cell cell : cells) {
      site.open(cell.target().id());
      app.awaitSaid("done " + cell.target().id());
      cell.response().join();
    }
  }

  private static void assertNothingKept(SoftAssertions each, App app, Cell cell, Patient source)
      throws SQLException {
    Patient target = cell.target();
    each.assertThat(app.get("/cached?id=" + target.id(), target.ticket()).body())
        .as("a cache: " + cell.way())
        .isEqualTo("null");
    each.assertThat(isNamed(target.id(), nameOf(source))).as("a row: " + cell.way()).isFalse();
    each.assertThat(site.carries("person", target.id(), target.ticket()))
        .as("another's row stays: " + cell.way())
        .isTrue();
  }

  private static boolean wasPosted(Cell cell, Patient source) {
    return POSTS.contains(cell.target().id() + ":" + nameOf(source));
  }

  private static Patient person() throws SQLException {
    Patient patient = site.patient();
    site.postgres.execute(
        "INSERT INTO person VALUES ('%s', '%s', '{%s}')"
            .formatted(patient.id(), nameOf(patient), patient.ticket()));
    return patient;
  }

  private static void addStays(Patient patient, Ticket ticket) throws SQLException {
    site.postgres.execute(
        "INSERT INTO stay VALUES ('a%1$s', '%1$s', '{%2$s}'), ('b%1$s', '%1$s', '{%2$s}')"
            .formatted(patient.id(), ticket));
  }

  private static String nameOf(Patient patient) {
    return "of-" + patient.id();
  }

  private static boolean isNamed(String id, String name) throws SQLException {
    return site.postgres.number(
            "SELECT count(*) FROM person WHERE id = '%s' AND name = '%s'".formatted(id, name))
        == 1;
  }
}
