package io.fenceline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.SocketAddress;
import java.time.Duration;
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
  private long tendedNanos;

  /** How long the node has said nothing while a probe was out, less this thread's own delays. */
  private long silentNanos;

  private int unanswered;
  private boolean leads;
  private long leadsSinceNanos;

  Link(Address address, HttpClientAgent http, String token, Duration silence, Runnable changed) {
    this.address = address;
    this.http = http;
    this.authorization = "Bearer " + token;
    this.silenceNanos = silence.toNanos();
    this.changed = changed;
  }

  /**
   * Connects, probes or hangs up, whichever is due.
   *
   * @param lateNanos how late this thread is, which is no fault of the node's
   */
  void tend(long nowNanos, long lateNanos, boolean busy) {
    if (asking) {
      silentNanos += Math.max(0, nowNanos - tendedNanos - lateNanos);
    }
    tendedNanos = nowNanos;
    long sinceAsked = nowNanos - askedNanos;
    if (connection == null) {
      if (!asking && sinceAsked >= (busy ? REDIAL_NANOS : IDLE_PROBE_NANOS)) {
        dial(nowNanos);
      }
    } else if (silentNanos > HANG_UP_NANOS) {
      drop(connection, "it does not answer");
    } else if (!asking && sinceAsked >= (busy ? BUSY_PROBE_NANOS : IDLE_PROBE_NANOS)) {
      probe(connection, nowNanos);
    }
  }

  boolean answers() {
    return readiness != null && silentNanos <= silenceNanos;
  }

  boolean saysHealthy() {
    return readiness != null && readiness.healthy();
  }

  /** How many requests, waits aside, the node has yet to begin to answer. */
  int unanswered() {
    return unanswered;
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

  String describe() {
    if (readiness == null) {
      return address + ": " + trouble;
    }
    return address + ": " + (answers() ? readiness.state() : "it does not answer");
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
    int weight = exchange.waits() ? 0 : 1;
    unanswered += weight;
    Buffer body = exchange.body();
    return connection
        .request(options)
        .compose(request -> {
          // Failures reach the reply's future; with no handler they would be logged as well.
          request.exceptionHandler(_ -> {});
          return body.length() == 0 ? request.send() : request.send(body);
        })
        .andThen(_ -> unanswered -= weight)
        .compose(head -> reader.apply(heard(head)));
  }

  private HttpClientResponse heard(HttpClientResponse response) {
    silentNanos = 0;
    boolean leadsNow = "true".equals(response.getHeader(Wire.LEADS));
    if (leadsNow && !leads) {
      leadsSinceNanos = System.nanoTime();
    }
    leads = leadsNow;
    return response;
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
              opened.goAwayHandler(_ -> drop(opened, "it is closing"));
              opened.exceptionHandler(_ -> {});
              silentNanos = 0;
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
