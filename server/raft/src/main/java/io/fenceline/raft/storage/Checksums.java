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
