package io.fenceline.export;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * A stream of bytes that leave in guarded chunks. One thread writes to it. A write inside {@code
 * guard.run} needs that permit's tickets as well as the data's.
 *
 * <p>A call that throws leaves no part of its data to pass for the whole, or to come twice if the
 * call is repeated. A file takes the part out, and a response is cut off.
 */
public abstract sealed class Export permits FileExport, HttpExport {
  static final int CHUNK_BYTES = 256 * 1024;

  /** A quiet stream keeps its buffer for as long as it lasts, so that grows only as it fills. */
  private static final int FIRST_BUFFER_BYTES = 8 * 1024;

  final Guard guard;
  long leftOut;
  long held;

  /** Whether a held record is left out and counted, in place of refusing the call. */
  boolean leavesOutHeld;

  /** Streams of which a failed transfer has used up the start. */
  private final Set<InputStream> spent = Collections.newSetFromMap(new WeakHashMap<>());

  Export(Guard guard) {
    this.guard = guard;
  }

  /** Writes one record. */
  public final void write(Ticketed<byte[]> data) throws Refused, IOException {
    try {
      if (data.isKnownRevoked(guard)) {
        throw Refused.revoked(firstRevoked(data));
      }
      if (wanted(List.of(data)) == 0) {
        writeRecords(List.of(data));
      }
    } catch (Refused refused) {
      leftOut += refused.reason() == Refused.Reason.REVOKED ? 1 : 0;
      throw refused;
    }
  }

  /**
   * Writes small records of many grants, such as rows, and leaves out the revoked ones. A held one
   * refuses the call, unless this export has been asked to leave those out too.
   *
   * @return the indexes of the records that were left out
   */
  public final BitSet writeAll(List<Ticketed<byte[]>> records) throws Refused, IOException {
    beforeWriteAll();
    Runnable undo = mark();
    long leftOutBefore = leftOut;
    long heldBefore = held;
    try {
      return writeInGroups(records);
    } catch (Refused | IOException | RuntimeException | Error failure) {
      leftOut = leftOutBefore;
      held = heldBefore;
      undo.run();
      throw failure;
    }
  }

  private BitSet writeInGroups(List<Ticketed<byte[]>> records) throws Refused, IOException {
    BitSet skipped = takeHeld(records);
    skipped.or(Batches.findRevoked(guard, records));
    // Before the first write, with which a response's head goes out.
    leftOut += skipped.cardinality();
    int[] indexes = indexesBesides(skipped, records.size());
    List<Ticketed<byte[]>> rest = Batches.without(records, skipped);
    for (int from = wanted(rest); from < rest.size(); ) {
      int first = from;
      from = endOfGroup(rest, from);
      BitSet late = writeGroup(rest.subList(first, from));
      late.stream().forEach(index -> skipped.set(indexes[first + index]));
      leftOut += late.cardinality();
    }
    return skipped;
  }

  /** Returns the indexes of the records that a new revoke or hold has left out. */
  private BitSet writeGroup(List<Ticketed<byte[]>> group) throws Refused, IOException {
    try {
      return Batches.skippingRevoked(guard, group, this::writeRecords);
    } catch (Refused refused) {
      BitSet skipped = refused.isHeld() ? takeHeld(group) : new BitSet();
      if (skipped.isEmpty()) {
        throw refused;
      }
      int[] indexes = indexesBesides(skipped, group.size());
      writeGroup(Batches.without(group, skipped)).stream()
          .forEach(index -> skipped.set(indexes[index]));
      return skipped;
    }
  }

  /** Finds and counts the records that are to be left out as held. */
  private BitSet takeHeld(List<Ticketed<byte[]>> records) {
    BitSet found = leavesOutHeld ? Batches.findHeld(guard, records) : new BitSet();
    held += found.cardinality();
    return found;
  }

  private static int[] indexesBesides(BitSet skipped, int size) {
    int[] indexes = new int[size - skipped.cardinality()];
    for (int i = 0, at = skipped.nextClearBit(0); i < indexes.length; i++) {
      indexes[i] = at;
      at = skipped.nextClearBit(at + 1);
    }
    return indexes;
  }

  /**
   * Copies a stream of any length to its end. To repeat a call that failed, open the stream again.
   */
  public final void transfer(Ticketed<? extends InputStream> source) throws Refused, IOException {
    beforeTransfer();
    Runnable undo = mark();
    try {
      copy(source);
    } catch (Refused | IOException | RuntimeException | Error failure) {
      undo.run();
      leftOut += failure instanceof Refused why && why.reason() == Refused.Reason.REVOKED ? 1 : 0;
      throw failure;
    }
  }

  private void copy(Ticketed<? extends InputStream> source) throws Refused, IOException {
    byte[] buffer = new byte[FIRST_BUFFER_BYTES];
    writeChunk(source.tickets(), ByteBuffer.wrap(buffer, 0, 0));
    InputStream in = source.uncheckedValue();
    if (!spent.add(in)) {
      throw new IllegalArgumentException(
          "a transfer that failed has read part of this stream; open it again");
    }
    for (int length = readAvailable(in, buffer); length >= 0; length = readAvailable(in, buffer)) {
      writeChunk(source.tickets(), ByteBuffer.wrap(buffer, 0, length));
      if (length == buffer.length && length < CHUNK_BYTES) {
        buffer = new byte[CHUNK_BYTES];
      }
    }
    spent.remove(in);
  }

  /** How many records have been left out because they were revoked or {@link #held}. */
  public final long leftOut() {
    return leftOut;
  }

  /** How many of those were only on hold, so that a later export may have them. */
  public final long held() {
    return held;
  }

  /** Returns what to run if the call that starts now fails. */
  abstract Runnable mark();

  /** The index of the first of these records that the destination does not have already. */
  int wanted(List<Ticketed<byte[]>> records) throws Refused {
    return 0;
  }

  /** Waits until a record of that size may be written, and returns how many bytes may be. */
  long awaitRoom(int bytes) throws Refused, IOException {
    return CHUNK_BYTES;
  }

  void beforeWriteAll() throws IOException {}

  void beforeTransfer() throws IOException {}

  /** Checks the tickets and writes the chunk, which the caller may then reuse. */
  abstract void writeChunk(List<Ticket> tickets, ByteBuffer chunk) throws Refused, IOException;

  /** Checks the records' tickets, and writes all of them or none. */
  abstract void writeRecords(List<Ticketed<byte[]>> records) throws Refused, IOException;

  static ByteBuffer joined(List<Ticketed<byte[]>> records) {
    if (records.size() == 1) {
      return ByteBuffer.wrap(records.get(0).uncheckedValue());
    }
    int length = records.stream().mapToInt(record -> record.uncheckedValue().length).sum();
    ByteBuffer chunk = ByteBuffer.allocate(length);
    records.forEach(record -> chunk.put(record.uncheckedValue()));
    return chunk.flip();
  }

  private Ticket firstRevoked(Ticketed<?> data) {
    return data.tickets().get(Math.max(0, guard.findRevoked(data.tickets()).nextSetBit(0)));
  }

  private int endOfGroup(List<Ticketed<byte[]>> records, int from) throws Refused, IOException {
    int firstBytes = records.get(from).uncheckedValue().length;
    long room = Math.min(awaitRoom(firstBytes), CHUNK_BYTES) - firstBytes;
    int last = Math.min(records.size(), from + Batches.MAX_ITEMS);
    int end = from + 1;
    for (; end < last && records.get(end).uncheckedValue().length <= room; end++) {
      room -= records.get(end).uncheckedValue().length;
    }
    return end;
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
}
