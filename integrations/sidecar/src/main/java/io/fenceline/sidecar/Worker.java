package io.fenceline.sidecar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fenceline.guard.spi.Lifeline;
import io.fenceline.guard.spi.Marker;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A local process that holds a permit. The kernel kills it if the sidecar dies first. */
final class Worker {
  // Places in /proc/PID/stat, after the command's name.
  private static final int STATE = 0;
  private static final int THREADS = 17;
  private static final int START_TIME = 19;

  final long pid;

  private final Path proc;
  private final String startTime;
  private final @Nullable Marker marker;
  private final Lifeline lifeline;

  /**
   * Ties the process to this one. It must have made the request itself, or anybody could have the
   * sidecar kill anything, and a number from another PID namespace would name the wrong process.
   *
   * @param tied whether the process will have its marker deliver the signal
   */
  Worker(long pid, Caller caller, @Nullable Marker marker, boolean tied) {
    String obstacle = Lifeline.obstacle();
    if (obstacle != null) {
      throw new IllegalArgumentException("a permit with a 'pid' is refused, as " + obstacle);
    }
    this.pid = pid;
    proc = Path.of("/proc", Long.toString(pid));
    try {
      startTime = stat()[START_TIME];
      // A lent pipe kills only a process that has asked it to, so nothing needs to be proved.
      boolean lends = tied && marker != null && marker.isHidden();
      this.marker = lends ? null : marker;
      if (pid == ProcessHandle.current().pid() || !(lends || holds(caller.socket()))) {
        throw new IOException("it does not hold this connection");
      }
      lifeline = tied && marker != null ? Lifeline.through(marker, lends) : Lifeline.to(pid);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "'pid' must be the calling process, in the sidecar's PID namespace and of its user: "
              + e.getMessage(),
          e);
    }
  }

  /** Whether it has closed its marker, or all its threads have ended. */
  boolean isDone() {
    if (marker != null && marker.isClosed()) {
      return true;
    }
    try {
      String[] stat = stat();
      return !stat[START_TIME].equals(startTime)
          || (stat[STATE].equals("Z") && stat[THREADS].equals("1"));
    } catch (IOException e) {
      return Files.notExists(proc);
    }
  }

  /** The pipe that it must open in its marker's place, if any. */
  @Nullable Marker lent() {
    return lifeline.lent();
  }

  /** Whether it has long shown no use of its permit, though it is not known to be done. */
  boolean hasForsaken() {
    return lifeline.isForsaken();
  }

  void kill() {
    lifeline.cut();
  }

  void release() {
    lifeline.release();
  }

  private String[] stat() throws IOException {
    String line = Files.readString(proc.resolve("stat"), ISO_8859_1);
    return line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
  }

  private boolean holds(String socket) throws IOException {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(proc.resolve("fd"))) {
      for (Path descriptor : descriptors) {
        if (socket.equals(target(descriptor))) {
          return true;
        }
      }
    }
    return false;
  }

  private static String target(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException closedMeanwhile) {
      return "";
    }
  }
}
