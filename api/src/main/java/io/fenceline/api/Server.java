package io.fenceline.api;

import io.fenceline.base.Clock;
import io.fenceline.log.Service;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** A running log node with its API. Signatures only; the log node follows. */
public final class Server implements AutoCloseable {
  private Server() {}

  public static Server start(ServerConfig config) throws IOException {
    return start(config, Clock.system(), () -> {});
  }

  public static Server start(ServerConfig config, Clock clock, Runnable beforeSync)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  public Service service() {
    throw new UnsupportedOperationException();
  }

  /** Completes when the server has been closed, and fails if the node stops by itself. */
  public CompletableFuture<Void> stopped() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
