package io.fenceline.guard.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.OpenEffect;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A file that any number of jobs share. What an effect writes is buffered, and reaches the file in
 * one piece before its permit closes, or not at all if it fails or is aborted. Past 64 KiB it goes
 * in several pieces, each checked. No abort closes the file.
 *
 * <p>A refusal is the cause of an {@code IOException}, which {@code Guard.run} unwraps.
 */
public final class GuardedFile extends OutputStream {
  private static final int BUFFER_BYTES = 64 * 1024;
  private static final EffectOptions WRITE = EffectOptions.DEFAULT.withAbort(() -> {});

  private interface Output {
    void write(byte[] bytes, int offset, int length) throws IOException;
  }

  private interface Step {
    void run() throws IOException;
  }

  private final Output output;
  private final Step force;
  private final Closeable file;
  private final Map<Permit, ByteArrayOutputStream> buffers = new ConcurrentHashMap<>();

  private GuardedFile(Output output, Step force, Closeable file) {
    this.output = output;
    this.force = force;
    this.file = file;
  }

  /** Opens a file to add to, and creates it if need be. */
  public static GuardedFile append(Path path) throws IOException {
    // Unlike a channel, this stream survives anybody's interrupt.
    FileOutputStream out = new FileOutputStream(path.toFile(), true);
    return new GuardedFile(out::write, out.getFD()::sync, out);
  }

  /** Writes at the position of a channel, and closes it in the end. */
  public static GuardedFile of(FileChannel channel) {
    Output output =
        (bytes, offset, length) -> {
          for (ByteBuffer rest = ByteBuffer.wrap(bytes, offset, length); rest.hasRemaining(); ) {
            channel.write(rest);
          }
        };
    return new GuardedFile(output, () -> channel.force(false), channel);
  }

  /** Writes text as UTF-8. */
  public void write(String text) throws IOException {
    write(text.getBytes(UTF_8));
  }

  @Override
  public void write(int b) throws IOException {
    write(new byte[] {(byte) b});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Permit permit = Sinks.currentPermit("a guarded file");
    ByteArrayOutputStream buffer = buffers.get(permit);
    if (buffer == null
        && permit instanceof OpenEffect effect
        && effect.onFinish(() -> flush(effect))) {
      effect.atEnd(() -> buffers.remove(effect));
      buffer = new ByteArrayOutputStream();
      buffers.put(effect, buffer);
    }
    if (buffer != null && length <= BUFFER_BYTES - buffer.size()) {
      buffer.write(bytes, offset, length);
    } else {
      flush(permit);
      land(permit, bytes, offset, length);
    }
  }

  /** Writes what the current effect has buffered. */
  @Override
  public void flush() throws IOException {
    Permit permit = Permit.current();
    if (permit != null) {
      flush(permit);
    }
  }

  /** Flushes, and waits until the file is on the disk. */
  public void force() throws IOException {
    flush();
    uninterrupted(force);
  }

  private void flush(Permit permit) throws IOException {
    ByteArrayOutputStream buffer = buffers.get(permit);
    if (buffer != null && buffer.size() > 0) {
      byte[] bytes = buffer.toByteArray();
      buffer.reset();
      land(permit, bytes, 0, bytes.length);
    }
  }

  private void land(Permit permit, byte[] bytes, int offset, int length) throws IOException {
    try (Permit joined = permit.tickets().isEmpty() ? null : permit.join(WRITE)) {
      uninterrupted(() -> append(bytes, offset, length));
    } catch (Refused refused) {
      throw Sinks.asIo(refused);
    }
  }

  private synchronized void append(byte[] bytes, int offset, int length) throws IOException {
    output.write(bytes, offset, length);
  }

  private static void uninterrupted(Step step) throws IOException {
    OpenEffect.deferInterrupts(true);
    try (Permit.Scope covered = Permit.outside()) {
      step.run();
    } finally {
      OpenEffect.deferInterrupts(false);
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      flush();
    }
  }
}
