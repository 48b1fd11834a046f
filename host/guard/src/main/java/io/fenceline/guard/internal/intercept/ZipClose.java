package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.gate.Exemptions;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One call of a zip file system's {@code close}. It saves the changes in an effect under their
 * tickets, or drops them if one is revoked. If that effect is aborted, it is undone and tried
 * again. So any other refusal leaves the file system open and whole.
 */
final class ZipClose {
  /** The file system whose own {@code close} this thread is running. */
  private static final ThreadLocal<@Nullable FileSystem> SAVING = new ThreadLocal<>();

  private final FileSystem zip;
  private final ZipTickets held;

  ZipClose(FileSystem zip, ZipTickets held) {
    this.zip = zip;
    this.held = held;
  }

  static boolean isSaving(FileSystem zip) {
    return zip.equals(SAVING.get());
  }

  /** The JDK would print each entry's refusal and go on to the next, which can outlast an abort. */
  static void startingEntry(@Nullable Object unused) {
    EffectIo io = SAVING.get() == null ? null : EffectIo.current();
    if (io != null && EffectIo.ignoresAbort(io.effect, io.effect.graceNanos())) {
      throw new UncheckedIOException(io.refusal());
    }
  }

  static @Nullable Object writingEntry(@Nullable Object zip, @Nullable Object arguments)
      throws IOException {
    if (zip instanceof FileSystem files && isSaving(files) && arguments instanceof Object[] given) {
      ZipSnapshot.writeKeeping(given[0], (OutputStream) given[1]);
    }
    return null;
  }

  /** Each round that fails has dropped the changes, met a new ticket, or been aborted. */
  void run() throws IOException {
    for (boolean begun = false; ; begun = true) {
      List<Ticket> tickets;
      try (Permit.Scope locked = ZipInsides.lock(zip)) {
        if (!zip.isOpen()) {
          if (begun) {
            // It was dropped, or another thread has closed it between two rounds.
            report();
          }
          return;
        }
        tickets = held.needed();
      }
      try {
        if (save(tickets)) {
          report();
          return;
        }
      } catch (Refused refused) {
        drop(tickets, refused);
      }
    }
  }

  /** False if it must be tried again. */
  private boolean save(List<Ticket> tickets) throws Refused, IOException {
    OpenEffect callers = OpenEffect.inProgress();
    boolean closedHere = false;
    try (Permit.Scope permit =
            tickets.isEmpty()
                ? Exemptions.enter()
                : DeferredOutput.beginUnder(held.guard, tickets);
        Permit.Scope locked = ZipInsides.lock(zip)) {
      if (!zip.isOpen() || !Set.copyOf(tickets).containsAll(held.needed())) {
        return false;
      }
      try {
        closeOrUndo();
      } finally {
        // Once the lock is free, another thread may close it.
        closedHere = !zip.isOpen();
      }
      return true;
    } catch (IOException | UncheckedIOException e) {
      boolean stopped = Refused.find(e) != null && !closedHere;
      if (stopped && (callers == null || callers.abortedBy() == null)) {
        return false;
      }
      throw e instanceof UncheckedIOException unchecked ? unchecked.getCause() : (IOException) e;
    }
  }

  private void closeOrUndo() throws IOException {
    var before = new ZipSnapshot(zip);
    FileSystem outer = SAVING.get();
    SAVING.set(zip);
    try {
      zip.close();
    } catch (IOException | UncheckedIOException e) {
      // Only a write is refused, and the last of those comes before the file is replaced.
      if (Refused.find(e) != null) {
        before.restore();
      }
      throw e;
    } finally {
      SAVING.set(outer);
    }
  }

  private void drop(List<Ticket> tickets, Refused refused) throws IOException {
    Ticket revoked = refused.ticket();
    if (revoked == null || !tickets.contains(revoked)) {
      throw DeferredOutput.unsent(refused);
    }
    try (Permit.Scope alone = Permit.outside();
        Permit.Scope locked = ZipInsides.lock(zip)) {
      if (zip.isOpen()) {
        held.whyDropped = refused;
        ZipInsides.write(zip, "hasUpdate", false);
        closeOrUndo();
      }
    }
  }

  private void report() throws IOException {
    if (!ZipInsides.isFinished(zip)) {
      throw new IOException("another thread's close of this zip file system has failed");
    }
    Refused why = held.whyDropped;
    if (why != null) {
      throw DeferredOutput.failure("the zip file is as it was, with none of the new changes", why);
    }
  }
}
