package io.fenceline.export;

import java.util.concurrent.CompletionStage;

/**
 * A handler that first waits for a {@link Service}, with no thread of its own. It is the sidecar's,
 * and no part of the stable API.
 */
public interface Relay extends ExportServer.Handler {
  /**
   * How a request is to be answered.
   *
   * @param isQuick it only fails or sends a whole response, and so may run on the event loop
   */
  record Reply(ExportServer.Handler handler, boolean isQuick) {}

  /** Runs on the event loop. */
  CompletionStage<Reply> prepare(Request request);

  @Override
  default void handle(Request request, HttpExport response) throws Exception {
    prepare(request).toCompletableFuture().get().handler().handle(request, response);
  }
}
