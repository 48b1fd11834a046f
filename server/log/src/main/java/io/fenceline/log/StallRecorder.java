package io.fenceline.log;

import com.google.common.io.MoreFiles;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jdk.jfr.FlightRecorder;
import jdk.jfr.Recording;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves what a node was doing when it has answered none of its requests for a second. Such stalls
 * are rare, and are over before anyone can look. Any thread may call.
 *
 * <p>It starts no flight recording, since that would itself delay a node's start. If the JVM has
 * one running, that is saved too.
 */
final class StallRecorder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StallRecorder.class);
  private static final long LOOK_MILLIS = 100;
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SPACING_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int KEPT_FILES = 20;

  private final Path directory;
  private final Supplier<String> situation;
  private final AtomicLong asked = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final AtomicLong answered = new AtomicLong();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("log-stalls").daemon().factory());

  // Only the thread that looks uses these.
  private long answeredBefore;
  private long failedBefore;
  private long wellNanos;
  private long failingUntilNanos;
  private long readyNanos;

  /** Takes what describes the node's view of its cluster. That must not wait for the core. */
  StallRecorder(Path directory, Supplier<String> situation, long nowNanos) {
    this.directory = directory;
    this.situation = situation;
    wellNanos = nowNanos;
    failingUntilNanos = nowNanos;
    readyNanos = nowNanos;
  }

  void start() {
    var _ =
        timer.scheduleWithFixedDelay(
            () -> look(System.nanoTime()), LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Call with the reply that a request has yet to get. */
  CompletableFuture<Reply> watch(CompletableFuture<Reply> pending) {
    asked.incrementAndGet();
    return pending.thenApply(reply -> {
      boolean unavailable = reply.getRejection().getKind() == Rejection.Kind.KIND_UNAVAILABLE;
      (unavailable ? failed : answered).incrementAndGet();
      return reply;
    });
  }

  /** With no leader, requests fail at once. Their callers then count as waiting between tries. */
  void look(long nowNanos) {
    long answers = answered.get();
    long failures = failed.get();
    if (failures != failedBefore) {
      failingUntilNanos = nowNanos + STALL_NANOS / 2;
    }
    boolean waiting = asked.get() > answers + failures || nowNanos - failingUntilNanos < 0;
    if (answers != answeredBefore || !waiting) {
      wellNanos = nowNanos;
    } else if (nowNanos - wellNanos >= STALL_NANOS && nowNanos - readyNanos >= 0) {
      readyNanos = nowNanos + SPACING_NANOS;
      save();
    }
    answeredBefore = answers;
    failedBefore = failures;
  }

  private void save() {
    // The disk may be the cause, so it is not touched until the threads have been seen.
    String text = describe();
    String name = Instant.now().toString().replace(':', '-');
    try {
      Path file = Files.createDirectories(directory).resolve(name + ".txt");
      Files.writeString(file, text);
      LOG.warn("No request has been answered for a second; see {}", file);
      Files.writeString(file, situation.get() + "\n", StandardOpenOption.APPEND);
      saveFlightRecording(directory.resolve(name + ".jfr"));
      for (Path old :
          MoreFiles.listFiles(directory).stream()
              .sorted(Comparator.reverseOrder())
              .skip(KEPT_FILES)
              .toList()) {
        Files.delete(old);
      }
    } catch (IOException e) {
      LOG.warn(
          "No request has been answered for a second, and that cannot be recorded: {}",
          e.toString());
    }
  }

  private static void saveFlightRecording(Path file) throws IOException {
    if (FlightRecorder.isInitialized()) {
      try (Recording recording = FlightRecorder.getFlightRecorder().takeSnapshot()) {
        if (recording.getSize() > 0) {
          recording.dump(file);
        }
      }
    }
  }

  private static String describe() {
    StringBuilder text = new StringBuilder();
    for (ThreadInfo thread : ManagementFactory.getThreadMXBean().dumpAllThreads(false, false)) {
      text.append(thread.getThreadName()).append(' ').append(thread.getThreadState());
      if (thread.getLockOwnerName() != null) {
        text.append(" behind ").append(thread.getLockOwnerName());
      }
      Stream.of(thread.getStackTrace()).forEach(frame -> text.append("\n    ").append(frame));
      text.append("\n\n");
    }
    text.append("heap: ")
        .append(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage())
        .append('\n');
    for (String name : List.of("loadavg", "pressure/cpu", "pressure/io", "pressure/memory")) {
      try {
        text.append(name).append(":\n").append(Files.readString(Path.of("/proc", name)));
      } catch (IOException _) {
        text.append("this kernel does not say\n");
      }
    }
    return text.toString();
  }

  /** Waits for a record that is being written, so that none appears after the node has stopped. */
  @Override
  public void close() {
    timer.close();
  }
}
