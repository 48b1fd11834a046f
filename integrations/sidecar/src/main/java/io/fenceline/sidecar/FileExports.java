package io.fenceline.sidecar;

import io.fenceline.data.Ticketed;
import io.fenceline.export.FileExport;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.Marker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The files that the sidecar writes for other processes, so that a frozen caller holds nothing. */
final class FileExports {
  private static final int MAX_OPEN = 256;

  /** What fits in the sidecar's heap, in all open files together. */
  static final int MAX_TICKETS = 1_000_000;

  private final Guard guard;
  private final @Nullable Path directory;
  private final Handles<FileExport> open;
  private final long maxTickets;

  FileExports(Guard guard, @Nullable Path directory, Duration idleTimeout) throws IOException {
    this(guard, directory, idleTimeout, System::nanoTime, MAX_TICKETS);
  }

  FileExports(
      Guard guard,
      @Nullable Path directory,
      Duration idleTimeout,
      LongSupplier nanos,
      long maxTickets)
      throws IOException {
    if (directory != null && !Files.isDirectory(directory)) {
      throw new IllegalArgumentException("--export-dir " + directory + " is not a directory");
    }
    if (directory != null) {
      FileExport.checkDirectory(directory);
    }
    this.guard = guard;
    this.maxTickets = maxTickets;
    open = new Handles<>("file", MAX_OPEN, idleTimeout, nanos, FileExports::close);
    this.directory = directory;
  }

  /**
   * Starts a file, and returns an id that cannot be guessed. The file never counts as idle while
   * the marker is open.
   */
  String create(String name, @Nullable Marker marker) throws IOException {
    if (directory == null) {
      throw new IllegalArgumentException(
          "this sidecar writes no files: start it with --export-dir");
    }
    if (name.isEmpty() || name.startsWith(".") || name.contains("/")) {
      throw new IllegalArgumentException(
          "'name' must be a file's name, with no '/' or leading '.'");
    }
    return open.add(new FileExport(guard, directory.resolve(name)), marker);
  }

  /** Has the file leave out held records, and count them. */
  void leaveOutHeld(String id) {
    FileExport file = open.find(id);
    synchronized (file) {
      var unused = file.leaveOutHeld();
    }
  }

  /** What tells how many held records the file has left out, also once it is finished. */
  LongSupplier heldIn(String id) {
    return open.find(id)::held;
  }

  /**
   * A failure discards the file, as the caller cannot tell which of the records it holds.
   *
   * @param continuing the indexes of those that are further pieces of the record before
   */
  void write(String id, List<Ticketed<byte[]>> records, BitSet continuing)
      throws Refused, IOException {
    FileExport file = open.find(id);
    try {
      synchronized (file) {
        long before = file.ticketsKept();
        int from = 0;
        for (int piece : continuing.stream().toArray()) {
          file.writeAll(records.subList(from, piece));
          file.extend(records.get(piece));
          from = piece + 1;
        }
        file.writeAll(records.subList(from, records.size()));
        if (file.ticketsKept() > before
            && open.values().mapToLong(FileExport::ticketsKept).sum() > maxTickets) {
          throw new IllegalArgumentException(
              "the open files may hold %d different tickets together; export fewer patients at a time"
                  .formatted(maxTickets));
        }
      }
    } catch (Refused | IOException | RuntimeException failure) {
      discard(id);
      throw failure;
    }
  }

  /** Returns how many records were left out. */
  long finish(String id) throws Refused, IOException {
    FileExport file = open.find(id);
    synchronized (file) {
      file.finish();
      discard(id);
      return file.leftOut();
    }
  }

  /** A finished file stays. */
  void discard(String id) {
    open.discard(id);
  }

  private static void close(FileExport file) {
    synchronized (file) {
      try {
        file.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
