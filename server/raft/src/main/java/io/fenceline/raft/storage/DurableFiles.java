package io.fenceline.raft.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;

/** Writing so that it survives a power cut, and so that damage shows. */
final class DurableFiles {
  private DurableFiles() {}

  static void sync(Path fileOrDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
      channel.force(true);
    }
  }

  static void replace(Path file, byte[] content) throws IOException {
    Path partial = file.resolveSibling(file.getFileName() + ".partial");
    sync(Files.write(partial, content));
    Files.move(partial, file, ATOMIC_MOVE);
    sync(Objects.requireNonNull(file.getParent()));
  }

  /** The bytes, followed by their CRC-32C. */
  static byte[] seal(byte[] content) {
    byte[] sealed = Arrays.copyOf(content, content.length + Integer.BYTES);
    ByteBuffer.wrap(sealed).putInt(content.length, checksum(content, content.length));
    return sealed;
  }

  static byte[] unseal(byte[] sealed, Object what) throws CorruptionException {
    int length = sealed.length - Integer.BYTES;
    if (length < 0 || ByteBuffer.wrap(sealed).getInt(length) != checksum(sealed, length)) {
      throw new CorruptionException(what + " does not match its checksum");
    }
    return Arrays.copyOf(sealed, length);
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
