package io.fenceline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.vertx.core.Context;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Does an event loop's work on receipts in order, and in slices, so that acceptances pass between
 * them. A cut-off completes thousands of receipts at once. Only the loop's thread may call. Shared
 * by the client and the server; not for applications.
 */
public final class ReceiptPacer implements Executor {
  /** Long enough that an ordinary burst's receipts meet no rest, even in code that is cold. */
  private static final long FIRST_SLICE_NANOS = MILLISECONDS.toNanos(12);

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(2);

  /** A timer, since a loop runs all of its plain tasks before it reads its sockets again. */
  private static final long REST_MILLIS = 1;

  private final Context loop;
  private final Queue<Runnable> due = new ArrayDeque<>();
  private long leftNanos = FIRST_SLICE_NANOS;
  private long workedNanos = System.nanoTime();
  private boolean engaged;

  private ReceiptPacer(Context loop) {
    this.loop = loop;
  }

  /** The one that all of a loop's connections share. */
  public static ReceiptPacer of(Context loop) {
    ReceiptPacer pacer = loop.get(ReceiptPacer.class);
    if (pacer == null) {
      pacer = new ReceiptPacer(loop);
      loop.put(ReceiptPacer.class, pacer);
    }
    return pacer;
  }

  /** Runs the work at once, unless this slice is used up. */
  @Override
  public void execute(Runnable work) {
    due.add(work);
    if (!engaged) {
      if (System.nanoTime() - workedNanos >= MILLISECONDS.toNanos(REST_MILLIS)) {
        leftNanos = FIRST_SLICE_NANOS;
      }
      runSlice();
    }
  }

  private void runSlice() {
    engaged = true;
    try {
      while (leftNanos > 0 && !due.isEmpty()) {
        long beganNanos = System.nanoTime();
        due.remove().run();
        workedNanos = System.nanoTime();
        leftNanos -= workedNanos - beganNanos;
      }
    } finally {
      engaged = !due.isEmpty();
      if (engaged) {
        loop.owner().setTimer(REST_MILLIS, unused -> resume());
      }
    }
  }

  private void resume() {
    leftNanos = SLICE_NANOS;
    runSlice();
  }
}
