package io.fenceline.client;

import static io.fenceline.client.FencelineClient.query;

import io.vertx.core.http.HttpMethod;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Trusting OpenID Connect issuers, which needs the role admin, and signing in, which needs none.
 */
public final class Issuers {
  /** For the profile of a client that only signs in. */
  public static final String NO_TOKEN = "none";

  private record Listed(Map<String, Issuer> issuers) {}

  private final FencelineClient client;

  Issuers(FencelineClient client) {
    this.client = client;
  }

  /** If that changes anything, it signs out all who came through this issuer. */
  public CompletableFuture<Void> trust(String name, Issuer issuer) {
    return client.act(Exchange.put(path(name), ApiProtocol.encode(issuer)).once(), Route.HEALTHY);
  }

  /** Signs out all who came through it. Hosts that have enrolled keep their credentials. */
  public CompletableFuture<Void> remove(String name) {
    return client.act(Exchange.of(HttpMethod.DELETE, path(name)).once(), Route.HEALTHY);
  }

  public CompletableFuture<Map<String, Issuer>> list() {
    return client
        .quick(query(Exchange.get("/v1/issuers"), Listed.class))
        .thenApply(Listed::issuers);
  }

  /**
   * Exchanges an issuer's token, which works once.
   *
   * @param attempt a secret of 16 characters or more. Only who repeats it can repeat the exchange.
   */
  public CompletableFuture<SignIn> signIn(String issuersToken, String attempt) {
    return post("/v1/sign-ins", Map.of("token", issuersToken, "attempt", attempt), SignIn.class);
  }

  /** The same at the issuer of this name, for a token that several would take. */
  public CompletableFuture<SignIn> signIn(String issuer, String issuersToken, String attempt) {
    var body = Map.of("issuer", issuer, "token", issuersToken, "attempt", attempt);
    return post("/v1/sign-ins", body, SignIn.class);
  }

  /** Begins a person's sign-in. The issuer's name is needed only if people have several. */
  public CompletableFuture<SignIn.Device> begin(@Nullable String issuer) {
    Map<String, String> body = issuer == null ? Map.of() : Map.of("issuer", issuer);
    return post("/v1/sign-ins/device", body, SignIn.Device.class);
  }

  /** Call it at the device's interval, until it gives a token or fails. */
  public CompletableFuture<SignIn> collect(SignIn.Device begun) {
    var body = Map.of("issuer", begun.issuer(), "device_code", begun.deviceCode());
    return post("/v1/sign-ins", body, SignIn.class);
  }

  private <T> CompletableFuture<T> post(String path, Map<String, String> body, Class<T> type) {
    return client.bulk(query(Exchange.post(path, ApiProtocol.encode(body)), type));
  }

  private static String path(String name) {
    return "/v1/issuers/" + FencelineClient.segment(name);
  }
}
