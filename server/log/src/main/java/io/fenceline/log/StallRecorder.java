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
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jdk.jfr.FlightRecorder;
import jdk.jfr.Recording;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves what a node was doing when it has answered none of its requests for a second. Such stalls
 * are rare, and are over before anyone can look. Any thread may call.
 *
 * <p>A flight recording in memory shows what led up to it. Starting one redefines classes, which
 * pauses the whole JVM for about 70 ms. So it begins only half a minute after a first stall.
 */
final class StallRecorder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StallRecorder.class);
  private static final long LOOK_MILLIS = 100;
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SPACING_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int KEPT_FILES = 20;
  private static final long RECORDING_AFTER_SECONDS = 30;

  /** None of these events has a request's contents, or the process's environment. */
  private static final List<String> SLOW_EVENTS =
      List.of(
          "FileRead",
          "FileWrite",
          "FileForce",
          "JavaMonitorEnter",
          "SafepointBegin",
          "ExecuteVMOperation",
          "GarbageCollection",
          "ZAllocationStall",
          "ZPageAllocation");

  private final Path directory;
  private final Supplier<String> situation;
  private final AtomicLong asked = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();
  private final AtomicLong answered = new AtomicLong();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("log-stalls").daemon().factory());

  // Only the thread that looks uses these.
  private long answeredBefore;
  private long failedBefore;
  private long wellNanos;
  private long failingUntilNanos;
  private long readyNanos;
  private @Nullable Recording recording;

  /** Takes what describes the node's view of its cluster. That must not wait for the core. */
  StallRecorder(Path directory, Supplier<String> situation, long nowNanos) {
    this.directory = directory;
    this.situation = situation;
    wellNanos = nowNanos;
    failingUntilNanos = nowNanos;
    readyNanos = nowNanos;
    timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  void start() {
    var _ =
        timer.scheduleWithFixedDelay(
            () -> look(System.nanoTime()), LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  void startRecording() {
    if (recording != null) {
      return;
    }
    Recording started = new Recording();
    SLOW_EVENTS.forEach(event ->
        started.enable("jdk." + event).withThreshold(Duration.ofMillis(20)).withStackTrace());
    started.enable("jdk.ExecutionSample").withPeriod(Duration.ofMillis(100));
    started.enable("jdk.CPULoad").withPeriod(Duration.ofSeconds(1));
    started.setToDisk(false);
    started.start();
    recording = started;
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
      var _ = timer.schedule(this::startRecording, RECORDING_AFTER_SECONDS, TimeUnit.SECONDS);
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

  /** An operator's own recording has this one's events too, and more. */
  private void saveFlightRecording(Path file) throws IOException {
    if (FlightRecorder.isInitialized()) {
      try (Recording all = FlightRecorder.getFlightRecorder().takeSnapshot()) {
        if (all.getSize() > 0) {
          all.dump(file);
        } else if (recording != null) {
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
    if (recording != null) {
      recording.close();
    }
  }
}
