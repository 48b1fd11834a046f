package io.fenceline.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The framing of a call stream, in which a line is words with single spaces between, and then JSON.
 * Shared by the client and the server; not for applications.
 */
public final class Lines {
  private Lines() {}

  /** One line, read from left to right. Whatever is malformed is an illegal argument. */
  public static final class Line {
    private final byte[] bytes;
    private final int end;
    private int at;

    private Line(byte[] bytes, int from, int end) {
      this.bytes = bytes;
      this.at = from;
      this.end = end;
    }

    public String word() {
      int from = at;
      int space = indexOf(' ', bytes, from, end);
      if (space <= from) {
        throw new IllegalArgumentException("a line lacks a word, or the space after it");
      }
      at = space + 1;
      return new String(bytes, from, space - from, ISO_8859_1);
    }

    public long number() {
      try {
        return Long.parseLong(word());
      } catch (NumberFormatException unused) {
        // Its message would quote the line, which may name a patient.
        throw new IllegalArgumentException("a line must start with its call's number");
      }
    }

    public byte[] rest() {
      return Arrays.copyOfRange(bytes, at, end);
    }
  }

  /** Cuts chunks into lines. */
  public static final class Reader {
    private final int maxBytes;
    private final Consumer<Line> lines;
    private final ByteArrayOutputStream begun = new ByteArrayOutputStream();

    public Reader(int maxBytes, Consumer<Line> lines) {
      this.maxBytes = maxBytes;
      this.lines = lines;
    }

    /** Throws {@link IllegalArgumentException} at a line that is over the limit. */
    public void read(Buffer chunk) {
      byte[] bytes = chunk.getBytes();
      int from = 0;
      for (int end; (end = indexOf('\n', bytes, from, bytes.length)) >= 0; from = end + 1) {
        requireRoom(end - from);
        lines.accept(isBetweenLines() ? new Line(bytes, from, end) : finish(bytes, end));
      }
      requireRoom(bytes.length - from);
      begun.write(bytes, from, bytes.length - from);
    }

    public boolean isBetweenLines() {
      return begun.size() == 0;
    }

    private Line finish(byte[] bytes, int end) {
      begun.write(bytes, 0, end);
      Line line = new Line(begun.toByteArray(), 0, begun.size());
      begun.reset();
      return line;
    }

    private void requireRoom(int moreBytes) {
      if (begun.size() + moreBytes > maxBytes) {
        throw new IllegalArgumentException("a line is over the limit of " + maxBytes + " bytes");
      }
    }
  }

  /** Gathers what one turn of an event loop writes, so that a backlog leaves in few frames. */
  public static final class Writer {
    private static final int FLUSH_BYTES = 32 << 10;

    private final Context loop;
    private final Consumer<Buffer> sink;
    private ByteArrayOutputStream gathered = new ByteArrayOutputStream(0);

    public Writer(Context loop, Consumer<Buffer> sink) {
      this.loop = loop;
      this.sink = sink;
    }

    /** The JSON may bring the line feed with it. */
    public void write(long call, String words, byte[] json) {
      if (gathered.size() == 0) {
        loop.runOnContext(unused -> flush());
      }
      gathered.writeBytes((call + " " + words + " ").getBytes(ISO_8859_1));
      gathered.writeBytes(json);
      if (json[json.length - 1] != '\n') {
        gathered.write('\n');
      }
      if (gathered.size() >= FLUSH_BYTES) {
        flush();
      }
    }

    public void flush() {
      if (gathered.size() > 0) {
        Buffer lines = Buffer.buffer(gathered.toByteArray());
        gathered = new ByteArrayOutputStream(0);
        sink.accept(lines);
      }
    }
  }

  private static int indexOf(char wanted, byte[] bytes, int from, int end) {
    for (int i = from; i < end; i++) {
      if (bytes[i] == wanted) {
        return i;
      }
    }
    return -1;
  }
}
