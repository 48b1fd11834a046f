package io.fenceline.guard.internal.linux;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy of the sending end of a pipe or of a Unix socket. One thread at a time. */
public final class LocalQueue implements AutoCloseable {
  private static final int F_GETPIPE_SZ = 1032;
  private static final int SOL_SOCKET = 1;
  private static final int SO_DOMAIN = 39;
  private static final int AF_UNIX = 1;

  private final Descriptor end;

  /** Only a pipe needs one. A socket's copy is made for each effect, so it allocates no more. */
  private final @Nullable Poll poll;

  private LocalQueue(Descriptor end) {
    this.end = end;
    poll = isPipe(end.number()) ? new Poll() : null;
  }

  public static boolean isOne(int descriptor) {
    ByteBuffer domain = SystemCalls.option(descriptor, SOL_SOCKET, SO_DOMAIN, Integer.BYTES);
    return domain == null ? isPipe(descriptor) : domain.getInt(0) == AF_UNIX;
  }

  private static boolean isPipe(int descriptor) {
    return Linux.FCNTL.call(descriptor, F_GETPIPE_SZ, 0, 0) > 0;
  }

  /** Null if it has been closed, or this process has no descriptor to spare. */
  public static @Nullable LocalQueue copyOf(int descriptor) {
    try {
      return new LocalQueue(new Descriptor(SystemCalls.duplicate(descriptor)));
    } catch (IOException none) {
      return null;
    }
  }

  /** Whether the reader has taken all that was written, or has gone. */
  public boolean isEmpty() {
    if (poll == null) {
      return SystemCalls.sendQueue(end.number()) <= 0;
    }
    poll.await(List.of(new LocalSocket(end)), 0);
    return poll.hasEnded(0) || SystemCalls.unreadInPipe(end.number()) <= 0;
  }

  @Override
  public void close() {
    end.close();
  }
}
