package io.fenceline.history;

import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One backup's pass over the archive. It looks for an intact copy of each file, and puts it into
 * the backup. An archive may be terabytes, and the backup is on the disk that the log needs, so it
 * does only as much as time and room allow.
 */
final class ArchiveCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveCheck.class);

  /** Files that are not read in this time are only opened. */
  private static final Duration READING = Duration.ofMinutes(2);

  /** Copies leave this much free, and at least half of what was free. */
  private static final long RESERVED_BYTES = 5L << 30;

  private final Archives archives;
  private final @Nullable Path into;
  private final long beganNanos = System.nanoTime();
  private long roomBytes;

  /** Copies nothing. */
  ArchiveCheck(Archives archives) {
    this(archives, null, 0);
  }

  ArchiveCheck(Archives archives, @Nullable Path into, long freeBytes) {
    this.archives = archives;
    this.into = into;
    roomBytes = Math.min(freeBytes / 2, freeBytes - RESERVED_BYTES);
  }

  /** Lists the archived eras. */
  List<ArchivedFile> run(List<Era> eras) {
    List<Era> shuffled = new ArrayList<>(eras.stream().filter(Era::archived).toList());
    Collections.shuffle(shuffled);
    Map<Integer, ArchivedFile> files = new TreeMap<>();
    for (Era era : shuffled) {
      files.put(era.number(), fileOf(era, isSound(era)));
    }
    return List.copyOf(files.values());
  }

  static ArchivedFile fileOf(Era era, boolean sound) {
    return new ArchivedFile(era.segmentName(), era.revokes().first(), era.revokes().last(), sound);
  }

  private boolean isSound(Era era) {
    boolean inTime = System.nanoTime() - beganNanos < READING.toNanos();
    if (inTime && into != null) {
      Path target = era.fileIn(into);
      if (archives.sources().stream().anyMatch(at -> copy(at, era, target))) {
        return true;
      }
    }
    return archives.directories().stream().anyMatch(at -> isSound(at, era, inTime));
  }

  private boolean isSound(Path directory, Era era, boolean readWhole) {
    try (Archives.Copy copy = archives.new Copy(directory, era)) {
      return readWhole ? copy.isIntact() : copy.read(_ -> true);
    } catch (HistoryException _) {
      return false;
    }
  }

  /** The target gets its name only once it has been read back and holds the era. */
  private boolean copy(Path directory, Era era, Path target) {
    Path draft = target.resolveSibling("draft");
    try (Archives.Copy source = archives.new Copy(directory, era)) {
      try {
        long bytes = source.size();
        if (bytes > roomBytes) {
          return false;
        }
        source.writeTo(draft);
        Segment.check(draft, era, era.archivedDigest());
        Files.move(draft, target);
        DurableFiles.sync(target.resolveSibling("."));
        roomBytes -= bytes;
        return true;
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (IOException | RocksDBException | HistoryException e) {
      LOG.warn("cannot copy {} into a backup: {}", era.fileIn(directory), e.getMessage());
      return false;
    }
  }
}
