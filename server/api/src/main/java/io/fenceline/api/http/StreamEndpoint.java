package io.fenceline.api.http;

import io.fenceline.api.Role;
import io.fenceline.client.ApiProtocol;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Call streams, whose lines go through the same access, admission and handlers as requests do. */
public final class StreamEndpoint {
  static final String REVOKE = "revoke";

  private final Map<String, Endpoint> byWord;
  private final Access access;
  private final ApiMeters meters;

  public StreamEndpoint(
      List<Endpoint> others, Endpoint groups, Endpoint waits, Access access, ApiMeters meters) {
    Function<String, Endpoint> at =
        path -> others.stream().filter(each -> each.path().equals(path)).findAny().orElseThrow();
    this.byWord =
        Map.of(
            REVOKE,
            at.apply("/v1/revokes"),
            ApiProtocol.CALL_REVOKES,
            groups,
            ApiProtocol.CALL_RECEIPTS,
            waits,
            "grant",
            at.apply("/v1/grants"),
            ApiProtocol.CALL_GRANT_ONCE,
            at.apply("/v1/grants"),
            "lookup",
            at.apply("/v1/lookups"));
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
          "a call is revoke, revokes, receipts, grant, grant-once or lookup");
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
