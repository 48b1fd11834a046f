package io.fenceline.api;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fenceline.client.Flushes;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One event loop's share of the API's connections. */
final class Listener extends VerticleBase {
  static final int MAX_CONNECTIONS = 4_096;

  /** Only a whole request head keeps a connection open, so trickling bytes does not. */
  private static final long FIRST_REQUEST_NANOS = SECONDS.toNanos(5);

  private static final long NEXT_REQUEST_NANOS = SECONDS.toNanos(150);

  private final HttpServerOptions options;
  private final Dispatcher dispatcher;
  private final Map<HttpConnection, Long> deadlineNanos = new HashMap<>();

  Listener(HttpServerOptions options, Dispatcher dispatcher) {
    this.options = options;
    this.dispatcher = dispatcher;
  }

  @Override
  public Future<?> start() {
    vertx.setPeriodic(1_000, _ -> closeIdle());
    return vertx
        .createHttpServer(options)
        .connectionHandler(this::connected)
        .requestHandler(this::requested)
        .invalidRequestHandler(request -> dispatcher.dispatchMalformed(request, context))
        // A failed handshake is the peer's trouble, and anyone could fill the log with them.
        .exceptionHandler(_ -> {})
        .listen();
  }

  private void connected(HttpConnection connection) {
    if (deadlineNanos.size() >= MAX_CONNECTIONS) {
      var _ = connection.close();
      return;
    }
    deadlineNanos.put(connection, System.nanoTime() + FIRST_REQUEST_NANOS);
    connection.closeHandler(_ -> deadlineNanos.remove(connection));
    connection.exceptionHandler(_ -> {});
    Flushes.consolidate(connection);
  }

  private void requested(HttpServerRequest request) {
    deadlineNanos.replace(request.connection(), System.nanoTime() + NEXT_REQUEST_NANOS);
    dispatcher.dispatch(request, context);
  }

  private void closeIdle() {
    long nowNanos = System.nanoTime();
    for (Map.Entry<HttpConnection, Long> entry : List.copyOf(deadlineNanos.entrySet())) {
      if (nowNanos - entry.getValue() > 0) {
        var _ = entry.getKey().close();
      }
    }
  }
}
