package io.fenceline.sidecar;

import io.fenceline.guard.internal.linux.Daemons;
import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.SystemCalls;
import java.io.IOException;
import java.nio.file.Files;

/**
 * The only write end of a worker's marker. The worker has its own end send it SIGKILL when this one
 * closes. So closing the marker disarms the signal, even while the sidecar is paused.
 */
final class Lifeline {
  private static final long LOOK_NANOS = 100_000_000;
  private static final int FILE_TYPE = 0170000;
  private static final int PIPE = 0010000;

  private final Descriptor end;

  Lifeline(Marker marker) throws IOException {
    if (marker.pid() <= 1 || !SystemCalls.canSignal(marker.pid())) {
      throw new IOException("it must be this user's, and not PID 1");
    }
    // Opening has effects, so it waits until the descriptor is known to be the marker.
    try (Descriptor found = Descriptor.open(marker.path(), Descriptor.Access.NONE)) {
      int mode = (int) Files.getAttribute(found.path(), "unix:mode");
      if (!marker.isAt(found.path()) || (mode & FILE_TYPE) != PIPE) {
        throw new IOException("its marker is not an open pipe");
      }
      end = found.reopen(Descriptor.Access.WRITE_ONLY);
    }
  }

  /** Kills the worker if it is in its write, and otherwise keeps it from starting that. */
  synchronized void cut() {
    end.close();
  }

  /** A child that was forked meanwhile has the marker too, and must first let go of it. */
  synchronized void release() {
    if (end.number() >= 0 && SystemCalls.hasReader(end.number())) {
      Daemons.schedule(this::release, LOOK_NANOS);
    } else {
      end.close();
    }
  }
}
