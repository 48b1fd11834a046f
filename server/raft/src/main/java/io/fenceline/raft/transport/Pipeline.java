package io.fenceline.raft.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.commons.io.function.IOConsumer;

/**
 * Keeps a link busy with large calls, and takes their answers in order, on one thread. It has only
 * as many out as are answered soon, so that an abandoned transfer leaves little on a slow link.
 */
public final class Pipeline<T> {
  /** With calls of a megabyte, this fills 2.5 Gbit/s at a round trip of 70 ms. */
  private static final int WIDEST = 24;

  private static final long SOON_NANOS = MILLISECONDS.toNanos(PeerTimings.CONNECTION_SILENCE);

  private record Call<T>(Future<T> answer, IOConsumer<T> taker, long sentNanos) {}

  private final Queue<Call<T>> out = new ArrayDeque<>();
  private int width = 2;

  /** Takes a call that has just been sent, and returns once there is room for another. */
  public void add(Future<T> answer, IOConsumer<T> taker)
      throws IOException, ExecutionException, InterruptedException {
    out.add(new Call<>(answer, taker, System.nanoTime()));
    while (out.size() >= width) {
      takeOldest();
    }
  }

  public void finish() throws IOException, ExecutionException, InterruptedException {
    while (!out.isEmpty()) {
      takeOldest();
    }
  }

  private void takeOldest() throws IOException, ExecutionException, InterruptedException {
    Call<T> call = out.remove();
    call.taker().accept(call.answer().get());
    width =
        Math.clamp(
            width + (System.nanoTime() - call.sentNanos() < SOON_NANOS ? 1L : -1L), 2, WIDEST);
  }
}
