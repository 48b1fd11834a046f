package io.fenceline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fenceline.client.Issuer;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An OpenID Connect issuer on loopback, with the device grant. */
final class MockIssuer implements AutoCloseable {
  static final String AUDIENCE = "fenceline";
  static final String USER_CODE = "WXYZ-1234";

  final String url;
  private final HttpServer server;
  private volatile ECKey key;

  /** The ID token that the next poll gets, as if its person had approved. */
  volatile @Nullable String approved;

  /** The reply to the start of a sign-in, if it is not the usual one. */
  volatile @Nullable String device;

  MockIssuer() throws IOException, JOSEException {
    int port = FreePorts.inARow(1);
    url = "http://127.0.0.1:" + port;
    key = newKey();
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  private static ECKey newKey() throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyID(UUID.randomUUID().toString()).generate();
  }

  void rotate() throws JOSEException {
    key = newKey();
  }

  Issuer with(Issuer.Rule... rules) {
    return new Issuer(url, AUDIENCE, List.of(rules));
  }

  static Issuer.Rule group(String name, String... roles) {
    return new Issuer.Rule("groups", name, List.of(roles), null, null);
  }

  /** The claims of a token that is good for ten minutes. */
  JWTClaimsSet.Builder claims(String subject, String... groups) {
    return new JWTClaimsSet.Builder()
        .issuer(url)
        .audience(AUDIENCE)
        .subject(subject)
        .jwtID(UUID.randomUUID().toString())
        .claim("exp", Instant.now().getEpochSecond() + 600)
        .claim("groups", List.of(groups));
  }

  String sign(JWTClaimsSet.Builder claims) throws JOSEException {
    var header = new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build();
    SignedJWT token = new SignedJWT(header, claims.build());
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }

  private void answer(HttpExchange exchange) throws IOException {
    String idToken = approved;
    Map<String, String> replies =
        Map.of(
            "/.well-known/openid-configuration",
            "{'issuer':'@','jwks_uri':'@/keys','device_authorization_endpoint':'@/device','token_endpoint':'@/token'}",
            "/keys",
            new JWKSet(key).toString(),
            "/device",
            device != null
                ? device
                : "{'device_code':'%s','user_code':'%s','verification_uri':'@/approve','interval':1}"
                    .formatted(UUID.randomUUID(), USER_CODE),
            "/token",
            idToken == null
                ? "{'error':'authorization_pending'}"
                : "{'id_token':'" + idToken + "'}");
    String reply = replies.getOrDefault(exchange.getRequestURI().getPath(), "{'error':'none'}");
    byte[] body = reply.replace('\'', '"').replace("@", url).getBytes(UTF_8);
    try (exchange) {
      exchange.sendResponseHeaders(reply.startsWith("{'error'") ? 400 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
