package io.fenceline.guard.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.guard.internal.file.RecordFile;
import io.fenceline.guard.internal.file.WholeWrites;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A file that any number of jobs share. What an effect writes, up to 64 MiB, reaches the file in
 * one piece before its permit closes, or not at all if it fails or is aborted. No abort closes the
 * file.
 *
 * <p>A refusal is the cause of an {@code IOException}, which {@code Guard.run} unwraps. An effect
 * whose bytes were not written fails even if that exception is caught.
 */
public final class GuardedFile extends OutputStream {
  private final RecordFile file;

  private GuardedFile(WholeWrites file) {
    this.file = new RecordFile(file);
  }

  /** Opens a file to add to, and creates it if need be. */
  public static GuardedFile append(Path path) throws IOException {
    return new GuardedFile(WholeWrites.append(path));
  }

  /** Writes at the position of a channel, and closes it in the end. */
  public static GuardedFile of(FileChannel channel) {
    return new GuardedFile(WholeWrites.of(channel));
  }

  /** Writes text as UTF-8. */
  public void write(String text) throws IOException {
    write(text.getBytes(UTF_8));
  }

  @Override
  public void write(int b) throws IOException {
    file.write(b);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    file.write(bytes, offset, length);
  }

  /** Writes what the current effect has buffered. What it writes next is another piece. */
  @Override
  public void flush() throws IOException {
    file.flush();
  }

  /** Flushes, and waits until the file is on the disk. */
  public void force() throws IOException {
    file.force();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
