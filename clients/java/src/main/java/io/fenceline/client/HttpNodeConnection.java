package io.fenceline.client;

import io.fenceline.base.Reachable;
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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** HTTP/2 to one node: requests, and one call stream. */
final class HttpNodeConnection implements NodeConnection {
  private static final Exchange PROBE = Exchange.get("/readyz");

  /** Each of these can also be sent as a request. */
  private static final List<String> NEWER_CALLS =
      List.of(ApiProtocol.CALL_GRANT_ONCE, ApiProtocol.CALL_GRANTS, ApiProtocol.CALL_LOOKUPS);

  /** Connects on one event loop. */
  record Connector(Context loop, HttpClientAgent http, Supplier<String> token)
      implements NodeConnection.Connector {
    @Override
    public Future<NodeConnection> connect(Address address, Listener listener) {
      return open(address).map(first -> new HttpNodeConnection(this, address, first, listener));
    }

    private Future<HttpClientConnection> open(Address address) {
      // This way a client that is closing fails the future, and throws nothing.
      return Future.succeededFuture(address)
          .compose(this::lookUp)
          .map(server ->
              new HttpConnectOptions()
                  .setServer(SocketAddress.inetSocketAddress(server))
                  .setHost(ApiProtocol.SERVER_NAME)
                  .setPort(address.port()))
          .compose(http::connect)
          .andThen((opened, failure) -> {
            if (failure == null) {
              opened.exceptionHandler(unused -> {});
            }
          });
    }

    /** As the system does, and afresh for each connection. */
    private Future<InetSocketAddress> lookUp(Address address) {
      Callable<InetSocketAddress> find =
          () -> Reachable.among(InetAddress.getAllByName(address.host()), address.port());
      return loop.executeBlocking(find, false);
    }
  }

  private final Context loop;
  private final Supplier<String> token;
  private final Address address;
  private final Listener listener;
  private final ConnectionPool pool;
  private @Nullable CallStream stream;
  private String streamToken = "";

  /** An older node would end its stream at a line that it has not named. */
  private String moreCalls = "";

  private HttpNodeConnection(
      Connector connector, Address address, HttpClientConnection first, Listener listener) {
    this.loop = connector.loop();
    this.token = connector.token();
    this.address = address;
    this.listener = listener;
    pool = new ConnectionPool(first, () -> connector.open(address));
    first.closeHandler(unused -> listener.closed(this, "it closed the connection"));
    // A node pings while a batch arrives, since the probe may be stuck behind that.
    first.pingHandler(unused -> listener.heard());
    first.goAwayHandler(unused -> listener.closed(this, "it is closing"));
  }

  @Override
  public String certificateId() {
    try {
      return ((X509Certificate) pool.first().peerCertificates().get(0))
          .getSerialNumber()
          .toString(16);
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException("a handshake succeeded without a certificate", e);
    }
  }

  @Override
  public boolean hasRoom() {
    return pool.hasRoom();
  }

  @Override
  public void tick() {
    pool.tick();
  }

  @Override
  public Future<Readiness> probe() {
    return request(pool.first(), PROBE)
        .compose(response -> Replies.body(response, listener::heard))
        .map(body -> ApiProtocol.decode(body.getBytes(), Readiness.class));
  }

  @Override
  public Future<Void> send(Exchange exchange, Runnable begun, Consumer<byte[]> reader) {
    String line = exchange.line();
    if (ApiProtocol.CALL_RECEIPTS.equals(line) && !moreCalls.contains(line)) {
      begun.run();
      return Future.failedFuture(Problem.Kind.INVALID.because("the node takes no such call"));
    }
    if (line != null && takes(line)) {
      return openStream().send(exchange, begun, reader);
    }
    return request(pool.pick(), exchange)
        .andThen(unused -> begun.run())
        .compose(response -> Replies.read(response, listener::heard, reader));
  }

  private boolean takes(String line) {
    for (String word : NEWER_CALLS) {
      if (line.startsWith(word)) {
        return moreCalls.contains(word);
      }
    }
    return true;
  }

  @Override
  public boolean takesGrantGroups() {
    return takes(ApiProtocol.CALL_GRANTS);
  }

  @Override
  public void close() {
    pool.close();
  }

  private CallStream openStream() {
    if (stream != null && !streamToken.equals(token.get())) {
      stream.finish();
      stream = null;
    }
    if (stream == null || stream.hasEnded()) {
      streamToken = token.get();
      Future<HttpClientRequest> unsent = prepare(pool.first(), CallStream.OPENING);
      stream = new CallStream(loop, unsent, listener::heard);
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
      options.putHeader(ApiProtocol.CLOSES, ApiProtocol.ONLY_NAMED);
    }
    exchange.headers().forEach(options::putHeader);
    // Failures reach the reply's future; with no handler they would be logged as well.
    return on.request(options).map(request -> request.exceptionHandler(unused -> {}));
  }

  private HttpClientResponse heard(HttpClientResponse response) {
    moreCalls = Objects.requireNonNullElse(response.getHeader(ApiProtocol.MORE_CALLS), "");
    listener.heard();
    listener.leads("true".equals(response.getHeader(ApiProtocol.LEADS)));
    return response;
  }
}
