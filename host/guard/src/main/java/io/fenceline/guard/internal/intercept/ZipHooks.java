package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.intercept.DeferredOutput.Writer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A zip file system keeps its new entries until it is closed. These note whose they are, for {@link
 * ZipClose}.
 */
final class ZipHooks {
  private static final List<String> ENTRY_STREAMS =
      Stream.of("$EntryOutputStream", "$DeflatingEntryOutputStream", "$EntryOutputChannel", "$1")
          .map(HookPoint.ZIP::concat)
          .toList();

  private static final WeakIdentityMap<ZipEntries> ENTRIES = new WeakIdentityMap<>();

  /** Only a file system that has been written under a ticket is here. */
  private static final WeakIdentityMap<Guard> GUARDS = new WeakIdentityMap<>();

  private static final ThreadLocal<ZipEntries.@Nullable Copy> COPYING = new ThreadLocal<>();

  private static final ThreadLocal<Boolean> OPENING_EMPTY = ThreadLocal.withInitial(() -> false);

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
        : ZipEntries.read(subject, "this$0");
  }

  /** An entry's stream or channel is being opened or written. The entry's name is data too. */
  static void writing(@Nullable Object stream) {
    Object zip = stream == null ? null : zipOf(stream);
    if (stream != null && zip != null) {
      if (OPENING_EMPTY.get()) {
        entries(zip).startEmpty(entryOf(stream));
      }
      entries(zip).write(entryOf(stream), writersTickets(zip));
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
    return !ENTRIES.isEmpty();
  }

  static void openedChannel(@Nullable Object channel) {
    if (channel != null && Boolean.TRUE.equals(ZipEntries.read(channel, "val$forWrite"))) {
      writing(channel);
    }
  }

  private static Object entryOf(Object stream) {
    return requireNonNull(ZipEntries.read(stream, stream instanceof FileChannel ? "val$u" : "e"));
  }

  static @Nullable Object updating(@Nullable Object zip, @Nullable Object arguments) {
    return change(
        zip,
        arguments,
        (own, entry) -> entries(own).update(own, entry, writersTickets(own), COPYING.get()));
  }

  static @Nullable Object deleting(@Nullable Object zip, @Nullable Object arguments) {
    return change(zip, arguments, (own, entry) -> entries(own).delete(own, entry));
  }

  /** Notes a change, and keeps the file system locked until the call has made it. */
  private static @Nullable Object change(
      @Nullable Object zip, @Nullable Object arguments, BiConsumer<Object, Object> note) {
    Permit.Scope locked = zip == null ? () -> {} : ZipEntries.lock(zip);
    try {
      if (zip != null && arguments instanceof Object[] given) {
        note.accept(zip, given[0]);
      }
    } catch (RuntimeException | Error e) {
      locked.close();
      throw e;
    }
    DeferredOutput.enterCall(locked);
    return null;
  }

  /** A stream or a byte channel starts empty unless it appends. A file channel never does. */
  static @Nullable Object opening(@Nullable Object zip, @Nullable Object arguments) {
    if (arguments instanceof Object[] given) {
      Collection<?> options =
          given[1] instanceof Object[] array ? Arrays.asList(array) : (Set<?>) given[1];
      OPENING_EMPTY.set(!options.contains(StandardOpenOption.APPEND));
    }
    return null;
  }

  static void opened(@Nullable Object result) {
    OPENING_EMPTY.remove();
  }

  static @Nullable Object copying(@Nullable Object zip, @Nullable Object arguments) {
    if (arguments instanceof Object[] given) {
      COPYING.set(new ZipEntries.Copy(ByteBuffer.wrap((byte[]) given[1]), (Boolean) given[0]));
    }
    return null;
  }

  static void copied(@Nullable Object result) {
    COPYING.remove();
  }

  private static ZipEntries entries(Object zip) {
    return ENTRIES.computeIfAbsent(zip, ZipEntries::new);
  }

  private static List<Ticket> writersTickets(Object zip) {
    Writer writer = DeferredOutput.writer();
    if (writer == null) {
      return List.of();
    }
    var unused = GUARDS.computeIfAbsent(zip, writer::guard);
    return writer.tickets();
  }

  static @Nullable Object closing(@Nullable Object zip, @Nullable Object unused)
      throws IOException {
    Guard guard = zip == null ? null : GUARDS.get(zip);
    if (guard == null || !(zip instanceof FileSystem files) || ZipClose.isSaving(files)) {
      return null;
    }
    new ZipClose(files, guard, entries(zip)).run();
    return true;
  }
}
