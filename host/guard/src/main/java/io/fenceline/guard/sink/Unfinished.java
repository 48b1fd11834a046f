package io.fenceline.guard.sink;

import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.intercept.Interception;
import io.fenceline.guard.spi.Daemons;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * The sockets with covered bytes in their queues. The jobs that wrote those have returned, so
 * closing a guard and exiting wait for the bytes, and any that must be dropped are reported.
 */
final class Unfinished {
  private static final long FIRST_POLL_NANOS = 50_000;
  private static final long LAST_POLL_NANOS = 5_000_000;

  private static final Set<SocketSink> SINKS = ConcurrentHashMap.newKeySet();
  private static final AtomicBoolean HOOKED = new AtomicBoolean();
  private static final LongAdder DROPS = new LongAdder();

  /** Thousands of sockets may have to be reset before a deadline, and printing can block. */
  private static final Executor PRINTER =
      Executors.newSingleThreadExecutor(Daemons.named("fenceline-drops"));

  private static final Queue<String> UNPRINTED = new ConcurrentLinkedQueue<>();
  private static volatile boolean exiting;

  private Unfinished() {}

  static void add(SocketSink sink) {
    SINKS.add(sink);
    if (!HOOKED.get() && !HOOKED.getAndSet(true)) {
      try {
        Runtime.getRuntime()
            .addShutdownHook(
                Daemons.named("fenceline-drain").newThread(Unfinished::exitUnlessHooked));
      } catch (IllegalStateException alreadyExiting) {
        if (!Interception.isInstalled()) {
          exiting = true;
        }
      }
    }
  }

  static int count() {
    return SINKS.size();
  }

  static void remove(SocketSink sink) {
    SINKS.remove(sink);
  }

  /**
   * An ordinary hook runs beside the program's. The interception calls {@link #exit} after them.
   */
  private static void exitUnlessHooked() {
    if (!Interception.isInstalled()) {
      exit();
    }
  }

  /** Whether the last wait has begun, so that each write must now wait for its own bytes. */
  static boolean isExiting() {
    return exiting;
  }

  static void exit() {
    exiting = true;
    print();
    await(SINKS, permit -> true, SocketSink.PATIENCE)
        .forEach(sink -> recordDrop(sink.peer(), "the process is exiting"));
  }

  static void releaseSent() {
    for (SocketSink sink : SINKS) {
      var unused = sink.isDrained();
    }
  }

  /** What is left is reported when the guard's abort drops it. */
  static void await(Guard guard) {
    await(SINKS, permit -> permit.guard().equals(guard), SocketSink.PATIENCE);
  }

  /**
   * Waits for the bytes that have been written under such permits so far.
   *
   * @return the sinks that still have some, after that long with no progress or after an interrupt
   */
  static Set<SocketSink> await(
      Collection<SocketSink> sinks, Predicate<Permit> wanted, Duration patience) {
    Map<SocketSink, Long> ends = new HashMap<>();
    sinks.forEach(sink -> ends.put(sink, sink.endOffset(wanted)));
    long least = Long.MAX_VALUE;
    long progressNanos = 0;
    for (long pause = FIRST_POLL_NANOS; ; pause = Math.min(2 * pause, LAST_POLL_NANOS)) {
      long queued = dropSent(ends);
      if (queued < least) {
        least = queued;
        progressNanos = System.nanoTime();
      }
      if (ends.isEmpty()
          || System.nanoTime() - progressNanos > patience.toNanos()
          || Thread.currentThread().isInterrupted()) {
        return ends.keySet();
      }
      LockSupport.parkNanos(pause);
    }
  }

  /** Removes the sinks that are done, and returns how many bytes the others have left. */
  private static long dropSent(Map<SocketSink, Long> ends) {
    long total = 0;
    for (var each = ends.entrySet().iterator(); each.hasNext(); ) {
      var end = each.next();
      long queued = end.getKey().queuedBefore(end.getValue());
      total += queued;
      if (queued == 0) {
        each.remove();
      }
    }
    return total;
  }

  /** Returns the message. */
  static String recordDrop(String peer, String why) {
    String message =
        "the guard reset the connection to %s (%s), and dropped bytes that were written under current tickets"
            .formatted(peer, why);
    DROPS.increment();
    UNPRINTED.add("fenceline: " + message);
    try (Permit.Scope own = Permit.outside()) {
      if (exiting) {
        print();
      } else {
        PRINTER.execute(Unfinished::print);
      }
    }
    return message;
  }

  private static synchronized void print() {
    for (String line = UNPRINTED.poll(); line != null; line = UNPRINTED.poll()) {
      System.err.println(line);
    }
  }

  static long drops() {
    return DROPS.sum();
  }
}
