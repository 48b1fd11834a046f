package io.fenceline.raft.storage;

import io.fenceline.protocol.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A RocksDB sequence number that is known to have been synced. A write that has rotted looks like
 * one that a power cut tore, and only this tells them apart. So it reaches the disk after each
 * write, and before that write is acknowledged.
 */
final class SyncedSequence implements AutoCloseable {
  static final long UNREADABLE = -1;

  private static final String NAME = "synced";

  private final RandomAccessFile file;

  SyncedSequence(Path directory) throws IOException {
    file = new RandomAccessFile(directory.resolve(NAME).toFile(), "rwd");
    try {
      if (read(directory) == UNREADABLE) {
        file.setLength(0);
        file.getFD().sync();
      }
      DurableFiles.sync(directory);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** 0 if there is no record of one, and {@link #UNREADABLE} if that is torn or has rotted. */
  static long read(Path directory) throws IOException {
    Path path = directory.resolve(NAME);
    if (Files.notExists(path) || Files.size(path) == 0) {
      return 0;
    }
    try {
      byte[] number = Checksums.unseal(Files.readAllBytes(path), path);
      return number.length == Long.BYTES ? ByteBuffer.wrap(number).getLong() : UNREADABLE;
    } catch (CorruptionException e) {
      return UNREADABLE;
    }
  }

  void write(long sequence) throws IOException {
    file.seek(0);
    file.write(Checksums.seal(ByteBuffer.allocate(Long.BYTES).putLong(sequence).array()));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
