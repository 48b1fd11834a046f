package io.fenceline.raft.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Protects stored bytes with a checksum, so that damage shows. */
final class Checksums {
  private Checksums() {}

  /** The bytes, followed by their CRC-32C. */
  static byte[] seal(byte[] content) {
    byte[] sealed = Arrays.copyOf(content, content.length + Integer.BYTES);
    ByteBuffer.wrap(sealed).putInt(content.length, checksum(content, 0, content.length));
    return sealed;
  }

  static byte[] unseal(byte[] sealed, Object what) throws CorruptionException {
    int length = sealed.length - Integer.BYTES;
    if (length < 0 || !isSealed(sealed, 0, length)) {
      throw new CorruptionException(what + " does not match its checksum");
    }
    return Arrays.copyOf(sealed, length);
  }

  /** Whether so many bytes are followed by their CRC-32C. */
  static boolean isSealed(byte[] bytes, int from, int length) {
    return ByteBuffer.wrap(bytes).getInt(from + length) == checksum(bytes, from, length);
  }

  private static int checksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
