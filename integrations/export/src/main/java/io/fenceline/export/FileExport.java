package io.fenceline.export;

import io.fenceline.base.Ticket;
import io.fenceline.data.Batches;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.spi.UnnamedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;

/**
 * An export to a new file on a local disk. The file has no name until {@link #finish}, which first
 * takes out what has been revoked since it was written.
 */
public final class FileExport extends Export implements AutoCloseable {
  /** Each effect here is one short system call, so there is nothing to abort. */
  private static final EffectOptions OPTIONS = EffectOptions.DEFAULT.withAbort(() -> {});

  private static final int MAX_ROUNDS = 20;

  private final Path path;
  private final PendingFile pending;
  private final Spans spans;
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
    try {
      spans = new Spans(path);
    } catch (IOException e) {
      pending.close();
      throw e;
    }
  }

  /**
   * How many tickets it keeps in memory, at up to 350 bytes each. Records with the same tickets
   * share them, so this grows with the patients in the file and not with its length.
   */
  public long ticketsKept() {
    return spans.tickets();
  }

  /**
   * Has {@link #writeAll} and {@link #finish} leave out held records, which {@link #held} counts.
   */
  public FileExport leaveOutHeld() {
    leavesOutHeld = true;
    return this;
  }

  /**
   * Adds a further piece to the last record, under the same tickets. It is left out with that
   * record, and is not counted again.
   */
  public void extend(Ticketed<byte[]> piece) throws Refused, IOException {
    if (leavesOutHeld) {
      throw new IllegalArgumentException(
          "a file that leaves out held records takes only whole ones");
    }
    startsStream = false;
    var unused =
        Batches.<byte[], IOException>skippingRevoked(
            guard, List.of(piece), one -> writeChunk(piece.tickets(), joined(one)));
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
    remove(Batches.findRevoked(guard, spans.sources()));
    var unused = removeHeld();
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
    try (spans) {
      pending.close();
    }
  }

  @Override
  Runnable mark() {
    return spans.mark();
  }

  @Override
  void beforeTransfer() {
    startsStream = true;
  }

  @Override
  void writeChunk(List<Ticket> tickets, ByteBuffer chunk) throws Refused, IOException {
    append(tickets, chunk);
    int source = spans.sourceOf(tickets);
    spans.add(source, currentPermit().orElse(source), chunk.remaining(), startsStream ? 1 : 0);
    startsStream = false;
  }

  @Override
  void writeRecords(List<Ticketed<byte[]>> records) throws Refused, IOException {
    append(Tickets.of(records), joined(records));
    OptionalInt permit = currentPermit();
    for (Ticketed<byte[]> record : records) {
      int source = spans.sourceOf(record.tickets());
      spans.add(source, permit.orElse(source), record.uncheckedValue().length, 1);
    }
  }

  /** Bytes past the last span, from a write that failed, are overwritten or cut off later. */
  private void append(List<Ticket> tickets, ByteBuffer bytes) throws Refused, IOException {
    requireUsable();
    List<Ticket> all = Tickets.withCurrent(tickets);
    int done = 0;
    do {
      int part = Math.min(CHUNK_BYTES, bytes.remaining() - done);
      try (Permit writing = guard.begin(all, OPTIONS)) {
        pending.write(spans.length() + done, bytes.slice(bytes.position() + done, part));
      }
      done += part;
    } while (done < bytes.remaining());
  }

  private OptionalInt currentPermit() {
    List<Ticket> tickets = Tickets.withCurrent(List.of());
    return tickets.isEmpty() ? OptionalInt.empty() : OptionalInt.of(spans.sourceOf(tickets));
  }

  private boolean tryToFinish() throws Refused, IOException {
    try (var check = new FinalPermit(guard, pending)) {
      remove(check.begin(spans.sources()));
      pending.sync();
      return check.link();
    } catch (Refused refused) {
      if (refused.isHeld() && removeHeld()) {
        return false;
      }
      throw refused;
    }
  }

  /** Returns whether there was anything to remove. */
  private boolean removeHeld() throws IOException {
    BitSet found = leavesOutHeld ? Batches.findHeld(guard, spans.sources()) : new BitSet();
    long before = leftOut;
    remove(found);
    held += leftOut - before;
    return !found.isEmpty();
  }

  private void remove(BitSet revoked) throws IOException {
    // A failure half way leaves the records out of place.
    usable = false;
    leftOut += spans.remove(revoked, pending::move);
    pending.truncate(spans.length());
    usable = true;
  }

  private void requireUsable() {
    if (!usable) {
      throw new IllegalStateException("the export of " + path + " has finished or failed");
    }
  }
}
