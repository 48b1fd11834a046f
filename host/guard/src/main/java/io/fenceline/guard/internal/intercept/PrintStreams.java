package io.fenceline.guard.internal.intercept;

import java.io.BufferedWriter;
import java.io.Flushable;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.lang.reflect.Field;

/**
 * A {@link PrintStream} has two writers of its own, which lead back into it. It locks itself and
 * then them, so flushing one of them directly could deadlock with another thread's {@code print}.
 */
final class PrintStreams {
  private static final Field WRITER_OUT = Interception.field(BufferedWriter.class, "out");
  private static final Field ENCODER = Interception.field(OutputStreamWriter.class, "se");
  private static final Field ENCODER_OUT = Interception.field(ENCODER.getType(), "out");
  private static final Field CHAR_OUT = Interception.field(PrintStream.class, "charOut");

  private PrintStreams() {}

  /** The print stream that has this buffer as its own, or else the buffer. */
  @SuppressWarnings("ReferenceEquality")
  static Flushable ownerOrSelf(Flushable buffer) {
    Object encoder =
        buffer instanceof BufferedWriter
                && Interception.read(WRITER_OUT, buffer) instanceof OutputStreamWriter writer
            ? Interception.read(ENCODER, writer)
            : buffer;
    return encoder != null
            && ENCODER.getType().isInstance(encoder)
            && Interception.read(ENCODER_OUT, encoder) instanceof PrintStream printer
            && Interception.read(CHAR_OUT, printer) instanceof OutputStreamWriter own
            && Interception.read(ENCODER, own) == encoder
        ? printer
        : buffer;
  }
}
