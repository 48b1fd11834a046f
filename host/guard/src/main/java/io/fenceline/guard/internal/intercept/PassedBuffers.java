package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;

/**
 * Stand-ins for a buffer that is passed by. They still take its lock, on which the streams beneath
 * it may rely.
 */
final class PassedBuffers {
  private PassedBuffers() {}

  static Object standInFor(Object buffer) {
    Object next = requireNonNull(JdkBuffers.next(buffer));
    return next instanceof Writer writer
        ? new Chars(buffer, writer)
        : new Bytes(buffer, (OutputStream) next);
  }

  private static final class Bytes extends OutputStream {
    private final Object buffer;
    private final OutputStream next;

    Bytes(Object buffer, OutputStream next) {
      this.buffer = buffer;
      this.next = next;
    }

    @Override
    public void write(int b) throws IOException {
      write(new byte[] {(byte) b}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      JdkBuffers.locked(buffer, () -> next.write(bytes, offset, length));
    }
  }

  private static final class Chars extends Writer {
    private final Object buffer;
    private final Writer next;

    Chars(Object buffer, Writer next) {
      this.buffer = buffer;
      this.next = next;
    }

    @Override
    public void write(char[] chars, int offset, int length) throws IOException {
      JdkBuffers.locked(buffer, () -> next.write(chars, offset, length));
    }

    @Override
    public void write(String text, int offset, int length) throws IOException {
      JdkBuffers.locked(buffer, () -> next.write(text, offset, length));
    }

    @Override
    public void write(int c) throws IOException {
      JdkBuffers.locked(buffer, () -> next.write(c));
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}
