package io.fenceline.export;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.guard.internal.linux.UnnamedFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A file before it has its name. It has none at all, so a crash leaves nothing behind. It is
 * written without a channel, which an interrupt would close under the other grants' data.
 */
final class PendingFile implements AutoCloseable {
  private static final int COPY_BYTES = 256 * 1024;

  private final Path target;
  private final @Nullable UnnamedFile unnamed;
  private final RandomAccessFile file;

  PendingFile(Path target) throws IOException {
    this(target, UnnamedFile.in(directoryOf(target)));
  }

  PendingFile(Path target, @Nullable UnnamedFile unnamed) throws IOException {
    this.target = target;
    this.unnamed = unnamed;
    file = unnamed != null ? new RandomAccessFile(unnamed.path().toFile(), "rw") : unlinked();
  }

  /** Where files need a name to be created, as on overlayfs before Linux 6.10. */
  private RandomAccessFile unlinked() throws IOException {
    Path temporary = createHidden();
    try {
      return new RandomAccessFile(temporary.toFile(), "rw");
    } finally {
      Files.delete(temporary);
    }
  }

  void write(long position, ByteBuffer chunk) throws IOException {
    file.seek(position);
    file.write(chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.remaining());
  }

  void truncate(long length) throws IOException {
    file.setLength(length);
  }

  /** Moves bytes towards the start. */
  void move(long from, long to, long length) throws IOException {
    copy(from, length, file, to);
  }

  void sync() throws IOException {
    file.getFD().sync();
  }

  /** What is left to do once the contents are on disk. It takes one system call. */
  interface Naming extends AutoCloseable {
    void link() throws IOException;

    @Override
    default void close() throws IOException {}
  }

  /** Makes the contents durable. */
  Naming prepare() throws IOException {
    UnnamedFile own = unnamed;
    if (own != null) {
      sync();
      return () -> own.link(target);
    }
    // A file that was unlinked cannot be linked again.
    Path hidden = createHidden();
    try (var copy = new RandomAccessFile(hidden.toFile(), "rw")) {
      copy(0, file.length(), copy, 0);
      copy.getFD().sync();
    } catch (IOException e) {
      Files.delete(hidden);
      throw e;
    }
    return new Naming() {
      @Override
      public void link() throws IOException {
        Files.createLink(target, hidden);
      }

      @Override
      public void close() throws IOException {
        Files.delete(hidden);
      }
    };
  }

  void syncDirectory() throws IOException {
    try (FileChannel directory = FileChannel.open(directoryOf(target))) {
      directory.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    try (unnamed) {
      file.close();
    }
  }

  private void copy(long from, long length, RandomAccessFile into, long to) throws IOException {
    byte[] buffer = new byte[(int) Math.min(COPY_BYTES, length)];
    for (long done = 0; done < length; done += buffer.length) {
      int part = (int) Math.min(buffer.length, length - done);
      file.seek(from + done);
      file.readFully(buffer, 0, part);
      into.seek(to + done);
      into.write(buffer, 0, part);
    }
  }

  private static Path directoryOf(Path target) {
    return target.toAbsolutePath().resolveSibling(".");
  }

  private Path createHidden() throws IOException {
    Path hidden = target.resolveSibling(".fenceline-" + UUID.randomUUID() + ".part");
    var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    FileChannel.open(hidden, Set.of(CREATE_NEW, WRITE), mode).close();
    return hidden;
  }
}
