package io.fenceline.cli.bulk;

import io.fenceline.client.FencelineClient;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Keeps several batches of a file under way, and takes their results in the file's order. */
final class BatchPipeline {
  /** Enough to keep the log busy while the next batch is read. */
  static final int USUAL_WINDOW = 4;

  interface Start<T> {
    CompletableFuture<T> start(int batch, List<Row> rows) throws IOException;
  }

  interface Finish<T> {
    void finish(List<Row> rows, T result) throws IOException;
  }

  private record UnderWay<T>(List<Row> rows, CompletableFuture<T> result) {}

  private BatchPipeline() {}

  static <T> void run(BulkFile file, int window, Start<T> start, Finish<T> finish)
      throws IOException {
    Queue<UnderWay<T>> underWay = new ArrayDeque<>();
    file.forEachBatch((batch, rows) -> {
      underWay.add(new UnderWay<>(rows, start.start(batch, rows)));
      while (!underWay.isEmpty()
          && (underWay.size() >= window || underWay.element().result().isDone())) {
        UnderWay<T> oldest = underWay.remove();
        finish.finish(oldest.rows(), FencelineClient.await(oldest.result()));
      }
    });
    for (UnderWay<T> batch : underWay) {
      finish.finish(batch.rows(), FencelineClient.await(batch.result()));
    }
  }
}
