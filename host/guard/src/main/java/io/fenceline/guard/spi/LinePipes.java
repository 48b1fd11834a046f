package io.fenceline.guard.spi;

import io.fenceline.guard.internal.linux.Descriptor;
import io.fenceline.guard.internal.linux.Linux;
import io.fenceline.guard.internal.linux.NativeBuffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Two of a worker's pipes, for its lines and their short answers. One thread uses it. */
public final class LinePipes implements AutoCloseable {
  private static final int BUFFER_BYTES = 4_096;
  private static final int MAX_LINE_BYTES = 1 << 20;
  private static final int POLLIN = 1;

  /** Waking a thread takes longer than all else in an exchange, so it stays awake for this long. */
  private static final long SPIN_NANOS = 30_000;

  private final Descriptor lines;
  private final Descriptor answers;
  private final NativeBuffer in = new NativeBuffer(BUFFER_BYTES);
  private final NativeBuffer out = new NativeBuffer(BUFFER_BYTES);
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int next;
  private int end;

  /** Whether the last line came so soon that spinning paid. */
  private boolean isBusy;

  public LinePipes(Marker ofLines, Marker ofAnswers) throws IOException {
    lines = ofLines.openPipe(Descriptor.Access.READ);
    try {
      answers = ofAnswers.openPipe(Descriptor.Access.WRITE_ONLY);
    } catch (IOException e) {
      lines.close();
      throw e;
    }
  }

  /** The next line without its end, or null once the pipe has no writer. */
  public byte @Nullable [] read() throws IOException {
    line.reset();
    while (next < end || fill()) {
      byte each = in.bytes.get(next++);
      if (each == '\n') {
        return line.toByteArray();
      }
      if (line.size() == MAX_LINE_BYTES) {
        throw new IOException("a line is too long");
      }
      line.write(each);
    }
    return null;
  }

  private boolean fill() {
    long startNanos = System.nanoTime();
    next = 0;
    while ((end = (int) Linux.READ.call(lines.number(), in.address(), BUFFER_BYTES, 0)) < 0) {
      if (!isBusy || System.nanoTime() - startNanos > SPIN_NANOS) {
        out.bytes.putInt(0, lines.number()).putInt(4, POLLIN);
        Linux.PPOLL.call(out.address(), 1, 0, 0);
      } else {
        // The worker may need this very processor.
        Linux.SCHED_YIELD.call(0, 0, 0, 0);
      }
    }
    isBusy = System.nanoTime() - startNanos < 4 * SPIN_NANOS;
    return end > 0;
  }

  /** It never waits, and throws if the worker has stopped reading. */
  public void write(byte[] answer) throws IOException {
    int length = Math.min(answer.length, BUFFER_BYTES);
    out.bytes.put(0, answer, 0, length);
    if (Linux.WRITE.call(answers.number(), out.address(), length, 0) != answer.length) {
      throw new IOException("the worker takes no answer");
    }
  }

  @Override
  public void close() {
    lines.close();
    answers.close();
    in.close();
    out.close();
  }
}
