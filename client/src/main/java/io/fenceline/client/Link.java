package io.fenceline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.vertx.core.Future;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.SocketAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A warm HTTP/2 connection to one node, and what that node last said of itself. */
final class Link {
  private static final Exchange PROBE = Exchange.get("/readyz");
  private static final long BUSY_PROBE_NANOS = MILLISECONDS.toNanos(40);
  private static final long IDLE_PROBE_NANOS = SECONDS.toNanos(1);
  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(100);

  /** After a long silence a new connection recovers sooner than TCP's backed-off resends do. */
  private static final long HANG_UP_NANOS = SECONDS.toNanos(2);

  private static final long CONNECT_TIMEOUT_MILLIS = 1_000;

  private final Address address;
  private final HttpClientAgent http;
  private final String authorization;
  private final long silenceNanos;
  private final Runnable changed;

  private @Nullable HttpClientConnection connection;
  private @Nullable Readiness readiness;
  private String trouble = "not connected yet";
  private boolean asking;
  private long askedNanos = System.nanoTime() - IDLE_PROBE_NANOS;
  private long heardNanos = askedNanos;
  private boolean leads;
  private long leadsSinceNanos;

  Link(Address address, HttpClientAgent http, String token, long silenceNanos, Runnable changed) {
    this.address = address;
    this.http = http;
    this.authorization = "Bearer " + token;
    this.silenceNanos = silenceNanos;
    this.changed = changed;
  }

  /** Connects, probes or hangs up, whichever is due. */
  void tend(long nowNanos, boolean busy) {
    long sinceAsked = nowNanos - askedNanos;
    if (connection == null) {
      if (!asking && sinceAsked >= (busy ? REDIAL_NANOS : IDLE_PROBE_NANOS)) {
        dial(nowNanos);
      }
    } else if (silentNanos(nowNanos) > HANG_UP_NANOS) {
      drop(connection, "it does not answer");
    } else if (!asking && sinceAsked >= (busy ? BUSY_PROBE_NANOS : IDLE_PROBE_NANOS)) {
      probe(connection, nowNanos);
    }
  }

  boolean answers(long nowNanos) {
    return readiness != null && silentNanos(nowNanos) <= silenceNanos;
  }

  boolean healthy(long nowNanos) {
    return answers(nowNanos) && readiness != null && readiness.healthy();
  }

  boolean leads() {
    return leads;
  }

  long leadsSinceNanos() {
    return leadsSinceNanos;
  }

  /** Whether this is the node with that name or API address. */
  boolean is(String node) {
    return address.toString().equals(node) || (readiness != null && readiness.node().equals(node));
  }

  String describe(long nowNanos) {
    if (readiness == null) {
      return address + ": " + trouble;
    }
    return address + ": " + (answers(nowNanos) ? readiness.state() : "it does not answer");
  }

  /** Sends a request. {@code reader} gets the reply before any of its body has been delivered. */
  <T> Future<T> send(Exchange exchange, Function<HttpClientResponse, Future<T>> reader) {
    if (connection == null) {
      return Future.failedFuture(trouble);
    }
    RequestOptions options =
        new RequestOptions()
            .setMethod(exchange.method())
            .setHost(Wire.SERVER_NAME)
            .setPort(address.port())
            .setURI(exchange.uri())
            .putHeader("authorization", authorization);
    exchange.headers().forEach(options::putHeader);
    return connection
        .request(options)
        .compose(request -> {
          Future<T> reply = request.response().compose(head -> reader.apply(heard(head)));
          var _ = exchange.body().length() == 0 ? request.send() : request.send(exchange.body());
          return reply;
        });
  }

  private HttpClientResponse heard(HttpClientResponse response) {
    heardNanos = System.nanoTime();
    boolean leadsNow = "true".equals(response.getHeader(Wire.LEADS));
    if (leadsNow && !leads) {
      leadsSinceNanos = heardNanos;
    }
    leads = leadsNow;
    return response;
  }

  private long silentNanos(long nowNanos) {
    return asking ? Math.min(nowNanos - askedNanos, nowNanos - heardNanos) : 0;
  }

  private void dial(long nowNanos) {
    asking = true;
    askedNanos = nowNanos;
    http.connect(
            new HttpConnectOptions()
                .setServer(SocketAddress.inetSocketAddress(address.port(), address.host()))
                .setHost(Wire.SERVER_NAME)
                .setPort(address.port())
                .setConnectTimeout(CONNECT_TIMEOUT_MILLIS))
        .onComplete(
            opened -> {
              connection = opened;
              opened.closeHandler(_ -> drop(opened, "it closed the connection"));
              opened.exceptionHandler(cause -> drop(opened, cause.toString()));
              probe(opened, System.nanoTime());
            },
            cause -> {
              asking = false;
              trouble = cause.getCause() == null ? cause.toString() : cause.getCause().toString();
            });
  }

  private void probe(HttpClientConnection on, long nowNanos) {
    asking = true;
    askedNanos = nowNanos;
    send(PROBE, HttpClientResponse::body)
        .map(body -> Wire.decode(body.getBytes(), Readiness.class))
        .onComplete(
            answer -> {
              if (on.equals(connection)) {
                asking = false;
                readiness = answer;
                changed.run();
              }
            },
            cause -> drop(on, cause.toString()));
  }

  private void drop(HttpClientConnection lost, String why) {
    if (lost.equals(connection)) {
      connection = null;
      readiness = null;
      asking = false;
      leads = false;
      trouble = why;
      var _ = lost.close();
      changed.run();
    }
  }
}
