package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.gate.Destination;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.guard.sink.GuardedSocketStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A library's writer that keeps bytes in memory of its own. It has no lock, so the guard cannot
 * flush it when their work ends. Instead, the next user's first call passes them on under their own
 * tickets. So it never has the bytes of two pieces of work.
 */
final class LibraryBuffers {
  /** The work whose bytes each buffer may hold. */
  private static final WeakIdentityMap<Permit> LAST_WRITER = new WeakIdentityMap<>();

  /** What the guard must know of one class of buffer. */
  interface Kind {
    /** The stream or the writer that it leads to, or null if that is not known. */
    @Nullable Object targetOf(Object buffer);

    boolean holdsBytes(Object buffer);

    void passOn(Object buffer) throws IOException;

    default boolean mayThrowIoException() {
      return true;
    }
  }

  private LibraryBuffers() {}

  /** Call it before each use that can add bytes or send them. */
  static void using(@Nullable Object buffer, ClassValue<? extends Kind> kinds) throws IOException {
    Permit work = Permit.current();
    Permit last = buffer == null ? null : LAST_WRITER.get(buffer);
    if (buffer == null || Objects.equals(work, last)) {
      return;
    }
    Kind kind = kinds.get(buffer.getClass());
    Object target = kind.targetOf(buffer);
    if (last != null) {
      if (kind.holdsBytes(buffer) && !last.tickets().isEmpty() && !Outputs.isFree(target)) {
        passOn(buffer, kind, last);
      }
      LAST_WRITER.remove(buffer);
    }
    if (work != null && leadsOut(target)) {
      LAST_WRITER.put(buffer, work);
    }
  }

  static boolean leadsOut(@Nullable Object target) {
    return target instanceof GuardedFile
        || target instanceof GuardedSocketStream
        || Descriptors.beneath(target) != null;
  }

  /**
   * Refused bytes stay, and stop each later call, since the output would be broken without them.
   */
  private static void passOn(Object buffer, Kind kind, Permit writer) throws IOException {
    try (Permit.Scope stillTheirs = () -> LAST_WRITER.put(buffer, writer);
        Permit.Scope alone = Permit.outside();
        Permit.Scope held = DeferredOutput.beginUnder(writer.guard(), writer.tickets())) {
      // The library's method may call this hook again.
      LAST_WRITER.remove(buffer);
      kind.passOn(buffer);
    } catch (Refused refused) {
      try {
        WriteGate.refuseUse(new Destination.Unnamed(), DeferredOutput.unsent(refused));
      } catch (IOException unsent) {
        if (!kind.mayThrowIoException()) {
          throw new UncheckedIOException(unsent);
        }
        throw unsent;
      }
    }
  }
}
