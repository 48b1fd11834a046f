package io.fenceline.export;

import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Refused;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Says which tickets cover which bytes of a file, in memory that does not grow with its length.
 *
 * <p>Each different list of tickets is kept once, as a <em>source</em>. A <em>span</em> is a record
 * or a chunk of a stream. It names two sources, its data's and its permit's, and goes when either
 * is revoked. The spans lie in the file's order in a second file, which never gets a name.
 */
final class Spans implements AutoCloseable {
  private static final int SPAN_BYTES = 4 * Integer.BYTES;
  private static final int BUFFER_BYTES = 2_048 * SPAN_BYTES;

  /** Neighbouring bytes that stay. */
  interface Keeper {
    void keep(long from, long to, long bytes) throws IOException;
  }

  private final PendingFile file;

  /** Each has its own index as its value. */
  private final List<Ticketed<Integer>> sources = new ArrayList<>();

  /** The sources that have not been removed. */
  private final Map<List<Ticket>, Ticketed<Integer>> byTickets = new HashMap<>();

  /** Sources whose spans are still listed, but whose bytes have been taken out. */
  private final BitSet removed = new BitSet();

  /** The spans that follow the first {@link #stored} bytes of the list. */
  private final ByteBuffer tail = ByteBuffer.allocate(BUFFER_BYTES);

  private long stored;
  private long length;

  /** Other threads read it. */
  private final AtomicLong tickets = new AtomicLong();

  Spans(Path beside) throws IOException {
    file = new PendingFile(beside);
  }

  /** The bytes of all spans that have not been removed. */
  long length() {
    return length;
  }

  /** How many tickets the sources hold. */
  long tickets() {
    return tickets.get();
  }

  List<Ticketed<Integer>> sources() {
    return Collections.unmodifiableList(sources);
  }

  /** The source with these tickets, of which there must be at least one. */
  int sourceOf(List<Ticket> list) {
    Ticketed<Integer> source = byTickets.get(list);
    if (source == null) {
      var fresh = Ticketed.of(list, sources.size());
      source = byTickets.computeIfAbsent(fresh.tickets(), normal -> append(fresh));
    }
    return source.uncheckedValue();
  }

  private Ticketed<Integer> append(Ticketed<Integer> source) {
    sources.add(source);
    tickets.addAndGet(source.tickets().size());
    return source;
  }

  void add(int data, int permit, int bytes, int records) throws IOException {
    if (!tail.hasRemaining()) {
      store();
    }
    tail.putInt(data).putInt(permit).putInt(bytes).putInt(records);
    length += bytes;
  }

  /** Returns what forgets all that is added from now on. */
  Runnable mark() {
    long end = stored + tail.position();
    long lengthBefore = length;
    long ticketsBefore = tickets.get();
    int count = sources.size();
    return () -> {
      stored = Math.min(stored, end);
      tail.position((int) (end - stored));
      length = lengthBefore;
      tickets.set(ticketsBefore);
      List<Ticketed<Integer>> later = sources.subList(count, sources.size());
      later.forEach(source -> byTickets.remove(source.tickets()));
      later.clear();
    };
  }

  /** Drops those sources' spans, has the rest moved together, and returns the records dropped. */
  long remove(BitSet revoked, Keeper keeper) throws IOException {
    if (revoked.stream().allMatch(removed::get)) {
      return 0;
    }
    store();
    long from = 0;
    long to = 0;
    long kept = 0;
    long dropped = 0;
    ByteBuffer spans = ByteBuffer.allocate(BUFFER_BYTES);
    for (long at = 0; at < stored; at += BUFFER_BYTES) {
      file.read(at, spans.clear().limit((int) Math.min(BUFFER_BYTES, stored - at)));
      while (spans.hasRemaining()) {
        int data = spans.getInt();
        int permit = spans.getInt();
        int bytes = spans.getInt();
        int records = spans.getInt();
        if (removed.get(data) || removed.get(permit)) {
          continue;
        }
        if (revoked.get(data) || revoked.get(permit)) {
          keeper.keep(from, to, kept);
          from += kept + bytes;
          to += kept;
          kept = 0;
          dropped += records;
        } else {
          kept += bytes;
        }
      }
    }
    keeper.keep(from, to, kept);
    length = to + kept;
    revoked.stream().forEach(this::retire);
    removed.or(revoked);
    return dropped;
  }

  /** From now on it counts as revoked, so that a hold on it no longer stops the file. */
  private void retire(int source) {
    Ticketed<Integer> gone = sources.get(source);
    byTickets.remove(gone.tickets(), gone);
    sources.set(source, Ticketed.revoked(Refused.revoked(gone.tickets().get(0))));
  }

  private void store() throws IOException {
    file.write(stored, tail.duplicate().flip());
    stored += tail.position();
    tail.clear();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
