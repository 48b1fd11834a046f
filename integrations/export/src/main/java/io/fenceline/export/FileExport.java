package io.fenceline.export;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;

/**
 * An export to a new file on a local disk. A byte counts as exported once the kernel has it, since
 * other processes can read it from then on.
 */
public final class FileExport extends Export implements AutoCloseable {
  /** A chunk takes moments, and an interrupt would close the file under the other grants' data. */
  private static final EffectOptions OPTIONS = EffectOptions.DEFAULT.withAbort(() -> {});

  private final Path path;
  private final FileChannel file;
  private boolean finished;

  /** Creates the file, which must not exist, for its owner alone to read. */
  public FileExport(Guard guard, Path path) throws IOException {
    super(guard);
    this.path = path;
    var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    file = FileChannel.open(path, Set.of(CREATE_NEW, WRITE), mode);
  }

  /** Makes the file durable, and keeps it. */
  public void finish() throws IOException {
    file.force(true);
    try (FileChannel directory = FileChannel.open(path.toAbsolutePath().resolveSibling("."))) {
      directory.force(true);
    }
    finished = true;
  }

  /** Deletes the file unless it was finished. */
  @Override
  public void close() throws IOException {
    file.close();
    if (!finished) {
      Files.deleteIfExists(path);
    }
  }

  @Override
  void writeChunk(List<Ticket> tickets, ByteBuffer chunk) throws Refused, IOException {
    guard.run(
        tickets,
        OPTIONS,
        permit -> {
          while (chunk.hasRemaining()) {
            file.write(chunk);
          }
        });
  }
}
