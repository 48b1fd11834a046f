package io.fenceline.history;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The archive's directories, as readers use them. A mount can stop answering for good, and a thread
 * that reads it cannot be interrupted. So reads run on threads of their own, under a time limit,
 * and a directory gets no more of them while one is overdue.
 */
final class Archives {
  private static final long READ_MILLIS = 2_000;
  private static final int PIECE_BYTES = 1 << 20;

  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("archive-reader-", 1).daemon().factory());
  private final Multiset<Path> overdue = ConcurrentHashMultiset.create();
  private final Set<String> doubted = ConcurrentHashMap.newKeySet();
  private final Path own;
  private volatile List<Path> directories = List.of();
  private volatile List<Path> former = List.of();

  /** Takes the directory of this node's own copies, which need not exist. */
  Archives(Path own) {
    this.own = own;
  }

  Path own() {
    return own;
  }

  List<Path> directories() {
    return directories;
  }

  void use(List<Path> next) {
    directories = List.copyOf(next);
  }

  void alsoRead(List<Path> others) {
    former = List.copyOf(others);
  }

  /** Where to look for an era, in order. */
  List<Path> sources() {
    return Stream.of(directories, Files.isDirectory(own) ? List.of(own) : List.<Path>of(), former)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  List<String> trouble() {
    return overdue.elementSet().stream()
        .filter(directories::contains)
        .map(Archives::isSilent)
        .sorted()
        .toList();
  }

  /** The names of the files in which a read has failed since the last call. */
  List<String> takeDoubted() {
    List<String> names = List.copyOf(doubted);
    doubted.removeAll(names);
    return names;
  }

  private static String isSilent(Path directory) {
    return directory + " has stopped answering";
  }

  private static <T> T awaitWhileMoving(CompletableFuture<T> result, LongSupplier progress)
      throws ExecutionException, TimeoutException {
    while (true) {
      long before = progress.getAsLong();
      try {
        return requireNonNull(
            Uninterruptibles.getUninterruptibly(result, READ_MILLIS, MILLISECONDS));
      } catch (TimeoutException e) {
        if (progress.getAsLong() == before) {
          throw e;
        }
      }
    }
  }

  /** One reader's use of one directory's copy of an era. */
  final class Copy implements AutoCloseable {
    private final Path directory;
    private final Era era;
    private @Nullable HistoryException failure;

    /** Only the reading threads use these, under this object's lock. */
    private @Nullable Cursor cursor;

    private boolean closed;

    Copy(Path directory, Era era) {
      this.directory = directory;
      this.era = era;
    }

    /** Once it has thrown, it always does. */
    <T> T read(Function<Cursor, T> read) {
      return read(read, () -> 0);
    }

    /** Whether every record is as it was archived. That takes as long as records keep coming. */
    boolean isIntact() {
      AtomicLong records = new AtomicLong();
      return read(
          opened -> {
            try {
              return opened
                  .scan(era.number(), (_, _) -> records.incrementAndGet())
                  .equals(era.archivedDigest());
            } catch (RocksDBException e) {
              throw new HistoryException("cannot read " + directory, e);
            }
          },
          records::get);
    }

    long size() {
      return read(_ -> era.fileIn(directory).toFile().length());
    }

    /**
     * Copies its bytes unchecked. They reach the disk piece by piece, so that a sync of the log
     * never finds a whole file ahead of it. A reader that has been given up finds the file closed.
     */
    void writeTo(Path target) throws IOException {
      try (OutputStream out = Files.newOutputStream(target, CREATE_NEW, WRITE, DSYNC)) {
        var _ = read(_ -> transfer(out), target.toFile()::length);
      }
    }

    private boolean transfer(OutputStream out) {
      try (InputStream in = Files.newInputStream(era.fileIn(directory))) {
        byte[] piece = new byte[PIECE_BYTES];
        for (int count = in.read(piece); count >= 0; count = in.read(piece)) {
          out.write(piece, 0, count);
        }
        return true;
      } catch (IOException e) {
        throw new HistoryException("cannot copy from " + directory, e);
      }
    }

    private <T> T read(Function<Cursor, T> read, LongSupplier progress) {
      if (failure == null && !overdue.contains(directory)) {
        CompletableFuture<T> result = CompletableFuture.supplyAsync(() -> readNow(read), threads);
        try {
          return awaitWhileMoving(result, progress);
        } catch (TimeoutException _) {
          overdue.add(directory);
          var _ = result.whenComplete((_, _) -> overdue.remove(directory));
        } catch (ExecutionException e) {
          doubted.add(era.segmentName());
          failure =
              e.getCause() instanceof HistoryException known
                  ? known
                  : new HistoryException("cannot read " + directory, e);
        }
      }
      if (failure == null) {
        failure = new HistoryException(HistoryException.Kind.PASSING, isSilent(directory));
      }
      throw failure;
    }

    private synchronized <T> T readNow(Function<Cursor, T> read) {
      checkState(!closed, "the reader has given up");
      if (cursor == null) {
        cursor = Segment.open(era.fileIn(directory), era);
      }
      return read.apply(cursor);
    }

    @Override
    public void close() {
      threads.execute(this::closeNow);
    }

    private synchronized void closeNow() {
      closed = true;
      if (cursor != null) {
        cursor.close();
      }
    }
  }
}
