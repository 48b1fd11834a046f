package io.fenceline.cli.evidence;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.client.Affected;
import io.fenceline.client.ApiProtocol;
import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * A list that is being saved. Its rows are in FILE.partial, and FILE.next says how many of those
 * bytes are whole pages and which page follows them, so a later run can go on from there.
 */
final class PartialList implements AutoCloseable {
  private record Progress(Affected next, long bytes, long rows) {}

  private final Path rowsFile;
  private final Path progressFile;
  private final FileChannel channel;
  private Progress progress;

  /** Only its owner can read it, since it names patients. */
  PartialList(Path file, Affected list) throws IOException {
    rowsFile = Path.of(file + ".partial");
    progressFile = Path.of(file + ".next");
    channel =
        FileChannel.open(
            rowsFile,
            Set.of(CREATE, WRITE),
            PosixFilePermissions.asFileAttribute(
                PosixFilePermissions.fromString(DurableFiles.OWNER_ONLY)));
    try {
      progress = begin(list);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private Progress begin(Affected list) throws IOException {
    if (channel.tryLock() == null) {
      throw new IllegalStateException("another run is under way: it is writing " + rowsFile);
    }
    if (channel.size() == 0 || !Files.exists(progressFile)) {
      Files.deleteIfExists(progressFile);
      channel.truncate(0);
      append(ListFile.HEADER);
      return new Progress(list, channel.size(), 0);
    }
    Progress kept = ApiProtocol.decode(Files.readAllBytes(progressFile), Progress.class);
    if (!list.equals(kept.next().withAfter(null)) || kept.bytes() > channel.size()) {
      throw new IllegalArgumentException(
          rowsFile + " is of another list, or was cut short; delete it, or name another file");
    }
    channel.truncate(kept.bytes()).position(kept.bytes());
    return kept;
  }

  Affected next() {
    return progress.next();
  }

  long rows() {
    return progress.rows();
  }

  Path path() {
    return rowsFile;
  }

  void append(byte[] rows) throws IOException {
    Channels.newOutputStream(channel).write(rows);
  }

  /** Records that so many rows are whole pages, and which page follows. */
  void keep(Affected next, long rows) throws IOException {
    channel.force(false);
    progress = new Progress(next, channel.size(), rows);
    DurableFiles.replace(progressFile, ApiProtocol.encode(progress));
  }

  void publish(Path file) throws IOException {
    DurableFiles.publish(rowsFile, file);
    Files.deleteIfExists(progressFile);
  }

  /** Leaves nothing if no page was kept. */
  @Override
  public void close() throws IOException {
    try (channel) {
      if (!Files.exists(progressFile)) {
        Files.deleteIfExists(rowsFile);
      }
    }
  }
}
