package io.fenceline.raft;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the write that a power cut tore, at the end of RocksDB's write-ahead log. RocksDB forgives
 * one that is too short, but takes one that ends in zeros or stale bytes for damage, and its other
 * recovery modes forgive damage anywhere.
 *
 * <p>Each write is synced before the next begins. So a bad record was never synced if no later
 * write starts behind it, and is damage if one does.
 */
final class TornWrite {
  private static final Logger LOG = LoggerFactory.getLogger(TornWrite.class);

  /** A record is a checksum, a length, a type and a body, and never crosses a block's end. */
  private static final int BLOCK_BYTES = 32 << 10;

  private static final int LENGTH_AT = 4;
  private static final int TYPE_AT = 6;
  private static final int HEADER_BYTES = 7;
  private static final int CHECKSUM_MASK = 0xa282ead8;

  /** The types of a write in one record, and of the first and last records of a longer one. */
  private static final int WHOLE = 1;

  private static final int FIRST = 2;
  private static final int LAST = 4;

  private final ByteBuffer log;

  private TornWrite(byte[] log) {
    this.log = ByteBuffer.wrap(log).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Cuts a torn write off the database in a directory, and leaves any damage as it is. */
  static void drop(Path directory) throws IOException {
    Optional<Path> newest = newestLog(directory);
    if (newest.isEmpty()) {
      return;
    }
    byte[] bytes = Files.readAllBytes(newest.get());
    int kept = new TornWrite(bytes).bytesToKeep();
    if (kept < bytes.length) {
      LOG.warn(
          "dropping {} bytes of an unfinished write from {}", bytes.length - kept, newest.get());
      try (FileChannel file = FileChannel.open(newest.get(), WRITE)) {
        file.truncate(kept).force(true);
      }
    }
  }

  private static Optional<Path> newestLog(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return Optional.empty();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().matches("\\d+\\.log"))
          .max(
              Comparator.<Path>comparingInt(file -> file.toString().length())
                  .thenComparing(Comparator.naturalOrder()));
    }
  }

  private int bytesToKeep() {
    int finished = 0;
    int at = 0;
    while (isSound(at)) {
      int end = at + HEADER_BYTES + length(at);
      finished = type(at) == WHOLE || type(at) == LAST ? end : finished;
      at = leftInBlock(end) < HEADER_BYTES ? end + leftInBlock(end) : end;
    }
    boolean damaged = IntStream.range(at, log.limit() - HEADER_BYTES).anyMatch(this::startsAWrite);
    return damaged ? log.limit() : finished;
  }

  private boolean startsAWrite(int at) {
    return (type(at) == WHOLE || type(at) == FIRST) && isSound(at);
  }

  private boolean isSound(int at) {
    int room = Math.min(leftInBlock(at), log.limit() - at) - HEADER_BYTES;
    if (room < 0 || length(at) > room) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(log.array(), at + TYPE_AT, 1 + length(at));
    return log.getInt(at) == Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK;
  }

  private int length(int at) {
    return Short.toUnsignedInt(log.getShort(at + LENGTH_AT));
  }

  private int type(int at) {
    return log.get(at + TYPE_AT);
  }

  private static int leftInBlock(int at) {
    return BLOCK_BYTES - at % BLOCK_BYTES;
  }
}
