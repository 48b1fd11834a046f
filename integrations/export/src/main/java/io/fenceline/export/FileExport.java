package io.fenceline.export;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.linux.UnnamedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An export to a new file on a local disk. The file has no name until {@link #finish}, which first
 * takes out what has been revoked since it was written.
 */
public final class FileExport extends Export implements AutoCloseable {
  /** Each effect here is one short system call, so there is nothing to abort. */
  private static final EffectOptions OPTIONS = EffectOptions.DEFAULT.withAbort(() -> {});

  private static final int MAX_ROUNDS = 20;

  /** Neighbouring bytes under the same tickets. */
  private static final class Span {
    long bytes;
    long records;

    /** The tickets of the permit that they were written in. Its spans share the one object. */
    @Nullable Ticketed<?> permit;
  }

  private final Path path;
  private final PendingFile pending;
  private List<Ticketed<Span>> spans = new ArrayList<>();
  private @Nullable Ticketed<?> lastPermit;
  private long length;
  private boolean usable = true;
  private boolean startsStream;

  /** The file must not exist. Only its owner will be able to read it. */
  public FileExport(Guard guard, Path path) throws IOException {
    super(guard);
    if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(path.toString());
    }
    this.path = path;
    pending = new PendingFile(path);
  }

  /** Throws, with the cause, if no export can be made in this directory. */
  public static void checkDirectory(Path directory) throws IOException {
    UnnamedFile.in(directory).close();
  }

  /**
   * Takes out the revoked records, which {@link #leftOut} then counts, makes the file durable and
   * gives it its name. After a refusal for an expired lease, it can be called again.
   *
   * @throws Refused if the lease expired, or the permit that this is called in is revoked
   */
  public void finish() throws Refused, IOException {
    requireUsable();
    // Most of the rewriting and of the wait for the disk come before anything is held open.
    guard.requireLease();
    List<Ticketed<?>> parts = parts();
    remove(spansOf(Batches.findRevoked(guard, parts), parts));
    pending.sync();
    for (int round = 0; round < MAX_ROUNDS; round++) {
      if (tryToFinish()) {
        usable = false;
        pending.syncDirectory();
        return;
      }
    }
    throw new IOException(
        "the grants in %s are being revoked faster than it can be rewritten; finish it again later, or export smaller files"
            .formatted(path));
  }

  /** Discards the file unless it was finished. */
  @Override
  public void close() throws IOException {
    usable = false;
    pending.close();
  }

  @Override
  Runnable mark() {
    int count = spans.size();
    long lengthBefore = length;
    Span last = count == 0 ? new Span() : spans.get(count - 1).uncheckedValue();
    long bytes = last.bytes;
    long records = last.records;
    return () -> {
      spans.subList(count, spans.size()).clear();
      length = lengthBefore;
      last.bytes = bytes;
      last.records = records;
    };
  }

  @Override
  void beforeTransfer() {
    startsStream = true;
  }

  @Override
  void writeChunk(List<Ticket> tickets, ByteBuffer chunk) throws Refused, IOException {
    append(tickets, chunk);
    note(tickets, currentPermit(), chunk.remaining(), startsStream ? 1 : 0);
    startsStream = false;
  }

  @Override
  void writeRecords(List<Ticketed<byte[]>> records) throws Refused, IOException {
    append(Tickets.of(records), joined(records));
    Ticketed<?> permit = currentPermit();
    records.forEach(record -> note(record.tickets(), permit, record.uncheckedValue().length, 1));
  }

  /** Bytes past {@link #length}, from a write that failed, are overwritten or cut off later. */
  private void append(List<Ticket> tickets, ByteBuffer bytes) throws Refused, IOException {
    requireUsable();
    List<Ticket> all = Tickets.withCurrent(tickets);
    int done = 0;
    do {
      int part = Math.min(CHUNK_BYTES, bytes.remaining() - done);
      try (Permit writing = guard.begin(all, OPTIONS)) {
        pending.write(length + done, bytes.slice(bytes.position() + done, part));
      }
      done += part;
    } while (done < bytes.remaining());
  }

  private @Nullable Ticketed<?> currentPermit() {
    List<Ticket> tickets = Tickets.withCurrent(List.of());
    if (tickets.isEmpty()) {
      return null;
    }
    if (lastPermit == null || !lastPermit.tickets().equals(tickets)) {
      lastPermit = Ticketed.of(tickets, path);
    }
    return lastPermit;
  }

  /** The spans, and then their permits. The file needs the tickets of them all. */
  private List<Ticketed<?>> parts() {
    List<Ticketed<?>> parts = new ArrayList<>(spans);
    for (Ticketed<Span> span : spans) {
      Ticketed<?> permit = span.uncheckedValue().permit;
      if (permit != null && !permit.equals(parts.get(parts.size() - 1))) {
        parts.add(permit);
      }
    }
    return parts;
  }

  /** The spans that go when those parts are revoked. */
  private BitSet spansOf(BitSet revoked, List<Ticketed<?>> parts) {
    Set<Ticketed<?>> permits = new HashSet<>();
    revoked.stream().filter(i -> i >= spans.size()).forEach(i -> permits.add(parts.get(i)));
    BitSet gone = revoked.get(0, spans.size());
    for (int i = 0; !permits.isEmpty() && i < spans.size(); i++) {
      if (permits.contains(spans.get(i).uncheckedValue().permit)) {
        gone.set(i);
      }
    }
    return gone;
  }

  private void note(List<Ticket> tickets, @Nullable Ticketed<?> permit, int bytes, int records) {
    Ticketed<Span> last = spans.isEmpty() ? null : spans.get(spans.size() - 1);
    if (last == null
        || !last.tickets().equals(tickets)
        || !Objects.equals(last.uncheckedValue().permit, permit)) {
      last = Ticketed.of(tickets, new Span());
      spans.add(last);
    }
    Span span = last.uncheckedValue();
    span.permit = permit;
    span.bytes += bytes;
    span.records += records;
    length += bytes;
  }

  private boolean tryToFinish() throws Refused, IOException {
    try (var check = new FinalPermit(guard, pending)) {
      List<Ticketed<?>> parts = parts();
      remove(spansOf(check.begin(parts), parts));
      pending.sync();
      return check.link();
    }
  }

  private void remove(BitSet revoked) throws IOException {
    // A failure half way leaves the records out of place.
    usable = false;
    long from = 0;
    long to = 0;
    for (int i = 0; i < spans.size(); i++) {
      long kept = 0;
      for (; i < spans.size() && !revoked.get(i); i++) {
        kept += spans.get(i).uncheckedValue().bytes;
      }
      if (from != to) {
        pending.move(from, to, kept);
      }
      from += kept;
      to += kept;
      if (i < spans.size()) {
        from += spans.get(i).uncheckedValue().bytes;
        leftOut += spans.get(i).uncheckedValue().records;
      }
    }
    pending.truncate(to);
    length = to;
    spans = Batches.without(spans, revoked);
    usable = true;
  }

  private void requireUsable() {
    if (!usable) {
      throw new IllegalStateException("the export of " + path + " has finished or failed");
    }
  }
}
