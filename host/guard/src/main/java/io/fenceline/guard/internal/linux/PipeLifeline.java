package io.fenceline.guard.internal.linux;

import io.fenceline.guard.spi.Daemons;
import io.fenceline.guard.spi.Lifeline;
import io.fenceline.guard.spi.Marker;
import java.io.IOException;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/**
 * The only write end of a worker's marker. The worker has its own end send it SIGKILL when this one
 * closes. So closing the marker disarms the signal, even while the sidecar is paused.
 *
 * <p>A worker that is not dumpable, as after {@code setuid}, hides its descriptors. It is lent a
 * pipe of this process's instead, which it opens in its marker's place.
 */
public final class PipeLifeline implements Lifeline {
  private static final long LOOK_NANOS = 100_000_000;
  private static final int FILE_TYPE = 0170000;
  private static final int PIPE = 0010000;

  /** How long a worker has to open a pipe that it is lent. */
  private static final long LOAN_NANOS = 5_000_000_000L;

  private final EarlyPipeEnd end;
  private final @Nullable Marker lent;
  private final long madeNanos = System.nanoTime();

  public PipeLifeline(Marker marker, boolean lends) throws IOException {
    if (marker.pid() <= 1 || !SystemCalls.canSignal(marker.pid())) {
      throw new IOException("it must be this user's, and not PID 1");
    }
    try (Descriptor pipe = lends ? newPipe() : pipeOf(marker)) {
      long inode = (long) Files.getAttribute(pipe.path(), "unix:ino");
      if (!lends && (inode != marker.inode() || !isPipe(pipe))) {
        throw new IOException("its marker is not an open pipe");
      }
      end = new EarlyPipeEnd(pipe, Descriptor.Access.WRITE_ONLY);
      lent = lends ? new Marker(EarlyPipeEnd.holder(), end.number(), inode) : null;
    }
  }

  private static Descriptor newPipe() throws IOException {
    int[] ends = SystemCalls.pipe();
    SystemCalls.close(ends[0]);
    return new Descriptor(ends[1]);
  }

  /** Opening has effects, so it waits until the descriptor is known to be the marker. */
  private static Descriptor pipeOf(Marker marker) throws IOException {
    return Descriptor.open(marker.path(), Descriptor.Access.NONE);
  }

  private static boolean isPipe(Descriptor found) throws IOException {
    return ((int) Files.getAttribute(found.path(), "unix:mode") & FILE_TYPE) == PIPE;
  }

  @Override
  public @Nullable Marker lent() {
    return lent;
  }

  @Override
  public synchronized boolean isForsaken() {
    return lent != null && System.nanoTime() - madeNanos > LOAN_NANOS && !end.hasReader();
  }

  /** Kills the worker if it is in its write, and otherwise keeps it from starting that. */
  @Override
  public synchronized void cut() {
    end.close();
  }

  /** A child that was forked meanwhile has the marker too, and must first let go of it. */
  @Override
  public synchronized void release() {
    if (end.hasReader()) {
      Daemons.schedule(this::release, LOOK_NANOS);
    } else {
      end.close();
    }
  }
}
