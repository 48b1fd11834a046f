package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.Address;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.IssuedToken;
import io.fenceline.client.Issuer;
import io.fenceline.client.Issuers;
import io.fenceline.client.Profile;
import io.fenceline.client.SignIn;
import io.fenceline.client.Targets;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.Threads;
import io.fenceline.spring.it.Site.Patient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consents in a real Keycloak, judged by what its tokens get from the applications. */
class OAuthIT {
  private static final String APP = "sleep-app";
  private static final String GATEWAY = "gateway";
  private static final String LABS = Keycloak.LABS;
  private static final String DRUGS = "patient/MedicationRequest.rs";
  private static final String TOKEN_TYPE = "urn:ietf:params:oauth:token-type:";
  private static final String CONSENT = "/applications/" + APP + "/consent";

  private static Site site;
  private static FaultProxy proxy;
  private static Keycloak keycloak;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    keycloak = new Keycloak(directory, site.postgres, connect());
    site.startApps(boot ->
        List.of("--spring.security.oauth2.resourceserver.jwt.issuer-uri=" + keycloak.issuer()));
    keycloak.awaitFirstStart();
    keycloak.addScope(DRUGS, APP);
    addGateway();
  }

  @AfterAll
  static void stop() throws IOException {
    keycloak.close();
    proxy.close();
    site.close();
  }

  @Test
  void consentGrantsAndItsWithdrawalEndsTokensThatHaveNotExpired() throws Exception {
    Patient patient = user("");
    Login first = login(patient, LABS + " offline_access");
    assertThat(first.askedForConsent).isTrue();
    assertThat(Login.field(first.answer, "patient")).isEqualTo(patient.id());
    String refreshed = Login.field(first.refresh(), "access_token");
    assertReads(patient, first.accessToken(), refreshed);
    assertThat(login(patient, LABS).askedForConsent).isFalse();

    assertThat(keycloak.account(patient.id(), "DELETE", CONSENT, "").statusCode()).isEqualTo(204);
    assertEnded(patient, first.accessToken(), refreshed);
    assertThat(first.refresh().statusCode()).isEqualTo(400);

    Login second = login(patient, LABS + " offline_access");
    assertThat(second.askedForConsent).isTrue();
    assertReads(patient, second.accessToken());
    assertEnded(patient, first.accessToken());
    assertThat(first.refresh().statusCode()).isEqualTo(400);
  }

  @Test
  void onlyANewConsentBringsBackAGrantThatWasRevokedElsewhere() throws Exception {
    Patient patient = user("");
    Login online = login(patient, LABS + " " + DRUGS);
    Login offline = login(patient, LABS + " offline_access");
    site.cluster.client().revoke(Targets.grant(patient.id(), APP, LABS)).await();
    assertEnded(patient, online.accessToken(), offline.accessToken());
    assertThat(online.refresh().body()).contains("invalid_grant", "has been revoked");
    assertThat(state(patient, LABS)).isEqualTo(List.of(1, false));

    Login other = login(patient, DRUGS);
    assertThat(other.askedForConsent).isFalse();
    assertReads(patient, other.accessToken());
    assertThat(state(patient, LABS)).isEqualTo(List.of(1, false));

    Login again = login(patient, LABS);
    assertThat(again.askedForConsent).isTrue();
    assertReads(patient, again.accessToken());
    assertThat(online.refresh().statusCode()).isEqualTo(400);
    assertThat(offline.refresh().statusCode()).isEqualTo(400);
  }

  @Test
  void anOperatorSignsInAtKeycloakAndRevokesUnderTheirOwnName() throws Exception {
    Patient officer = user("");
    keycloak.admin(
        "POST",
        "/clients",
        """
        {"clientId":"fenceline","publicClient":true,"defaultClientScopes":["basic"],
         "attributes":{"oauth2.device.authorization.grant.enabled":"true"}}
        """);
    var rule = new Issuer.Rule("sub", officer.id(), List.of("revoke"), null, null);
    var issuer =
        new Issuer(keycloak.issuer(), "fenceline", null, null, null, "openid", null, List.of(rule));
    Issuers issuers = site.cluster.client().issuers();
    FencelineClient.await(issuers.trust("corp", issuer));

    SignIn.Device begun = FencelineClient.await(issuers.begin(null));
    Login.approveDevice(keycloak, officer.id(), "fenceline", begun.url());
    IssuedToken token =
        Objects.requireNonNull(FencelineClient.await(issuers.collect(begun)).token());

    try (var own =
        FencelineClient.open(
            Profile.read(site.directory.resolve("cluster/client.json")).withToken(token.token()))) {
      assertThat(own.revoke(Targets.patient(officer.id())).await().requester())
          .isEqualTo("corp:" + officer.id());
    }
    assertThatThrownBy(() -> FencelineClient.await(issuers.collect(begun)))
        .hasMessageContaining("begin again");
  }

  @Test
  void narrowingAConsentRevokesThatScopeAlone() throws Exception {
    Patient patient = user("");
    String labs = login(patient, LABS).accessToken();
    String drugs = login(patient, DRUGS).accessToken();
    String rest = "{\"grantedScopes\":[{\"id\":\"" + keycloak.scopeId(DRUGS) + "\"}]}";
    assertThat(keycloak.account(patient.id(), "PUT", CONSENT, rest).statusCode()).isEqualTo(200);
    assertEnded(patient, labs);
    assertReads(patient, drugs);
  }

  @Test
  void noEarlierRefreshTokenGetsTheTicketOfAScopeThatLeftTheConsentAndCameBack() throws Exception {
    Patient patient = user("");
    Login offline = login(patient, LABS + " offline_access");
    site.cluster.client().revoke(Targets.patientAndApp(patient.id(), APP)).await();
    String scopes =
        "{\"grantedScopes\":[{\"id\":\"" + keycloak.scopeId("offline_access") + "\"}%s]}";
    for (String more : List.of("", ",{\"id\":\"" + keycloak.scopeId(LABS) + "\"}")) {
      assertThat(writeWithItsDate(patient, "PUT", scopes.formatted(more))).isEqualTo(200);
    }
    assertReads(patient, login(patient, LABS).accessToken());
    assertThat(offline.refresh().statusCode()).isEqualTo(400);
  }

  @Test
  void aRenamedAppGetsNoTicketOfItsOldName() throws Exception {
    Patient patient = user("");
    keycloak.addApp("old-name", true);
    String before = new Login(keycloak, patient.id(), "old-name", LABS).accessToken();
    keycloak.admin(
        "PUT", "/clients/" + keycloak.clientId("old-name"), "{\"clientId\":\"new-name\"}");

    assertThat(new Login(keycloak, patient.id(), "new-name", LABS).answer.body())
        .contains("invalid_grant");
    awaitHeld(patient, before);
    String after = new Login(keycloak, patient.id(), "new-name", LABS).accessToken();
    assertReads(patient, after);
    site.cluster.client().revoke(Targets.app("new-name")).await();
    assertEnded(patient, after);
  }

  @Test
  void deletingAnAppRevokesAnImportedConsentThatNoTokenHasUsed() throws Exception {
    keycloak.addApp("imported", true);
    Patient patient =
        user(
            ",\"clientConsents\":[{\"clientId\":\"imported\",\"grantedClientScopes\":[\"%s\"]}]"
                .formatted(LABS));
    var grant = Targets.grant(patient.id(), "imported", LABS);
    FencelineClient.await(site.cluster.client().grant(new Grant(grant, 0)));
    keycloak.admin("DELETE", "/clients/" + keycloak.clientId("imported"), "");
    keycloak.child.await(
        "the revoke",
        () -> FencelineClient.await(site.cluster.client().lookUp(grant)).ticket() == null);
  }

  @Test
  void aWithdrawalOutlivesAnOutageAndKeycloaksCrash() throws Exception {
    Patient leaving = user("");
    Patient staying = user("");
    Patient joining = user("");
    String token = login(leaving, LABS).accessToken();
    Login valid = login(staying, LABS);
    proxy.hold();
    try {
      var refused = Threads.submit(() -> login(joining, LABS));
      var unanswered = Threads.submit(() -> introspect(valid.accessToken(), "access_token"));
      assertReads(staying, Login.field(valid.refresh(), "access_token"));
      var withdrawal = keycloak.account(leaving.id(), "DELETE", CONSENT, "");
      assertThat(withdrawal.statusCode()).isEqualTo(503);
      assertThat(withdrawal.body()).contains("The withdrawal is stored");
      assertThat(isActive(token, "access_token")).isFalse();
      assertThat(unanswered.get().body()).contains("error").doesNotContain("active");
      assertThat(refused.get().answer.statusCode()).isEqualTo(503);
      assertThat(keycloak.admin("GET", "/users/" + joining.id() + "/consents", "")).isEmpty();
      keycloak.child.close();
    } finally {
      // The old proxy stays shut, or it would deliver what the dead process had sent.
      connect();
    }
    assertThat(state(leaving, LABS)).isEqualTo(List.of(0, true));
    keycloak.start();
    keycloak.awaitStart();
    keycloak.child.awaitOutput("has receipt");
    awaitEnded(leaving, token);
    assertReads(staying, valid.accessToken());
    assertReads(leaving, login(leaving, LABS).accessToken());
    assertThat(state(leaving, LABS)).isEqualTo(List.of(1, true));
  }

  @Test
  void aWithdrawalThatIsSentLateEndsOnlyWhatWasGrantedBeforeIt() throws Exception {
    Patient leaving = user("");
    String token = login(leaving, LABS).accessToken();
    proxy.hold();
    try {
      assertThat(keycloak.account(leaving.id(), "DELETE", CONSENT, "").statusCode()).isEqualTo(503);
      FencelineClient.await(site.cluster.client().grant(Grant.of(leaving.id(), APP, DRUGS)));
    } finally {
      proxy.heal();
    }
    awaitEnded(leaving, token);
    assertThat(state(leaving, DRUGS)).isEqualTo(List.of(0, true));
    keycloak.child.await(
        "the later grant's hold",
        () -> !FencelineClient.await(site.cluster.client().holdsOf(leaving.id())).isEmpty());
  }

  @Test
  void withTheLogAwayAWithdrawalWaitsOnceAndSaysThatAccessGoesOn() throws Exception {
    Patient narrowing = user("");
    Patient deleted = user("");
    keycloak.addScope("patient/Encounter.rs", APP);
    String token = login(narrowing, LABS + " " + DRUGS + " patient/Encounter.rs").accessToken();
    String ofDeleted = login(deleted, LABS).accessToken();
    proxy.hold();
    try {
      var deletion = Threads.submit(() -> keycloak.asAdmin("DELETE", "/users/" + deleted.id(), ""));
      long began = System.nanoTime();
      var narrowed = keycloak.account(narrowing.id(), "PUT", CONSENT, "{\"grantedScopes\":[]}");
      assertThat(Duration.ofNanos(System.nanoTime() - began))
          .as("less than 6 s for each of three scopes")
          .isLessThan(Duration.ofSeconds(18));
      assertThat(narrowed.statusCode()).isEqualTo(503);
      assertThat(deletion.get().statusCode()).isEqualTo(202);
    } finally {
      proxy.heal();
    }
    awaitEnded(narrowing, token);
    awaitEnded(deleted, ofDeleted);
  }

  @Test
  void aYesToAScreenThatWasShownWithTheLogAwayUndoesNoRevoke() throws Exception {
    Patient patient = user("");
    Login waiting;
    proxy.hold();
    try {
      waiting = Login.begin(keycloak, patient.id(), APP, LABS);
    } finally {
      proxy.heal();
    }
    site.cluster.client().revoke(Targets.patient(patient.id())).await();
    assertThat(waiting.agree().answer.statusCode()).isEqualTo(503);
    assertThat(state(patient, LABS)).isEqualTo(List.of(1, false));
  }

  @Test
  void everyOtherWayToLoseAConsentRevokesToo() throws Exception {
    Patient byAdmin = user("");
    String token = login(byAdmin, LABS).accessToken();
    keycloak.admin("DELETE", "/users/" + byAdmin.id() + "/consents/" + APP, "");
    assertEnded(byAdmin, token);

    token = login(byAdmin, LABS).accessToken();
    keycloak.admin("DELETE", "/users/" + byAdmin.id(), "");
    assertEnded(byAdmin, token);

    Patient patient = user("");
    keycloak.addApp("short-lived", true);
    keycloak.addScope("patient/Condition.rs", "short-lived");
    String ofScope =
        new Login(keycloak, patient.id(), "short-lived", "patient/Condition.rs").accessToken();
    String ofApp = new Login(keycloak, patient.id(), "short-lived", LABS).accessToken();
    keycloak.admin("DELETE", "/client-scopes/" + keycloak.scopeId("patient/Condition.rs"), "");
    awaitEnded(patient, ofScope);
    assertReads(patient, ofApp);
    keycloak.admin("DELETE", "/clients/" + keycloak.clientId("short-lived"), "");
    awaitEnded(patient, ofApp);
  }

  @Test
  void aUserWhoLeavesTheDirectoryLosesTheirGrantsHoweverKeycloakNotices() throws Exception {
    try (LdapDirectory ldap = new LdapDirectory(keycloak)) {
      Patient staying = site.patientWithNote();
      ldap.add(staying.id());
      String kept = login(staying, LABS).accessToken();
      for (String notice : List.of("look-up", "search", "refresh", "withdrawal")) {
        Patient patient = site.patientWithNote();
        ldap.add(patient.id());
        Login login = login(patient, LABS);
        assertReads(patient, login.accessToken());
        String search = "/users?exact=true&username=" + patient.id();
        String user = "/users/" + keycloak.admin("GET", search, "").get(0).get("id").asText();
        ldap.delete(patient.id());
        keycloak.admin("POST", "/clear-user-cache", "");
        switch (notice) {
          case "look-up" ->
              assertThat(keycloak.asAdmin("GET", user, "").statusCode()).isEqualTo(404);
          case "search" -> assertThat(keycloak.admin("GET", search, "")).isEmpty();
          case "refresh" -> assertThat(login.refresh().statusCode()).isEqualTo(400);
          default ->
              assertThat(keycloak.asAdmin("DELETE", user + "/consents/" + APP, "").statusCode())
                  .isEqualTo(404);
        }
        assertHeld(patient, login.accessToken());
      }
      assertReads(staying, kept);
      keycloak.admin("DELETE", ldap.provider, "");
      awaitEnded(staying, kept);
    }
  }

  @Test
  void aConsentInTheAccountApiGrantsAgain() throws Exception {
    Patient patient = user("");
    site.cluster.client().revoke(Targets.patientAndApp(patient.id(), APP)).await();
    String labs = "{\"grantedScopes\":[{\"id\":\"" + keycloak.scopeId(LABS) + "\"}]}";
    assertThat(keycloak.account(patient.id(), "POST", CONSENT, labs).statusCode()).isEqualTo(428);
    assertThat(state(patient, LABS)).isEqualTo(List.of(1, false));
    assertThat(writeWithItsDate(patient, "POST", labs)).isEqualTo(200);
    assertThat(state(patient, LABS)).isEqualTo(List.of(1, true));
  }

  @Test
  void aTokenThatIsMadeFromAnotherGetsNoTicket() throws Exception {
    Patient patient = user("");
    Login own = new Login(keycloak, patient.id(), GATEWAY, "openid " + LABS, "code id_token");
    assertReads(patient, own.accessToken(), Login.field(own.refresh(), "access_token"));
    String token = login(patient, LABS).accessToken();
    for (var refused :
        List.of(
            exchange(token, "scope", LABS),
            exchange(own.accessToken(), "scope", LABS),
            keycloak.call(
                GATEWAY,
                "token",
                "grant_type",
                "urn:ietf:params:oauth:grant-type:uma-ticket",
                "audience",
                GATEWAY,
                "subject_token",
                own.accessToken()))) {
      assertThat(refused.body()).contains("invalid_scope", "not from an exchange");
    }

    // An exchange that needs no ticket works, and spoils no login.
    String bare = Login.field(exchange(own.accessToken()), "access_token");
    for (Boot boot : Boot.values()) {
      assertThat(read(boot, patient, bare).statusCode()).isEqualTo(403);
    }
    assertReads(patient, Login.field(own.refresh(), "access_token"));

    String refresh =
        Login.field(
            exchange(token, "requested_token_type", TOKEN_TYPE + "refresh_token"), "refresh_token");
    String scopes =
        "/clients/" + keycloak.clientId(GATEWAY) + "/%s-client-scopes/" + keycloak.scopeId(LABS);
    keycloak.admin("DELETE", scopes.formatted("optional"), "");
    keycloak.admin("PUT", scopes.formatted("default"), "");
    try {
      var refreshed =
          keycloak.call(GATEWAY, "token", "grant_type", "refresh_token", "refresh_token", refresh);
      assertThat(refreshed.body()).contains("not from an exchange");
    } finally {
      keycloak.admin("DELETE", scopes.formatted("default"), "");
      keycloak.admin("PUT", scopes.formatted("optional"), "");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"access_token", "refresh_token", "requesting_party_token"})
  void introspectionFindsARevokedTokenInactiveForGood(String hint) throws Exception {
    Patient patient = user("");
    String kind = hint.equals("refresh_token") ? hint : "access_token";
    String token = Login.field(new Login(keycloak, patient.id(), GATEWAY, LABS).answer, kind);
    String bare = Login.field(new Login(keycloak, patient.id(), GATEWAY, "openid").answer, kind);
    String ofOtherApp = login(patient, LABS).accessToken();
    assertThat(isActive(token, hint)).isTrue();

    site.cluster.client().revoke(Targets.patientAndApp(patient.id(), GATEWAY)).await();
    assertThat(isActive(token, hint)).isFalse();
    assertThat(isActive(bare, hint)).isTrue();
    assertThat(isActive(ofOtherApp, "access_token")).isTrue();

    FencelineClient.await(
        site.cluster.client().grant(new Grant(Targets.grant(patient.id(), GATEWAY, LABS), 1)));
    assertThat(isActive(token, hint)).isFalse();
  }

  @Test
  void aTokenFromBeforeItsScopeHadTheMapperIsActiveUntilARevoke() throws Exception {
    Patient patient = user("");
    keycloak.addScope("patient/Goal.rs", GATEWAY);
    String mappers =
        "/client-scopes/" + keycloak.scopeId("patient/Goal.rs") + "/protocol-mappers/models";
    var mapper = (ObjectNode) keycloak.admin("GET", mappers, "").get(0);
    keycloak.admin("DELETE", mappers + "/" + mapper.remove("id").asText(), "");
    String token = new Login(keycloak, patient.id(), GATEWAY, "patient/Goal.rs").accessToken();
    keycloak.admin("POST", mappers, mapper.toString());
    assertThat(isActive(token, "access_token")).isTrue();
    site.cluster.client().revoke(Targets.patient(patient.id())).await();
    assertThat(isActive(token, "access_token")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\"createdDate\":1,"})
  void anImportedConsentGetsATicketUnlessItsGrantWasRevoked(String date) throws Exception {
    String consent =
        ",\"clientConsents\":[{\"clientId\":\"%s\",%s\"grantedClientScopes\":[\"%s\"]}]"
            .formatted(APP, date, LABS);
    Patient untouched = user(consent);
    Login login = login(untouched, LABS);
    assertThat(login.askedForConsent).isFalse();
    assertReads(untouched, login.accessToken());

    // The user that is overwritten has withdrawn nothing, and the copy of the consent stands.
    keycloak.importUser(untouched.id(), consent);
    assertHeld(untouched, login.accessToken());
    assertThat(login(untouched, LABS).askedForConsent).isFalse();
    for (Boot boot : Boot.values()) {
      keycloak.child.await(
          "the lift", () -> read(boot, untouched, login.accessToken()).statusCode() == 200);
    }

    // A copy of the consent undoes no revoke.
    keycloak.admin("DELETE", "/users/" + untouched.id(), "");
    keycloak.importUser(untouched.id(), consent);
    assertEnded(untouched, login.accessToken());
    assertThat(state(untouched, LABS)).isEqualTo(List.of(1, false));

    Patient earlier = site.patientWithNote();
    site.cluster.client().revoke(Targets.patientAndApp(earlier.id(), APP)).await();
    keycloak.importUser(earlier.id(), consent);
    assertThat(login(earlier, LABS).answer.body()).contains("has been revoked");
    assertThat(state(earlier, LABS)).isEqualTo(List.of(1, false));

    Patient revoked = user(consent);
    site.cluster.client().revoke(Targets.patientAndApp(revoked.id(), APP)).await();
    assertReads(revoked, login(revoked, DRUGS).accessToken());
    assertThat(login(revoked, LABS).answer.body()).contains("has been revoked");
    assertThat(state(revoked, LABS)).isEqualTo(List.of(1, false));
  }

  @Test
  void noTicketIsIssuedWhereItWouldNotStandForThePatientsConsent() throws Exception {
    Patient patient = user("");
    keycloak.addApp("unasked", false);
    assertThat(new Login(keycloak, patient.id(), "unasked", LABS).answer.body())
        .contains("must require consent");

    String bare = login(patient, "openid").accessToken();
    for (Boot boot : Boot.values()) {
      var response = read(boot, patient, bare);
      assertThat(response.statusCode()).isEqualTo(403);
      assertThat(response.headers().firstValue("WWW-Authenticate").orElseThrow())
          .contains("insufficient_scope");
    }

    var profile = (ObjectNode) keycloak.admin("GET", "/users/profile", "");
    keycloak.admin(
        "PUT",
        "/users/profile",
        profile.deepCopy().put("unmanagedAttributePolicy", "ENABLED").toString());
    try {
      assertThat(login(patient, LABS).answer.body()).contains("must not be able to edit");
    } finally {
      keycloak.admin("PUT", "/users/profile", profile.toString());
    }
  }

  /** Writes Keycloak's client profile, which reaches the cluster through a new proxy. */
  private static Path connect() throws IOException {
    Path direct = site.directory.resolve("cluster/client.json");
    var profile = (ObjectNode) Keycloak.JSON.readTree(direct.toFile());
    proxy = new FaultProxy(Address.parse(profile.get("nodes").get(0).asText()).port());
    profile.putArray("nodes").add("127.0.0.1:" + proxy.port());
    Path wired = direct.resolveSibling("keycloak.json");
    Keycloak.JSON.writeValue(wired.toFile(), profile);
    return wired;
  }

  private static Login login(Patient patient, String scope) throws Exception {
    return new Login(keycloak, patient.id(), APP, scope);
  }

  private static void assertReads(Patient patient, String... tokens) throws Exception {
    for (Boot boot : Boot.values()) {
      for (String token : tokens) {
        assertThat(read(boot, patient, token).body()).contains("of-" + patient.id());
      }
    }
  }

  private static void assertEnded(Patient patient, String... tokens) throws Exception {
    for (Boot boot : Boot.values()) {
      for (String token : tokens) {
        var response = read(boot, patient, token);
        assertThat(response.statusCode()).isEqualTo(401);
        assertThat(response.headers().firstValue("WWW-Authenticate").orElseThrow())
            .contains("invalid_token", "revoked");
        assertThat(response.body()).isEmpty();
      }
    }
  }

  private static void assertHeld(Patient patient, String token) throws Exception {
    for (Boot boot : Boot.values()) {
      var response = read(boot, patient, token);
      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).contains("held");
    }
  }

  private static void awaitHeld(Patient patient, String token) throws Exception {
    for (Boot boot : Boot.values()) {
      keycloak.child.await("the hold", () -> read(boot, patient, token).statusCode() == 503);
    }
    assertHeld(patient, token);
  }

  private static void awaitEnded(Patient patient, String token) throws Exception {
    for (Boot boot : Boot.values()) {
      keycloak.child.await("the revoke", () -> read(boot, patient, token).statusCode() == 401);
    }
  }

  private static HttpResponse<String> read(Boot boot, Patient patient, String token)
      throws Exception {
    URI notes =
        URI.create(
            "http://127.0.0.1:" + site.app(boot).port + "/patients/" + patient.id() + "/notes");
    return keycloak.send(HttpRequest.newBuilder(notes).header("Authorization", "Bearer " + token));
  }

  /** The grant's epoch, and whether it is live. */
  private static List<Object> state(Patient patient, String scope) {
    GrantState state =
        FencelineClient.await(
            site.cluster.client().lookUp(Targets.grant(patient.id(), APP, scope)));
    return List.of(state.epoch(), state.ticket() != null);
  }

  private static Patient user(String moreFields) throws Exception {
    Patient patient = site.patientWithNote();
    keycloak.importUser(patient.id(), moreFields);
    return patient;
  }

  /** A client that may exchange and introspect the tokens for lab results, and its own. */
  private static void addGateway() throws Exception {
    String audience =
        """
        {"name":"gateway","protocol":"openid-connect","protocolMapper":"oidc-audience-mapper",
         "config":{"included.client.audience":"gateway","access.token.claim":"true"}}
        """;
    keycloak.admin(
        "POST",
        "/clients",
        """
        {"clientId":"gateway","secret":"gateway","consentRequired":true,"redirectUris":["http://127.0.0.1/callback"],
         "implicitFlowEnabled":true,"serviceAccountsEnabled":true,"authorizationServicesEnabled":true,
         "authorizationSettings":{"policyEnforcementMode":"PERMISSIVE","resources":[{"name":"notes"}]},
         "defaultClientScopes":["basic"],"optionalClientScopes":["%s"],"protocolMappers":[%s],
         "attributes":{"standard.token.exchange.enabled":"true",
          "standard.token.exchange.enableRefreshRequestedTokenType":"SAME_SESSION"}}
        """
            .formatted(LABS, audience));
    keycloak.admin(
        "POST", "/client-scopes/" + keycloak.scopeId(LABS) + "/protocol-mappers/models", audience);
  }

  private static HttpResponse<String> exchange(String token, String... more) throws Exception {
    Stream<String> fields =
        Stream.of(
            "grant_type",
            "urn:ietf:params:oauth:grant-type:token-exchange",
            "subject_token_type",
            TOKEN_TYPE + "access_token",
            "subject_token",
            token);
    return keycloak.call(
        GATEWAY, "token", Stream.concat(fields, Stream.of(more)).toArray(String[]::new));
  }

  private static HttpResponse<String> introspect(String token, String hint) throws Exception {
    return keycloak.call(GATEWAY, "token/introspect", "token", token, "token_type_hint", hint);
  }

  private static boolean isActive(String token, String hint) throws Exception {
    return Boolean.parseBoolean(Login.field(introspect(token, hint), "active"));
  }

  private static int writeWithItsDate(Patient patient, String method, String consent)
      throws Exception {
    var read = Keycloak.JSON.readTree(keycloak.account(patient.id(), "GET", CONSENT, "").body());
    var dated = (ObjectNode) Keycloak.JSON.readTree(consent);
    dated.set("lastUpdatedDate", read.get("lastUpdatedDate"));
    return keycloak.account(patient.id(), method, CONSENT, dated.toString()).statusCode();
  }
}
