package io.fenceline.api.http;

import io.fenceline.log.OpenFiles;
import java.time.Duration;

/**
 * The API's limits on memory, which are shares of the heap.
 *
 * @param idle how long a connection stays open with no call in progress
 */
public record ApiLimits(long heapBytes, Duration idle) {
  public static final ApiLimits DEFAULT =
      new ApiLimits(Runtime.getRuntime().maxMemory(), Duration.ofSeconds(150));

  public static final int EVENT_LOOPS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);

  /** What an HTTP/2 caller may send ahead of what the node has read. */
  public static final int STREAM_WINDOW_BYTES = 1 << 20;

  /** An HTTP request's objects in the library and here, without its headers and body. */
  static final int REQUEST_BYTES = 4 << 10;

  /** Open calls, and replies that have not left. */
  public long callBytes() {
    return heapBytes / 4;
  }

  /** Batches, from their first byte until they are answered. */
  long batchBytes() {
    return heapBytes / 8;
  }

  /** Refusals and public replies that have not left. */
  long unsentBytesPerLoop() {
    return heapBytes / 16 / EVENT_LOOPS;
  }

  /** Each has buffers for TLS and HTTP, mostly outside the heap, and is an open file. */
  int connectionsPerLoop() {
    return Math.clamp(
        Math.min(heapBytes / (128 << 10), OpenFiles.CALLERS) / EVENT_LOOPS, 16, 4_096);
  }
}
