package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.Writer;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** The insides of {@code BufferedWriter}, {@code BufferedOutputStream} and the text encoder. */
final class JdkBuffers {
  private static final Class<?> ENCODER = Interception.jdkClass(HookPoint.ENCODER);
  private static final Field ENCODED = Interception.field(ENCODER, "bb");
  private static final Method PASS_ON = Interception.method(ENCODER, "implFlushBuffer");
  private static final Field CHARS = Interception.field(BufferedWriter.class, "nextChar");
  private static final Field WRITER_OUT = Interception.field(BufferedWriter.class, "out");
  private static final Field WRITER_LOCK = Interception.field(Writer.class, "lock");
  private static final Field BYTES = Interception.field(BufferedOutputStream.class, "count");
  private static final Field STREAM_OUT = Interception.field(FilterOutputStream.class, "out");

  /** Java 19 to 23 use one of these in place of a monitor, unless the buffer is a subclass. */
  private static final String INTERNAL_LOCK = "jdk.internal.misc.InternalLock";

  private static final @Nullable Field STREAM_LOCK =
      Runtime.version().feature() >= 19 && Runtime.version().feature() <= 23
          ? Interception.field(BufferedOutputStream.class, "lock")
          : null;

  private JdkBuffers() {}

  /** False for any other kind of stream. */
  static boolean holdsBytes(Object stream) {
    if (ENCODER.isInstance(stream)) {
      return encoded(stream).position() > 0;
    }
    Field count = countOf(stream);
    return count != null && !Integer.valueOf(0).equals(Interception.read(count, stream));
  }

  /** Empties the stream if it is such a buffer. No other thread uses it until the step has run. */
  static void discard(Object stream, Runnable ifItHeldBytes) {
    Field count = countOf(stream);
    if (count == null && !ENCODER.isInstance(stream)) {
      return;
    }
    JdkBuffers.<RuntimeException>locked(
        stream,
        () -> {
          if (holdsBytes(stream)) {
            ifItHeldBytes.run();
          }
          if (count != null) {
            Interception.write(count, stream, 0);
          } else {
            encoded(stream).clear();
          }
        });
  }

  /** What a {@code BufferedWriter} or a {@code FilterOutputStream} writes to. */
  static @Nullable Object next(Object buffer) {
    return Interception.read(buffer instanceof BufferedWriter ? WRITER_OUT : STREAM_OUT, buffer);
  }

  /** Has an encoder write what it holds, without a flush. The caller has its lock. */
  static void passOn(Object encoder) throws IOException {
    Interception.call(PASS_ON, encoder);
  }

  private static @Nullable Field countOf(Object stream) {
    if (stream instanceof BufferedWriter) {
      return CHARS;
    }
    return stream instanceof BufferedOutputStream ? BYTES : null;
  }

  private static ByteBuffer encoded(Object encoder) {
    return (ByteBuffer) requireNonNull(Interception.read(ENCODED, encoder));
  }

  interface Step<X extends Exception> {
    void run() throws X;
  }

  static <X extends Exception> void locked(Object buffer, Step<X> step) throws X {
    Field field = buffer instanceof Writer ? WRITER_LOCK : STREAM_LOCK;
    Object lock = field == null ? null : Interception.read(field, buffer);
    if (lock == null || !lock.getClass().getName().equals(INTERNAL_LOCK)) {
      synchronized (lock == null ? buffer : lock) {
        step.run();
      }
      return;
    }
    Lock inner =
        (Lock) requireNonNull(Interception.read(Interception.field(lock.getClass(), "lock"), lock));
    inner.lock();
    try {
      step.run();
    } finally {
      inner.unlock();
    }
  }
}
