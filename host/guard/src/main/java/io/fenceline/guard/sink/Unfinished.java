package io.fenceline.guard.sink;

import io.fenceline.guard.internal.linux.Daemons;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** The sockets with covered bytes in their queues. An orderly exit gives them a moment to drain. */
final class Unfinished {
  private static final long EXIT_WAIT_NANOS = 1_000_000_000;
  private static final Set<SocketSink> SINKS = ConcurrentHashMap.newKeySet();

  static {
    try {
      Runtime.getRuntime()
          .addShutdownHook(Daemons.named("fenceline-drain").newThread(Unfinished::await));
    } catch (IllegalStateException alreadyExiting) {
      // What is still queued at the end is dropped, as when the wait runs out.
    }
  }

  private Unfinished() {}

  static void add(SocketSink sink) {
    SINKS.add(sink);
  }

  static void remove(SocketSink sink) {
    SINKS.remove(sink);
  }

  private static void await() {
    long startNanos = System.nanoTime();
    while (!SINKS.isEmpty() && System.nanoTime() - startNanos < EXIT_WAIT_NANOS) {
      LockSupport.parkNanos(1_000_000);
    }
  }
}
