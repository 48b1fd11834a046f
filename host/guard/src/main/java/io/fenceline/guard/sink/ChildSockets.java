package io.fenceline.guard.sink;

import io.fenceline.guard.internal.linux.SystemCalls;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Copies of the TCP sockets of processes that are about to be killed. The kernel would go on
 * sending a dead process's queue, for minutes if its peer is slow.
 */
final class ChildSockets {
  private final Set<String> seen = new HashSet<>();
  private final List<TcpSocket> copies = new ArrayList<>();

  ChildSockets() {
    // A child may have inherited these, and they are not its own.
    for (int standard = 0; standard <= 2; standard++) {
      seen.add(target(new File("/proc/self/fd/" + standard)));
    }
  }

  synchronized void copyFrom(long pid) {
    File[] descriptors = new File("/proc/" + pid + "/fd").listFiles();
    for (File descriptor : descriptors == null ? new File[0] : descriptors) {
      String target = target(descriptor);
      if (target.startsWith("socket:") && seen.add(target)) {
        keep(SystemCalls.copyFrom(pid, Integer.parseInt(descriptor.getName())));
      }
    }
  }

  private void keep(int copy) {
    if (copy < 0) {
      return;
    }
    try {
      copies.add(TcpSocket.of(copy));
    } catch (IOException notTcp) {
      // Only TCP keeps bytes for later.
    } finally {
      SystemCalls.close(copy);
    }
  }

  /** Call it once the processes are dead, so that none takes the reset as a cue to send again. */
  synchronized void reset() throws IOException {
    while (!copies.isEmpty()) {
      try (TcpSocket socket = copies.remove(copies.size() - 1)) {
        if (socket.unsentBytes() > 0) {
          socket.reset();
        }
      }
    }
  }

  private static String target(File descriptor) {
    try {
      return Files.readSymbolicLink(descriptor.toPath()).toString();
    } catch (IOException closed) {
      return "";
    }
  }
}
