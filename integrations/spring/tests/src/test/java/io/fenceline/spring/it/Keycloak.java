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

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final int port = FreePorts.one();
  private final List<String> command = new ArrayList<>();
  private final Path home;
  Child child;

  Keycloak(Path directory, TestPostgres postgres, Path profile) throws Exception {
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
            "--http-port=" + port,
            "--db=postgres",
            "--db-url=jdbc:postgresql://127.0.0.1:" + postgres.port() + "/keycloak",
            "--db-username=postgres",
            "--db-password=none",
            "--bootstrap-admin-username=admin",
            "--bootstrap-admin-password=admin",
            "--spi-user--jpa--fenceline-profile=" + profile));
    start();
  }

  void start() throws IOException {
    child = Child.start(home.resolve("keycloak.log"), command);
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

  @Override
  public void close() {
    child.close();
  }

  private String token(String realm, String client, String user) throws Exception {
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

  private HttpResponse<String> as(String token, String method, String path, String body)
      throws Exception {
    return send(
        HttpRequest.newBuilder(URI.create(url(path)))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .header("Accept", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body)));
  }
}
