package io.fenceline.api.http;

import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One event loop's share of the API's connections. */
public final class Listener extends VerticleBase {
  private final HttpServerOptions options;
  private final StampedTls tls;
  private final Supplier<KeyCertOptions> certificate;
  private final Dispatcher dispatcher;
  private final ApiLimits limits;
  private final UnsentReplies unsent;
  private final ConnectionPlaces places;
  private final Map<HttpConnection, ApiConnection> connections = new HashMap<>();
  private KeyCertOptions served;

  public Listener(
      HttpServerOptions options,
      StampedTls tls,
      Supplier<KeyCertOptions> certificate,
      Dispatcher dispatcher,
      ApiLimits limits) {
    this.tls = tls;
    this.certificate = certificate;
    served = certificate.get();
    this.options = new HttpServerOptions(options).setKeyCertOptions(served);
    this.dispatcher = dispatcher;
    this.limits = limits;
    unsent = new UnsentReplies(limits.unsentBytesPerLoop());
    places = new ConnectionPlaces(limits.connectionsPerLoop());
  }

  @Override
  public Future<?> start() {
    vertx.setPeriodic(1_000, _ -> closeIdle());
    return vertx
        .createHttpServer(options)
        .connectionHandler(this::connected)
        .requestHandler(request -> requested(request, dispatcher::dispatch))
        .invalidRequestHandler(request -> requested(request, dispatcher::dispatchMalformed))
        // A failed handshake is the peer's trouble, and anyone could fill the log with them.
        .exceptionHandler(_ -> {})
        .listen()
        .onSuccess(server -> vertx.setPeriodic(1_000, _ -> takeUpRenewal(server)));
  }

  /** Connections that are open keep the certificate that they were made with. */
  private void takeUpRenewal(HttpServer server) {
    KeyCertOptions latest = certificate.get();
    if (!latest.equals(served)) {
      served = latest;
      var _ =
          server.updateSSLOptions(options.getSslOptions().copy().setKeyCertOptions(latest), true);
    }
  }

  private void connected(HttpConnection connection) {
    var opened = new ApiConnection(connection, tls, context, unsent, places, limits.idle());
    if (!places.take(opened, opened.stranger())) {
      var _ = connection.close();
      return;
    }
    connections.put(connection, opened);
    connection.closeHandler(_ -> {
      connections.remove(connection);
      places.giveBack(opened);
    });
    connection.exceptionHandler(_ -> {});
  }

  private void requested(HttpServerRequest request, Consumer<HttpTransport> serve) {
    ApiConnection connection = connections.get(request.connection());
    if (connection != null) {
      connection.requested();
      serve.accept(new HttpTransport(request, connection));
    }
  }

  private void closeIdle() {
    long nowNanos = System.nanoTime();
    for (Map.Entry<HttpConnection, ApiConnection> each : List.copyOf(connections.entrySet())) {
      if (each.getValue().isIdle(nowNanos)) {
        var _ = each.getKey().close();
      }
    }
  }
}
