package io.fenceline.export;

import io.fenceline.guard.spi.Integration;
import io.fenceline.guard.spi.Syncs;
import io.fenceline.guard.spi.UnnamedFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A file before it has its name. It has none at all, so a crash leaves nothing behind. It is
 * written without a channel, which an interrupt would close under the other grants' data.
 */
final class PendingFile implements AutoCloseable {
  private static final int COPY_BYTES = 256 * 1024;

  static {
    // Nobody can read these files until a permit of the export's own has named them.
    Integration.declareOwn("code:" + PendingFile.class.getName());
  }

  private final Path target;
  private final UnnamedFile unnamed;
  private final RandomAccessFile file;
  private final Syncs syncs = new Syncs();

  PendingFile(Path target) throws IOException {
    this.target = target;
    unnamed = UnnamedFile.in(directoryOf(target));
    try {
      file = new RandomAccessFile(unnamed.path().toFile(), "rw");
    } catch (IOException e) {
      unnamed.close();
      throw e;
    }
  }

  void write(long position, ByteBuffer chunk) throws IOException {
    file.seek(position);
    file.write(chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.remaining());
  }

  /** Fills what remains of the chunk, and leaves its position alone. */
  void read(long position, ByteBuffer chunk) throws IOException {
    file.seek(position);
    file.readFully(chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.remaining());
  }

  void truncate(long length) throws IOException {
    file.setLength(length);
  }

  /** Moves bytes towards the start. */
  void move(long from, long to, long length) throws IOException {
    if (from == to) {
      return;
    }
    byte[] buffer = new byte[(int) Math.min(COPY_BYTES, length)];
    for (long done = 0; done < length; done += buffer.length) {
      var part = ByteBuffer.wrap(buffer, 0, (int) Math.min(buffer.length, length - done));
      read(from + done, part);
      write(to + done, part);
    }
  }

  void sync() throws IOException {
    syncs.run(file.getFD()::sync);
  }

  /** Gives it its name, in one system call. */
  void link() throws IOException {
    unnamed.link(target);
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

  private static Path directoryOf(Path target) {
    return target.toAbsolutePath().resolveSibling(".");
  }
}
