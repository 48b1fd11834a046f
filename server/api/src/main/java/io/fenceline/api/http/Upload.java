package io.fenceline.api.http;

import static io.fenceline.client.Problem.Kind.TOO_SLOW;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.vertx.core.Promise;

/**
 * Fails a body that is too slow. A small one has a fixed time. A batch may take minutes while its
 * connection brings bytes of batches, since those queue behind each other on a slow link.
 */
final class Upload {
  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(5_000);
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(300_000);

  private final ApiConnection connection;
  private final RequestKind kind;
  private final Promise<?> body;
  private final long beganNanos = System.nanoTime();
  private long timer;

  Upload(ApiConnection connection, RequestKind kind, Promise<?> body) {
    this.connection = connection;
    this.kind = kind;
    this.body = body;
    checkAfter(SILENCE_NANOS);
  }

  void end() {
    connection.loop().owner().cancelTimer(timer);
  }

  private void checkAfter(long nanos) {
    timer = connection.loop().owner().setTimer(1 + NANOSECONDS.toMillis(nanos), _ -> check());
  }

  private void check() {
    long nowNanos = System.nanoTime();
    long leftNanos = connection.uploadedNanos() + SILENCE_NANOS - nowNanos;
    if (kind.isBatch() && leftNanos > 0 && nowNanos - beganNanos < LONGEST_NANOS) {
      checkAfter(leftNanos);
    } else {
      long millis = NANOSECONDS.toMillis(nowNanos - beganNanos);
      body.tryFail(
          TOO_SLOW.retryAfter(kind.retryMillis, "the body has not arrived in " + millis + " ms"));
    }
  }
}
