package io.fenceline.api;

import io.fenceline.api.http.ApiLimits;
import io.fenceline.log.LogNode;
import io.fenceline.log.Service;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;

/** A second API of a running node, behind which the log refuses holds as an upgraded one does. */
public final class ApiWithoutHolds {
  private static final Answer OFF =
      Answer.newBuilder()
          .setRejection(Rejection.newBuilder().setKind(Rejection.Kind.KIND_HOLDS_OFF))
          .build();

  private ApiWithoutHolds() {}

  public static AutoCloseable start(ServerConfig own, Server server, int port) throws IOException {
    LogNode node = (LogNode) server.service();
    InvocationHandler refusing =
        (proxy, method, arguments) ->
            arguments != null
                    && arguments[0] instanceof Request request
                    && (request.hasHold() || !request.getListHolds().getPatient().isEmpty())
                ? CompletableFuture.completedFuture(OFF)
                : method.invoke(node, arguments);
    Service log =
        (Service)
            Proxy.newProxyInstance(
                Service.class.getClassLoader(), new Class<?>[] {Service.class}, refusing);
    ServerConfig config =
        new ServerConfig(
            own.name(),
            own.data(),
            own.keys(),
            own.peerListen(),
            own.agentListen(),
            "127.0.0.1:" + port,
            own.members(),
            own.routes(),
            own.joining(),
            own.lease());
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    return HttpApi.start(
        config, NodeKeys.read(own.keys()), log, node.history(), meters, ApiLimits.DEFAULT);
  }
}
