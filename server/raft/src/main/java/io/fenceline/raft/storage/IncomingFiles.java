package io.fenceline.raft.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * The files of a snapshot as they arrive. They outlast a broken link, a restart and a newer
 * snapshot, since each is kept under its name and checksum together.
 */
final class IncomingFiles {
  private final Path directory;
  private final Map<String, String> checksums;

  /** Deletes what earlier copies have left, unless it is among these files. */
  IncomingFiles(Path directory, Map<String, String> checksums) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.checksums = checksums;
    Set<Path> wanted = checksums.keySet().stream().map(this::path).collect(toSet());
    try (DirectoryStream<Path> strays =
        Files.newDirectoryStream(directory, file -> !wanted.contains(file))) {
      for (Path stray : strays) {
        Files.delete(stray);
      }
    }
  }

  Path path(String name) {
    return directory.resolve(
        Hashing.sha256().hashString(checksums.get(name) + " " + name, UTF_8).toString());
  }

  /** One file, which goes on from whatever is there. */
  static final class Partial {
    final long size;
    private final Path path;
    private final String checksum;
    private final CRC32C crc = new CRC32C();
    private long length;

    Partial(Path path, String checksum) throws IOException {
      this.path = path;
      this.checksum = checksum;
      size = SnapshotFiles.size(checksum);
      if (Files.exists(path)) {
        try (InputStream held = new CheckedInputStream(Files.newInputStream(path), crc)) {
          length = held.transferTo(OutputStream.nullOutputStream());
        }
        var _ = dropIfWrong();
      }
    }

    long length() {
      return length;
    }

    void append(ByteString chunk) throws IOException {
      try (OutputStream out = Files.newOutputStream(path, CREATE, APPEND)) {
        chunk.writeTo(out);
      }
      crc.update(chunk.asReadOnlyByteBuffer());
      length += chunk.size();
      if (dropIfWrong()) {
        throw new CorruptionException("a file that has arrived does not match its checksum");
      }
    }

    void drop() throws IOException {
      Files.deleteIfExists(path);
      crc.reset();
      length = 0;
    }

    private boolean dropIfWrong() throws IOException {
      boolean wrong = length >= size && !SnapshotFiles.checksum(length, crc).equals(checksum);
      if (wrong) {
        drop();
      }
      return wrong;
    }
  }
}
