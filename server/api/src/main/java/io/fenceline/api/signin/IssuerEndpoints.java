package io.fenceline.api.signin;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fenceline.api.Role;
import io.fenceline.api.endpoint.AdminEndpoints;
import io.fenceline.api.endpoint.LogClient;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.Issuer;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SyncRequest;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Trusting, listing and removing issuers. */
public record IssuerEndpoints(LogClient log, TrustedIssuers issuers, Executor workers) {
  /** A key that is misspelt, such as {@code app}, must not widen a rule. */
  private static final ObjectMapper STRICT =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .build();

  public List<Endpoint> all() {
    Set<Role> admin = Set.of(Role.ADMIN);
    return List.of(
        Endpoint.of("GET /v1/issuers", admin, RequestKind.QUERY, this::list),
        Endpoint.of("PUT /v1/issuers/{name}", admin, RequestKind.ADMIN, this::trust),
        Endpoint.of("DELETE /v1/issuers/{name}", admin, RequestKind.ADMIN, this::remove));
  }

  private Future<Reply> list(ApiCall call) {
    return log.catchUp(call)
        .compose(_ ->
            call.offload(
                workers,
                () -> {
                  Map<String, Issuer> byName = new LinkedHashMap<>();
                  issuers.all().forEach(each -> byName.put(each.name(), each.issuer()));
                  return Reply.json(Map.of("issuers", byName));
                }));
  }

  private Future<Reply> trust(ApiCall call) {
    String name = nameIn(call);
    return call.body()
        .compose(body -> confirmed(call).map(body))
        .compose(body -> call.offload(workers, () -> discover(read(body))))
        .compose(found -> change(call, name, found, "trusted the issuer "));
  }

  private Future<Reply> remove(ApiCall call) {
    String name = nameIn(call);
    return confirmed(call)
        .compose(_ -> {
          if (!issuers.wasEverTrusted(name)) {
            throw NOT_FOUND.because("no issuer has had that name");
          }
          return change(call, name, null, "removed the issuer ");
        });
  }

  /** The majority has shown that the caller's token is good, and this node has caught up. */
  private Future<Void> confirmed(ApiCall call) {
    return log.submit(call, Request.newBuilder().setSync(SyncRequest.getDefaultInstance()))
        .compose(_ -> log.catchUp(call));
  }

  private Future<Reply> change(ApiCall call, String name, @Nullable Registration to, String done) {
    return log.catchUp(call)
        .compose(_ -> {
          TrustedIssuers.refuseIfSignedOut(log.service(), call.token());
          Request.Builder change = issuers.change(name, to);
          return change == null ? Future.succeededFuture() : log.submit(call, change);
        })
        .map(_ -> AdminEndpoints.done(call, done + name));
  }

  private static String nameIn(ApiCall call) {
    if (!call.variable().matches("[a-z0-9][a-z0-9-]{0,31}")) {
      throw INVALID.because("an issuer's name is 1 to 32 lower-case letters, digits and dashes");
    }
    return call.variable();
  }

  private static Issuer read(byte[] body) {
    try {
      Issuer issuer = STRICT.readValue(body, Issuer.class);
      if (issuer == null) {
        throw INVALID.because("the body must be a JSON object");
      }
      return issuer;
    } catch (JsonProcessingException e) {
      throw INVALID.because("that is no issuer: " + e.getOriginalMessage());
    } catch (IOException _) {
      throw INVALID.because("the body is not JSON in UTF-8");
    }
  }

  private static Registration discover(Issuer issuer) {
    try {
      return Registration.discover(issuer);
    } catch (IllegalArgumentException e) {
      throw INVALID.because(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw unavailable("this node cannot use the issuer: " + e.getMessage());
    }
  }
}
