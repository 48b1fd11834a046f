package io.fenceline.history;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Archiver} on one list of directories, and keeps its trouble. A round that waits
 * for a silent mount never ends, so each list has a thread of its own, which the next leaves
 * behind.
 */
final class ArchiveRounds {
  private static final Duration PERIOD = Duration.ofSeconds(30);
  private static final int ROUNDS_PER_SCRUB = 20;

  /** With nowhere to move history to, this many eras are reported. They take about 4 GB. */
  private static final int MANY_ERAS = 10;

  private static final Logger LOG = LoggerFactory.getLogger(ArchiveRounds.class);

  private final HistoryWriter writer;
  private final Archives archives;
  private final List<Path> directories;
  private final Dropping dropping;
  private final String node;
  private final int serial;
  private final RoundWatch watch = new RoundWatch();
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("history-archiver").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private boolean periodic;
  private volatile List<String> trouble = List.of();

  ArchiveRounds(HistoryWriter writer, Archives archives, String node) {
    this(writer, archives, Dropping.NEVER, node, 0);
  }

  private ArchiveRounds(
      HistoryWriter writer, Archives archives, Dropping dropping, String node, int serial) {
    this.dropping = dropping;
    this.writer = writer;
    this.archives = archives;
    this.directories = archives.directories();
    this.node = node;
    this.serial = serial;
  }

  /** Ends these rounds, and returns those for other directories. */
  ArchiveRounds moveTo(List<Path> others, Dropping when) {
    thread.shutdownNow();
    archives.use(others);
    ArchiveRounds next = new ArchiveRounds(writer, archives, when, node, serial + 1);
    if (periodic) {
      next.repeat();
    }
    return next;
  }

  void repeat() {
    periodic = true;
    // A random start, so that nodes scrub different segments and restarts neglect none.
    AtomicLong rounds = new AtomicLong(new SplittableRandom().nextInt(Integer.MAX_VALUE));
    Runnable round =
        () ->
            run(
                rounds.incrementAndGet() % ROUNDS_PER_SCRUB == 0
                    ? rounds.get() / ROUNDS_PER_SCRUB
                    : -1);
    var _ =
        thread.scheduleWithFixedDelay(
            round, PERIOD.toSeconds(), PERIOD.toSeconds(), TimeUnit.SECONDS);
  }

  void soon() {
    thread.execute(() -> run(-1));
  }

  /** See {@link Archiver#round}. */
  void run(long scrub) {
    watch.run(() -> archiveAndNoteTrouble(scrub));
  }

  /** The directories that are silent, and what kept the last round from its work. */
  List<String> trouble() {
    return Stream.of(archives.trouble().stream(), watch.trouble().stream(), trouble.stream())
        .flatMap(causes -> causes)
        .toList();
  }

  void close() {
    thread.shutdownNow();
    // A round that does not end holds its own use of the store.
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(thread, Duration.ofSeconds(10));
  }

  private void archiveAndNoteTrouble(long scrub) {
    List<String> found;
    try {
      boolean unused =
          directories.isEmpty() && writer.head().eras().stream().noneMatch(Era::archived);
      List<String> ifUnused =
          writer.head().eras().size() < MANY_ERAS ? List.of() : List.of(Archiver.NOT_BACKED_UP);
      found = unused ? ifUnused : archive(writer.acquire(), scrub);
    } catch (IOException | RuntimeException e) {
      found = List.of(Objects.requireNonNullElse(e.getMessage(), e.toString()));
    }
    if (!found.equals(trouble) && !thread.isShutdown()) {
      found.forEach(cause -> LOG.warn("archive: {}", cause));
    }
    trouble = found;
  }

  private List<String> archive(HistoryStore store, long scrub) throws IOException {
    try {
      // An earlier list's round may still be writing its draft.
      return new Archiver(store, directories, archives.own(), dropping, node, node + "." + serial)
          .round(
              scrub,
              Stream.concat(trouble.stream(), archives.takeDoubted().stream()).toList(),
              (era, remnant) -> drop(store, era, remnant),
              thread::isShutdown);
    } finally {
      store.release();
    }
  }

  private void drop(HistoryStore store, Era era, Remnant remnant) throws RocksDBException {
    if (!thread.isShutdown()) {
      writer.drop(store, era.number(), remnant).join();
      // A drop gives way to a save, and the next round tries again.
      if (!era.archived() && store.head().era(era.number()).archived()) {
        store.reclaim(era.number());
        LOG.info("{} is now in the archive alone", era.segmentName());
      }
    }
  }
}
