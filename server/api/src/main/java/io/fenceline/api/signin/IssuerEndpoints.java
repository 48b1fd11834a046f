package io.fenceline.api.signin;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.NOT_DONE;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import io.fenceline.api.Role;
import io.fenceline.api.endpoint.AdminEndpoints;
import io.fenceline.api.endpoint.LogClient;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.Issuer;
import io.fenceline.protocol.pb.Answer;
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
  /** A key that is misspelt, such as {@code app}, must not widen a rule. Nor may a null. */
  private static final ObjectMapper STRICT =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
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
        .compose(body -> {
          ByteString key = LogClient.callKey(call, "trust " + name, body);
          return confirmed(call)
              .compose(_ -> call.offload(workers, () -> discover(name, read(body))))
              .compose(found ->
                  key.isEmpty()
                      ? changeWithoutKey(call, name, body, found)
                      : change(call, key, name, found));
        })
        .map(_ -> AdminEndpoints.done(call, "trusted the issuer " + name));
  }

  /**
   * The body stands for the key, so that a late copy changes nothing. The same call may also be
   * meant anew, and must not then pass for done.
   */
  private Future<Answer> changeWithoutKey(
      ApiCall call, String name, byte[] body, Registration found) {
    ByteString key = LogClient.callKey(call, "", issuers.generation() + " trust " + name, body);
    return change(call, key, name, found)
        .compose(answer -> log.catchUp(call).map(answer))
        .map(answer -> {
          if (answer.getRepeated() && !issuers.isTrustedAs(name, found)) {
            throw NOT_DONE.because(
                "nothing was done, since this may be a late copy of a call that a later change has"
                    + " replaced; send it with an Idempotency-Key, as the command does from release 0.6.1");
          }
          return answer;
        });
  }

  private Future<Reply> remove(ApiCall call) {
    String name = nameIn(call);
    ByteString key = LogClient.callKey(call, "remove " + name, new byte[0]);
    return confirmed(call)
        .compose(_ -> {
          if (!issuers.wasEverTrusted(name)) {
            throw NOT_FOUND.because("no issuer has had that name");
          }
          return change(call, key, name, null);
        })
        .map(_ -> AdminEndpoints.done(call, "removed the issuer " + name));
  }

  /** The majority has shown that the caller's token is good, and this node has caught up. */
  private Future<Void> confirmed(ApiCall call) {
    return log.submit(call, Request.newBuilder().setSync(SyncRequest.getDefaultInstance()))
        .compose(_ -> log.catchUp(call));
  }

  private Future<Answer> change(
      ApiCall call, ByteString key, String name, @Nullable Registration to) {
    return log.catchUp(call)
        .compose(_ -> {
          // A leader of release 0.6.0 does not check this.
          TrustedIssuers.refuseIfSignedOut(log.service(), call.token());
          return log.submit(
              call, Request.newBuilder().setSetting(issuers.change(name, to)).setCallKey(key));
        });
  }

  private static String nameIn(ApiCall call) {
    if (!call.variable().matches("[a-z0-9][a-z0-9-]{0,31}")) {
      throw INVALID.because("an issuer's name is 1 to 32 lower-case letters, digits and dashes");
    }
    return call.variable();
  }

  private static Issuer read(byte[] body) {
    try {
      JsonNode given = STRICT.readTree(body);
      if (!given.isObject()) {
        throw INVALID.because("the body must be a JSON object");
      }
      if (holdsNull(given)) {
        throw INVALID.because("that is no issuer: it holds a null; leave out what has no value");
      }
      return STRICT.treeToValue(given, Issuer.class);
    } catch (JsonProcessingException e) {
      throw INVALID.because("that is no issuer: " + e.getOriginalMessage());
    } catch (IOException _) {
      throw INVALID.because("the body is not JSON in UTF-8");
    }
  }

  private static boolean holdsNull(JsonNode json) {
    return json.isNull() || json.valueStream().anyMatch(IssuerEndpoints::holdsNull);
  }

  private Registration discover(String name, Issuer issuer) {
    issuers.refuseTwin(name, issuer);
    try {
      return Registration.discover(issuer, issuers.tokenKey);
    } catch (IllegalArgumentException e) {
      throw INVALID.because(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw unavailable("this node cannot use the issuer: " + e.getMessage());
    }
  }
}
