package io.fenceline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceline.base.OwnThreads;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.TrustOptions;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Logger;

/**
 * Two lanes, each with its own thread and connections, so that a large body never stands in front
 * of a single revoke.
 */
final class Transport implements AutoCloseable {
  private static final int WINDOW_BYTES = 8 << 20;
  private static final int MAX_OPEN = 60_000;

  /**
   * At their widest, the windows hold 16,384 grouped revokes, which is the log's 100,000 a second
   * for 160 ms, and 4,096 grants, which is the national peak for 1.3 s.
   */
  static final Lane.Limits QUICK =
      new Lane.Limits(ClientTimings.SILENCE, 512, 4_096, MAX_OPEN, 32 << 20);

  private static final Lane.Limits BULK =
      new Lane.Limits(ClientTimings.BULK_SILENCE, 8, 8, 1_024, 128 << 20);

  /**
   * Vert.x logs a warning here when a connection closes before it has been handed over, and so
   * before a handler can be set. That happens whenever a client is closed while it dials. The field
   * keeps the logger, and so its filter, from being collected.
   */
  private static final Logger CONNECTIONS =
      Logger.getLogger("io.vertx.core.http.impl.HttpClientConnection");

  static {
    CONNECTIONS.setFilter(line -> !"Connection evicted".equals(line.getMessage()));
  }

  final TokenKeeper token;
  final Lane quick;
  final Lane bulk;
  final RevokeGatherer revokes;
  private final Vertx vertx;
  private final HttpClientAgent http;

  Transport(Profile profile) throws IOException {
    HttpClientOptions options = options(profile);
    token = new TokenKeeper(profile);
    vertx =
        Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(2)
                .setUseDaemonThread(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    http = vertx.createHttpClient(options);
    Context quickLoop = newLoop();
    quick = lane(quickLoop, profile, QUICK);
    revokes = new RevokeGatherer(quick, Scheduler.of(quickLoop), MAX_OPEN);
    bulk = lane(newLoop(), profile, BULK);
    quick.connect();
  }

  @Override
  public void close() {
    token.close();
    quick.close();
    revokes.close();
    bulk.close();
    Future<Void> closed = vertx.close();
    if (!Context.isOnVertxThread()) {
      // A JVM that exits while a thread is still in epoll first waits 300 ms for it.
      closed
          .toCompletionStage()
          .toCompletableFuture()
          .completeOnTimeout(null, 300, MILLISECONDS)
          .exceptionally(unused -> null)
          .join();
    }
  }

  private Lane lane(Context loop, Profile profile, Lane.Limits limits) {
    var connector = new HttpNodeConnection.Connector(loop, http, token::token);
    return new Lane(Scheduler.of(loop), connector, profile.nodes(), profile.patience(), limits);
  }

  private Context newLoop() {
    CompletableFuture<Context> loop = new CompletableFuture<>();
    var unused = vertx.deployVerticle(context -> Future.succeededFuture(loop.complete(context)));
    loop.join()
        .runOnContext(first -> {
          OwnThreads.addCurrent();
          Thread.currentThread().setName("fenceline-client");
        });
    return loop.join();
  }

  private static HttpClientOptions options(Profile profile) throws IOException {
    return new HttpClientOptions()
        .setConnectTimeout((int) ClientTimings.CONNECT_TIMEOUT)
        .setSsl(true)
        .setTrustOptions(TrustOptions.wrap(NodeTrust.of(profile.authority())))
        .setEnabledSecureTransportProtocols(Set.of("TLSv1.3"))
        .setSslHandshakeTimeout(3)
        .setUseAlpn(true)
        .setProtocolVersion(HttpVersion.HTTP_2)
        .setInitialSettings(new Http2Settings().setInitialWindowSize(WINDOW_BYTES))
        .setHttp2ConnectionWindowSize(WINDOW_BYTES);
  }
}
