package io.fenceline.export;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/** A stream of bytes that leave in guarded chunks. One thread writes to it. */
public abstract sealed class Export permits FileExport, HttpExport {
  private static final int CHUNK_BYTES = 256 * 1024;

  final Guard guard;

  Export(Guard guard) {
    this.guard = guard;
  }

  /** Writes one piece of data. */
  public final void write(Ticketed<byte[]> data) throws Refused, IOException {
    byte[] bytes = data.uncheckedValue();
    int from = 0;
    do {
      int length = Math.min(CHUNK_BYTES, bytes.length - from);
      writeChunk(data.tickets(), ByteBuffer.wrap(bytes, from, length));
      from += length;
    } while (from < bytes.length);
  }

  /**
   * Writes small records of many grants, such as rows, and leaves out the revoked ones.
   *
   * @return the indexes of the records that were left out
   */
  public final BitSet writeAll(List<Ticketed<byte[]>> records) throws Refused, IOException {
    return Batches.skippingRevoked(guard, records, this::writeTogether);
  }

  /** Copies a stream of any length to its end. */
  public final void transfer(Ticketed<? extends InputStream> source) throws Refused, IOException {
    byte[] buffer = new byte[CHUNK_BYTES];
    int length = 0;
    do {
      writeChunk(source.tickets(), ByteBuffer.wrap(buffer, 0, length));
      length = readAvailable(source.uncheckedValue(), buffer);
    } while (length >= 0);
  }

  /** Waits for one read only, and adds whatever else is at hand. */
  private static int readAvailable(InputStream source, byte[] buffer) throws IOException {
    int length = source.read(buffer);
    while (length > 0 && length < buffer.length && source.available() > 0) {
      int more = source.read(buffer, length, buffer.length - length);
      if (more < 0) {
        break;
      }
      length += more;
    }
    return length;
  }

  /** Checks the tickets and writes the chunk, which the caller may then reuse. */
  abstract void writeChunk(List<Ticket> tickets, ByteBuffer chunk) throws Refused, IOException;

  private void writeTogether(List<Ticketed<byte[]>> records) throws Refused, IOException {
    int length = records.stream().mapToInt(record -> record.uncheckedValue().length).sum();
    ByteBuffer chunk = ByteBuffer.allocate(length);
    records.forEach(record -> chunk.put(record.uncheckedValue()));
    writeChunk(Tickets.of(records), chunk.flip());
  }
}
