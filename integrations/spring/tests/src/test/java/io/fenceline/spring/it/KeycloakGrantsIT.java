package io.fenceline.spring.it;

import static io.fenceline.client.FencelineClient.await;
import static io.fenceline.spring.it.Keycloak.LABS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.api.Role;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Hold;
import io.fenceline.client.Targets;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Threads;
import io.fenceline.log.Limits;
import io.fenceline.receipt.Target;
import io.fenceline.testkit.TestPostgres;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that overlap or come late in a real Keycloak, judged by the log's grants. */
class KeycloakGrantsIT {
  private static final String APP = "app";
  private static final String DRUGS = "patient/MedicationRequest.rs";
  private static final String BOTH = LABS + " " + DRUGS;
  private static final String NO_SCOPES = "{\"grantedScopes\":[]}";
  private static final String CONSENT = "/applications/" + APP + "/consent";

  /** The bearer tokens with which a patient's device answers CIBA's requests. */
  private static final BlockingQueue<String> ASKED = new LinkedBlockingQueue<>();

  private static Site site;
  private static FencelineClient client;
  private static HttpServer device;
  private static Keycloak keycloak;

  private final String patient = UUID.randomUUID().toString();

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    client = site.cluster.client();
    device =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    device.createContext(
        "/",
        request -> {
          ASKED.add(request.getRequestHeaders().getFirst("Authorization").replace("Bearer ", ""));
          request.sendResponseHeaders(201, -1);
          request.close();
        });
    device.start();
    keycloak =
        new Keycloak(
            directory,
            site.postgres,
            documentedProfile(directory.resolve("cluster/client.json")),
            "--spi-user--jpa--fenceline-directory-seconds=1",
            "--spi-ciba-auth-channel--ciba-http-auth-channel--http-authentication-channel-uri"
                + "=http://127.0.0.1:"
                + device.getAddress().getPort());
    keycloak.awaitFirstStart();
    var profile = (ObjectNode) keycloak.admin("GET", "/users/profile", "");
    keycloak.admin(
        "PUT", "/users/profile", profile.put("unmanagedAttributePolicy", "ADMIN_EDIT").toString());
    keycloak.admin(
        "POST",
        "/clients",
        """
        {"clientId":"app","secret":"app","consentRequired":true,"redirectUris":["http://127.0.0.1/callback"],
         "defaultClientScopes":["basic"],"optionalClientScopes":["%s","offline_access","profile","roles"],
         "fullScopeAllowed":true,"attributes":{"oidc.ciba.grant.enabled":"true",
           "oauth2.device.authorization.grant.enabled":"true"}}
        """
            .formatted(LABS));
    keycloak.addScope(DRUGS, APP);
  }

  /** Its token has only the roles that the manual asks for. */
  private static Path documentedProfile(Path operators) throws IOException {
    var profile = (ObjectNode) Keycloak.JSON.readTree(operators.toFile());
    var token = site.cluster.files().issueToken("keycloak", Set.of(Role.GRANT, Role.REVOKE));
    Path file = Files.writeString(operators.resolveSibling("keycloak.token"), token.text());
    profile.put("token_file", file.toString());
    Path own = operators.resolveSibling("keycloak.json");
    Keycloak.JSON.writeValue(own.toFile(), profile);
    return own;
  }

  @AfterAll
  static void stop() throws IOException {
    keycloak.close();
    device.stop(0);
    site.close();
  }

  @BeforeEach
  void addUser() throws Exception {
    keycloak.importUser(patient, "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aScopeThatTheScreenDidNotListDoesNotComeBack(boolean revokedInFenceline) throws Exception {
    Login first = login(LABS);
    if (revokedInFenceline) {
      client.revoke(Targets.grant(patient, APP, LABS)).await();
    }
    Login waiting = Login.begin(keycloak, patient, APP, BOTH);
    assertThat(waiting.answer.body()).contains(DRUGS).doesNotContain("lab results");
    if (revokedInFenceline) {
      assertThat(first.refresh().statusCode()).isEqualTo(400);
    } else {
      withdraw();
    }
    waiting.agree().redeem();
    assertThat(live()).doesNotContain(LABS);
    assertThat(login(BOTH).askedForConsent).isTrue();
    assertThat(live()).containsExactlyInAnyOrder(LABS, DRUGS);
  }

  @Test
  void anApprovalFromBeforeAWithdrawalGivesNothingAndALaterOneDoes() throws Exception {
    login(LABS);
    String early = approveOnDevice(LABS);
    withdraw();
    assertThat(poll(early).statusCode()).isEqualTo(400);
    assertThat(live()).isEmpty();
    assertThat(poll(approveOnDevice(LABS)).statusCode()).isEqualTo(200);
    assertThat(live()).containsExactly(LABS);
  }

  @Test
  void aWithdrawalUndoesAnApprovalThatIsTheAppsFirst() throws Exception {
    String early = approveOnDevice(LABS);
    withdraw();
    assertThat(poll(early).statusCode()).isEqualTo(400);
    assertThat(live()).isEmpty();
    assertThat(poll(approveOnDevice(LABS)).statusCode()).isEqualTo(200);
    assertThat(live()).containsExactly(LABS);
  }

  @Test
  void aPollThatAddsOneScopeAndFindsAnotherRevokedDoesNotWaitForItself() throws Exception {
    login(LABS);
    client.revoke(Targets.grant(patient, APP, LABS)).await();
    assertThat(poll(approveOnDevice(BOTH)).body()).contains("has been revoked");
  }

  @Test
  void aCodeFromBeforeAWithdrawalGetsNoTicketOfTheNextConsent() throws Exception {
    Login held = Login.begin(keycloak, patient, APP, LABS).agree();
    withdraw();
    // Keycloak's times are in whole seconds.
    Thread.sleep(2_000);
    assertThat(held.beginAgain(patient, LABS).agree().redeem().accessToken()).isNotEmpty();
    assertThat(held.redeem().answer.body()).contains("invalid_grant");
  }

  @Test
  void aDeviceThatWasApprovedBeforeAWithdrawalGetsNoTicketOfTheNextConsent() throws Exception {
    String link = "verification_uri_complete";
    List<HttpResponse<String>> devices = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      devices.add(keycloak.call(APP, "auth/device", "scope", LABS + " offline_access"));
    }
    Login browser = Login.approveDevice(keycloak, patient, APP, Login.field(devices.get(0), link));
    withdraw();
    browser.approveDevice(patient, Login.field(devices.get(1), link));
    browser.approveDevice(patient, Login.field(devices.get(2), link));
    assertThat(collect(devices.get(0)).body()).contains("session that has ended");
    assertThat(Login.field(collect(devices.get(1)), "access_token")).isNotEmpty();
    assertThat(Login.field(collect(devices.get(2)), "access_token")).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConsentThatIsWrittenBackLateGrantsNoRevokedScopeAgain(boolean revokedInFenceline)
      throws Exception {
    Login login = login(LABS);
    String read = keycloak.account(patient, "GET", CONSENT, "").body();
    if (revokedInFenceline) {
      client.revoke(Targets.grant(patient, APP, LABS)).await();
      assertThat(login.refresh().statusCode()).isEqualTo(400);
    } else {
      withdraw();
    }
    var answer = keycloak.account(patient, "PUT", CONSENT, adding(DRUGS, read));
    // A withdrawal is a revoke of every scope.
    assertThat(live()).isEqualTo(revokedInFenceline ? List.of(DRUGS) : List.of());
    assertThat(answer.body()).doesNotContain(keycloak.scopeId(LABS));
    keycloak.account(patient, "PUT", CONSENT, adding(LABS, answer.body()));
    assertThat(live()).contains(LABS);
  }

  @Test
  void aWriteThatKeepsARevokedScopeIsAnsweredWithoutItAndTheNextCanGiveIt() throws Exception {
    Login login = login(BOTH);
    String read = keycloak.account(patient, "GET", CONSENT, "").body();
    client.revoke(Targets.grant(patient, APP, LABS)).await();
    var answer = keycloak.account(patient, "PUT", CONSENT, read);
    assertThat(live()).containsExactly(DRUGS);
    assertThat(answer.body())
        .contains(keycloak.scopeId(DRUGS))
        .doesNotContain(keycloak.scopeId(LABS));
    keycloak.account(patient, "PUT", CONSENT, adding(LABS, answer.body()));
    assertThat(live()).containsExactlyInAnyOrder(LABS, DRUGS);
    assertThat(login.refresh().statusCode()).as("a refresh from before the revoke").isEqualTo(400);
  }

  @Test
  void aReadOfAConsentListsNoRevokedScope() throws Exception {
    Login login = login(BOTH);
    client.revoke(Targets.grant(patient, APP, LABS)).await();
    assertThat(keycloak.account(patient, "GET", CONSENT, "").body())
        .as("the consent as it is read")
        .contains(keycloak.scopeId(DRUGS))
        .doesNotContain(keycloak.scopeId(LABS));
    assertThat(login.refreshAt(keycloak, DRUGS).statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aListOfConsentsHasNoRevokedScopeAndWritingOneBackEndsNoNewerGrant(boolean byAdmin)
      throws Exception {
    login(BOTH);
    client.revoke(Targets.grant(patient, APP, LABS)).await();
    assertThat(
            byAdmin
                ? keycloak.admin("GET", "/users/" + patient + "/consents", "").toString()
                : keycloak.account(patient, "GET", "/applications", "").body())
        .containsAnyOf(DRUGS, keycloak.scopeId(DRUGS))
        .doesNotContain(LABS, keycloak.scopeId(LABS));
    String read = keycloak.account(patient, "GET", CONSENT, "").body();
    await(client.grant(new Grant(Targets.grant(patient, APP, LABS), 1)));
    assertThat(keycloak.account(patient, "PUT", CONSENT, read).statusCode()).isEqualTo(200);
    assertThat(live()).containsExactlyInAnyOrder(LABS, DRUGS);
  }

  @Test
  void aHoldMakesTokensInactiveAndStopsNoWithdrawalBesideTheScopeThatItRefuses() throws Exception {
    String[] asking = {
      "token_type_hint", "refresh_token", "token", Login.field(login(LABS).answer, "refresh_token")
    };
    long hold = await(client.hold(Targets.patient(patient), "case-3", "a doubt")).id();
    assertThat(keycloak.call(APP, "token/introspect", asking).body()).contains("\"active\":false");
    await(client.lift(hold, ""));
    assertThat(keycloak.call(APP, "token/introspect", asking).body()).contains("\"active\":true");
    await(client.hold(Targets.patient(patient), "case-3", "again"));
    keycloak.account(patient, "PUT", CONSENT, only(DRUGS));
    assertThat(live()).isEmpty();
  }

  @Test
  void anAppCannotUseThePatientsRolesToGiveItselfConsent() throws Exception {
    String token = login("roles").accessToken();
    var answer = keycloak.as(token, "PUT", "/realms/exchange/account" + CONSENT, only(LABS));
    assertThat(live()).isEmpty();
    assertThat(answer.statusCode()).isEqualTo(403);
  }

  @Test
  void anAttributeThatUsersCanEditGrantsAndRevokesNothing() throws Exception {
    await(client.grant(Grant.of(patient, APP, "elsewhere")));
    var profile = (ObjectNode) keycloak.admin("GET", "/users/profile", "");
    String open = profile.deepCopy().put("unmanagedAttributePolicy", "ENABLED").toString();
    keycloak.admin("PUT", "/users/profile", open);
    try {
      assertThat(login(LABS).answer.body()).contains("must not be able to edit");
      assertThat(live()).containsExactly("elsewhere");
      withdraw();
      assertThat(live()).containsExactly("elsewhere");
    } finally {
      keycloak.admin("PUT", "/users/profile", profile.toString());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawn", "deleted", "never given"})
  void aConsentWithoutAGuardedScopeStillEndsTheAppsOtherGrants(String how) throws Exception {
    if (!how.equals("never given")) {
      login("profile");
    }
    await(client.grant(Grant.of(patient, APP, "elsewhere")));
    if (how.equals("deleted")) {
      keycloak.admin("DELETE", "/users/" + patient, "");
    } else {
      withdraw();
      withdraw();
    }
    assertThat(state(APP, "elsewhere")).isEqualTo(new GrantState(1, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "[\"another\"]"})
  void aUserWhoNoLongerStandsForAPatientEndsThatPatientsGrantOnce(String now) throws Exception {
    Login login = login(LABS);
    link("[\"" + patient + "\"]");
    assertThat(login.refresh().statusCode()).isEqualTo(200);
    link(now);
    awaitRevoked(APP, LABS);

    String byThePatient = await(client.grant(new Grant(Targets.grant(patient, APP, LABS), 1)));
    assertThat(login.refresh().statusCode()).isEqualTo(400);
    withdraw();
    assertThat(state(APP, LABS).ticket()).isEqualTo(byThePatient);
    assertThat(await(client.grantsOf(Targets.patient("another")))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"unlinked", "scope renamed", "scope deleted", "app renamed", "app deleted"})
  void aConsentWhoseGrantHadEndedTakesNoNewerOneWithIt(String how) throws Exception {
    String app = "app-" + patient;
    String scope = "scope-" + patient;
    keycloak.addApp(app, true);
    keycloak.addScope(scope, app);
    new Login(keycloak, patient, app, scope).accessToken();
    client.revoke(Targets.grant(patient, app, scope)).await();
    String newer = await(client.grant(new Grant(Targets.grant(patient, app, scope), 1)));
    endInTheBackground(how, app, scope);
    assertThat(state(app, scope)).isEqualTo(new GrantState(1, newer));
  }

  private void endInTheBackground(String how, String app, String scope) throws Exception {
    String ofScope = "/client-scopes/" + keycloak.scopeId(scope);
    String ofApp = "/clients/" + keycloak.clientId(app);
    switch (how) {
      case "unlinked" -> link("[]");
      case "scope renamed" -> keycloak.admin("PUT", ofScope, "{\"name\":\"new-" + scope + "\"}");
      case "scope deleted" -> keycloak.admin("DELETE", ofScope, "");
      case "app renamed" -> keycloak.admin("PUT", ofApp, "{\"clientId\":\"new-" + app + "\"}");
      default -> keycloak.admin("DELETE", ofApp, "");
    }
    keycloak.child.await("an empty outbox", () -> !isRevokeOwed(patient));
  }

  @Test
  void aScopeThatIsTakenOutEndsItsGrantWhoeverGaveThat() throws Exception {
    login(BOTH);
    client.revoke(Targets.grant(patient, APP, DRUGS)).await();
    await(client.grant(new Grant(Targets.grant(patient, APP, DRUGS), 1)));
    assertThat(keycloak.account(patient, "PUT", CONSENT, only(LABS)).statusCode()).isEqualTo(200);
    assertThat(live()).containsExactly(LABS);
  }

  @Test
  void aRenameCountsHoweverItsAddressEnds() throws Exception {
    String scope = "scope-" + patient;
    keycloak.addScope(scope, APP);
    login(scope).accessToken();
    String address = "/client-scopes/" + keycloak.scopeId(scope) + "/";
    keycloak.admin("PUT", address, "{\"name\":\"new-" + scope + "\"}");
    awaitHeld(APP, scope);
  }

  @ParameterizedTest
  @CsvSource({
    "app renamed,withdrawn,true",
    "app renamed,withdrawn,false",
    "app renamed,user deleted,true",
    "app renamed,app deleted,true",
    "app renamed,unlinked,true",
    "scope renamed,scope deleted,true",
    "scope renamed,unticked,true"
  })
  void whatWouldHaveRevokedAGrantDoesSoAfterARenameToo(String rename, String how, boolean used)
      throws Exception {
    String app = "app-" + patient;
    String scope = "scope-" + patient;
    keycloak.addApp(app, true);
    keycloak.addScope(scope, app);
    if (used) {
      new Login(keycloak, patient, app, scope).accessToken();
    } else {
      await(client.grant(Grant.of(patient, app, scope)));
      importConsent(app, scope);
    }
    endInTheBackground(rename, app, scope);
    awaitHeld(app, scope);
    String appNow = rename.startsWith("app") ? "new-" + app : app;
    String scopeNow = rename.startsWith("app") ? scope : "new-" + scope;
    String consent = "/applications/" + appNow + "/consent";
    switch (how) {
      case "withdrawn" -> keycloak.account(patient, "DELETE", consent, "");
      case "user deleted" -> keycloak.admin("DELETE", "/users/" + patient, "");
      case "unticked" -> {
        for (String body : List.of(NO_SCOPES, only(scopeNow), NO_SCOPES)) {
          assertThat(state(app, scope).ticket()).isNotNull();
          assertThat(keycloak.account(patient, "PUT", consent, body).statusCode()).isEqualTo(200);
        }
      }
      default -> endInTheBackground(how, appNow, scopeNow);
    }
    assertThat(state(app, scope).ticket()).isNull();
  }

  @Test
  void aLostConsentsGrantThatCannotBeHeldKeepsItsTicketAndIsHeldLater() throws Exception {
    String scope = "scope-" + patient;
    keycloak.addScope(scope, APP);
    login(scope).accessToken();
    GrantState given = state(APP, scope);
    Target grant = Targets.grant(patient, APP, scope);
    List<Long> inTheKeptPlaces =
        IntStream.range(0, Limits.CONNECTORS_HOLDS_PER_GRANT)
            .mapToObj(i -> await(client.beginHold(grant, Hold.IN_DOUBT, "a doubt", i + patient)))
            .toList();
    IntStream.range(0, Limits.HOLDS_PER_PATIENT)
        .forEach(i ->
            await(
                client.beginHold(
                    Targets.grant(patient, APP, "s" + i), "full", "a doubt", patient + i)));
    List<Hold> holds = await(client.holdsOf(patient));
    endInTheBackground("scope renamed", APP, scope);
    assertThat(state(APP, scope))
        .usingRecursiveComparison()
        .ignoringFields("hold")
        .isEqualTo(given);
    assertThat(await(client.holdsOf(patient))).isEqualTo(holds);
    inTheKeptPlaces.forEach(id -> await(client.lift(id, "")));
    awaitHeld(APP, scope);
  }

  @Test
  void anInvalidPatientIdInAnImportCostsTheNextUserNoNote() throws Exception {
    String consent =
        "\"clientConsents\":[{\"clientId\":\"app\",\"grantedClientScopes\":[\"" + LABS + "\"]}]";
    keycloak.admin(
        "POST",
        "/partialImport",
        "{\"users\":[{\"username\":\"bad-%s\",\"attributes\":{\"patient\":[\"a\\u0007b\"]},%s}]}"
            .formatted(patient, consent));
    Target labs = Targets.grant(patient, APP, LABS);
    client.revoke(labs).await();
    await(client.grant(new Grant(labs, 1)));
    importConsent(APP, LABS);
    endInTheBackground("unlinked", APP, LABS);
    assertThat(live()).isEmpty();
  }

  @Test
  void anAppsDeletionEndsTheUnusedConsentOfAUserWhomTheDirectoryHasLost() throws Exception {
    String name = "ldap-" + patient;
    String app = "app-" + patient;
    keycloak.addApp(app, true);
    try (LdapDirectory ldap = new LdapDirectory(keycloak)) {
      ldap.add(name);
      try {
        new Login(keycloak, name, app, LABS).accessToken();
        execute("DELETE FROM fenceline_grant WHERE app = '" + app + "'");
        ldap.delete(name);
        keycloak.admin("DELETE", "/clients/" + keycloak.clientId(app), "");
        keycloak.child.await("an empty outbox", () -> !isRevokeOwed(name));
        assertThat(await(client.lookUp(Targets.grant(name, app, LABS))).ticket()).isNull();
      } finally {
        keycloak.admin("DELETE", ldap.provider, "");
      }
    }
  }

  @Test
  void aWithdrawalEndsNothingOfAPatientWhomOnlyAnEndedScopeNamed() throws Exception {
    Login login = login(LABS);
    client.revoke(Targets.grant(patient, APP, LABS)).await();
    assertThat(login.refresh().statusCode()).isEqualTo(400);
    link("[\"right-" + patient + "\"]");
    await(client.grant(new Grant(Targets.grant(patient, APP, LABS), 1)));
    withdraw();
    assertThat(live()).containsExactly(LABS);
  }

  @Test
  void aWithdrawalsHoldThatHasOutlastedItsGrantLetsTheUserConsentAnew() throws Exception {
    Login login = login(LABS);
    await(client.hold(Targets.grant(patient, APP, LABS), Hold.WITHDRAWN, "a file"));
    client.revoke(Targets.grant(patient, APP, LABS)).await();
    assertThat(login.refresh().statusCode()).isEqualTo(400);
    assertThat(login(LABS).askedForConsent).isTrue();
    assertThat(live()).containsExactly(LABS);
  }

  @Test
  void aUsersDeletionEndsTheGrantOfAFirstYesThatHasYetToCommit() throws Exception {
    Login waiting = Login.begin(keycloak, patient, APP, LABS);
    Future<?> deletion;
    try (var database = DriverManager.getConnection(databaseUrl());
        var statement = database.createStatement()) {
      database.setAutoCommit(false);
      statement.execute("LOCK fenceline_grant IN SHARE MODE");
      var unused = Threads.submit(waiting::agree);
      keycloak.child.await("the grant", () -> !live().isEmpty());
      deletion = Threads.submit(() -> keycloak.admin("DELETE", "/users/" + patient, ""));
      keycloak.child.await(
          "the deletion to wait",
          () ->
              site.postgres.number(
                      "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'")
                  > 0);
    }
    deletion.get();
    assertThat(live()).isEmpty();
  }

  @Test
  void aYesDoesNotWaitForTheDeletionOfItsApp() throws Exception {
    login(LABS);
    try (var database = DriverManager.getConnection(databaseUrl());
        var statement = database.createStatement()) {
      database.setAutoCommit(false);
      statement.execute("SELECT FROM client WHERE client_id = 'app' FOR NO KEY UPDATE");
      var yes =
          Threads.submit(() ->
              keycloak.account(patient, "PUT", CONSENT, adding(DRUGS, only(LABS))).statusCode());
      assertThat(yes).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(503);
    }
  }

  @Test
  void aUsernameCanBeThePatientsId() throws Exception {
    String scope = "scope-" + patient;
    keycloak.addScope(scope, APP);
    String address = "/client-scopes/" + keycloak.scopeId(scope);
    var mapper =
        (ObjectNode) keycloak.admin("GET", address + "/protocol-mappers/models", "").get(0);
    mapper.withObjectProperty("config").put("user.attribute", "username");
    keycloak.admin(
        "PUT",
        address + "/protocol-mappers/models/" + mapper.get("id").asText(),
        mapper.toString());
    var profile = (ObjectNode) keycloak.admin("GET", "/users/profile", "");
    ObjectNode fixedNames = profile.deepCopy();
    fixedNames.withObject("/attributes/0/permissions").putArray("edit").add("admin");
    keycloak.admin("PUT", "/users/profile", fixedNames.toString());
    try {
      assertThat(login(scope).answer.statusCode()).isEqualTo(200);
      assertThat(live()).containsExactly(scope);
    } finally {
      keycloak.admin("DELETE", address, "");
      keycloak.admin("PUT", "/users/profile", profile.toString());
    }
  }

  @Test
  void anImportThatOverwritesAnAppOnlyHoldsItsGrants() throws Exception {
    String app = "app-" + patient;
    keycloak.addApp(app, true);
    new Login(keycloak, patient, app, LABS).accessToken();
    keycloak.admin(
        "POST",
        "/partialImport",
        "{\"ifResourceExists\":\"OVERWRITE\",\"clients\":[{\"clientId\":\"" + app + "\"}]}");
    keycloak.child.await("an empty outbox", () -> !isRevokeOwed(patient));
    assertThat(state(app, LABS).epoch()).isZero();
    assertThat(state(app, LABS).hold()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"app deleted", "consented again"})
  void theUsersOfAnOverwrittenAppCanStillDecide(String then) throws Exception {
    String app = "app-" + patient;
    keycloak.addApp(app, true);
    new Login(keycloak, patient, app, LABS).accessToken();
    login(LABS).accessToken();
    GrantState given = state(app, LABS);
    var definition = (ObjectNode) keycloak.admin("GET", "/clients/" + keycloak.clientId(app), "");
    keycloak.admin(
        "POST",
        "/partialImport",
        "{\"ifResourceExists\":\"OVERWRITE\",\"clients\":[" + definition.without("id") + "]}");
    awaitHeld(app, LABS);
    assertThat(keycloak.account(patient, "DELETE", CONSENT, "").statusCode()).isEqualTo(204);
    assertThat(state(APP, LABS).ticket()).isNull();
    if (then.equals("app deleted")) {
      endInTheBackground(then, app, LABS);
      assertThat(live()).isEmpty();
    } else {
      new Login(keycloak, patient, app, LABS).accessToken();
      assertThat(state(app, LABS)).isEqualTo(given);
    }
  }

  @Test
  void aConsentThatAnEarlierReleaseLeftWithoutItsAppStopsNoWithdrawal() throws Exception {
    String app = "app-" + patient;
    keycloak.addApp(app, true);
    new Login(keycloak, patient, app, LABS).accessToken();
    login(LABS).accessToken();
    execute(
        "UPDATE user_consent SET client_id = 'gone' WHERE client_id = '%s'"
            .formatted(keycloak.clientId(app)));
    assertThat(keycloak.account(patient, "DELETE", CONSENT, "").statusCode()).isEqualTo(204);
    assertThat(state(APP, LABS).ticket()).isNull();
    assertThat(keycloak.admin("GET", "/users/" + patient + "/consents", "")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,false", "false,true"})
  void aUsersNoStopsAnOldNamesGrantWhoseHoldWasLifted(boolean deleted, boolean namesake)
      throws Exception {
    String app = "app-" + patient;
    keycloak.addApp(app, true);
    new Login(keycloak, patient, app, LABS).accessToken();
    endInTheBackground("app renamed", app, LABS);
    await(client.lift(await(client.holdsOf(patient)).get(0).id(), "only a rename"));
    if (namesake) {
      keycloak.addApp(app, true);
    }
    if (deleted) {
      keycloak.admin("DELETE", "/users/" + patient, "");
    } else {
      keycloak.account(patient, "DELETE", "/applications/new-" + app + "/consent", "");
    }
    assertThat(state(app, LABS).epoch()).isEqualTo(namesake ? 0 : 1);
    assertThat(await(client.holdsOf(patient)))
        .map(Hold::caseReference)
        .isEqualTo(namesake ? List.of(Hold.IN_DOUBT) : List.of());
  }

  @Test
  void anotherHoldDoesNotHideThatAnOldNamesGrantWasGivenAgain() throws Exception {
    String app = "app-" + patient;
    keycloak.addApp(app, true);
    new Login(keycloak, patient, app, LABS).accessToken();
    endInTheBackground("app renamed", app, LABS);
    String again = await(client.grant(Grant.of(patient, app, LABS)));
    await(client.hold(Targets.patient(patient), "another case", "a doubt"));
    endInTheBackground("app deleted", "new-" + app, LABS);
    assertThat(state(app, LABS).ticket()).isEqualTo(again);
  }

  @Test
  void deletingACarerEndsNoGrantOfAUserWhomAnImportOverwrote() throws Exception {
    String carer = "carer-" + patient.substring(0, 20);
    keycloak.admin(
        "POST",
        "/partialImport",
        "{\"users\":[{\"id\":\"%s\",\"username\":\"%<s\",\"attributes\":{\"patient\":[\"%s\"]}}]}"
            .formatted(carer, patient));
    login(LABS).accessToken();
    String ticket = state(APP, LABS).ticket();
    String successor = overwriteUnderANewId();
    keycloak.admin("DELETE", "/users/" + carer, "");
    assertThat(state(APP, LABS).ticket()).isEqualTo(ticket);
    keycloak.admin("DELETE", "/users/" + successor, "");
    assertThat(live()).isEmpty();
  }

  @Test
  void deletingAUserWhoCameBackAndWasRenamedEndsTheirLostGrant() throws Exception {
    login(LABS).accessToken();
    String successor = "/users/" + overwriteUnderANewId();
    change(successor, "new-" + patient, patient);
    keycloak.admin("DELETE", successor, "");
    assertThat(live()).as("a deleted user's grants").isEmpty();
  }

  @Test
  void unlinkingAUserWhoCameBackEndsTheirLostGrant() throws Exception {
    login(LABS).accessToken();
    change("/users/" + overwriteUnderANewId(), patient, "other-" + patient);
    keycloak.child.await("an empty outbox", () -> !isRevokeOwed(patient));
    assertThat(live()).isEmpty();
  }

  @Test
  void whoeverTakesTheOldNameOfAUserWhoCameBackEndsNoGrantOfTheirs() throws Exception {
    login(LABS).accessToken();
    change("/users/" + overwriteUnderANewId(), "new-" + patient, patient);
    keycloak.importUser(patient, "");
    keycloak.admin("DELETE", "/users/" + patient, "");
    assertThat(live()).containsExactly(LABS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamesakeOfAnotherPatientTakesOverNoLostGrant(boolean becomesACarer) throws Exception {
    login(LABS).accessToken();
    String other = "other-" + patient;
    String namesake = "/users/" + overwriteUnderANewId(other);
    change(namesake, "new-" + patient, becomesACarer ? patient : other);
    keycloak.admin("DELETE", namesake, "");
    assertThat(live()).containsExactly(LABS);
  }

  private static void change(String user, String username, String itsPatient) throws Exception {
    keycloak.admin("PUT", "", "{\"editUsernameAllowed\":true}");
    try {
      keycloak.admin(
          "PUT",
          user,
          "{\"username\":\"%s\",\"attributes\":{\"patient\":[\"%s\"]}}"
              .formatted(username, itsPatient));
    } finally {
      keycloak.admin("PUT", "", "{\"editUsernameAllowed\":false}");
    }
  }

  private String overwriteUnderANewId() throws Exception {
    return overwriteUnderANewId(patient);
  }

  private String overwriteUnderANewId(String itsPatient) throws Exception {
    String id = UUID.randomUUID().toString();
    keycloak.admin(
        "POST",
        "/partialImport",
        """
        {"ifResourceExists":"OVERWRITE","users":[{"id":"%s","username":"%s","attributes":{"patient":["%s"]}}]}
        """
            .formatted(id, patient, itsPatient));
    awaitHeld(APP, LABS);
    return id;
  }

  @Test
  void deletingAUserEndsTheGrantsWhoseConsentsAnImportDropped() throws Exception {
    login(LABS).accessToken();
    keycloak.importUser(patient, "");
    awaitHeld(APP, LABS);
    keycloak.admin("DELETE", "/users/" + patient, "");
    assertThat(live()).isEmpty();
  }

  @Test
  void deletingARenamedAppSparesAGrantThatWasGivenAgainUnderItsOldName() throws Exception {
    String app = "app-" + patient;
    keycloak.addApp(app, true);
    new Login(keycloak, patient, app, LABS).accessToken();
    endInTheBackground("app renamed", app, LABS);
    GrantState again = await(client.grantState(Grant.of(patient, app, LABS)));
    endInTheBackground("app deleted", "new-" + app, LABS);
    assertThat(state(app, LABS)).isEqualTo(again);
  }

  @Test
  void aRenameHoldsTheOldNamesGrantWithoutAnyRequest() throws Exception {
    keycloak.addApp("before", true);
    keycloak.addScope("old-scope", "before");
    new Login(keycloak, patient, "before", LABS + " old-scope").accessToken();
    String scope = "/client-scopes/" + keycloak.scopeId("old-scope");
    keycloak.admin("PUT", scope, "{\"name\":\"new-scope\"}");
    awaitHeld("before", "old-scope");
    assertThat(state("before", LABS).hold()).isNull();
    assertThat(state("before", LABS).ticket()).isNotNull();
    keycloak.admin("PUT", "/clients/" + keycloak.clientId("before"), "{\"clientId\":\"after\"}");
    awaitHeld("before", LABS);
    assertThat(await(client.holdsOf(patient))).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " offline_access"})
  void aRefreshTokenOfADeletedScopeGetsNoTicketOfANewOneOfThatName(String more) throws Exception {
    String scope = "scope-" + patient;
    keycloak.addScope(scope, APP);
    Login old = login(scope + more);
    keycloak.admin("DELETE", "/client-scopes/" + keycloak.scopeId(scope), "");
    awaitRevoked(APP, scope);
    keycloak.addScope(scope, APP);
    Login anew = login(scope);
    assertThat(anew.refresh().statusCode()).isEqualTo(200);
    assertThat(old.refresh().statusCode()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unlinked", "scope deleted", "app renamed", "app deleted"})
  void anImportedConsentThatNoTokenHasUsedTakesNoNewerGrantWithIt(String how) throws Exception {
    String app = "app-" + patient;
    String scope = "scope-" + patient;
    keycloak.addApp(app, true);
    keycloak.addScope(scope, app);
    importConsent(app, scope);
    client.revoke(Targets.grant(patient, app, scope)).await();
    String newer = await(client.grant(new Grant(Targets.grant(patient, app, scope), 1)));
    endInTheBackground(how, app, scope);
    assertThat(state(app, scope).ticket()).as("the grant that was given since").isEqualTo(newer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anImportedConsentThatNoTokenHasUsedEndsItsOwnGrant(boolean loadedLater) throws Exception {
    Target labs = Targets.grant(patient, APP, LABS);
    if (loadedLater) {
      importConsent(APP, LABS);
      await(client.grant(new Grant(labs, 0)));
    } else {
      client.revoke(labs).await();
      await(client.grant(new Grant(labs, 1)));
      importConsent(APP, LABS);
    }
    assertThat(live()).containsExactly(LABS);
    endInTheBackground("unlinked", APP, LABS);
    assertThat(live()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"unlinked,true", "unlinked,false", "app deleted,true"})
  void aFastClockAtTheImportEndsNoNewerGrant(String how, boolean liveThen) throws Exception {
    String app = "app-" + patient;
    Target labs = Targets.grant(patient, app, LABS);
    keycloak.addApp(app, true);
    client.revoke(labs).await();
    if (liveThen) {
      await(client.grant(new Grant(labs, 1)));
    }
    importConsent(app, LABS);
    moveTheImport(Duration.ofHours(1));
    client.revoke(labs).await();
    String newer = await(client.grant(new Grant(labs, 2)));
    endInTheBackground(how, app, LABS);
    assertThat(state(app, LABS).ticket()).isEqualTo(newer);
  }

  @Test
  void aSlowClockAtTheImportDoesNotSpareTheConsentsOwnGrant() throws Exception {
    Target labs = Targets.grant(patient, APP, LABS);
    client.revoke(labs).await();
    await(client.grant(new Grant(labs, 1)));
    importConsent(APP, LABS);
    moveTheImport(Duration.ofHours(-1));
    endInTheBackground("unlinked", APP, LABS);
    assertThat(live()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConsentFromBeforeTheProviderHoldsAGrantThatMayBeItsOwn(boolean older) throws Exception {
    String ticket = unlinkAfterAnUnnotedImport(older, Duration.ofSeconds(older ? 10 : -10));
    assertThat(state(APP, LABS).ticket()).isEqualTo(ticket);
    assertThat(state(APP, LABS).hold()).isNotNull();
  }

  @Test
  void aFastClockEndsNoNewerGrantOfAConsentFromBeforeTheProvider() throws Exception {
    String newer = unlinkAfterAnUnnotedImport(false, Duration.ofHours(1));
    assertThat(state(APP, LABS).ticket()).as("the grant that was given since").isEqualTo(newer);
  }

  /** Returns the ticket of a grant that was made again, before the consent or after it. */
  private String unlinkAfterAnUnnotedImport(boolean grantFirst, Duration clockError)
      throws Exception {
    Target labs = Targets.grant(patient, APP, LABS);
    client.revoke(labs).await();
    if (grantFirst) {
      await(client.grant(new Grant(labs, 1)));
    }
    importConsent(APP, LABS);
    execute("DELETE FROM fenceline_import");
    moveTheImport(clockError);
    String ticket = await(client.grant(new Grant(labs, 1)));
    endInTheBackground("unlinked", APP, LABS);
    return ticket;
  }

  /** Leaves the user's consents as a Keycloak whose clock is that far ahead stores them. */
  private void moveTheImport(Duration clockError) throws SQLException {
    execute(
        "UPDATE user_consent SET created_date = created_date + %d WHERE user_id = '%s'"
            .formatted(clockError.toMillis(), patient));
  }

  private void importConsent(String app, String scope) throws Exception {
    keycloak.importUser(
        patient,
        ",\"clientConsents\":[{\"clientId\":\"%s\",\"grantedClientScopes\":[\"%s\"]}]"
            .formatted(app, scope));
  }

  @Test
  void aListThatIsWrittenBackLateWithoutItsDateGrantsNoRevokedScopeAgain() throws Exception {
    Login login = login(LABS);
    String read = only(LABS);
    client.revoke(Targets.grant(patient, APP, LABS)).await();
    assertThat(login.refresh().statusCode()).isEqualTo(400);
    var answer = keycloak.account(patient, "PUT", CONSENT, adding(DRUGS, read));
    assertThat(live()).contains(DRUGS);
    assertThat(live()).as("the scope that was revoked").doesNotContain(LABS);
    assertThat(answer.statusCode()).isEqualTo(428);
    assertThat(answer.body()).contains("lastUpdatedDate");
    assertThat(keycloak.account(patient, "PUT", CONSENT, read).statusCode()).isEqualTo(428);
    assertThat(live()).as("after a write that also takes a scope out").isEmpty();
  }

  @Test
  void aConsentThatFailsToCommitLeavesNoGrant() throws Exception {
    execute(
        "ALTER TABLE fenceline_grant ADD CONSTRAINT refused CHECK (patient <> '%s')"
            .formatted(patient));
    try {
      assertThat(login(LABS).answer.statusCode()).isGreaterThanOrEqualTo(400);
    } finally {
      execute("ALTER TABLE fenceline_grant DROP CONSTRAINT refused");
    }
    assertThat(keycloak.admin("GET", "/users/" + patient + "/consents", "")).isEmpty();
    keycloak.child.await(
        "a hold of the grant with no stored consent", () -> state(APP, LABS).hold() != null);
    assertThat(login(LABS).accessToken()).isNotEmpty();
    assertThat(state(APP, LABS)).returns(0, GrantState::epoch).returns(null, GrantState::hold);
  }

  @Test
  @KnownBug(
      name = "keycloak-restart-holds-confirmed-grant",
      failsWith = "the hold of a portal's grant")
  void aGrantThatAPortalHasGivenMeanwhileIsNotHeldForAFailedConsent() throws Exception {
    execute(
        "ALTER TABLE fenceline_grant ADD CONSTRAINT refused CHECK (patient <> '%s')"
            .formatted(patient));
    // It keeps the sweeps from this grant, as Keycloak's death would.
    execute(
        "ALTER TABLE fenceline_hold ADD CONSTRAINT down CHECK (patient <> '%s' OR cause = 'GRANTING')"
            .formatted(patient));
    try {
      assertThat(login(LABS).answer.statusCode()).isGreaterThanOrEqualTo(400);
      await(client.grant(Grant.of(patient, APP, LABS)));
    } finally {
      execute("ALTER TABLE fenceline_grant DROP CONSTRAINT refused");
      execute("ALTER TABLE fenceline_hold DROP CONSTRAINT down");
    }
    keycloak.child.await(
        "a sweep",
        () ->
            !hasRows(
                "SELECT FROM fenceline_hold WHERE hold_id = 0 AND patient = '" + patient + "'"));
    assertThat(state(APP, LABS).hold()).as("the hold of a portal's grant").isNull();
  }

  @Test
  void aUserWhoLeavesTheDirectoryLosesTheirGrantsUnasked() throws Exception {
    String name = "ldap-" + patient;
    try (LdapDirectory ldap = new LdapDirectory(keycloak)) {
      ldap.add(name);
      try {
        new Login(keycloak, name, APP, LABS).accessToken();
        Supplier<GrantState> state = () -> await(client.lookUp(Targets.grant(name, APP, LABS)));
        GrantState given = state.get();
        configure(ldap, "customUserSearchFilter", "(cn=mistyped)");
        keycloak.child.await("a hold of a hidden user's grant", () -> state.get().hold() != null);
        configure(ldap, "customUserSearchFilter", "(cn=A)");
        keycloak.child.await("the same ticket", () -> state.get().equals(given));
        ldap.delete(name);
        keycloak.child.await(
            "a hold of the grant of a user who has left", () -> state.get().hold() != null);
      } finally {
        keycloak.admin("DELETE", ldap.provider, "");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"users, true", "directory, true", "users, false"})
  void removingImportedUsersEndsTheLostGrantOfOneWhoCameBack(String what, boolean samePatient)
      throws Exception {
    String name = "ldap-" + patient;
    Target labs = Targets.grant(name, APP, LABS);
    try (LdapDirectory ldap = new LdapDirectory(keycloak)) {
      ldap.add(name);
      try {
        Login login = new Login(keycloak, name, APP, LABS);
        configure(ldap, "customUserSearchFilter", "(cn=mistyped)");
        keycloak.child.await("a hold", () -> await(client.lookUp(labs)).hold() != null);
        assertThat(login.refresh().statusCode()).isEqualTo(400);
        keycloak.child.await("an empty outbox", () -> !isRevokeOwed(name));
        ldap.link(name, samePatient ? name : patient);
        configure(ldap, "customUserSearchFilter", "(cn=A)");
        assertThat(keycloak.admin("GET", "/users?exact=true&username=" + name, "")).hasSize(1);
        if (what.equals("users")) {
          keycloak.admin("POST", "/user-storage/directory/remove-imported-users", "");
          keycloak.child.await("an empty outbox", () -> !isRevokeOwed(name));
          assertThat(await(client.lookUp(labs)).epoch()).isEqualTo(samePatient ? 1 : 0);
        }
      } finally {
        keycloak.admin("DELETE", ldap.provider, "");
      }
    }
    keycloak.child.await("an empty outbox", () -> !isRevokeOwed(name));
    assertThat(await(client.lookUp(labs)).epoch()).isEqualTo(samePatient ? 1 : 0);
  }

  @Test
  void aUserWhomAWrongFilterDeletesHasTheSameTicketsAfterConsentingAgain() throws Exception {
    String name = "ldap-" + patient;
    Target labs = Targets.grant(name, APP, LABS);
    try (LdapDirectory ldap = new LdapDirectory(keycloak)) {
      ldap.add(name);
      try {
        Login login = new Login(keycloak, name, APP, LABS);
        GrantState given = await(client.lookUp(labs));
        GrantState elsewhere = await(client.grantState(Grant.of(name, APP, "elsewhere")));
        configure(ldap, "customUserSearchFilter", "(cn=mistyped)");
        keycloak.child.await("a hold", () -> await(client.lookUp(labs)).hold() != null);
        assertThat(login.refresh().statusCode()).isEqualTo(400);
        keycloak.child.await("an empty outbox", () -> !isRevokeOwed(name));
        assertThat(await(client.lookUp(labs)).hold()).isNotNull();
        assertThat(await(client.lookUp(Targets.grant(name, APP, "elsewhere"))))
            .isEqualTo(elsewhere);
        configure(ldap, "customUserSearchFilter", "(cn=A)");
        Login anew = new Login(keycloak, name, APP, LABS);
        keycloak.child.await(
            "the same ticket",
            () -> anew.refresh().statusCode() == 200 && await(client.lookUp(labs)).equals(given));
      } finally {
        keycloak.admin("DELETE", ldap.provider, "");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGrantThatIsHeldAsWithdrawnKeepsItsConsentAndItsTokens(boolean hasARow) throws Exception {
    Login login = login(LABS + " offline_access");
    GrantState given = state(APP, LABS);
    if (!hasARow) {
      execute("DELETE FROM fenceline_grant WHERE patient = '" + patient + "'");
    }
    long hold =
        await(client.hold(Targets.grant(patient, APP, LABS), Hold.WITHDRAWN, "a file")).id();
    assertThat(login.refresh().statusCode()).isEqualTo(503);
    String read = keycloak.account(patient, "GET", CONSENT, "").body();
    assertThat(keycloak.account(patient, "PUT", CONSENT, read).body())
        .contains(keycloak.scopeId(LABS));
    await(client.lift(hold, ""));
    assertThat(login.refresh().statusCode()).isEqualTo(200);
    assertThat(state(APP, LABS)).isEqualTo(given);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aScopeThatARefreshTookOutIsWithdrawnOnlyByAPageThatListedIt(boolean listed)
      throws Exception {
    Login login = login(BOTH);
    client.revoke(Targets.grant(patient, APP, DRUGS)).await();
    await(client.grant(new Grant(Targets.grant(patient, APP, DRUGS), 1)));
    String early = keycloak.account(patient, "GET", CONSENT, "").body();
    assertThat(login.refresh().statusCode()).isEqualTo(400);
    var page =
        (ObjectNode)
            Keycloak.JSON.readTree(
                listed ? early : keycloak.account(patient, "GET", CONSENT, "").body());
    page.remove("grantedScopes");
    assertThat(
            keycloak.account(patient, "PUT", CONSENT, adding(LABS, page.toString())).statusCode())
        .isEqualTo(200);
    assertThat(live()).contains(LABS).hasSize(listed ? 1 : 2);
  }

  /** The directory has corrected the user's patient id, and Keycloak's imported copy has not. */
  @Nested
  class WithADirectory {
    private final String user = "ldap-" + patient;
    private final String consent = "/realms/exchange/account" + CONSENT;
    private LdapDirectory ldap;
    private String portal;

    @BeforeEach
    void correctTheId() throws Exception {
      ldap = new LdapDirectory(keycloak, true);
      ldap.add(user);
      keycloak.token("exchange", "portal", user);
      ldap.link(user, patient);
      keycloak.admin("POST", "/clear-user-cache", "");
      portal = keycloak.token("exchange", "portal", user);
    }

    @AfterEach
    void removeTheDirectory() throws Exception {
      ldap.close();
      keycloak.admin("DELETE", ldap.provider, "");
    }

    @Test
    void aConsentDuringAnOutageGrantsNothingForTheFormerPatient() throws Exception {
      fail("down");
      var answer = keycloak.as(portal, "PUT", consent, only(LABS));
      assertThat(formersTicket()).isNull();
      assertThat(answer.statusCode()).isEqualTo(503);
    }

    @ParameterizedTest
    @ValueSource(strings = {"down", "silent"})
    void aWithdrawalDuringAnOutageEndsThePatientsGrantAndNoOther(String how) throws Exception {
      new Login(keycloak, user, APP, LABS).accessToken();
      String formers = await(client.grant(Grant.of(user, APP, LABS)));
      assertThat(live()).containsExactly(LABS);
      fail(how);
      assertThat(keycloak.as(portal, "DELETE", consent, "").statusCode()).isEqualTo(204);
      assertThat(live()).isEmpty();
      assertThat(formersTicket()).isEqualTo(formers);
    }

    @Test
    void aWithdrawalWhosePatientOnlyTheDirectoryKnowsFailsDuringAnOutage() throws Exception {
      await(client.grant(Grant.of(patient, APP, LABS)));
      fail("down");
      assertThat(keycloak.as(portal, "DELETE", consent, "").statusCode()).isEqualTo(503);
    }

    @Test
    void aDeletionFromTheDirectoryEndsNoGrantOfTheFormerPatient() throws Exception {
      new Login(keycloak, user, APP, LABS).accessToken();
      String formers = await(client.grant(Grant.of(user, APP, LABS)));
      ldap.delete(user);
      keycloak.admin("POST", "/clear-user-cache", "");
      keycloak.admin("GET", "/users?exact=true&username=" + user, "");
      awaitHeld(APP, LABS);
      keycloak.child.await("the outbox", () -> !isRevokeOwed(user));
      assertThat(formersTicket()).isEqualTo(formers);
    }

    @Test
    void deletingAUserWhomTheDirectoryHasLostEndsNoGrantOfTheFormerPatient() throws Exception {
      new Login(keycloak, user, APP, LABS).accessToken();
      await(client.grant(Grant.of(user, APP, LABS)));
      String id =
          keycloak.admin("GET", "/users?exact=true&username=" + user, "").at("/0/id").asText();
      configure(ldap, "removeInvalidUsersEnabled", "false");
      ldap.delete(user);
      keycloak.admin("POST", "/clear-user-cache", "");
      keycloak.admin("GET", "/users/" + id, "");
      keycloak.admin("DELETE", "/users/" + id, "");
      assertThat(patientsLeftTo(APP)).containsExactly(user);
    }

    @Test
    void answersThatWereLostHoldUpNoConsentOnceTheDirectoryIsBack() throws Exception {
      assertThat(keycloak.as(portal, "GET", consent, "").statusCode()).isBetween(200, 204);
      ldap.link.drop();
      List<Future<HttpResponse<String>>> lost = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        lost.add(Threads.submit(() -> keycloak.as(portal, "DELETE", consent, "")));
      }
      for (var answer : lost) {
        assertThat(answer.get().statusCode()).isEqualTo(503);
      }
      ldap.link.heal();
      String body = only(LABS);
      keycloak.child.await(
          "a consent", () -> keycloak.as(portal, "PUT", consent, body).statusCode() == 200);
      assertThat(live()).containsExactly(LABS);
    }

    @Test
    void anAppsDeletionEndsThePresentPatientsGrantThoughNoTokenHasUsedTheConsent()
        throws Exception {
      String app = addAppWithAnUnusedConsent();
      keycloak.admin("DELETE", "/clients/" + keycloak.clientId(app), "");
      assertThat(patientsLeftTo(app)).containsExactly(user);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PUT", "DELETE"})
    void anAppWithAnUnusedConsentStaysWhileItsDirectoryIsAwayAndSwitchedOn(String method)
        throws Exception {
      String app = addAppWithAnUnusedConsent();
      String address = "/clients/" + keycloak.clientId(app);
      String body = method.equals("PUT") ? "{\"clientId\":\"new-" + app + "\"}" : "";
      ldap.stop();
      var answer = keycloak.asAdmin(method, address, body);
      assertThat(patientsLeftTo(app)).containsExactly(user, patient);
      assertThat(answer.statusCode()).isEqualTo(503);
      assertThat(keycloak.admin("GET", address, "").get("clientId").asText()).isEqualTo(app);

      configure(ldap, "enabled", "false");
      keycloak.admin(method, address, body);
    }

    @Test
    void deletingAUserWithAnUnusedConsentFailsDuringAnOutageAndEndsNoGrant() throws Exception {
      String app = addAppWithAnUnusedConsent();
      String id =
          keycloak.admin("GET", "/users?exact=true&username=" + user, "").at("/0/id").asText();
      keycloak.admin("POST", "/clear-user-cache", "");
      ldap.stop();
      var answer = keycloak.asAdmin("DELETE", "/users/" + id, "");
      assertThat(patientsLeftTo(app)).containsExactly(user, patient);
      assertThat(answer.statusCode()).isEqualTo(503);

      configure(ldap, "enabled", "false");
      keycloak.admin("DELETE", "/clients/" + keycloak.clientId(app), "");
    }

    @Test
    void theDirectorysRemovalEndsThePresentPatientsGrantToo() throws Exception {
      String app = addAppWithAnUnusedConsent();
      keycloak.admin("POST", "/user-storage/directory/remove-imported-users", "");
      assertThat(patientsLeftTo(app)).containsExactly(user);
    }

    @Test
    void anAppsDeletionGoesThroughIfTheDirectoryHasLostTheUser() throws Exception {
      String app = addAppWithAnUnusedConsent();
      ldap.delete(user);
      keycloak.admin("DELETE", "/clients/" + keycloak.clientId(app), "");
      assertThat(keycloak.admin("GET", "/clients?clientId=" + app, "")).isEmpty();
    }

    /** Both patients have granted it. A consent from before the provider has no row. */
    private String addAppWithAnUnusedConsent() throws Exception {
      String app = "app-" + patient;
      keycloak.addApp(app, true);
      new Login(keycloak, user, app, LABS).accessToken();
      execute("DELETE FROM fenceline_grant WHERE app = '" + app + "'");
      await(client.grant(Grant.of(user, app, LABS)));
      return app;
    }

    private List<String> patientsLeftTo(String app) throws Exception {
      keycloak.child.await("the outbox", () -> !isRevokeOwed(user) && !isRevokeOwed(patient));
      return Stream.of(user, patient)
          .filter(one -> await(client.lookUp(Targets.grant(one, app, LABS))).ticket() != null)
          .toList();
    }

    /** The user is in Keycloak's cache by then, so their requests get as far as the provider. */
    private void fail(String how) throws Exception {
      assertThat(keycloak.as(portal, "GET", consent, "").statusCode()).isBetween(200, 204);
      if (how.equals("silent")) {
        ldap.link.hold();
      } else {
        ldap.stop();
      }
    }

    private @Nullable String formersTicket() {
      return await(client.lookUp(Targets.grant(user, APP, LABS))).ticket();
    }
  }

  /** The second node runs only meanwhile, as the first would not hear of what its outbox does. */
  @Nested
  class OnTwoNodes {
    private static Keycloak second;

    @BeforeAll
    static void startSecond() throws Exception {
      second = new Keycloak(keycloak);
      second.awaitStart();
    }

    @AfterAll
    static void stopSecond() {
      second.close();
    }

    @Test
    void aRefreshThatReadTheConsentBeforeAnotherChangedItGrantsNothing() throws Exception {
      Login login = login(BOTH);
      assertThat(login.refreshAt(second, BOTH).statusCode()).isEqualTo(200);
      client.revoke(Targets.patientAndApp(patient, APP)).await();
      assertThat(login.refreshAt(keycloak, LABS).body()).contains("has been revoked");
      assertThat(login.refreshAt(second, DRUGS).body()).contains("has been revoked");
      assertThat(live()).isEmpty();
    }

    @Test
    void aRefreshPutsBackNoScopeThatThePatientTookOut() throws Exception {
      Login login = login(BOTH);
      assertThat(login.refreshAt(second, BOTH).statusCode()).isEqualTo(200);
      client.revoke(Targets.grant(patient, APP, LABS)).await();
      assertThat(keycloak.account(patient, "PUT", CONSENT, only(LABS)).statusCode()).isEqualTo(200);
      assertThat(login.refreshAt(second, LABS).body()).contains("has been revoked");
      assertThat(live()).isEmpty();
    }

    @Test
    void refreshesThatWaitForTheSameConsentEachTakeTheirScopeOut() throws Exception {
      Login login = login(BOTH);
      client.revoke(Targets.patientAndApp(patient, APP)).await();
      List<Future<HttpResponse<String>>> refreshes = new ArrayList<>();
      try (var database = DriverManager.getConnection(databaseUrl());
          var statement = database.createStatement()) {
        database.setAutoCommit(false);
        statement.execute("SELECT FROM user_consent WHERE user_id = '" + patient + "' FOR UPDATE");
        refreshes.add(Threads.submit(() -> login.refreshAt(keycloak, LABS)));
        refreshes.add(Threads.submit(() -> login.refreshAt(second, DRUGS)));
        keycloak.child.await(
            "both to wait",
            () -> site.postgres.number("SELECT count(*) FROM pg_locks WHERE NOT granted") >= 2);
      }
      for (var refresh : refreshes) {
        assertThat(refresh.get().body()).contains("has been revoked");
      }
      assertThat(keycloak.admin("GET", "/users/" + patient + "/consents", "").toString())
          .doesNotContain(LABS, DRUGS);
      assertThat(live()).isEmpty();
    }

    @Test
    void aNodeThatMissedAChangeOfPatientEndsNoValidGrantAndMakesNoneForTheOldPatient()
        throws Exception {
      assertThat(login(LABS).refreshAt(second, LABS).statusCode()).isEqualTo(200);
      String right = patient + "-right";
      link("[\"" + right + "\"]");
      awaitRevoked(APP, LABS);
      // The first login finds that the grant has ended, so that the next one asks.
      assertThat(login(LABS).answer.statusCode()).isEqualTo(400);
      Login anew = login(LABS);
      GrantState valid = await(client.lookUp(Targets.grant(right, APP, LABS)));
      assertThat(valid.ticket()).isNotNull();

      var refreshed = anew.refreshAt(second, LABS);
      second.account(patient, "PUT", CONSENT, adding(DRUGS, only(LABS)));

      assertThat(await(client.lookUp(Targets.grant(right, APP, LABS)))).isEqualTo(valid);
      assertThat(live()).as("the former patient's grants").isEmpty();
      assertThat(await(client.lookUp(Targets.grant(right, APP, DRUGS))).ticket()).isNotNull();
      assertThat(Login.field(refreshed, "patient")).isEqualTo(right);
    }

    @Test
    void aNodeThatMissedARenameEndsNoValidGrant() throws Exception {
      String scope = "scope-" + patient;
      String renamed = "new-" + scope;
      keycloak.addScope(scope, APP);
      second.admin("POST", "/clear-realm-cache", "");
      assertThat(login(scope).refreshAt(second, scope).statusCode()).isEqualTo(200);
      keycloak.admin(
          "PUT", "/client-scopes/" + keycloak.scopeId(scope), "{\"name\":\"" + renamed + "\"}");
      awaitHeld(APP, scope);
      keycloak.child.await("an empty outbox", () -> !isRevokeOwed(patient));
      assertThat(login(renamed).answer.statusCode()).isEqualTo(400);
      Login anew = login(renamed);
      GrantState valid = state(APP, renamed);

      var stale = anew.againAt(second, patient, scope).answer;

      keycloak.child.await("an empty outbox", () -> !isRevokeOwed(patient));
      assertThat(state(APP, renamed)).isEqualTo(valid).extracting(GrantState::ticket).isNotNull();
      assertThat(stale.statusCode()).isEqualTo(503);
    }

    @Test
    void aNodeThatMissedAWithdrawalGivesItsRefreshTokenNoNewTicket() throws Exception {
      Login old = login(LABS);
      assertThat(old.refreshAt(second, LABS).statusCode()).isEqualTo(200);
      withdraw();
      assertThat(login(LABS).accessToken()).isNotEmpty();
      assertThat(old.refreshAt(second, LABS).statusCode()).isEqualTo(400);
    }

    @Test
    void aNodeThatMissedAScopesDeletionMakesNoGrantOfIt() throws Exception {
      String scope = "scope-" + patient;
      keycloak.addScope(scope, APP);
      String body = only(scope);
      second.admin("POST", "/clear-realm-cache", "");
      String other = UUID.randomUUID().toString();
      keycloak.importUser(other, "");
      assertThat(second.account(other, "PUT", CONSENT, body).statusCode()).isEqualTo(200);
      keycloak.admin("DELETE", "/client-scopes/" + keycloak.scopeId(scope), "");
      second.account(patient, "PUT", CONSENT, body);
      second.admin("POST", "/clear-realm-cache", "");
      assertThat(live()).isEmpty();
    }

    @Test
    void aYesTakesOutNoScopeThatWasAgreedOnAnotherNode() throws Exception {
      login("profile");
      Login waiting = Login.begin(keycloak, patient, APP, LABS);
      assertThat(second.account(patient, "PUT", CONSENT, only(DRUGS)).statusCode()).isEqualTo(200);
      waiting.agree();
      assertThat(live()).containsExactlyInAnyOrder(LABS, DRUGS);
    }
  }

  private static void configure(LdapDirectory ldap, String setting, String value) throws Exception {
    var provider = (ObjectNode) keycloak.admin("GET", ldap.provider, "");
    provider.withObjectProperty("config").putArray(setting).add(value);
    keycloak.admin("PUT", ldap.provider, provider.toString());
  }

  private Login login(String scope) throws Exception {
    return new Login(keycloak, patient, APP, scope);
  }

  private void withdraw() throws Exception {
    assertThat(keycloak.account(patient, "DELETE", CONSENT, "").statusCode()).isEqualTo(204);
  }

  private void link(String patients) throws Exception {
    var user = (ObjectNode) keycloak.admin("GET", "/users/" + patient, "");
    user.putObject("attributes").set("patient", Keycloak.JSON.readTree(patients));
    keycloak.admin("PUT", "/users/" + patient, user.toString());
  }

  /** Returns the request's id, with which the app can poll. */
  private String approveOnDevice(String scope) throws Exception {
    var request =
        keycloak.call(APP, "ext/ciba/auth", "scope", "openid " + scope, "login_hint", patient);
    String id = Login.field(request, "auth_req_id");
    String callback = "/realms/exchange/protocol/openid-connect/ext/ciba/auth/callback";
    var approval = keycloak.as(ASKED.take(), "POST", callback, "{\"status\":\"SUCCEED\"}");
    assertThat(approval.statusCode()).isEqualTo(200);
    return id;
  }

  private static HttpResponse<String> poll(String id) throws Exception {
    return keycloak.call(
        APP, "token", "grant_type", "urn:openid:params:grant-type:ciba", "auth_req_id", id);
  }

  private static HttpResponse<String> collect(HttpResponse<String> device) throws Exception {
    String code = Login.field(device, "device_code");
    return keycloak.call(
        APP,
        "token",
        "grant_type",
        "urn:ietf:params:oauth:grant-type:device_code",
        "device_code",
        code);
  }

  private static String adding(String scope, String consent) throws Exception {
    var more = (ObjectNode) Keycloak.JSON.readTree(consent);
    more.withArrayProperty("grantedScopes").addObject().put("id", keycloak.scopeId(scope));
    return more.toString();
  }

  private static String only(String scope) throws Exception {
    return "{\"grantedScopes\":[{\"id\":\"" + keycloak.scopeId(scope) + "\"}]}";
  }

  private static String databaseUrl() {
    return TestPostgres.url(site.postgres.port(), "postgres")
        .replaceFirst("(?<=\\d)/\\w+", "/keycloak");
  }

  private static void execute(String sql) throws SQLException {
    try (var database = DriverManager.getConnection(databaseUrl());
        var statement = database.createStatement()) {
      statement.execute(sql);
    }
  }

  private static boolean isRevokeOwed(String patient) throws SQLException {
    return hasRows("SELECT FROM fenceline_grant WHERE withdrawn AND patient = '" + patient + "'");
  }

  private static boolean hasRows(String query) throws SQLException {
    try (var database = DriverManager.getConnection(databaseUrl());
        var statement = database.createStatement();
        var rows = statement.executeQuery(query)) {
      return rows.next();
    }
  }

  private void awaitRevoked(String app, String scope) throws Exception {
    keycloak.child.await("the revoke", () -> Objects.isNull(state(app, scope).ticket()));
  }

  private void awaitHeld(String app, String scope) throws Exception {
    keycloak.child.await("the hold", () -> state(app, scope).hold() != null);
    assertThat(state(app, scope).ticket()).isNotNull();
  }

  private GrantState state(String app, String scope) {
    return await(client.lookUp(Targets.grant(patient, app, scope)));
  }

  /** The scopes of the patient's live grants. */
  private List<String> live() {
    return await(client.grantsOf(Targets.patient(patient))).stream()
        .filter(grant -> grant.live())
        .map(grant -> grant.target().scope())
        .toList();
  }
}
