package io.fenceline.spring.it;

import static io.fenceline.client.FencelineClient.await;
import static io.fenceline.spring.it.Keycloak.LABS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.client.GrantState;
import io.fenceline.client.Targets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An administrator's upkeep and mistakes in a real Keycloak, none of which may revoke a grant. */
class KeycloakMistakesIT {
  private static Site site;
  private static Keycloak keycloak;

  private final String patient = UUID.randomUUID().toString();
  private final String app = "app-" + patient;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    site = new Site(directory);
    keycloak =
        new Keycloak(
            directory,
            site.postgres,
            directory.resolve("cluster/client.json"),
            "--spi-user--jpa--fenceline-directory-seconds=1");
    keycloak.awaitFirstStart();
    var profile = (ObjectNode) keycloak.admin("GET", "/users/profile", "");
    keycloak.admin(
        "PUT", "/users/profile", profile.put("unmanagedAttributePolicy", "ADMIN_EDIT").toString());
  }

  @AfterAll
  static void stop() throws IOException {
    keycloak.close();
    site.close();
  }

  @BeforeEach
  void addApp() throws Exception {
    keycloak.addApp(app, true);
  }

  @Test
  void aRealmThatIsImportedOverItselfKeepsItsTickets() throws Exception {
    keycloak.importUser(patient, "");
    GrantState given = consent(LABS);
    keycloak.reimportRealm();
    assertThat(stopped(LABS).ticket()).isEqualTo(given.ticket());
    assertThat(new Login(keycloak, patient, app, LABS).askedForConsent).isFalse();
    assertThat(state(LABS)).isEqualTo(given);
    withdraw();
    assertThat(state(LABS).ticket()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Patient", "another"})
  void aMapperThatNamesTheWrongAttributeOnlyHolds(String wrong) throws Exception {
    String scope = addScopeAndUser();
    Login login = new Login(keycloak, patient, app, scope);
    GrantState given = state(scope);
    takePatientFrom(scope, wrong);
    assertThat(login.refresh().statusCode()).isEqualTo(400);
    assertThat(stopped(scope).ticket()).isEqualTo(given.ticket()).isNotNull();
    takePatientFrom(scope, "patient");
    assertThat(consent(scope)).isEqualTo(given);
  }

  @Test
  void aWithdrawalRevokesWhileTheMapperIsWrong() throws Exception {
    String scope = addScopeAndUser();
    Login login = new Login(keycloak, patient, app, scope);
    takePatientFrom(scope, "Patient");
    assertThat(login.refresh().statusCode()).isEqualTo(400);
    assertThat(stopped(scope).ticket()).isNotNull();
    withdraw();
    assertThat(state(scope).ticket()).isNull();
  }

  @Test
  void aDirectorysMapperThatNamesTheWrongAttributeOnlyHolds() throws Exception {
    try (LdapDirectory ldap = new LdapDirectory(keycloak)) {
      ldap.add(patient);
      try {
        GrantState given = consent(LABS);
        var mapper =
            (ObjectNode)
                keycloak.admin("GET", "/components?parent=directory&name=patient", "").get(0);
        configure("/components/" + mapper.get("id").asText(), "ldap.attribute", "mistyped");
        keycloak.admin("POST", "/user-storage/directory/sync?action=triggerFullSync", "");
        assertThat(stopped(LABS).ticket()).isEqualTo(given.ticket()).isNotNull();
      } finally {
        keycloak.admin("DELETE", ldap.provider, "");
      }
    }
  }

  @Test
  void aMissingUsersHoldIsLiftedOnceKeycloakKeepsThatUserItself() throws Exception {
    try (LdapDirectory ldap = new LdapDirectory(keycloak)) {
      ldap.add(patient);
      try {
        GrantState given = consent(LABS);
        ldap.delete(patient);
        assertThat(stopped(LABS).ticket()).isNotNull();
        keycloak.admin("POST", "/user-storage/directory/unlink-users", "");
        keycloak.child.await("the lift", () -> state(LABS).equals(given));
      } finally {
        keycloak.admin("DELETE", ldap.provider, "");
      }
    }
  }

  private String addScopeAndUser() throws Exception {
    keycloak.importUser(patient, "");
    var user = (ObjectNode) keycloak.admin("GET", "/users/" + patient, "");
    user.withObjectProperty("attributes").putArray("another").add("staff-" + patient);
    keycloak.admin("PUT", "/users/" + patient, user.toString());
    keycloak.addScope("scope-" + patient, app);
    return "scope-" + patient;
  }

  private static void takePatientFrom(String scope, String attribute) throws Exception {
    String models = "/client-scopes/" + keycloak.scopeId(scope) + "/protocol-mappers/models";
    var mapper = (ObjectNode) keycloak.admin("GET", models, "").get(0);
    mapper.withObjectProperty("config").put("user.attribute", attribute);
    keycloak.admin("PUT", models + "/" + mapper.get("id").asText(), mapper.toString());
  }

  private static void configure(String address, String setting, String value) throws Exception {
    var component = (ObjectNode) keycloak.admin("GET", address, "");
    component.withObjectProperty("config").putArray(setting).add(value);
    keycloak.admin("PUT", address, component.toString());
  }

  private GrantState consent(String scope) throws Exception {
    assertThat(new Login(keycloak, patient, app, scope).accessToken()).isNotEmpty();
    return state(scope);
  }

  private void withdraw() throws Exception {
    assertThat(
            keycloak
                .account(patient, "DELETE", "/applications/" + app + "/consent", "")
                .statusCode())
        .isEqualTo(204);
  }

  /** Waits until the grant is held or revoked. */
  private GrantState stopped(String scope) throws Exception {
    keycloak.child.await(
        "a stop", () -> state(scope).hold() != null || state(scope).ticket() == null);
    return state(scope);
  }

  private GrantState state(String scope) {
    return await(site.cluster.client().lookUp(Targets.grant(patient, app, scope)));
  }
}
