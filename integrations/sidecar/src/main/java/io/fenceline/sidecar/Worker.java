package io.fenceline.sidecar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fenceline.export.Request;
import io.fenceline.guard.internal.linux.DeathSignal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A local process that holds a permit. The kernel kills it if the sidecar dies first. */
final class Worker {
  // Places in /proc/PID/stat, after the command's name.
  private static final int STATE = 0;
  private static final int THREADS = 17;
  private static final int START_TIME = 19;

  private static final int MAX_KNOWN_SOCKETS = 1_024;

  /**
   * Reading the kernel's table of connections takes milliseconds, so it is done once for each. The
   * key is the address object, which one connection keeps; a later one may have an equal address.
   */
  private static final Map<InetSocketAddress, Set<String>> KNOWN_SOCKETS =
      Collections.synchronizedMap(new IdentityHashMap<>());

  private final Path proc;
  private final String startTime;
  private final DeathSignal deathSignal;

  /**
   * Ties the process to this one. It must have made the request itself, or anybody could have the
   * sidecar kill anything, and a number from another PID namespace would name the wrong process.
   */
  Worker(long pid, Request request) {
    proc = Path.of("/proc", Long.toString(pid));
    try {
      startTime = stat()[START_TIME];
      if (pid == ProcessHandle.current().pid() || !holdsAny(callersSockets(request))) {
        throw new IOException("it does not hold this connection");
      }
      deathSignal = new DeathSignal(pid);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "'pid' must be the calling process, in the sidecar's PID namespace and of its user: "
              + e.getMessage(),
          e);
    }
  }

  /** Whether all its threads have ended. */
  boolean hasEnded() {
    try {
      String[] stat = stat();
      return !stat[START_TIME].equals(startTime)
          || (stat[STATE].equals("Z") && stat[THREADS].equals("1"));
    } catch (IOException e) {
      return Files.notExists(proc);
    }
  }

  void kill() {
    deathSignal.kill();
  }

  void release() {
    deathSignal.release();
  }

  private String[] stat() throws IOException {
    String line = Files.readString(proc.resolve("stat"), ISO_8859_1);
    return line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
  }

  private boolean holdsAny(Set<String> sockets) throws IOException {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(proc.resolve("fd"))) {
      for (Path descriptor : descriptors) {
        if (sockets.contains(target(descriptor))) {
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

  /** The far end of the request's connection, as a descriptor's link names it. */
  private static Set<String> callersSockets(Request request) throws IOException {
    Set<String> sockets = KNOWN_SOCKETS.get(request.remoteAddress());
    if (sockets == null || sockets.isEmpty()) {
      sockets = lookUpSockets(request);
      if (KNOWN_SOCKETS.size() >= MAX_KNOWN_SOCKETS) {
        KNOWN_SOCKETS.clear();
      }
      KNOWN_SOCKETS.put(request.remoteAddress(), sockets);
    }
    return sockets;
  }

  private static Set<String> lookUpSockets(Request request) throws IOException {
    String from = ":%04X".formatted(request.remoteAddress().getPort());
    String to = ":%04X".formatted(request.localAddress().getPort());
    Set<String> sockets = new HashSet<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      if (sockets.isEmpty() && Files.exists(table)) {
        for (String row : Files.readAllLines(table, ISO_8859_1)) {
          String[] columns = row.contains(from) ? row.strip().split(" +", -1) : new String[0];
          if (columns.length > 9 && columns[1].endsWith(from) && columns[2].endsWith(to)) {
            sockets.add("socket:[" + columns[9] + "]");
          }
        }
      }
    }
    return sockets;
  }
}
