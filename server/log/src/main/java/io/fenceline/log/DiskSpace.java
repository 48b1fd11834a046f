package io.fenceline.log;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the room on a node's disk. The last of it is a reserve for what ends access, which {@link
 * RoomForGrants} keeps from new grants. It has a thread of its own, since a disk can hang.
 */
final class DiskSpace implements Closeable {
  /** Other nodes know a disk's state by how its warning starts. */
  static final String IN_RESERVE = "its disk is down to its reserve";

  private static final String LOW = "its disk is short of space";

  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

  /** The history of about 80 million revokes. */
  private static final long MOST_RESERVE_BYTES = 5L << 30;

  /** A smaller disk keeps one part in so many. */
  private static final int PARTS = 20;

  /** Compactions free space in bursts, so the trend is taken over many of them. */
  private static final long TREND_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final long SHORTEST_TREND_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final long SAMPLE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Sample(long nanos, long freeBytes) {}

  /**
   * @param state how its warning starts, or empty
   * @param secondsLeft until the reserve is reached; infinite if the disk does not fill
   */
  private record Reading(long freeBytes, long sizeBytes, String state, double secondsLeft) {}

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("log-disk-space").daemon().factory());
  private final Deque<Sample> trend = new ArrayDeque<>();
  private volatile Reading latest = new Reading(0, 0, "", Double.POSITIVE_INFINITY);
  private volatile Inodes inodes = new Inodes(0, 0);

  void watch(Path directory, MeterRegistry meters) {
    File disk = directory.toFile();
    Runnable look =
        () -> {
          note(disk.getUsableSpace(), disk.getTotalSpace(), System.nanoTime());
          note(Inodes.of(directory));
        };
    look.run();
    var _ = thread.scheduleWithFixedDelay(look, 1, 1, TimeUnit.SECONDS);
    Gauge.builder("fenceline.disk.free.bytes", () -> latest.freeBytes()).register(meters);
    Gauge.builder("fenceline.disk.size.bytes", () -> latest.sizeBytes()).register(meters);
    Gauge.builder("fenceline.disk.seconds.left", this::secondsLeft).register(meters);
    Gauge.builder("fenceline.disk.low", () -> warning().isPresent() ? 1 : 0).register(meters);
  }

  /** A size of 0 means that the system did not say. */
  void note(long freeBytes, long sizeBytes, long nowNanos) {
    if (sizeBytes == 0) {
      return;
    }
    if (trend.isEmpty() || nowNanos - trend.getLast().nanos() >= SAMPLE_NANOS) {
      trend.add(new Sample(nowNanos, freeBytes));
    }
    while (nowNanos - trend.getFirst().nanos() > TREND_NANOS) {
      trend.removeFirst();
    }
    long reserveBytes = Math.min(sizeBytes / PARTS, MOST_RESERVE_BYTES);
    long spanNanos = nowNanos - trend.getFirst().nanos();
    long lostBytes = trend.getFirst().freeBytes() - freeBytes;
    double secondsLeft =
        freeBytes < reserveBytes
            ? 0
            : spanNanos < SHORTEST_TREND_NANOS || lostBytes <= 0
                ? Double.POSITIVE_INFINITY
                : (freeBytes - reserveBytes) * (spanNanos / 1e9) / lostBytes;
    String state = freeBytes < reserveBytes ? IN_RESERVE : freeBytes < 2 * reserveBytes ? LOW : "";
    boolean isNews = !state.equals(latest.state());
    latest = new Reading(freeBytes, sizeBytes, state, secondsLeft);
    if (isNews) {
      LOG.warn("this node: {}", warning().orElse("its disk has room again"));
    }
  }

  void note(Inodes now) {
    boolean isNews = now.areScarce() != inodes.areScarce();
    inodes = now;
    if (isNews) {
      LOG.warn("this node: {}", warning().orElse("its disk has room again"));
    }
  }

  double secondsLeft() {
    return latest.secondsLeft();
  }

  Optional<String> warning() {
    Reading now = latest;
    if (now.state().isEmpty() && inodes.areScarce()) {
      return Optional.of(
          "%s, with inodes for %d more files; delete some files".formatted(LOW, inodes.free()));
    }
    return now.state().isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s, with room for %d MiB; free some, or enlarge it"
                .formatted(now.state(), now.freeBytes() >> 20));
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
