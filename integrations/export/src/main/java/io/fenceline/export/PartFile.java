package io.fenceline.export;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.linux.Descriptor;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A hidden file, for a file system on which every file needs a name. Its process holds a lock on
 * it, so one that can be locked was left by a crash.
 */
final class PartFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileExport.class);
  private static final String NAME = ".fenceline-%s.part";
  private static final int ATTEMPTS = 5;

  /** Its input ends with this process. */
  private static final String REMOVER = "trap '' HUP INT TERM; read -r _; exec rm -f -- \"$0\"";

  /** A directory that takes this long to list is not listed for every export. */
  private static final long SLOW_NANOS = 100_000_000;

  private static final long REST_NANOS = 60_000_000_000L;
  private static final Map<Path, Long> SLOWLY_LISTED_AT = new ConcurrentHashMap<>();

  private final Path path;
  private final Descriptor lock;
  private @Nullable Process remover;
  private boolean closed;

  private PartFile(Path path, Descriptor lock) {
    this.path = path;
    this.lock = lock;
  }

  /** An empty one, for this user alone. */
  static PartFile in(Path directory) throws IOException {
    var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    // Until it is locked, another exporter can take it for an orphan.
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Path path = directory.resolve(NAME.formatted(UUID.randomUUID()));
      FileChannel.open(path, Set.of(CREATE_NEW, WRITE), mode).close();
      PartFile part = tryToLock(path);
      if (part != null) {
        return part;
      }
      Files.deleteIfExists(path);
    }
    throw new IOException(
        "cannot lock a file in " + directory + "; its file system must allow flock");
  }

  static void removeOrphans(Path directory) throws IOException {
    long startNanos = System.nanoTime();
    SLOWLY_LISTED_AT.values().removeIf(at -> startNanos - at > REST_NANOS);
    if (SLOWLY_LISTED_AT.containsKey(directory)) {
      return;
    }
    try (DirectoryStream<Path> parts = Files.newDirectoryStream(directory, NAME.formatted("*"))) {
      parts.forEach(PartFile::removeIfOrphaned);
    } catch (AccessDeniedException writeOnly) {
      LOG.debug("cannot look for what crashed exporters left", writeOnly);
    }
    if (System.nanoTime() - startNanos > SLOW_NANOS) {
      SLOWLY_LISTED_AT.put(directory, startNanos);
    }
  }

  private static void removeIfOrphaned(Path path) {
    try (PartFile orphan = tryToLock(path)) {
      if (orphan != null) {
        LOG.info("removing {}, which an exporter left when it crashed", path);
      }
    } catch (IOException anotherUsers) {
      LOG.debug("cannot remove {}", path, anotherUsers);
    }
  }

  /** Null if another holds the lock, or the file has gone. */
  private static @Nullable PartFile tryToLock(Path path) throws IOException {
    Descriptor lock;
    try {
      lock = Descriptor.open(path, Descriptor.Access.WRITE);
    } catch (NoSuchFileException gone) {
      return null;
    }
    if (lock.tryLock() && Files.exists(path)) {
      return new PartFile(path, lock);
    }
    lock.close();
    return null;
  }

  /** Null once it is closed, since opening would create it again. */
  synchronized @Nullable RandomAccessFile open() throws IOException {
    return closed ? null : new RandomAccessFile(path.toFile(), "rw");
  }

  /** Has another process remove it if this one is killed. Call it before the file gets any data. */
  synchronized void removeAtDeath() {
    if (closed) {
      return;
    }
    try (Permit.Scope outlivesEffects = Permit.outside()) {
      var builder = new ProcessBuilder("/bin/sh", "-c", REMOVER, path.toString());
      builder.environment().remove("TMOUT");
      remover = builder.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
    } catch (IOException noShell) {
      LOG.warn("a crash would leave {} until the next export there", path, noShell);
    }
  }

  /** Gives it a second name, which must be free. */
  void link(Path target) throws IOException {
    Files.createLink(target, path);
  }

  /** Removes the hidden name. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    try (lock) {
      Files.deleteIfExists(path);
    }
    if (remover != null) {
      remover.destroyForcibly();
    }
  }
}
