package io.fenceline.spring.it;

import static io.fenceline.client.FencelineClient.await;
import static io.fenceline.spring.it.Keycloak.LABS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Threads;
import io.fenceline.testkit.TestPostgres;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that overlap or come late in a real Keycloak, judged by the log's grants. */
class KeycloakGrantsIT {
  private static final String APP = "app";
  private static final String DRUGS = "patient/MedicationRequest.rs";
  private static final String BOTH = LABS + " " + DRUGS;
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
    device = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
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
            directory.resolve("cluster/client.json"),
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
    String ofScope = "/client-scopes/" + keycloak.scopeId(scope);
    String ofApp = "/clients/" + keycloak.clientId(app);
    switch (how) {
      case "unlinked" -> link("[]");
      case "scope renamed" -> keycloak.admin("PUT", ofScope, "{\"name\":\"new-" + scope + "\"}");
      case "scope deleted" -> keycloak.admin("DELETE", ofScope, "");
      case "app renamed" -> keycloak.admin("PUT", ofApp, "{\"clientId\":\"new-" + app + "\"}");
      default -> keycloak.admin("DELETE", ofApp, "");
    }
    keycloak.child.await("an empty outbox", () -> !isRevokeOwed());
    assertThat(state(app, scope)).isEqualTo(new GrantState(1, newer));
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
    awaitRevoked(APP, scope);
  }

  @Test
  void aRenameEndsTheOldNamesGrantWithoutAnyRequest() throws Exception {
    keycloak.addApp("before", true);
    keycloak.addScope("old-scope", "before");
    new Login(keycloak, patient, "before", LABS + " old-scope").accessToken();
    String scope = "/client-scopes/" + keycloak.scopeId("old-scope");
    keycloak.admin("PUT", scope, "{\"name\":\"new-scope\"}");
    awaitRevoked("before", "old-scope");
    assertThat(state("before", LABS).ticket()).isNotNull();
    keycloak.admin("PUT", "/clients/" + keycloak.clientId("before"), "{\"clientId\":\"after\"}");
    awaitRevoked("before", LABS);
    assertThat(state("before", "old-scope").epoch()).isOne();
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

  @Test
  @KnownBug(name = "unused-consent-ends-newer-grant", failsWith = "the grant that was given since")
  void anImportedConsentThatNoTokenHasUsedTakesNoNewerGrantWithIt() throws Exception {
    keycloak.importUser(
        patient,
        ",\"clientConsents\":[{\"clientId\":\"app\",\"grantedClientScopes\":[\"" + LABS + "\"]}]");
    client.revoke(Targets.grant(patient, APP, LABS)).await();
    String newer = await(client.grant(new Grant(Targets.grant(patient, APP, LABS), 1)));
    link("[]");
    keycloak.child.await("an empty outbox", () -> !isRevokeOwed());
    assertThat(state(APP, LABS).ticket()).as("the grant that was given since").isEqualTo(newer);
  }

  @Test
  @KnownBug(name = "undated-write-grants-again", failsWith = "the scope that was revoked")
  void aListThatIsWrittenBackLateWithoutItsDateGrantsNoRevokedScopeAgain() throws Exception {
    Login login = login(LABS);
    String read = only(LABS);
    client.revoke(Targets.grant(patient, APP, LABS)).await();
    assertThat(login.refresh().statusCode()).isEqualTo(400);
    keycloak.account(patient, "PUT", CONSENT, adding(DRUGS, read));
    assertThat(live()).contains(DRUGS);
    assertThat(live()).as("the scope that was revoked").doesNotContain(LABS);
  }

  @Test
  @KnownBug(name = "keycloak-grant-without-consent", failsWith = "grants with no stored consent")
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
    Thread.sleep(2_000);
    assertThat(live()).as("grants with no stored consent").isEmpty();
  }

  @Test
  @KnownBug(name = "ldap-deletion-goes-unseen", failsWith = "the grant of a user who has left")
  void aUserWhoLeavesTheDirectoryLosesTheirGrantsUnasked() throws Exception {
    String name = "ldap-" + patient;
    try (LdapDirectory ldap = new LdapDirectory(keycloak)) {
      ldap.add(name);
      try {
        new Login(keycloak, name, APP, LABS).accessToken();
        ldap.delete(name);
        Thread.sleep(5_000);
        assertThat(await(client.lookUp(Targets.grant(name, APP, LABS))).ticket())
            .as("the grant of a user who has left")
            .isNull();
      } finally {
        keycloak.admin("DELETE", ldap.provider, "");
      }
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
    void aYesTakesOutNoScopeThatWasAgreedOnAnotherNode() throws Exception {
      login("profile");
      Login waiting = Login.begin(keycloak, patient, APP, LABS);
      assertThat(second.account(patient, "PUT", CONSENT, only(DRUGS)).statusCode()).isEqualTo(200);
      waiting.agree();
      assertThat(live()).containsExactlyInAnyOrder(LABS, DRUGS);
    }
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

  private boolean isRevokeOwed() throws SQLException {
    String owed = "SELECT FROM fenceline_grant WHERE withdrawn AND patient = '" + patient + "'";
    try (var database = DriverManager.getConnection(databaseUrl());
        var statement = database.createStatement();
        var rows = statement.executeQuery(owed)) {
      return rows.next();
    }
  }

  private void awaitRevoked(String app, String scope) throws Exception {
    keycloak.child.await("the revoke", () -> Objects.isNull(state(app, scope).ticket()));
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
