package io.fenceline.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.SocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** The warm way to one node, and what that node last said of itself. */
final class Link {
  private static final Exchange PROBE = Exchange.get("/readyz");
  private static final long PROMPT_NANOS = MILLISECONDS.toNanos(100);

  /** After a long silence a new connection recovers sooner than TCP's backed-off resends do. */
  private static final long HANG_UP_NANOS = SECONDS.toNanos(2);

  private static final long CONNECT_TIMEOUT_MILLIS = 1_000;

  /** How often a node is probed, and dialled if there is no connection. */
  enum Pace {
    IDLE(1_000, 1_000),
    /** Calls are open and make no progress. */
    BUSY(40, 100),
    /** The same, and no leader answers. */
    SEARCHING(10, 100);

    final long probeNanos;
    final long redialNanos;

    Pace(long probeMillis, long redialMillis) {
      probeNanos = MILLISECONDS.toNanos(probeMillis);
      redialNanos = MILLISECONDS.toNanos(redialMillis);
    }
  }

  private final Context loop;
  private final Address address;
  private final HttpClientAgent http;
  private final Supplier<String> token;
  private final long silenceNanos;
  private final Runnable changed;

  private @Nullable Connections connections;
  private @Nullable CallStream stream;
  private @Nullable Readiness readiness;
  private String trouble = "not connected yet";
  private String streamToken = "";
  private String certificateId = "";
  private boolean tried;
  private boolean asking;
  private long askedNanos = System.nanoTime() - Pace.IDLE.probeNanos;
  private long tendedNanos;

  /** How long the node has said nothing while a probe was out, less this thread's own delays. */
  private long silentNanos;

  private int unanswered;
  private boolean leads;
  private long leadsSinceNanos;

  Link(
      Context loop,
      Address address,
      HttpClientAgent http,
      Supplier<String> token,
      Duration silence,
      Runnable changed) {
    this.loop = loop;
    this.address = address;
    this.http = http;
    this.token = token;
    this.silenceNanos = silence.toNanos();
    this.changed = changed;
  }

  /**
   * Connects, probes or hangs up, whichever is due.
   *
   * @param lateNanos how late this thread is, which is no fault of the node's
   */
  void tend(long nowNanos, long lateNanos, Pace pace) {
    if (asking) {
      silentNanos += Math.max(0, nowNanos - tendedNanos - lateNanos);
    }
    tendedNanos = nowNanos;
    if (connections != null) {
      connections.tend();
    }
    long sinceAsked = nowNanos - askedNanos;
    if (connections == null) {
      if (!asking && sinceAsked >= pace.redialNanos) {
        dial(nowNanos);
      }
    } else if (silentNanos > HANG_UP_NANOS) {
      drop(connections, "it does not answer");
    } else if (!asking && sinceAsked >= pace.probeNanos) {
      probe(connections, nowNanos);
    }
  }

  boolean answers() {
    return readiness != null && silentNanos <= silenceNanos;
  }

  boolean answersPromptly() {
    return silentNanos <= PROMPT_NANOS;
  }

  /** Whether it has answered or failed at least once. */
  boolean wasTried() {
    return tried;
  }

  String certificateId() {
    return certificateId;
  }

  /** Null unless it has answered on this connection. */
  @Nullable Readiness readiness() {
    return readiness;
  }

  boolean saysHealthy() {
    return readiness != null && readiness.healthy();
  }

  /** Whether it can take a request, with fewer than {@code window} unanswered, waits aside. */
  boolean hasRoom(int window) {
    return connections != null && unanswered < window && connections.hasRoom();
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

  /**
   * Completes at the reply's end, and fails if it is a refusal.
   *
   * @param answered runs when the reply begins or the exchange fails
   */
  Future<Void> send(Exchange exchange, Runnable answered, Consumer<Document> reader) {
    int weight = exchange.weight();
    unanswered += weight;
    Runnable begun =
        () -> {
          unanswered -= weight;
          answered.run();
        };
    if (exchange.line() != null) {
      return openStream().send(exchange, begun, reader);
    }
    return request(requireNonNull(connections).pick(), exchange)
        .andThen(unused -> begun.run())
        .compose(response -> Replies.read(response, reader));
  }

  private CallStream openStream() {
    if (stream != null && !streamToken.equals(token.get())) {
      stream.finish();
      stream = null;
    }
    if (stream == null || stream.hasEnded()) {
      streamToken = token.get();
      Future<HttpClientRequest> unsent =
          prepare(requireNonNull(connections).first(), CallStream.OPENING);
      stream = new CallStream(loop, unsent, () -> silentNanos = 0);
    }
    return stream;
  }

  private Future<HttpClientResponse> request(HttpClientConnection on, Exchange exchange) {
    Buffer body = exchange.body();
    return prepare(on, exchange)
        .compose(request -> body.length() == 0 ? request.send() : request.send(body))
        .map(this::heard);
  }

  private Future<HttpClientRequest> prepare(HttpClientConnection on, Exchange exchange) {
    RequestOptions options =
        new RequestOptions()
            .setMethod(exchange.method())
            .setHost(ApiProtocol.SERVER_NAME)
            .setPort(address.port())
            .setURI(exchange.uri());
    // A probe also goes to a node that may turn out to have been withdrawn.
    if (!exchange.equals(PROBE)) {
      options.putHeader("authorization", "Bearer " + token.get());
    }
    exchange.headers().forEach(options::putHeader);
    // Failures reach the reply's future; with no handler they would be logged as well.
    return on.request(options).map(request -> request.exceptionHandler(unused -> {}));
  }

  private HttpClientResponse heard(HttpClientResponse response) {
    silentNanos = 0;
    boolean leadsNow = "true".equals(response.getHeader(ApiProtocol.LEADS));
    if (leadsNow && !leads) {
      leadsSinceNanos = System.nanoTime();
    }
    leads = leadsNow;
    return response;
  }

  private Future<HttpClientConnection> connect() {
    HttpConnectOptions options =
        new HttpConnectOptions()
            .setServer(SocketAddress.inetSocketAddress(address.port(), address.host()))
            .setHost(ApiProtocol.SERVER_NAME)
            .setPort(address.port())
            .setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    // This way a client that is closing fails the future, and throws nothing.
    return Future.succeededFuture(options)
        .compose(http::connect)
        .andThen((opened, failure) -> {
          if (failure == null) {
            opened.exceptionHandler(unused -> {});
            Flushes.consolidate(opened);
          }
        });
  }

  private void dial(long nowNanos) {
    asking = true;
    askedNanos = nowNanos;
    connect()
        .onComplete(
            first -> {
              Connections opened = new Connections(first, this::connect);
              connections = opened;
              certificateId = certificateIdOf(first);
              silentNanos = 0;
              first.closeHandler(unused -> drop(opened, "it closed the connection"));
              first.goAwayHandler(unused -> drop(opened, "it is closing"));
              probe(opened, System.nanoTime());
            },
            cause -> {
              asking = false;
              tried = true;
              trouble = requireNonNullElse(cause.getCause(), cause).toString();
            });
  }

  private static String certificateIdOf(HttpClientConnection connection) {
    try {
      return ((X509Certificate) connection.peerCertificates().get(0))
          .getSerialNumber()
          .toString(16);
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException("a handshake succeeded without a certificate", e);
    }
  }

  private void probe(Connections on, long nowNanos) {
    asking = true;
    askedNanos = nowNanos;
    request(on.first(), PROBE)
        .compose(Replies::body)
        .map(body -> ApiProtocol.decode(body.getBytes(), Readiness.class))
        .onComplete(
            answer -> {
              if (on.equals(connections)) {
                asking = false;
                readiness = answer;
                tried = true;
                changed.run();
              }
            },
            cause -> drop(on, cause.toString()));
  }

  private void drop(Connections lost, String why) {
    if (lost.equals(connections)) {
      connections = null;
      stream = null;
      readiness = null;
      asking = false;
      leads = false;
      tried = true;
      trouble = why;
      lost.close();
      changed.run();
    }
  }
}
