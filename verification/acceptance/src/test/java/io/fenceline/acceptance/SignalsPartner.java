package io.fenceline.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.JWKSet;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Trusting;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Executors;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/**
 * The outside parties' end of Shared Signals: a server for pushes, and calls to the transmitter.
 */
final class SignalsPartner implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();

  final String listen = "127.0.0.1:" + FreePorts.one();
  final String issuer = "https://" + listen;
  private final Site site;
  private final HttpsServer server;
  private final HttpClient http;

  /** Leaves tls.pem and tls.key, which both ends use. */
  SignalsPartner(Site site) throws Exception {
    this.site = site;
    String keytool = System.getProperty("java.home") + "/bin/keytool";
    String options =
        " -genkeypair -keyalg EC -storepass secret -dname CN=test -ext SAN=ip:127.0.0.1 -keystore tls.p12";
    site.start("keytool", List.of((keytool + options).split(" "))).finish();
    char[] password = "secret".toCharArray();
    KeyStore store = KeyStore.getInstance(site.file("tls.p12").toFile(), password);
    pem("tls.pem", "CERTIFICATE", store.getCertificate("mykey").getEncoded());
    pem("tls.key", "PRIVATE KEY", store.getKey("mykey", password).getEncoded());
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, password);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    server =
        HttpsServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.one()), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    http = HttpClient.newBuilder().sslContext(Trusting.only(site.file("tls.pem"))).build();
  }

  void pem(String file, String label, byte[] der) throws Exception {
    String text = Base64.getMimeEncoder(64, "\n".getBytes(UTF_8)).encodeToString(der);
    Files.writeString(
        site.file(file),
        "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, text, label));
  }

  /** Returns the address. */
  String serve(String path, HttpHandler handler) {
    server.createContext(path, handler);
    return "https://127.0.0.1:" + server.getAddress().getPort() + path;
  }

  /** Calls with that receiver's token, or with a wrong one if the name is empty. */
  HttpResponse<String> call(String receiver, String method, String path, String body)
      throws Exception {
    String token =
        receiver.isEmpty()
            ? "wrong"
            : Files.readString(site.file("state/" + receiver + ".token")).strip();
    return http.send(
        HttpRequest.newBuilder(URI.create(issuer + path))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .method(method, BodyPublishers.ofString(body))
            .build(),
        BodyHandlers.ofString());
  }

  JsonNode ok(String receiver, String method, String path, String body) throws Exception {
    HttpResponse<String> reply = call(receiver, method, path, body);
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    return JSON.readTree(reply.body());
  }

  JWKSet keys() throws Exception {
    JsonNode metadata = ok("", "GET", "/.well-known/ssf-configuration", "");
    assertThat(metadata.get("issuer").asText()).isEqualTo(issuer);
    String path = metadata.get("jwks_uri").asText().substring(issuer.length());
    JWKSet keys = JWKSet.parse(ok("", "GET", path, "").toString());
    assertThat(keys.containsNonPublicKeys()).isFalse();
    return keys;
  }

  /** The token's claims, once it has passed the rules of Shared Signals for every event. */
  JsonNode claims(String token, JWKSet keys, String audience) throws Exception {
    JWSObject signed = JWSObject.parse(token);
    var key = keys.getKeyByKeyId(signed.getHeader().getKeyID()).toRSAKey();
    assertThat(signed.verify(new RSASSAVerifier(key))).isTrue();
    assertThat(signed.getHeader().getType().toString()).isEqualTo("secevent+jwt");
    JsonNode claims = JSON.readTree(signed.getPayload().toString());
    assertThat(claims.fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder("iss", "aud", "jti", "iat", "txn", "sub_id", "events");
    assertThat(claims.get("iss").asText()).isEqualTo(issuer);
    assertThat(claims.get("aud").asText()).isEqualTo(audience);
    assertThat(claims.get("events")).hasSize(1);
    return claims;
  }

  /** The last word of an event's type, and its patient if it has one. */
  static String brief(JsonNode claims) {
    String type = claims.get("events").fieldNames().next().replaceAll(".*[/:]", "");
    return (type + " " + claims.at("/sub_id/user/id").asText()).strip();
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
  }
}
