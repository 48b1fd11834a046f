package io.fenceline.sidecar;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.export.Room;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads a bulk response, in which each line is its tickets, a tab, and a record. */
final class TicketedLines implements AutoCloseable {
  private static final int MAX_LINE_BYTES = 16 << 20;
  private static final Room LINES = new Room(4);

  /** A line's buffer doubles as it grows, and is then copied twice. */
  private static final int COPIES = 4;

  /** Other responses' long lines have taken the room for them. */
  static final class Overloaded extends IOException {
    private Overloaded() {
      super("too many long records are under way; try again");
    }
  }

  private final Room.Share share = LINES.share();
  private final InputStream body;
  private final boolean marksItsEnd;
  private final byte[] buffer = new byte[64 * 1024];
  private ByteArrayOutputStream line = new ByteArrayOutputStream();
  private long number;

  /**
   * @param marksItsEnd whether reading fails if the body is cut short, so that its last line needs
   *     no line break
   */
  TicketedLines(InputStream body, boolean marksItsEnd) {
    this.marksItsEnd = marksItsEnd;
    this.body = body;
  }

  /**
   * The records that have arrived, each with its line break. It is empty at the end.
   *
   * @throws IllegalArgumentException if a line has no tickets. The message quotes nothing of it.
   */
  List<Ticketed<byte[]>> next() throws IOException {
    List<Ticketed<byte[]>> records = new ArrayList<>();
    share.resize(0);
    while (records.isEmpty()) {
      int length = body.read(buffer);
      if (length < 0) {
        if (!marksItsEnd && line.size() > 0) {
          throw new IllegalArgumentException(
              "line " + (number + 1) + " has no line break, and may have been cut short");
        }
        line.write('\n');
        endLine(records);
        break;
      }
      int from = 0;
      for (int i = 0; i < length; i++) {
        if (buffer[i] == '\n') {
          append(from, i + 1);
          endLine(records);
          from = i + 1;
        }
      }
      append(from, length);
    }
    share.resize(records.isEmpty() ? 0 : records.getFirst().uncheckedValue().length);
    return records;
  }

  @Override
  public void close() {
    share.close();
  }

  private void append(int from, int to) throws Overloaded {
    long length = (long) line.size() + to - from;
    if (length > MAX_LINE_BYTES) {
      throw new IllegalArgumentException("line " + (number + 1) + " is longer than 16 MiB");
    } else if (length > buffer.length && !share.resize(COPIES * length)) {
      throw new Overloaded();
    }
    line.write(buffer, from, to - from);
  }

  private void endLine(List<Ticketed<byte[]>> records) {
    byte[] bytes = line.toByteArray();
    if (bytes.length > buffer.length) {
      line = new ByteArrayOutputStream();
    }
    line.reset();
    number++;
    if (bytes.length == 1 || (bytes.length == 2 && bytes[0] == '\r')) {
      return;
    }
    int tab = 0;
    while (tab < bytes.length && bytes[tab] != '\t') {
      tab++;
    }
    try {
      var tickets = Tickets.parse(new String(bytes, 0, tab, US_ASCII));
      records.add(Ticketed.of(tickets, Arrays.copyOfRange(bytes, tab + 1, bytes.length)));
    } catch (IllegalArgumentException quotesTheLine) {
      throw new IllegalArgumentException(
          "line " + number + " does not start with tickets and a tab");
    }
  }
}
