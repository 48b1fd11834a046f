package io.fenceline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.base.Reachable;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.ProxyOptions;
import io.vertx.core.net.SocketAddress;
import io.vertx.core.net.TrustOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * HTTP/1.1 to someone else's server, such as an issuer, a witness or a receiver of signals. It
 * dials an address of the name that is {@link Reachable}, which the JDK's client cannot be made to
 * do. It follows no redirect, and uses the JVM's proxy if there is one. Any thread may call it.
 */
public final class OutsideHttp implements AutoCloseable {
  private static final int CONNECTIONS = 64;

  private static final Vertx VERTX =
      Vertx.vertx(
          new VertxOptions()
              .setEventLoopPoolSize(1)
              .setUseDaemonThread(true)
              .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));

  /** A whole answer. */
  public record Reply(int status, String body) {}

  interface NameService {
    InetAddress[] find(String name) throws IOException;
  }

  private final NameService names;
  private final HttpClient http;
  private final int maxReplyBytes;
  private final Duration patience;

  /**
   * @param authority the PEM certificates to trust, or null for the JDK's
   * @param patience for a whole call, which then fails with a {@code TimeoutException}
   */
  public OutsideHttp(@Nullable String authority, int maxReplyBytes, Duration patience) {
    this(InetAddress::getAllByName, authority, maxReplyBytes, patience);
  }

  OutsideHttp(NameService names, @Nullable String authority, int maxReplyBytes, Duration patience) {
    this.names = names;
    this.maxReplyBytes = maxReplyBytes;
    this.patience = patience;
    HttpClientOptions options = new HttpClientOptions();
    options.setConnectTimeout((int) patience.toMillis());
    if (authority != null) {
      options.setTrustOptions(trusting(authority));
    }
    http =
        VERTX
            .httpClientBuilder()
            .with(options)
            .with(new PoolOptions().setHttp1MaxSize(CONNECTIONS))
            // Each fault of a connection fails its call too.
            .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
            .build();
  }

  private static TrustOptions trusting(String pem) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each :
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))) {
        store.setCertificateEntry("" + store.size(), each);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      return TrustOptions.wrap(trust);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("'authority' must hold PEM certificates", e);
    }
  }

  public CompletableFuture<Reply> get(URI address) {
    return send(new RequestOptions(), address, null);
  }

  public CompletableFuture<Reply> post(URI address, Map<String, String> headers, String body) {
    RequestOptions request = new RequestOptions().setMethod(HttpMethod.POST);
    headers.forEach(request::putHeader);
    return send(request, address, body);
  }

  private CompletableFuture<Reply> send(
      RequestOptions options, URI address, @Nullable String body) {
    var reply = new CompletableFuture<Reply>().orTimeout(patience.toMillis(), MILLISECONDS);
    VERTX
        .executeBlocking(() -> routed(options, address), false)
        .compose(http::request)
        .compose(request -> {
          request.exceptionHandler(reply::completeExceptionally);
          var _ =
              reply.exceptionally(_ -> {
                request.connection().close();
                return null;
              });
          return (body == null ? request.send() : request.send(body))
              .compose(response -> read(response, reply));
        })
        .onComplete(reply::complete, reply::completeExceptionally);
    return reply;
  }

  private RequestOptions routed(RequestOptions request, URI address) throws IOException {
    request.setAbsoluteURI(address.toASCIIString());
    if (ProxySelector.getDefault().select(address).getFirst().address()
        instanceof InetSocketAddress proxy) {
      return request.setProxyOptions(
          new ProxyOptions().setHost(proxy.getHostString()).setPort(proxy.getPort()));
    }
    var chosen = Reachable.among(names.find(address.getHost()), request.getPort());
    // Vert.x would look an address up again that still has its name.
    return request.setServer(
        SocketAddress.inetSocketAddress(chosen.getPort(), chosen.getAddress().getHostAddress()));
  }

  private Future<Reply> read(HttpClientResponse response, CompletableFuture<Reply> reply) {
    Buffer body = Buffer.buffer();
    response.exceptionHandler(reply::completeExceptionally);
    response.handler(part -> {
      if (body.length() + part.length() > maxReplyBytes) {
        reply.completeExceptionally(
            new IOException("its answer is longer than " + maxReplyBytes + " bytes"));
      } else {
        body.appendBuffer(part);
      }
    });
    return response.end().map(_ -> new Reply(response.statusCode(), body.toString(UTF_8)));
  }

  /** Calls that are under way may finish. */
  @Override
  public void close() {
    http.shutdown(patience.toMillis(), MILLISECONDS);
  }
}
