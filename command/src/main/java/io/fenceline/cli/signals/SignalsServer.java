package io.fenceline.cli.signals;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fenceline.base.Addresses;
import io.fenceline.cli.signals.StreamApi.Reply;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/** The transmitter's HTTPS. The bearer token alone decides whose stream a call is about. */
final class SignalsServer {
  private static final int MAX_BODY_BYTES = 128 << 10;
  private static final int CALLS_OF_A_RECEIVER = 4;
  private static final String BEARER = "Bearer ";
  private static final ObjectMapper JSON = new ObjectMapper();

  static {
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("jdk.httpserver.maxConnections", "4096");
  }

  private record Caller(StreamApi api, Semaphore calls) {}

  private final SignalsConfig config;
  private final Map<String, Object> publicDocuments;

  /** By the digests of their tokens, so that a lookup's time tells nothing of a token. */
  private final Map<HashCode, Caller> callers = new HashMap<>();

  SignalsServer(SignalsConfig config, Signer signer) {
    this.config = config;
    String issuer = config.issuer();
    Map<String, Object> metadata =
        Map.of(
            "spec_version",
            "1_0",
            "issuer",
            issuer,
            "jwks_uri",
            issuer + "/jwks.json",
            "delivery_methods_supported",
            List.of(StreamApi.PUSH, StreamApi.POLL),
            "configuration_endpoint",
            issuer + "/stream",
            "status_endpoint",
            issuer + "/status",
            "verification_endpoint",
            issuer + "/verify",
            "authorization_schemes",
            List.of(Map.of("spec_urn", "urn:ietf:rfc:6750")),
            "default_subjects",
            "ALL");
    publicDocuments =
        Map.of(
            "GET /.well-known/ssf-configuration", metadata, "GET /jwks.json", signer.publicKeys());
  }

  void admit(String token, Outbox outbox) {
    var caller =
        new Caller(new StreamApi(config.issuer(), outbox), new Semaphore(CALLS_OF_A_RECEIVER));
    Receiver.require(
        callers.put(digest(token), caller) == null,
        outbox.receiver.name() + " has another receiver's token; delete its file to get a new one");
  }

  /** Serves the receivers that have been admitted, until the process ends. */
  void start() throws IOException {
    var tls = new HttpsConfigurator(Pem.serving(config.certificate(), config.key()));
    HttpsServer server = HttpsServer.create(Addresses.resolve(config.listen()), 1_024);
    server.setHttpsConfigurator(tls);
    server.createContext("/", this::serve);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String call = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
      String header = exchange.getRequestHeaders().getFirst("Authorization");
      Caller caller =
          header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
              ? callers.get(digest(header.substring(BEARER.length()).strip()))
              : null;
      if (publicDocuments.containsKey(call)) {
        send(exchange, new Reply(200, publicDocuments.get(call)));
      } else if (caller == null) {
        exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
        send(exchange, Reply.error(401, "authentication_failed", "send the receiver's token"));
      } else if (!caller.calls.tryAcquire()) {
        exchange.getResponseHeaders().set("Retry-After", "1");
        send(
            exchange,
            Reply.invalid(429, "a receiver has " + CALLS_OF_A_RECEIVER + " calls at once"));
      } else {
        try {
          send(exchange, answer(caller.api, call, exchange));
        } finally {
          caller.calls.release();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static Reply answer(StreamApi api, String call, HttpExchange exchange)
      throws IOException, InterruptedException {
    byte[] bytes = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (bytes.length > MAX_BODY_BYTES) {
      return Reply.invalid(413, "the body is over " + MAX_BODY_BYTES + " bytes");
    }
    JsonNode body;
    try {
      body = JSON.readTree(bytes);
    } catch (JsonProcessingException _) {
      return Reply.invalid(400, "the body is not JSON");
    }
    if (!body.isObject() && !body.isMissingNode()) {
      return Reply.invalid(400, "the body must be a JSON object");
    }
    List<String> ids =
        new QueryStringDecoder(exchange.getRequestURI()).parameters().get("stream_id");
    return api.answer(call, ids == null ? null : ids.getFirst(), body);
  }

  private static void send(HttpExchange exchange, Reply reply) throws IOException {
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    if (reply.body() == null) {
      exchange.sendResponseHeaders(reply.status(), -1);
      return;
    }
    byte[] body = JSON.writeValueAsBytes(reply.body());
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.getResponseHeaders().set("Content-Language", "en");
    exchange.sendResponseHeaders(reply.status(), body.length);
    exchange.getResponseBody().write(body);
  }

  private static HashCode digest(String token) {
    return Hashing.sha256().hashString(token, UTF_8);
  }
}
