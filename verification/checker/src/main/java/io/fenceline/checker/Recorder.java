package io.fenceline.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Writes one process's file of a drill history. Any thread may call; it needs only the JDK. */
public final class Recorder implements AutoCloseable {
  private static final int BUFFER_CHARS = 32 * 1024;

  /** Not a channel: an interrupt, such as an abort, would close a channel. */
  private final FileOutputStream file;

  private final StringBuilder buffer = new StringBuilder();

  private Recorder(FileOutputStream file) {
    this.file = file;
  }

  /**
   * Starts a new file under {@code out/history/machine}. Copying several machines' {@code history}
   * directories into one merges their records.
   *
   * @param machine the real machine whose clock times the lines
   * @param process starts the file's name; it need not be unique
   */
  public static Recorder open(Path out, String machine, String process) throws IOException {
    Path directory = Files.createDirectories(out.resolve(LineFormat.DIRECTORY).resolve(machine));
    Path path = directory.resolve(process + "-" + System.nanoTime() + LineFormat.SUFFIX);
    Recorder recorder = new Recorder(new FileOutputStream(Files.createFile(path).toFile()));
    recorder.buffer.append(LineFormat.MAGIC).append('\t').append(LineFormat.VERSION).append('\n');
    recorder.flush();
    return recorder;
  }

  /** This machine's real clock, in microseconds since 1970. */
  public static long now() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Writes with one system call, so that the line outlives a SIGKILL that follows. */
  public synchronized void write(Line line) {
    LineFormat.append(line, buffer);
    flush();
  }

  /** Writes in due course. For a process that is never killed, or that flushes before it acts. */
  public synchronized void buffer(Line line) {
    LineFormat.append(line, buffer);
    if (buffer.length() >= BUFFER_CHARS) {
      flush();
    }
  }

  public synchronized void flush() {
    try {
      file.write(buffer.toString().getBytes(UTF_8));
      buffer.setLength(0);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the drill's history", e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    flush();
    file.close();
  }
}
