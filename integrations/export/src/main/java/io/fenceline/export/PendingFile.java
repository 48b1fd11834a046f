package io.fenceline.export;

import io.fenceline.guard.Gate;
import io.fenceline.guard.internal.linux.UnnamedFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A file before it has its name. It has none at all, so a crash leaves nothing behind. It is
 * written without a channel, which an interrupt would close under the other grants' data.
 */
final class PendingFile implements AutoCloseable {
  private static final int COPY_BYTES = 256 * 1024;

  static {
    // Nobody can read these files until a permit of the export's own has named them.
    Gate.declareOwn("code:" + PendingFile.class.getName(), "code:" + PartFile.class.getName());
  }

  private final Path target;
  private final @Nullable UnnamedFile unnamed;
  private final RandomAccessFile file;

  PendingFile(Path target) throws IOException {
    this(target, UnnamedFile.in(directoryOf(target)));
  }

  PendingFile(Path target, @Nullable UnnamedFile unnamed) throws IOException {
    this.target = target;
    this.unnamed = unnamed;
    PartFile.removeOrphans(directoryOf(target));
    file = unnamed != null ? new RandomAccessFile(unnamed.path().toFile(), "rw") : unlinked();
  }

  /** Where files need a name to be created, as on overlayfs before Linux 6.10. */
  private RandomAccessFile unlinked() throws IOException {
    try (PartFile temporary = PartFile.in(directoryOf(target))) {
      return Objects.requireNonNull(temporary.open());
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

  /** The last two steps of a file. Any thread may close it at any time, which calls them off. */
  interface Naming extends Closeable {
    /** Makes the contents durable, which may take long. */
    void prepare() throws IOException;

    /** Takes one system call. */
    void link() throws IOException;
  }

  Naming naming() throws IOException {
    return unnamed != null ? new InPlace(unnamed) : new ByCopy();
  }

  private final class InPlace implements Naming {
    private final UnnamedFile own;

    InPlace(UnnamedFile own) {
      this.own = own;
    }

    @Override
    public void prepare() throws IOException {
      sync();
    }

    @Override
    public void link() throws IOException {
      own.link(target);
    }

    @Override
    public void close() {}
  }

  /** A file that was unlinked cannot be linked again. */
  private final class ByCopy implements Naming {
    private final PartFile part;

    ByCopy() throws IOException {
      part = PartFile.in(directoryOf(target));
    }

    @Override
    public void prepare() throws IOException {
      part.removeAtDeath();
      try (RandomAccessFile copy = part.open()) {
        if (copy != null) {
          copy(0, file.length(), copy, 0);
          copy.getFD().sync();
        }
      }
    }

    @Override
    public void link() throws IOException {
      part.link(target);
    }

    @Override
    public void close() throws IOException {
      part.close();
    }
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
}
