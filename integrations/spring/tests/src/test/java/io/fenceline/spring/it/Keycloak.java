package io.fenceline.spring.it;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.testkit.TestPostgres;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A real Keycloak on PostgreSQL, with the provider and the realm of examples/consent. */
final class Keycloak implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();
  static final String LABS = "patient/Observation.rs";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final int port = FreePorts.one();
  private final List<String> command = new ArrayList<>();
  private final Path home;
  Child child;

  Keycloak(Path directory, TestPostgres postgres, Path profile, String... options)
      throws Exception {
    home = Files.createDirectories(directory.resolve("keycloak"));
    String install =
        "tar xzf $(cat $0/integrations/spring/tests/target/keycloak-archive) --strip-components=1"
            + " && cp $0/integrations/keycloak/target/*-provider.jar providers"
            + " && mkdir -p data/import && cp $0/examples/consent/realm.json data/import";
    try (Child tar =
        Child.start(
            home.resolve("install.log"), List.of("sh", "-c", install, Boot.HOME.toString()))) {
      tar.finish();
    }
    postgres.execute("CREATE DATABASE keycloak");
    command.addAll(
        List.of(
            "env",
            "JAVA_HOME=" + System.getProperty("java.home"),
            "JAVA_OPTS_APPEND=-XX:TieredStopAtLevel=1 -Xmx1g",
            "bin/kc.sh",
            "start-dev",
            "--import-realm",
            "--http-host=127.0.0.1",
            "--db=postgres",
            "--db-url=jdbc:postgresql://127.0.0.1:" + postgres.port() + "/keycloak",
            "--db-username=postgres",
            "--db-password=none",
            "--bootstrap-admin-username=admin",
            "--bootstrap-admin-password=admin",
            "--spi-user--jpa--fenceline-profile=" + profile));
    command.addAll(List.of(options));
    start();
  }

  /**
   * A second node on the database of one that has started. The two share no cache, so each goes on
   * with what it read before the other changed it, as a node does until it hears of a change.
   */
  Keycloak(Keycloak first) throws IOException {
    home = first.home;
    command.addAll(first.command);
    command.add("--hostname=" + first.url(""));
    start();
  }

  void start() throws IOException {
    List<String> all = new ArrayList<>(command);
    all.add("--http-port=" + port);
    child = Child.start(home.resolve("keycloak-" + port + ".log"), all);
  }

  /** Stops the node, exports the realm and imports it over itself, and starts the node again. */
  void reimportRealm() throws Exception {
    child.close();
    for (String step : List.of("export --realm=exchange", "import")) {
      List<String> all = new ArrayList<>(command.subList(0, command.indexOf("start-dev")));
      all.addAll(List.of((step + " --dir=saved").split(" ")));
      command.stream().filter(option -> option.matches("--(db|spi).*")).forEach(all::add);
      try (Child run = Child.start(home.resolve(step.substring(0, 6) + ".log"), all)) {
        run.finish();
      }
    }
    Files.delete(home.resolve("keycloak-" + port + ".log"));
    start();
    awaitStart();
  }

  /** It builds the server and then its schema, each of which is slow on a busy machine. */
  void awaitFirstStart() throws Exception {
    for (String stage : List.of("augmentation completed", "Initializing master realm")) {
      child.await(
          stage, () -> child.output().contains(stage) || child.output().contains("Listening on"));
    }
    awaitStart();
  }

  void awaitStart() throws Exception {
    child.awaitOutput("Listening on");
    child.await(
        "the realm", () -> send(HttpRequest.newBuilder(URI.create(issuer()))).statusCode() == 200);
  }

  String issuer() {
    return url("/realms/exchange");
  }

  String url(String path) {
    return "http://127.0.0.1:" + port + path;
  }

  /** Calls the realm's admin API, which must succeed. */
  JsonNode admin(String method, String path, String body) throws Exception {
    var response = asAdmin(method, path, body);
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 299);
    return JSON.readTree(response.body());
  }

  HttpResponse<String> asAdmin(String method, String path, String body) throws Exception {
    return as(token("master", "admin-cli", "admin"), method, "/admin/realms/exchange" + path, body);
  }

  /** Calls the account API as a user, whose password is their name. */
  HttpResponse<String> account(String user, String method, String path, String body)
      throws Exception {
    return as(token("exchange", "portal", user), method, "/realms/exchange/account" + path, body);
  }

  /** Calls an OpenID Connect endpoint as a client, whose secret is its name if it has one. */
  HttpResponse<String> call(String client, String endpoint, String... fields) throws Exception {
    List<String> all = new ArrayList<>(List.of("client_id", client, "client_secret", client));
    all.addAll(List.of(fields));
    return post(issuer() + "/protocol/openid-connect/" + endpoint, all.toArray(String[]::new));
  }

  HttpResponse<String> post(String url, String... fields) throws Exception {
    return send(form(url, fields));
  }

  HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return http.send(
        request.timeout(Duration.ofSeconds(30)).build(), HttpResponse.BodyHandlers.ofString());
  }

  /** The fields are names and values in turn. */
  static HttpRequest.Builder form(String url, String... fields) {
    return HttpRequest.newBuilder(URI.create(url))
        .header("Content-Type", "application/x-www-form-urlencoded")
        .POST(HttpRequest.BodyPublishers.ofString(encode(fields)));
  }

  static String encode(String... fields) {
    List<String> pairs = new ArrayList<>();
    for (int i = 0; i < fields.length; i += 2) {
      pairs.add(fields[i] + "=" + URLEncoder.encode(fields[i + 1], UTF_8));
    }
    return String.join("&", pairs);
  }

  void importUser(String name, String moreFields) throws Exception {
    admin(
        "POST",
        "/partialImport",
        """
        {"ifResourceExists":"OVERWRITE",
         "users":[{"id":"%1$s","username":"%1$s","enabled":true,"firstName":"A","lastName":"B","email":"%1$s@example.org",
          "attributes":{"patient":["%1$s"]},"credentials":[{"type":"password","value":"%1$s"}],
          "realmRoles":["default-roles-exchange"]%2$s}]}
        """
            .formatted(name, moreFields));
  }

  void addApp(String name, boolean asksConsent) throws Exception {
    admin(
        "POST",
        "/clients",
        """
        {"clientId":"%s","publicClient":true,"consentRequired":%s,"redirectUris":["http://127.0.0.1/callback"],
         "defaultClientScopes":["basic"],"optionalClientScopes":["%s"]}
        """
            .formatted(name, asksConsent, LABS));
  }

  void addScope(String name, String app) throws Exception {
    admin(
        "POST",
        "/client-scopes",
        """
        {"name":"%s","protocol":"openid-connect",
         "protocolMappers":[{"name":"ticket","protocol":"openid-connect","protocolMapper":"fenceline-ticket"}]}
        """
            .formatted(name));
    admin("PUT", "/clients/" + clientId(app) + "/optional-client-scopes/" + scopeId(name), "");
  }

  String clientId(String app) throws Exception {
    return admin("GET", "/clients?clientId=" + app, "").get(0).get("id").asText();
  }

  String scopeId(String name) throws Exception {
    return admin("GET", "/client-scopes", "")
        .valueStream()
        .filter(scope -> scope.get("name").asText().equals(name))
        .findAny()
        .orElseThrow()
        .get("id")
        .asText();
  }

  @Override
  public void close() {
    child.close();
  }

  String token(String realm, String client, String user) throws Exception {
    var response =
        post(
            url("/realms/" + realm + "/protocol/openid-connect/token"),
            "grant_type",
            "password",
            "client_id",
            client,
            "username",
            user,
            "password",
            user);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JSON.readTree(response.body()).get("access_token").asText();
  }

  HttpResponse<String> as(String token, String method, String path, String body) throws Exception {
    return send(
        HttpRequest.newBuilder(URI.create(url(path)))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .header("Accept", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body)));
  }
}
