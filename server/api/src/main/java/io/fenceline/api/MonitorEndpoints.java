package io.fenceline.api;

import io.fenceline.client.Readiness;
import io.fenceline.history.History;
import io.fenceline.log.Service;
import io.vertx.core.Future;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** Status, health and metrics. They answer on a node that is cut off, too. */
record MonitorEndpoints(
    String node,
    Service service,
    History history,
    CredentialReport credentials,
    ApiMeters meters,
    Executor workers) {
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  List<Endpoint> all() {
    return List.of(
        Endpoint.of("GET /readyz", Set.of(), Traffic.PUBLIC, _ -> health(503)),
        Endpoint.of("GET /healthz", Set.of(), Traffic.PUBLIC, _ -> health(200)),
        Endpoint.of("GET /v1/status", Role.ORDINARY, Traffic.MONITOR, this::status),
        Endpoint.of("GET /metrics", Set.of(Role.MONITOR), Traffic.MONITOR, this::metrics));
  }

  private Future<Reply> health(int statusIfCannotConfirm) {
    boolean healthy = service.inTouch();
    String state = healthy ? Readiness.HEALTHY : Readiness.CANNOT_CONFIRM;
    Reply reply =
        Reply.json(
            new Readiness(
                node, state, service.leads(), List.copyOf(credentials.records().withdrawnNodes())));
    return Future.succeededFuture(healthy ? reply : reply.withStatus(statusIfCannotConfirm));
  }

  private Future<Reply> status(Call call) {
    return call.await(
        service
            .status()
            .thenApplyAsync(
                status ->
                    Reply.json(Statuses.of(node, status, history.roster().absent(), credentials)),
                workers));
  }

  private Future<Reply> metrics(Call call) {
    return call.offload(workers, () -> Reply.of(PROMETHEUS_TEXT, meters.scrape()));
  }
}
