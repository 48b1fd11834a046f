package io.fenceline.api;

import io.fenceline.api.http.ApiLimits;
import io.fenceline.base.Clock;
import io.fenceline.log.LogNode;
import io.fenceline.log.LogOptions;
import io.fenceline.log.RocksLibrary;
import io.fenceline.log.Service;
import io.fenceline.raft.RaftOptions;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running log node with its API. */
public final class Server implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  private final LogNode node;
  private final HttpApi api;
  private final CompletableFuture<Void> stopped;
  private final AtomicBoolean closed = new AtomicBoolean();

  private Server(LogNode node, HttpApi api, CompletableFuture<Void> stopped) {
    this.node = node;
    this.api = api;
    this.stopped = stopped;
  }

  /** Returns once it listens. It is ready when it has caught up with a majority. */
  public static Server start(ServerConfig config) throws IOException {
    return start(config, Clock.system(), () -> {});
  }

  /**
   * Starts a node whose clock or disk misbehaves, for tests.
   *
   * @param beforeSync runs before each sync of the log
   */
  public static Server start(ServerConfig config, Clock clock, Runnable beforeSync)
      throws IOException {
    NodeKeys keys = readKeysWhileUnpacking(config);
    if (!keys.credential().name().equals(config.name())) {
      throw new IOException(
          "%s holds the keys of %s, not of %s"
              .formatted(config.keys(), keys.credential().name(), config.name()));
    }
    Restore.checkKeys(config);
    boolean unclaimed = DataOwner.check(config, keys.credential());
    if (keys.signer().isFromBeforeQuorums()) {
      LOG.warn("this node's signing key makes a proof by itself; run 'fenceline key rotate'");
    }
    RaftOptions.Builder raft =
        RaftOptions.builder(config.raft(), config.members(), keys.credential())
            .bindAddress(config.peerListen())
            .routes(config.routes())
            .joining(config.joining())
            .sites(config.site(), config.leadingSite())
            .clock(clock)
            .beforeSync(beforeSync);
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    CompletableFuture<Void> stopped = new CompletableFuture<>();
    LogNode node =
        LogNode.start(
            new LogOptions(
                config.state(),
                unclaimed,
                raft,
                config.agentListen(),
                config.lease(),
                keys.signer(),
                keys.publicKey(),
                meters,
                (service, history) ->
                    HttpApi.start(
                            config,
                            keys,
                            service,
                            history,
                            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                            ApiLimits.DEFAULT)
                        ::close,
                stopped::completeExceptionally));
    try {
      if (unclaimed) {
        DataOwner.claim(config, keys.credential());
      }
      HttpApi api = HttpApi.start(config, keys, node, node.history(), meters, ApiLimits.DEFAULT);
      return new Server(node, api, stopped);
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /**
   * Each takes a tenth of a start. It waits for both, since a process that exits while it loads a
   * native library can crash. The node meets any failure of the unpacking again.
   */
  private static NodeKeys readKeysWhileUnpacking(ServerConfig config) throws IOException {
    try (ExecutorService beside = Executors.newSingleThreadExecutor()) {
      var _ =
          beside.submit(() -> {
            RocksLibrary.load();
            return true;
          });
      return NodeKeys.read(config.keys());
    }
  }

  /** How many revokes it has applied. */
  long position() {
    return node.history().position();
  }

  /** How many hosts its registry has. */
  int hosts() {
    return node.hosts();
  }

  public Service service() {
    return node;
  }

  /**
   * Completes when the server has been closed, and fails if the node stops by itself. Its owner
   * should then close it, from a thread of its own.
   */
  public CompletableFuture<Void> stopped() {
    return stopped.copy();
  }

  /** Stops the API first, so that clients turn to other nodes at once. */
  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      try (node) {
        api.close();
      } finally {
        stopped.complete(null);
      }
    }
  }
}
