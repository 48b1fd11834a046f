package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.gate.Callers;
import io.fenceline.guard.internal.gate.Destination;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.internal.intercept.DeferredOutput.Writer;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A zip file system keeps its new entries until it is closed. These keep them under one set of
 * tickets, for {@link ZipClose}.
 */
final class ZipHooks {
  private static final List<String> ENTRY_STREAMS =
      Stream.of("$EntryOutputStream", "$DeflatingEntryOutputStream", "$EntryOutputChannel", "$1")
          .map(HookPoint.ZIP::concat)
          .toList();

  /** Only a file system that has been written under a ticket is here. */
  private static final WeakIdentityMap<ZipTickets> TICKETS = new WeakIdentityMap<>();

  private static volatile boolean anyWritten;

  private ZipHooks() {}

  /**
   * A zip file system, given itself or an entry's stream or channel. Null for one that only reads.
   */
  static @Nullable Object zipOf(Object subject) {
    if (subject instanceof FileSystem) {
      return subject;
    }
    return subject.getClass().getEnclosingClass() == null
        ? null
        : ZipInsides.read(subject, "this$0");
  }

  /** The file system is about to be changed, or an entry's stream or channel to be written. */
  static void writing(@Nullable Object subject) {
    Object zip = subject == null ? null : zipOf(subject);
    if (!(zip instanceof FileSystem files) || ZipClose.isSaving(files)) {
      return;
    }
    anyWritten = true;
    Writer writer = DeferredOutput.writer();
    if (writer == null) {
      return;
    }
    Permit work = Permit.current();
    ZipTickets held =
        TICKETS.computeIfAbsent(zip, () -> new ZipTickets(writer.guard(), work, writer.tickets()));
    if (!held.admit(work, writer.tickets()) && !Callers.isFraming()) {
      WriteGate.refuseUse(
          Destination.File.at(Path.of(zip.toString())),
          new UnsupportedOperationException(
              "this zip file system has changes under other tickets, whose revoke would drop this one too."
                  + " Nothing was written. Close it first, or share a ZipOutputStream"));
      held.release();
    }
  }

  /** Bytes are entering the first of these streams. Another thread may take them on from there. */
  static void writingThrough(List<Object> stack) {
    writing(anyExists() ? entryBeneath(stack) : null);
  }

  /** The stream or channel of an entry that lies beneath the first of these, or null. */
  static @Nullable Object entryBeneath(List<Object> stack) {
    return stack.stream()
        .skip(1)
        .filter(lower -> ENTRY_STREAMS.contains(lower.getClass().getName().replace('.', '/')))
        .findFirst()
        .orElse(null);
  }

  /** Spares other programs the search for one beneath each stream. */
  static boolean anyExists() {
    return anyWritten;
  }

  static @Nullable Object closing(@Nullable Object zip, @Nullable Object unused)
      throws IOException {
    ZipTickets held = zip == null ? null : TICKETS.get(zip);
    if (held == null || !(zip instanceof FileSystem files) || ZipClose.isSaving(files)) {
      return null;
    }
    new ZipClose(files, held).run();
    return true;
  }
}
