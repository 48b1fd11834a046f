package io.fenceline.api.endpoint;

import io.fenceline.api.Role;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.ApiMeters;
import io.fenceline.api.http.CredentialReport;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestKind;
import io.fenceline.client.Readiness;
import io.fenceline.history.History;
import io.fenceline.log.Service;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** Status, health and metrics. They answer on a node that is cut off, too. */
public record MonitorEndpoints(
    String node,
    Service service,
    History history,
    CredentialReport credentials,
    ApiMeters meters,
    Executor workers) {
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  public List<Endpoint> all() {
    return List.of(
        Endpoint.of("GET /readyz", Set.of(), RequestKind.PUBLIC, _ -> health(503)),
        Endpoint.of("GET /healthz", Set.of(), RequestKind.PUBLIC, _ -> health(200)),
        Endpoint.of("GET /v1/status", Role.ORDINARY, RequestKind.MONITOR, this::status),
        Endpoint.of("GET /metrics", Set.of(Role.MONITOR), RequestKind.MONITOR, this::metrics));
  }

  private Future<Reply> health(int statusIfCannotConfirm) {
    boolean healthy = service.inTouch() && !service.lags();
    String state = healthy ? Readiness.HEALTHY : Readiness.CANNOT_CONFIRM;
    Reply reply =
        Reply.json(
            new Readiness(
                node, state, service.leads(), List.copyOf(credentials.records().withdrawnNodes())));
    return Future.succeededFuture(healthy ? reply : reply.withStatus(statusIfCannotConfirm));
  }

  private Future<Reply> status(ApiCall call) {
    return call.await(
        service
            .status()
            .thenApplyAsync(
                status ->
                    Reply.json(
                        StatusReplies.of(
                            node,
                            status,
                            history.roster().absent(),
                            credentials,
                            service.settings())),
                call.turnsOn(workers)));
  }

  private Future<Reply> metrics(ApiCall call) {
    return call.offload(workers, () -> Reply.of(PROMETHEUS_TEXT, meters.scrape()));
  }
}
