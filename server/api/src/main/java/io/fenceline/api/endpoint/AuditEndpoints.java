package io.fenceline.api.endpoint;

import static io.fenceline.api.http.Problems.valid;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;

import io.fenceline.api.NodeKeys;
import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.Registry;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** The registry and the proofs. Each answer reflects all that was committed before. */
public record AuditEndpoints(
    HistoryReader receipts, NodeKeys keys, Cosigning cosigning, Executor workers) {
  public List<Endpoint> all() {
    Set<Role> audit = Set.of(Role.AUDIT);
    Set<Role> observers = Set.of(Role.AUDIT, Role.MONITOR);
    Reply publicKey = Reply.of(Reply.TEXT, keys.publicKey());
    return List.of(
        Endpoint.of("GET /v1/registry?version", observers, RequestKind.QUERY, this::registry),
        Endpoint.of("GET /v1/checkpoint", audit, RequestKind.QUERY, this::checkpoint),
        Endpoint.of("GET /v1/consistency?from&to", audit, RequestKind.QUERY, this::consistency),
        Endpoint.constant("/v1/public-key", publicKey));
  }

  private Future<Reply> registry(ApiCall call) {
    long asked = call.parameters().number("version", 0, Long.MAX_VALUE, -1);
    return receipts.answer(
        call,
        workers,
        history -> {
          long version = asked < 0 ? history.registryVersion() : asked;
          return history
              .roster(version)
              .map(roster ->
                  new Registry(version, roster.members(), roster.declared(), roster.allAbsent()))
              .orElseThrow(() -> NOT_FOUND.because("there is no registry version " + version));
        });
  }

  private Future<Reply> checkpoint(ApiCall call) {
    return receipts
        .upToDate(call)
        .compose(_ -> call.offload(workers, () -> receipts.history().checkpoint(keys.signer())))
        .compose(own -> cosigning.byMajority(call, own))
        .map(Reply::json);
  }

  private Future<Reply> consistency(ApiCall call) {
    long from = call.parameters().number("from", 0, Long.MAX_VALUE);
    long to = call.parameters().number("to", from, Long.MAX_VALUE);
    return receipts.answer(call, workers, history -> valid(() -> history.consistency(from, to)));
  }
}
