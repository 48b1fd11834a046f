package io.fenceline.sidecar;

import io.fenceline.data.Ticketed;
import io.fenceline.export.FileExport;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.linux.Daemons;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The files that the sidecar writes for other processes, so that a frozen caller holds nothing. */
final class FileExports {
  private static final int MAX_OPEN = 256;
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private static final class Open {
    final FileExport export;
    final @Nullable Marker marker;
    volatile long usedNanos = System.nanoTime();

    Open(FileExport export, @Nullable Marker marker) {
      this.marker = marker;
      this.export = export;
    }
  }

  private final Guard guard;
  private final @Nullable Path directory;
  private final Duration idleTimeout;
  private final Map<String, Open> open = new ConcurrentHashMap<>();

  FileExports(Guard guard, @Nullable Path directory, Duration idleTimeout) throws IOException {
    if (directory != null && !Files.isDirectory(directory)) {
      throw new IllegalArgumentException("--export-dir " + directory + " is not a directory");
    }
    if (directory != null) {
      FileExport.removeOrphans(directory);
    }
    this.guard = guard;
    this.idleTimeout = idleTimeout;
    this.directory = directory;
  }

  /**
   * Starts a file, and returns an id that cannot be guessed. The file never counts as idle while
   * the marker is open.
   */
  synchronized String create(String name, @Nullable Marker marker) throws IOException {
    if (directory == null) {
      throw new IllegalArgumentException(
          "this sidecar writes no files: start it with --export-dir");
    }
    if (name.isEmpty() || name.startsWith(".") || name.contains("/")) {
      throw new IllegalArgumentException(
          "'name' must be a file's name, with no '/' or leading '.'");
    }
    if (open.size() >= MAX_OPEN) {
      throw new IllegalStateException(MAX_OPEN + " files are being written already");
    }
    String id = UUID.randomUUID().toString();
    open.put(id, new Open(new FileExport(guard, directory.resolve(name)), marker));
    discardWhenIdle(id);
    return id;
  }

  /** A failure discards the file, as the caller cannot tell which of the records it holds. */
  void write(String id, List<Ticketed<byte[]>> records) throws Refused, IOException {
    Open file = find(id);
    try {
      synchronized (file) {
        file.export.writeAll(records);
      }
    } catch (Refused | IOException | RuntimeException failure) {
      discard(id);
      throw failure;
    }
  }

  /** Returns how many records were left out. */
  long finish(String id) throws Refused, IOException {
    Open file = find(id);
    synchronized (file) {
      file.export.finish();
      discard(id);
      return file.export.leftOut();
    }
  }

  /** A finished file stays. */
  void discard(String id) {
    Open file = open.remove(id);
    if (file != null) {
      synchronized (file) {
        try {
          file.export.close();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  private Open find(String id) {
    Open file = open.get(id);
    if (file == null) {
      throw new NoSuchElementException("that file has been finished or discarded");
    }
    file.usedNanos = System.nanoTime();
    return file;
  }

  private void discardWhenIdle(String id) {
    Open file = open.get(id);
    if (file != null) {
      if (file.marker != null && file.marker.isOpen()) {
        file.usedNanos = System.nanoTime();
      }
      long leftNanos = file.usedNanos + idleTimeout.toNanos() - System.nanoTime();
      if (leftNanos > 0) {
        Daemons.schedule(() -> discardWhenIdle(id), leftNanos);
      } else {
        discard(id);
      }
    }
  }
}
