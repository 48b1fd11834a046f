package io.fenceline.api.http;

import io.fenceline.api.Role;
import io.fenceline.client.ApiProtocol;
import io.vertx.core.Future;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Call streams, whose lines go through the same access, admission and handlers as requests do. */
public final class StreamEndpoint {
  private static final String REVOKE = "revoke";

  /** The calls whose word is followed by an idempotency key. */
  static final Set<String> KEYED =
      Set.of(REVOKE, ApiProtocol.CALL_GRANT_ONCE, ApiProtocol.CALL_GRANTS);

  static final String MORE_CALLS =
      String.join(
          ", ",
          ApiProtocol.CALL_GRANT_ONCE,
          ApiProtocol.CALL_RECEIPTS,
          ApiProtocol.CALL_GRANTS,
          ApiProtocol.CALL_LOOKUPS);

  private final Map<String, Endpoint> byWord = new HashMap<>();
  private final Access access;
  private final ApiMeters meters;

  /** Takes the plain endpoints, and by their words those that only lines reach. */
  public StreamEndpoint(
      List<Endpoint> plain, Map<String, Endpoint> groups, Access access, ApiMeters meters) {
    Function<String, Endpoint> at =
        path -> plain.stream().filter(each -> each.path().equals(path)).findAny().orElseThrow();
    byWord.putAll(groups);
    byWord.put(REVOKE, at.apply("/v1/revokes"));
    byWord.put("grant", at.apply("/v1/grants"));
    byWord.put(ApiProtocol.CALL_GRANT_ONCE, at.apply("/v1/grants"));
    byWord.put("lookup", at.apply("/v1/lookups"));
    this.access = access;
    this.meters = meters;
  }

  public Endpoint endpoint() {
    return Endpoint.of(
        "POST /v1/calls?wait",
        Set.of(Role.REVOKE, Role.GRANT, Role.LOOKUP),
        RequestKind.STREAM,
        opening -> new StreamSession(this, opening).serve());
  }

  Endpoint named(String word) {
    Endpoint endpoint = byWord.get(word);
    if (endpoint == null) {
      throw new IllegalArgumentException(
          "a call is revoke, revokes, receipts, grant, grant-once, grants, lookup or lookups");
    }
    return endpoint;
  }

  /** Always succeeds, perhaps with a refusal. A token may be withdrawn while its stream is open. */
  Future<Reply> run(ApiCall opening, Endpoint endpoint, CallTransport line) {
    String label = endpoint.label();
    return Future.succeededFuture(line)
        .compose(_ -> {
          access.allow(endpoint, opening.token());
          ApiCall call = opening.another(line, endpoint.kind());
          return access.serve(endpoint, call).andThen(_ -> call.leave());
        })
        .onFailure(cause -> access.log().failed(endpoint, opening.token(), cause))
        .otherwise(cause -> Reply.of(Problems.of(label, cause)))
        .onSuccess(reply -> meters.answered(label, reply.status()));
  }
}
