package io.fenceline.log;

import io.fenceline.base.Clock;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.time.HostClockSamples;
import io.fenceline.log.time.LogClock;
import io.fenceline.protocol.pb.SavedClockSamples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the hosts' clock readings over a restart, since nodes that restart together can elect a
 * leader before any host has found them. It also carries the log's time, so that the stop counts as
 * measured. It is of use only within one boot, so it is never synced.
 */
final class ClockSampleFile implements AutoCloseable {
  private static final int VERSION = 3;
  private static final Logger LOG = LoggerFactory.getLogger(ClockSampleFile.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final long PERIOD_MILLIS = 1_000;

  private final Path file;
  private final String bootId;
  private final HostClockSamples hostClocks;
  private final Clock clock;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("log-clock-samples").daemon().factory());

  ClockSampleFile(Path file, String bootId, HostClockSamples hostClocks, Clock clock) {
    this.file = file;
    this.bootId = bootId;
    this.hostClocks = hostClocks;
    this.clock = clock;
  }

  /** Loads what the last start left, and saves from then on. */
  static ClockSampleFile keep(Path file, HostClockSamples hostClocks, Clock clock)
      throws IOException {
    ClockSampleFile kept =
        new ClockSampleFile(file, Files.readString(BOOT_ID).strip(), hostClocks, clock);
    kept.load();
    var _ =
        kept.thread.scheduleWithFixedDelay(
            kept::save, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    return kept;
  }

  void load() {
    try {
      SavedClockSamples saved = SavedClockSamples.parseFrom(Files.readAllBytes(file));
      // The file is never synced, so after a power cut it may be empty.
      if (saved.getBootId().equals(bootId) && saved.getBootNanos() <= clock.bootNanos()) {
        if (saved.getVersion() > VERSION) {
          Ledger.checkVersion("the file", saved.getVersion(), VERSION);
        }
        if (saved.hasMeasured()) {
          hostClocks.keep(new LogClock.Measured(saved.getMeasuredBootNanos(), saved.getMeasured()));
        }
        hostClocks.add(saved.getSamplesList(), saved.getBootNanos(), saved.getBootNanos());
      }
    } catch (NoSuchFileException _) {
      // This is the first start.
    } catch (IOException | IllegalStateException e) {
      LOG.warn("starting without the hosts' clock readings in {}: {}", file, e.getMessage());
    }
  }

  void save() {
    long nowNanos = clock.bootNanos();
    SavedClockSamples.Builder saved =
        SavedClockSamples.newBuilder()
            .setVersion(VERSION)
            .setBootId(bootId)
            .setBootNanos(nowNanos)
            .addAllSamples(hostClocks.samples(nowNanos));
    LogClock.Measured measured = hostClocks.measured();
    if (measured != null) {
      saved.setMeasured(measured.time()).setMeasuredBootNanos(measured.bootNanos());
    }
    try {
      Path next =
          Files.write(
              file.resolveSibling(file.getFileName() + ".new"), saved.build().toByteArray());
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.debug("cannot save the hosts' clock readings in {}", file, e);
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}
