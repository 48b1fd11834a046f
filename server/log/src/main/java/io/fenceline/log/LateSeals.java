package io.fenceline.log;

import com.google.common.collect.RangeSet;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.Event;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.RollCall;
import io.fenceline.protocol.pb.Seal;
import io.fenceline.protocol.pb.Sealed;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The seals and roll calls that were pending when a backup was taken. Without them a restored
 * cluster would close those receipts again, and differently, and would have no roll call for them.
 * Under load some revoke is always pending, so the backup cannot wait for a moment when none is.
 */
final class LateSeals {
  /** A receipt completes within seconds while there is a leader. */
  private static final int TIMEOUT_SECONDS = 30;

  private static final String FILE = "seals";

  private final RangeSet<Long> open;
  private final long through;
  private long calledThrough;
  private final List<LogEntry> entries = new ArrayList<>();
  private final CompletableFuture<Void> gathered =
      new CompletableFuture<Void>().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);

  /** For what the ledger has open now. */
  LateSeals(Ledger ledger) {
    open = ledger.open();
    through = ledger.position();
    calledThrough = ledger.calledThrough();
    completeIfWhole();
  }

  CompletableFuture<Void> gathered() {
    return gathered;
  }

  /** Takes each later event of the ledger's. Returns whether it needs no more. */
  boolean take(Event event) {
    if (gathered.isDone()) {
      return true;
    }
    Sealed.Builder own = Sealed.newBuilder().setAt(event.getSealed().getAt());
    for (Seal seal : event.getSealed().getSealsList()) {
      if (seal.getFirst() <= through) {
        // A revoke's outcomes do not depend on which others share its seal.
        long last = Math.min(seal.getLast(), through);
        own.addSeals(seal.toBuilder().setLast(last));
        open.remove(Ledger.positions(seal.getFirst(), last));
      }
    }
    if (own.getSealsCount() > 0) {
      entries.add(LogEntry.newBuilder().setVersion(event.getEntryVersion()).setSeals(own).build());
    }
    if (event.hasRollCall() && calledThrough < through) {
      calledThrough = Math.min(event.getRollCall().getLast(), through);
      RollCall.Builder call = event.getRollCall().toBuilder().setLast(calledThrough);
      entries.add(
          LogEntry.newBuilder().setVersion(event.getEntryVersion()).setRollCall(call).build());
    }
    completeIfWhole();
    return gathered.isDone();
  }

  /** The ledger is being replaced, so the events that it waits for may never come. */
  void abandon() {
    gathered.completeExceptionally(
        new IOException("this node fell behind the others meanwhile; try again"));
  }

  /** Why they were not gathered, or null. */
  @Nullable IOException failure() {
    if (!gathered.isCompletedExceptionally()) {
      return null;
    }
    return gathered.exceptionNow() instanceof IOException cause
        ? cause
        : new IOException("its receipts did not complete within " + TIMEOUT_SECONDS + " s");
  }

  private void completeIfWhole() {
    if (open.isEmpty() && calledThrough >= through) {
      gathered.complete(null);
    }
  }

  /** Only once they are {@link #gathered}. */
  void writeTo(Path backup) throws IOException {
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(backup.resolve(FILE)))) {
      for (LogEntry entry : entries) {
        entry.writeDelimitedTo(out);
      }
    }
  }

  /** Applies a backup's seals to the ledger that was loaded from it. One from 0.1.0 has none. */
  static void apply(Path backup, Ledger ledger) throws IOException {
    Backups.checkFile(backup, FILE);
    if (Files.exists(backup.resolve(FILE))) {
      try (InputStream in = new BufferedInputStream(Files.newInputStream(backup.resolve(FILE)))) {
        for (LogEntry entry; (entry = LogEntry.parseDelimitedFrom(in)) != null; ) {
          ledger.apply(0, entry, ReadAhead.NONE, false);
        }
      }
    }
  }
}
