package io.fenceline.spring.it;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.base.Ticket;
import io.fenceline.harness.Child;
import io.fenceline.spring.it.Site.Patient;
import io.fenceline.spring.standalone.MapperCache;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Requests that meet several grants' data: what they store, cache and send. */
class ChartsIT {
  private static Site site;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    String noErrorPage =
        "--spring.autoconfigure.exclude=org.springframework.boot.%s.error.ErrorMvcAutoConfiguration";
    site.startClinics(boot ->
        List.of(
            "--spring.cache.type=caffeine",
            "--spring.cache.cache-names=codes,bodies,charts,slow,titles,fetched",
            "--spring.cache.caffeine.spec=recordStats",
            noErrorPage.formatted(
                boot == Boot.BOOT3 ? "autoconfigure.web.servlet" : "webmvc.autoconfigure")));
  }

  @AfterAll
  static void stop() throws IOException {
    site.close();
  }

  @ParameterizedTest
  @EnumSource
  void aRequestsBodySetsNoTickets(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    Ticket writer = site.reader(patient, "writer");
    Ticket other = site.reader(patient, "other");
    String body = "{\"id\":\"%s\",\"body\":\"sent\",\"tickets\":[\"" + other + "\"]}";
    for (String id : List.of(patient.id(), "new-" + patient.id())) {
      assertThat(app.postJson("/charts?addsNothing=true", body.formatted(id), writer).statusCode())
          .isEqualTo(200);
    }
    assertThat(site.chartCarries(patient.id(), patient.ticket())).as("the changed row").isTrue();
    assertThat(site.chartCarries("new-" + patient.id(), writer)).as("the new row").isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aStoredRowIsASourceEvenForTheAppThatItCameFrom(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient source = site.patientWithChart();
    Patient target = site.patientWithChart();
    assertThat(
            app.post("/copy?from=" + source.id() + "&to=" + target.id(), source.ticket())
                .statusCode())
        .isEqualTo(500);
    assertThat(bodyIs(target, "of-" + target.id())).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aDetachedEntityThatMayHoldAnothersDataMustSaySo(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient source = site.patientWithChart();
    Patient target = site.patientWithChart();
    Ticket viewer = site.reader(target, "viewer");
    String copy = "/copy-detached?from=" + source.id() + "&to=" + target.id() + "&said=";
    assertThat(app.post(copy + false, viewer).statusCode()).isEqualTo(500);
    assertThat(bodyIs(target, "of-" + target.id())).isTrue();
    assertThat(app.post(copy + true, viewer).statusCode()).isEqualTo(200);
    assertThat(site.chartCarries(target.id(), source.ticket(), target.ticket())).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aNewEntityThatIsChangedBeforeItsFlushMustSaySoToo(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient first = site.patientWithChart();
    Patient second = site.patientWithChart();
    String id = "new-" + first.id();
    assertThat(
            app.post("/fill-new?id=" + id + "&first=" + first.id() + "&second=" + second.id())
                .statusCode())
        .isEqualTo(500);
    assertThat(site.rows("chart", id)).isZero();
    app.child.awaitOutput("cannot tell which grants a changed Chart comes under");
  }

  @ParameterizedTest
  @EnumSource
  void aChangeInAPartOfATransactionGetsThatPartsTickets(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient ann = site.patientWithChart();
    Patient bob = site.patientWithChart();
    Ticket viewer = site.reader(ann, "viewer");
    addItem(ann.id(), ann, ann.ticket());
    addItem(bob.id(), bob, bob.ticket());
    assertThat(app.post("/rebuild?ids=" + ann.id() + "," + bob.id(), viewer).statusCode())
        .isEqualTo(200);
    assertThat(site.chartCarries(ann.id(), ann.ticket())).isTrue();
    assertThat(site.chartCarries(bob.id(), bob.ticket())).isTrue();
    assertThat(bodyIs(bob, bob.id())).isTrue();

    Patient cy = site.patientWithChart();
    addItem(cy.id(), cy, site.reader(cy, "fitness"));
    assertThat(app.post("/rebuild?ids=" + cy.id(), viewer).statusCode())
        .as("with another grant's input")
        .isEqualTo(500);
    assertThat(bodyIs(cy, "of-" + cy.id())).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aLaterPartThatCanReachAnEarlierPartsRowMustSaySo(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    Ticket viewer = site.reader(patient, "viewer");
    addItem("same-" + patient.id(), patient, patient.ticket());
    addItem("other-" + patient.id(), patient, site.reader(patient, "fitness"));
    String path = "/inherit?chart=%1$s&item=%2$s-%1$s";
    assertThat(app.post(path.formatted(patient.id(), "same"), viewer).statusCode()).isEqualTo(200);
    assertThat(app.post(path.formatted(patient.id(), "other"), viewer).statusCode())
        .as("a copy into a row of another grant")
        .isEqualTo(500);
    app.child.awaitOutput("cannot tell which grants a changed Item comes under");
    assertThat(app.post("/inherit-queried?item=same-" + patient.id(), viewer).statusCode())
        .isEqualTo(200);
    assertThat(app.post("/inherit-queried?item=other-" + patient.id(), viewer).statusCode())
        .as("such a copy after a query")
        .isEqualTo(500);
  }

  @ParameterizedTest
  @EnumSource
  void aCachedEntityServesNoRevokedRelation(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    Ticket viewer = site.reader(patient, "viewer");
    addItem("lab-" + patient.id(), patient, patient.ticket());
    addItem("run-" + patient.id(), patient, site.reader(patient, "fitness"));
    assertThat(app.get("/items?id=" + patient.id(), viewer).body()).contains("lab-", "run-");
    site.revokeReader(patient, "fitness");
    assertThat(app.get("/items?id=" + patient.id(), viewer).body())
        .isEqualTo("[lab-" + patient.id() + "]");
  }

  @ParameterizedTest
  @EnumSource
  void aCachedEntityServesNoRevokedChildThatWasAddedToIt(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    Ticket viewer = site.reader(patient, "viewer");
    assertThat(app.get("/fetched?id=" + patient.id(), viewer).body()).isEqualTo("[]");
    addItem("run-" + patient.id(), patient, site.reader(patient, "fitness"));
    assertThat(
            app.post("/attach?id=%1$s&item=run-%1$s".formatted(patient.id()), viewer).statusCode())
        .isEqualTo(200);
    site.revokeReader(patient, "fitness");
    assertThat(app.get("/fetched?id=" + patient.id(), viewer).body()).isEqualTo("[]");
  }

  @ParameterizedTest
  @EnumSource
  void aCachedResultMayHoldARelationThatItsWorkHadLoaded(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    Ticket viewer = site.reader(patient, "viewer");
    String item = "run-" + patient.id();
    addItem(item, patient, site.reader(patient, "fitness"));
    assertThat(app.get("/title?chart=" + patient.id() + "&item=" + item, viewer).body())
        .isEqualTo("of-" + patient.id());
    assertThat(app.post("/retitle?item=" + item, viewer).statusCode())
        .as("a copy into a row that lacks the chart's ticket")
        .isEqualTo(500);
  }

  @ParameterizedTest
  @EnumSource
  void aValueThatReachedACacheWithoutTicketsIsAMiss(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    Ticket viewer = site.reader(patient, "viewer");
    assertThat(app.post("/fill-native?id=" + patient.id(), viewer).statusCode()).isEqualTo(200);
    site.revoke(patient);
    assertThat(app.get("/body?id=" + patient.id(), viewer).body())
        .doesNotContain("of-" + patient.id());
  }

  @ParameterizedTest
  @EnumSource
  void callersThatMissTogetherLoadOnceAndAreEachChecked(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    String path = "/slow?id=" + patient.id();
    var first = app.send("GET", path, patient.ticket());
    app.awaitSaid("at " + patient.id());
    var second = app.send("GET", path, site.reader(patient, "viewer"));
    var unnamed = app.send("GET", path);
    app.child.await("all to ask", () -> app.said("asked for " + patient.id()) == 3);
    site.open(patient.id());
    assertThat(List.of(first.join().body(), second.join().body()))
        .containsOnly("of-" + patient.id());
    assertThat(unnamed.join().statusCode()).isEqualTo(500);
    assertThat(app.said("at " + patient.id())).as("loads").isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aSessionsAttributeNeedsAReader(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    String path = "/session?id=" + patient.id();
    assertThat(app.get(path, site.reader(patient, "viewer")).body())
        .isEqualTo("of-" + patient.id());
    assertThat(app.get(path).statusCode()).isEqualTo(500);
  }

  @ParameterizedTest
  @EnumSource
  void aPartThatAFilterKeepsIsNotSentAfterItsRevoke(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    var answer = app.send("GET", "/tagged?id=" + patient.id(), site.reader(patient, "viewer"));
    app.awaitSaid("at " + patient.id());
    site.revoke(patient);
    site.open(patient.id());
    assertThat(answer.join().body()).doesNotContain("of-" + patient.id());
    assertThat(answer.join().statusCode()).isEqualTo(403);
  }

  @ParameterizedTest
  @EnumSource
  void aLaterPartFollowsNoAssociationToARevokedRow(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    Ticket fitness = site.reader(patient, "fitness");
    String id = patient.id();
    addItem("a" + id, patient, fitness);
    addItem("b" + id, patient, fitness);
    try (var body =
        app.open(
                "/pages?listFirst=false&first=a" + id + "&second=b" + id,
                site.reader(patient, "viewer"))
            .body()) {
      String first = "of-" + id + ";";
      assertThat(new String(body.readNBytes(first.length()), UTF_8)).isEqualTo(first);
      app.awaitSaid("at b" + id);
      site.revoke(patient);
      site.open("b" + id);
      assertThat(new String(body.readAllBytes(), UTF_8)).isEqualTo("gone;");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRowThatOutlastsItsPartStillStopsTheResponse(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    Ticket fitness = site.reader(patient, "fitness");
    String id = patient.id();
    addItem("a" + id, patient, fitness);
    addItem("b" + id, patient, fitness);
    String path = "/pages?listFirst=true&first=a" + id + "&second=b" + id;
    try (var body = app.open(path, site.reader(patient, "viewer")).body()) {
      body.readNBytes(("of-" + id + ";").length());
      app.awaitSaid("at b" + id);
      site.revoke(patient);
      site.open("b" + id);
      assertThat(catchThrowable(body::read)).as("the second page").isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @EnumSource
  void halfAnExportNeverLooksWhole(Boot boot) throws Exception {
    App app = site.app(boot);
    for (String way : List.of("handled", "failed", "caught")) {
      Patient patient = site.patientWithChart();
      Patient second = site.patient();
      String path = "/export?id=%s&way=%s&second=%s".formatted(patient.id(), way, second.ticket());
      try (var body = app.open(path).body()) {
        app.awaitSaid("at " + patient.id());
        if (way.equals("handled")) {
          site.revoke(second);
        } else if (way.equals("caught")) {
          app.host.cutOff();
          app.child.await("the lease to end", () -> app.metric("fenceline.lease.remaining") == 0);
        }
        site.open(patient.id());
        assertThat(catchThrowable(body::readAllBytes)).as(way).isInstanceOf(IOException.class);
      } finally {
        app.host.heal();
        app.awaitHealth("UP");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void largeResponsesLeaveRoomForSmallOnes(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient many = site.patient();
    Patient one = site.patientWithChart();
    site.insertNotes(many.id(), 4_095, 4_095);
    String page = "/notes?gate=%1$s&patient=%1$s".formatted(many.id());
    List<HttpResponse<InputStream>> pages =
        Stream.generate(() -> app.open(page, many.ticket())).limit(4).toList();
    try {
      assertThat(app.get("/body?id=" + one.id(), one.ticket()).body()).isEqualTo("of-" + one.id());
      assertThat(pages).extracting(HttpResponse::statusCode).containsExactly(200, 200, 200, 503);
    } finally {
      site.open(many.id());
    }
    for (var each : pages) {
      each.body().readAllBytes();
    }
    app.child.await("room for another", () -> app.get(page, many.ticket()).body().equals("4095"));
    assertThat(app.get(page, many.ticket(), one.ticket()).body())
        .contains("too-many-tickets", "Slice");
  }

  @ParameterizedTest
  @EnumSource
  void aCronJobsRunInheritsNothingFromTheLast(Boot boot) throws Exception {
    App app = site.app(boot);
    for (int run = 0; run < 2; run++) {
      String id = site.patientWithChart().id();
      app.post("/due?id=" + id);
      app.child.awaitOutput("[the run for " + id);
      assertThat(app.said("the run for " + id + " has 1")).isOne();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCheckedCacheHasItsMeters(Boot boot) {
    assertThat(site.app(boot).get("/actuator/metrics/cache.gets?tag=cache:bodies").statusCode())
        .isEqualTo(200);
  }

  @Test
  void whatAReaderWritesIntoAStoredRowEndsWithItsGrant() throws Exception {
    Patient patient = site.patientWithChart();
    App app = site.app(Boot.BOOT4);
    app.postJson(
        "/charts",
        "{\"id\":\"%s\",\"body\":\"sent\"}".formatted(patient.id()),
        site.reader(patient, "writer"));
    site.revokeReader(patient, "writer");
    assertThat(app.get("/body?id=" + patient.id(), patient.ticket()).body())
        .as("what the revoked app wrote")
        .isNotEqualTo("sent");
  }

  @ParameterizedTest
  @EnumSource
  void aReadersChangeToAnotherAppsRowMustSayWhatItHolds(Boot boot) throws Exception {
    App app = site.app(boot);
    Patient patient = site.patientWithChart();
    Ticket writer = site.reader(patient, "writer");
    String annotate = "/annotate?id=" + patient.id() + "&way=";
    for (String way : List.of("managed", "jpql", "sql")) {
      assertThat(app.post(annotate + way, writer).statusCode()).as(way).isEqualTo(500);
      assertThat(bodyIs(patient, "viewed")).as(way).isTrue();
      assertThat(app.post(annotate + way, patient.ticket()).statusCode())
          .as("the row's own app: " + way)
          .isEqualTo(200);
      assertThat(bodyIs(patient, way)).as(way).isTrue();
      assertThat(site.chartCarries(patient.id(), patient.ticket())).as(way).isTrue();
    }
    app.child.awaitOutput("refused a changed Chart, which may hold data that its reader sent");

    assertThat(app.post(annotate + "carried", writer).statusCode()).isEqualTo(200);
    assertThat(site.chartCarries(patient.id(), patient.ticket(), writer)).isTrue();
  }

  @Test
  void myBatisWithoutTheStarterServesNoRevokedRow() throws Exception {
    Patient patient = site.patientWithChart();
    try (Child child =
        Boot.BOOT4.start(
            site.directory.resolve("mapper.log"),
            MapperCache.class,
            site.app(Boot.BOOT4).host.directory(),
            site.databaseUrl(),
            patient.id(),
            patient.ticket(),
            site.reader(patient, "viewer"))) {
      child.awaitOutput("before of-" + patient.id());
      site.revoke(patient);
      child.finish();
      assertThat(child.output()).as("what the mapper gave").contains("after null");
    }
  }

  /** Its body is its id. */
  private static void addItem(String id, Patient chart, Ticket ticket) throws Exception {
    site.postgres.execute(
        "INSERT INTO item VALUES ('%1$s', '%2$s', '%1$s', '{%3$s}')"
            .formatted(id, chart.id(), ticket));
  }

  private static boolean bodyIs(Patient patient, String body) throws Exception {
    String query = "SELECT count(*) FROM chart WHERE id = '%s' AND body = '%s'";
    return site.postgres.number(query.formatted(patient.id(), body)) == 1;
  }
}
