package io.fenceline.guard.internal.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The scheduling priority of an agent's process, for which every receipt waits. */
public final class Priority {
  private static final int PRIO_PROCESS = 0;
  private static final int NICE = -20;

  private Priority() {}

  /**
   * Puts all of this process's threads, and those that they start, ahead of other work. The
   * collector's count too, since the agent stops for it.
   *
   * @return false if the process may not
   */
  public static boolean raise() throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads
              .mapToLong(thread -> Long.parseLong(thread.getFileName().toString()))
              .filter(id -> Linux.SETPRIORITY.call(PRIO_PROCESS, id, NICE, 0) == 0)
              .count()
          > 0;
    }
  }
}
