package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.interceptor.api.IAnonymousInterceptor;
import ca.uhn.fhir.interceptor.api.IInterceptorService;
import ca.uhn.fhir.interceptor.api.Pointcut;
import ca.uhn.fhir.rest.api.server.RequestDetails;
import ca.uhn.fhir.rest.api.server.SystemRequestDetails;
import ca.uhn.fhir.rest.server.RestfulServer;
import ca.uhn.fhir.rest.server.exceptions.UnprocessableEntityException;
import ca.uhn.fhir.rest.server.interceptor.auth.AuthorizationInterceptor;
import ca.uhn.fhir.rest.server.interceptor.auth.IAuthRule;
import ca.uhn.fhir.rest.server.interceptor.auth.RuleBuilder;
import ca.uhn.fhir.rest.server.provider.HashMapResourceProvider;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Profile;
import io.fenceline.client.Targets;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.FreePorts;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.DocExamples;
import io.fenceline.testkit.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.catalina.startup.Tomcat;
import org.awaitility.Awaitility;
import org.hl7.fhir.instance.model.api.IBaseResource;
import org.hl7.fhir.r4.model.IdType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionSynchronizationUtils;

/** Each test writes one patient's Consent to a HAPI FHIR server, over HTTP. */
@Tag("java17")
class HapiServerIT {
  private static final FhirContext R4 = FhirContext.forR4Cached();
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final int AFTER_FENCELINE = 2_000_000;
  private static final String DENIAL = "/provision={'type':'deny'}";
  private static final String CONDITION = "/provision/class/0/code='Condition'";

  /** A try that was under way gives up after 5 s, two sweeps take 2 s, and the next try has 5 s. */
  private static final Duration RETRY_LIMIT = Duration.ofSeconds(12);

  private static TestCluster cluster;
  private static FaultProxy proxy;
  private static FencelineClient client;
  private static RestfulServer server;
  private static HashMapResourceProvider<org.hl7.fhir.r4.model.Consent> provider;
  private static Tomcat tomcat;

  private final String patient = "p" + UUID.randomUUID();
  private final Target observations = Targets.grant(patient, "diary", "patient/Observation.read");

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    Profile profile = cluster.profile();
    proxy = new FaultProxy(Integer.parseInt(profile.nodes().get(0).replaceAll(".*:", "")));
    client =
        FencelineClient.open(
            profile
                .withNodes(List.of("127.0.0.1:" + proxy.port()))
                .withPatience(Duration.ofSeconds(5)));
    server = new RestfulServer(R4);
    provider = new HashMapResourceProvider<>(R4, org.hl7.fhir.r4.model.Consent.class);
    server.registerProvider(provider);
    server.registerInterceptor(new ConsentInterceptor(client));
    server.registerInterceptor(
        new AuthorizationInterceptor() {
          @Override
          public List<IAuthRule> buildRuleList(RequestDetails request) {
            // Such a caller's write is turned down only when the server has read the resource.
            return request.getHeader("Caller") == null
                ? new RuleBuilder().allowAll().build()
                : new RuleBuilder()
                    .allow()
                    .write()
                    .allResources()
                    .inCompartment("Patient", new IdType("Patient", request.getHeader("Caller")))
                    .build();
          }
        });
    tomcat = new Tomcat();
    tomcat.setBaseDir(directory.toString());
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    tomcat.getConnector().setPort(FreePorts.one());
    Tomcat.addServlet(tomcat.addContext("", null), "fhir", server).addMapping("/*");
    tomcat.start();
  }

  @AfterAll
  static void stop() throws Exception {
    tomcat.stop();
    client.close();
    proxy.close();
    cluster.close();
  }

  @Test
  void theManualShowsThisCode() throws Exception {
    Path self = Path.of("src/test/java/io/fenceline/fhir/HapiServerIT.java");
    assertThat(DocExamples.missingFrom(self, Samples.MANUAL)).isEmpty();
  }

  @Test
  void aConsentGrantsUntilItIsWithdrawnAndOnlyANewOneGrantsAgain() throws Exception {
    put(201);
    assertThat(state(observations).ticket()).isNotNull();
    put(200, "/status='inactive'");
    assertThat(state(observations)).isEqualTo(new GrantState(1, null));
    assertThat(put(422)).contains("Consent.dateTime");
    assertThat(state(observations).ticket()).isNull();

    Thread.sleep(100);
    put(200, "/dateTime='" + Instant.now() + "'");
    assertThat(state(observations).ticket()).isNotNull();
    send(request().DELETE(), 204);
    assertThat(state(observations)).isEqualTo(new GrantState(2, null));
  }

  @Test
  void anUpdateMovesTheEndAndRevokesWhatItLeavesOut() throws Exception {
    put(201);
    String ticket = state(observations).ticket();
    for (String end : List.of("2035-01-01T00:00:00Z", "2050-01-01T00:00:00Z")) {
      put(200, "/provision/period/end='" + end + "'");
      assertThat(state(observations)).isEqualTo(new GrantState(0, ticket, Instant.parse(end)));
    }
    put(200, CONDITION);
    assertThat(state(observations).ticket()).isNull();
    assertThat(state(Targets.grant(patient, "diary", "patient/Condition.read")).ticket())
        .isNotNull();
  }

  @Test
  void savingItAgainDoesNotUndoARevokeFromElsewhere() throws Exception {
    put(201);
    cluster.client().revoke(Targets.patientAndApp(patient, "diary")).await();
    put(200, "/language='en'");
    assertThat(state(observations).ticket()).isNull();
  }

  @Test
  void aDenialEndsTheAppsGrantsOfAnyOriginAndNoOthers() throws Exception {
    Grant diary = Grant.of(patient, "diary", "labs");
    Grant coach = Grant.of(patient, "coach", "labs");
    await(cluster.client().grantBatch(List.of(diary, coach), false));
    assertThat(put(422, "/provision/type='deny'", "/provision/period")).contains("provision.class");
    assertThat(put(422, "/provision/type='deny'", "/provision/period", "/provision/class"))
        .contains("Consent.dateTime");
    assertThat(state(diary.target()).ticket()).isNotNull();
    String now = "/dateTime='" + Instant.now() + "'";
    put(201, "/provision/type='deny'", "/provision/period", "/provision/class", now);
    assertThat(state(diary.target()).ticket()).isNull();
    assertThat(state(coach.target()).ticket()).isNotNull();
  }

  @Test
  void aConditionThatAGrantLacksIsRefusedButAWithdrawalIsNot() throws Exception {
    String purpose = "/provision/purpose=[{'code':'ETREAT'}]";
    put(201);
    put(200, purpose, "/status='inactive'");
    assertThat(state(observations).ticket()).isNull();
    assertThat(put(422, purpose, CONDITION)).contains("Consent.provision.purpose");
    assertThat(await(client.grantsOf(Targets.patient(patient)))).noneMatch(grant -> grant.live());
  }

  @Test
  void aRefusedDenialHoldsItsGrantsUntilAnotherVersionIsStored() throws Exception {
    put(201);
    GrantState before = state(observations);
    assertThat(put(422, "/provision/type='deny'")).contains("Consent.provision.period", "HELD");
    assertThat(state(observations).hold()).isNotNull();
    put(200, "/language='en'");
    assertThat(state(observations).hold()).as("after a save that decides nothing").isNotNull();
    put(200, "/dateTime='" + Instant.now() + "'");
    assertThat(state(observations)).isEqualTo(before);
  }

  @Test
  void aWithdrawalThatTheLogDidNotTakeFails() throws Exception {
    put(201);
    proxy.hold();
    try {
      put(503, "/status='inactive'");
    } finally {
      proxy.heal();
    }
  }

  @Test
  void aWriteThatIsNotAuthorizedRevokesNothing() throws Exception {
    put(201);
    ObjectNode forged = consent("/status='inactive'");
    forged.putObject("patient").put("reference", "Patient/stranger");
    var body = HttpRequest.BodyPublishers.ofString(forged.toString());
    send(request().header("Caller", "stranger").PUT(body), 403);
    assertThat(state(observations).ticket()).isNotNull();
  }

  @Test
  void aWriteThatLeavesAGrantUnderTheOtherSpellingWarnsOfIt() throws Exception {
    await(client.grant(Grant.of("Patient/" + patient, "diary", "labs")));
    String denial = consent("/provision={'type':'deny'}").toString();
    var response =
        HTTP.send(
            request().PUT(HttpRequest.BodyPublishers.ofString(denial)).build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(201);
    assertThat(response.headers().allValues("Warning"))
        .singleElement()
        .asString()
        .contains("Patient/");
  }

  @Test
  void aConsentWhoseGrantFailedAfterItWasStoredGetsItLater() throws Exception {
    IAnonymousInterceptor cut =
        (pointcut, parameters) -> {
          // As a provider does that stores a resource before it calls this hook.
          provider.store(
              ((org.hl7.fhir.r4.model.Consent) parameters.get(IBaseResource.class)).copy());
          proxy.hold();
        };
    IInterceptorService hooks = server.getInterceptorService();
    hooks.registerAnonymousInterceptor(Pointcut.STORAGE_PRECOMMIT_RESOURCE_CREATED, cut);
    try {
      put(503);
    } finally {
      hooks.unregisterInterceptor(cut);
      proxy.heal();
    }
    send(request().GET(), 200);
    Awaitility.await("the grant of a stored Consent")
        .atMost(RETRY_LIMIT)
        .until(() -> state(observations).ticket() != null);
  }

  @Test
  void aConsentWhoseServerStoppedAfterStoringItGetsItsGrant() throws Exception {
    IAnonymousInterceptor stop =
        (pointcut, parameters) -> {
          provider.store(
              ((org.hl7.fhir.r4.model.Consent) parameters.get(IBaseResource.class)).copy());
          throw new IllegalStateException("the server stops, so no later hook runs");
        };
    IInterceptorService hooks = server.getInterceptorService();
    hooks.registerAnonymousInterceptor(Pointcut.STORAGE_PRECOMMIT_RESOURCE_CREATED, stop);
    try {
      put(500);
    } finally {
      hooks.unregisterInterceptor(stop);
    }
    send(request().GET(), 200);
    assertThat(state(observations).ticket())
        .as("the grant of a Consent that is served")
        .isNotNull();
  }

  @ParameterizedTest
  @CsvSource({
    "withdrawal,PRESTORAGE",
    "withdrawal,PRECOMMIT",
    "deletion,PRECOMMIT",
    "denial,PRECOMMIT"
  })
  void aWriteThatTheProviderFailsToStoreCostsNoTicket(String how, String lastHook)
      throws Exception {
    put(201);
    GrantState before = state(observations);
    List<GrantState> meanwhile = new CopyOnWriteArrayList<>();
    IAnonymousInterceptor fail =
        (pointcut, parameters) -> {
          meanwhile.add(state(observations));
          throw new IllegalStateException("the store fails");
        };
    String change = how.equals("deletion") ? "DELETED" : "UPDATED";
    IInterceptorService hooks = server.getInterceptorService();
    hooks.registerAnonymousInterceptor(
        Pointcut.valueOf("STORAGE_" + lastHook + "_RESOURCE_" + change), AFTER_FENCELINE, fail);
    try {
      switch (how) {
        case "deletion" -> send(request().DELETE(), 500);
        case "denial" -> put(500, DENIAL);
        default -> put(500, "/status='inactive'");
      }
    } finally {
      hooks.unregisterInterceptor(fail);
    }
    assertThat(state(observations)).isEqualTo(before);
    assertThat(meanwhile).singleElement().extracting(GrantState::hold).isNotNull();
  }

  @Test
  void norDoesOneOfAPatientWhoseRecordIsFull() throws Exception {
    failToWithdrawBeside(CONDITION);
  }

  @Test
  void evenIfItIsFullOfWithdrawals() throws Exception {
    failToWithdrawBeside(CONDITION, "/status='inactive'");
  }

  private void failToWithdrawBeside(String... filler) throws Exception {
    put(201);
    GrantState before = state(observations);
    fillTheRecord(filler);
    assertThat(state(observations)).isEqualTo(before);
    IAnonymousInterceptor fail =
        (pointcut, parameters) -> {
          throw new IllegalStateException("the store fails");
        };
    IInterceptorService hooks = server.getInterceptorService();
    hooks.registerAnonymousInterceptor(
        Pointcut.STORAGE_PRESTORAGE_RESOURCE_UPDATED, AFTER_FENCELINE, fail);
    try {
      put(500, "/status='inactive'");
    } finally {
      hooks.unregisterInterceptor(fail);
    }
    assertThat(state(observations)).as("the grant of a full record").isEqualTo(before);
    put(200, "/status='inactive'");
    assertThat(state(observations)).isEqualTo(new GrantState(1, null));
    assertThat(await(client.holdsOf(patient))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {DENIAL, "/status='inactive'"})
  void aFullRecordsWithdrawalWhoseServerDiedHoldsUntilItIsFoundToBeStored(String no)
      throws Exception {
    put(201);
    GrantState before = state(observations);
    fillTheRecord(CONDITION, "/status='inactive'");
    var withdrawal = parse(consent(no));
    try (FencelineClient mortal = FencelineClient.open(cluster.profile())) {
      new ConsentInterceptor(mortal).updating(parse(consent()), withdrawal, ofThisServer());
    }
    Load.of(client, false, consent());
    assertThat(state(observations).ticket()).isEqualTo(before.ticket());
    assertThat(state(observations).hold()).as("after another run").isNotNull();
    provider.store(withdrawal);
    Awaitility.await()
        .atMost(RETRY_LIMIT)
        .until(() -> state(observations), now -> now.ticket() == null && now.hold() == null);
  }

  @Test
  void aWithdrawalThatStallsForLongerThanAFailedOneIsWatchedStillTakesEffect() throws Exception {
    put(201);
    GrantState before = state(observations);
    var withdrawal = parse(consent("/status='inactive'"));
    try (FencelineClient own = FencelineClient.open(cluster.profile())) {
      new ConsentInterceptor(own).updating(parse(consent()), withdrawal, ofThisServer());
    }
    try (FencelineClient own = FencelineClient.open(cluster.profile())) {
      var other = new PlainWrites(own);
      var unused = other.meet(ofThisServer());
      for (int sweep = 0; sweep < Sweeps.TO_WATCH + 20; sweep++) {
        other.sweep();
      }
    }
    assertThat(state(observations)).isEqualTo(before);
    provider.store(withdrawal);
    Awaitility.await().atMost(RETRY_LIMIT).until(() -> state(observations).ticket() == null);
  }

  /** Loads Consents in ever smaller batches, until the log has no room for one more. */
  private void fillTheRecord(String... filler) {
    for (int batch = 1_024; batch > 0; ) {
      JsonNode[] more =
          Stream.generate(() -> consent(filler).put("id", UUID.randomUUID().toString()))
              .limit(batch)
              .toArray(JsonNode[]::new);
      if (Load.of(client, false, more).notes.stream().anyMatch(n -> n.contains("more Consents"))) {
        batch /= 2;
      }
    }
  }

  @Test
  void aHoldOnWhatAWriteAddsKeepsNothingLiveThatItTakesAway() throws Exception {
    put(201);
    Target conditions = Targets.grant(patient, "diary", "patient/Condition.read");
    long hold = await(client.hold(conditions, "case-7", "a doubt")).id();
    put(503, CONDITION);
    assertThat(state(observations).ticket()).isNull();
    await(client.lift(hold, ""));
    Awaitility.await().atMost(RETRY_LIMIT).until(() -> state(conditions).ticket() != null);
  }

  @Test
  void aWriteThatIsOvertakenBetweenItsHooksDoesNotWin() throws Exception {
    var plain = new PlainWrites(client);
    var slow = new HookedWrites(plain, new WriteReader(client), true);
    var permit = parse(consent());
    slow.storing(new Write(null, permit, ofThisServer()));
    provider.store(permit.copy());
    put(200, "/status='inactive'");
    slow.committing(new Write(null, permit, ofThisServer()));
    slow.succeeded();
    assertThat(state(observations).ticket()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWithdrawalThatIsStoredLastWinsThoughAnotherWriteBeganLater(boolean itsServerDies)
      throws Exception {
    put(201);
    var withdrawal = parse(consent("/status='inactive'"));
    Write write = new Write(parse(consent()), withdrawal, ofThisServer());
    HookedWrites slow;
    try (FencelineClient own = FencelineClient.open(cluster.profile())) {
      slow = new HookedWrites(new PlainWrites(own), new WriteReader(own), true);
      slow.storing(write);
      slow.committing(write);
      put(200, "/language='en'");
      provider.store(withdrawal.copy());
      if (!itsServerDies) {
        slow.succeeded();
        assertThat(state(observations).ticket()).isNull();
      }
    }
    Awaitility.await()
        .atMost(RETRY_LIMIT)
        .until(() -> state(observations), new GrantState(1, null)::equals);
  }

  @Test
  void aDeletionWhoseServerDiedAtAnotherAddressIsNotUndoneByTheNextPermit() throws Exception {
    put(201);
    String old = state(observations).ticket();
    RequestDetails elsewhere = ofThisServer();
    elsewhere.setFhirServerBase("http://127.0.0.1:1");
    try (FencelineClient mortal = FencelineClient.open(cluster.profile())) {
      new ConsentInterceptor(mortal).deleting(parse(consent()), elsewhere, null);
    }
    provider.delete(new IdType("Consent", patient), new SystemRequestDetails());
    Thread.sleep(100);
    var anew = new HookedWrites(new PlainWrites(client), new WriteReader(client), true);
    var permit = parse(consent("/dateTime='" + Instant.now() + "'"));
    Write creation = new Write(null, permit, ofThisServer());
    anew.storing(creation);
    anew.committing(creation);
    provider.store(permit.copy());
    anew.succeeded();
    assertThat(state(observations).ticket()).isNotNull().isNotEqualTo(old);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/status='inactive'", DENIAL, CONDITION, "deletion"})
  void aServerWhoseClockWasAheadBarsNoWithdrawal(String change) throws Exception {
    put(201);
    storeFromADayAhead(consent());
    if (change.equals("deletion")) {
      send(request().DELETE(), 204);
    } else {
      put(200, change);
    }
    assertThat(state(observations).ticket()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDenialOnASlowServerWinsOverThePermitBeforeIt(boolean isUpdate) throws Exception {
    if (isUpdate) {
      put(201, "/status='draft'");
    }
    Instant elsewhere = Instant.now().plusSeconds(30);
    storeFromADayAhead(consent("/dateTime='" + elsewhere + "'").put("id", "yes" + patient));
    assertThat(state(observations).ticket()).isNotNull();
    put(isUpdate ? 200 : 201, DENIAL, "/dateTime='" + elsewhere.plusSeconds(2) + "'");
    assertThat(state(observations).ticket()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawal", "denial", "denial by the slow clock"})
  void aNoOnASlowServerEndsWhatWasGivenJustBeforeIt(String how) throws Exception {
    Clock slow = Clock.offset(Clock.systemUTC(), Duration.ofSeconds(-30));
    boolean byItsClock = how.endsWith("clock");
    storeFrom(slow, null, consent());
    if (byItsClock) {
      storeFromADayAhead(consent("/dateTime='" + Instant.now() + "'").put("id", "yes" + patient));
    } else {
      client.revoke(observations).await();
      await(client.grant(new Grant(observations, 1)));
    }
    String dated =
        "/dateTime='" + (byItsClock ? slow.instant() : Instant.now().plusSeconds(2)) + "'";
    if (how.equals("withdrawal")) {
      storeFrom(slow, consent(), consent("/status='inactive'"));
    } else {
      storeFrom(slow, null, consent(DENIAL, dated).put("id", "no" + patient));
    }
    assertThat(state(observations).ticket()).isNull();
  }

  @Test
  void aPermitThatASlowServerHasOverwrittenDoesNotWin() throws Exception {
    Clock slow = Clock.offset(Clock.systemUTC(), Duration.ofSeconds(-30));
    storeFrom(slow, null, consent());
    ObjectNode renewed = consent("/dateTime='" + Instant.now() + "'");
    var late = new HookedWrites(new PlainWrites(client), new WriteReader(client), true);
    Write renewal = new Write(parse(consent()), parse(renewed), ofThisServer());
    late.storing(renewal);
    late.committing(renewal);
    ObjectNode withdrawal = renewed.deepCopy().put("status", "inactive");
    provider.store(parse(withdrawal));
    storeFrom(slow, consent(), withdrawal);
    late.succeeded();
    assertThat(state(observations).ticket()).isNull();
  }

  private static void storeFrom(Clock clock, @Nullable ObjectNode stored, ObjectNode next) {
    List<Write> write =
        List.of(new Write(stored == null ? null : parse(stored), parse(next), ofThisServer()));
    WriteSet read = new WriteSet(client, new ConsentReader(clock), write, false);
    new PlainWrites(client).begin(write, read, true).stored(read);
  }

  /** Leaves the log as a plain server with such a clock does. */
  private static void storeFromADayAhead(ObjectNode json) {
    Clock fast = Clock.offset(Clock.systemUTC(), Duration.ofDays(1));
    var envelope = new ConsentReader.Envelope("", "", fast.instant());
    Given version =
        new ConsentReader(fast).read("elsewhere", new Element("Consent", json), envelope);
    assertThat(new LateWrites(List.of(version), null).send(cluster.client(), null)).isTrue();
  }

  @Test
  void aWithdrawalThatLosesAConflictLeavesNoHold() throws Exception {
    put(201);
    var plain = new PlainWrites(client);
    var loser = new HookedWrites(plain, new WriteReader(client), true);
    var winner = new HookedWrites(plain, new WriteReader(client), true);
    var edited = parse(consent("/provision/period/end='2045'"));
    Write edit = new Write(parse(consent()), edited, ofThisServer());
    loser.storing(
        new Write(parse(consent()), parse(consent("/status='inactive'")), ofThisServer()));
    winner.storing(edit);
    winner.committing(edit);
    provider.store(edited.copy());
    winner.succeeded();
    loser.failed();
    assertThat(state(observations).hold()).isNull();
  }

  @Test
  void anotherServerGivesTheGrantOfOneThatDiedAfterStoringItsConsent() throws Exception {
    provider.store(dieWhileCreating(consent()));
    Awaitility.await().atMost(RETRY_LIMIT).until(() -> state(observations).ticket() != null);
  }

  @ParameterizedTest
  @CsvSource({"/language='en', false", "/dateTime, false", "/language='en', true"})
  void aConsentWithoutAnIdIsRefusedBeforeItIsStored(String change, boolean inTransaction) {
    if (inTransaction) {
      TransactionSynchronizationManager.initSynchronization();
    }
    try {
      assertThatThrownBy(
              () -> {
                new ConsentInterceptor(client)
                    .creating(parse(consent(change).without("id")), ofThisServer());
                TransactionSynchronizationUtils.triggerBeforeCommit(false);
              })
          .isInstanceOf(UnprocessableEntityException.class)
          .hasMessageContaining("STORAGE_PRESTORAGE");
    } finally {
      TransactionSynchronizationManager.unbindResourceIfPossible(client);
      TransactionSynchronizationManager.clear();
    }
    assertThat(state(observations).ticket()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {DENIAL, "/status='inactive'"})
  void aNoThatIsRefusedForLackOfAnIdStillStopsAccess(String no) {
    String ticket = await(client.grant(new Grant(observations, 0)));
    ObjectNode json = consent(no, "/dateTime").without("id");
    assertThatThrownBy(() -> dieWhileCreating(json))
        .isInstanceOf(UnprocessableEntityException.class)
        .hasMessageContainingAll("STORAGE_PRESTORAGE", "HELD");
    assertThat(state(observations).hold()).isNotNull();
    assertThat(state(observations).ticket()).isEqualTo(ticket);
  }

  @Test
  void aPostedConsentGetsItsGrantAndEndsWithItsDeletion() throws Exception {
    URI all = request().build().uri().resolve("/Consent");
    var body = HttpRequest.BodyPublishers.ofString(consent().without("id").toString());
    String id =
        R4.newJsonParser()
            .parseResource(send(request().uri(all).POST(body), 201))
            .getIdElement()
            .getIdPart();
    assertThat(state(observations).ticket()).isNotNull();
    send(request().uri(all.resolve("/Consent/" + id)).DELETE(), 204);
    assertThat(state(observations).ticket()).isNull();
  }

  @Test
  void aPatientAtTheLimitOfHoldsLosesNoTicketToAFailedWriteAndIsHeldInDoubt() throws Exception {
    put(201);
    GrantState before = state(observations);
    Target other = Targets.grant(patient, "coach", "labs");
    for (int i = 0; i < 1_000; i += 50) {
      IntStream.range(i, i + 50)
          .mapToObj(n -> cluster.client().beginHold(other, "full", "a doubt", patient + n))
          .toList()
          .forEach(FencelineClient::await);
    }
    var failing = new HookedWrites(new PlainWrites(client), new WriteReader(client), true);
    failing.storing(
        new Write(parse(consent()), parse(consent("/status='inactive'")), ofThisServer()));
    failing.failed();
    assertThat(state(observations)).isEqualTo(before);
    assertThat(put(422, "/provision/type='deny'")).contains("HELD");
    assertThat(state(observations).hold()).isNotNull();
  }

  @Test
  void aDenialWhoseServerDiedOnlyHoldsUntilItIsFoundToBeStored() throws Exception {
    put(201);
    GrantState before = state(observations);
    var denial =
        dieWhileCreating(
            consent(DENIAL, "/dateTime='" + Instant.now() + "'").put("id", "no" + patient));
    assertThat(state(observations).ticket()).isEqualTo(before.ticket());
    put(200, "/language='en'");
    Awaitility.await("the lift, which takes 30 sweeps")
        .atMost(Duration.ofMinutes(2))
        .until(() -> state(observations), before::equals);

    provider.store(denial);
    Awaitility.await().atMost(RETRY_LIMIT).until(() -> state(observations).ticket() == null);
  }

  @Test
  void aStoredWithdrawalWhoseServerDiedIsNotUndoneByTheNextPermit() throws Exception {
    put(201);
    String old = state(observations).ticket();
    var withdrawal = dieWhileCreating(consent("/status='inactive'"));
    assertThat(state(observations).hold()).isNotNull();
    provider.store(withdrawal);
    Thread.sleep(100);
    put(200, "/dateTime='" + Instant.now() + "'");
    assertThat(state(observations).ticket()).isNotNull().isNotEqualTo(old);
  }

  /** Another server on the same store gets as far as its first hook. */
  private static org.hl7.fhir.r4.model.Consent dieWhileCreating(ObjectNode json) throws Exception {
    var consent = parse(json);
    try (FencelineClient mortal = FencelineClient.open(cluster.profile())) {
      new ConsentInterceptor(mortal).creating(consent, ofThisServer());
    }
    return consent;
  }

  private static org.hl7.fhir.r4.model.Consent parse(ObjectNode json) {
    return R4.newJsonParser().parseResource(org.hl7.fhir.r4.model.Consent.class, json.toString());
  }

  private static RequestDetails ofThisServer() {
    var request = new SystemRequestDetails();
    request.setServer(server);
    request.setFhirServerBase("http://127.0.0.1:" + tomcat.getConnector().getLocalPort());
    return request;
  }

  private ObjectNode consent(String... changes) {
    ObjectNode consent = Samples.consent(changes).put("id", patient);
    consent.putObject("patient").put("reference", "Patient/" + patient);
    return consent;
  }

  private String put(int status, String... changes) throws Exception {
    return send(
        request().PUT(HttpRequest.BodyPublishers.ofString(consent(changes).toString())), status);
  }

  private HttpRequest.Builder request() {
    int port = tomcat.getConnector().getLocalPort();
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/Consent/" + patient))
        .header("Content-Type", "application/fhir+json");
  }

  private static String send(HttpRequest.Builder request, int status) throws Exception {
    var response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    return response.body();
  }

  private static GrantState state(Target grant) {
    return await(cluster.client().lookUp(grant));
  }
}
