package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.gate.WriteGate;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An output that keeps an effect's bytes where no flush reaches them: a zip file system, the body
 * of an {@code HttpURLConnection}, or a cipher's last block. It remembers the effects' tickets, and
 * the later call that sends those bytes runs as an effect under them.
 */
final class DeferredOutput {
  /** A cipher keeps less than this many bytes back, so those of earlier effects have left. */
  private static final int CIPHER_BYTES = 32;

  private static final WeakIdentityMap<DeferredOutput> ALL = new WeakIdentityMap<>();
  private static final Permit.Scope NOTHING = () -> {};

  /** One for each sending call that this thread is in. */
  private static final ThreadLocal<Deque<Call>> CALLS = ThreadLocal.withInitial(ArrayDeque::new);

  private record Call(@Nullable Object output, Permit.Scope scope) {}

  private record Writer(Guard guard, List<Ticket> tickets) {}

  private final Guard guard;

  /** The tickets of each effect that wrote, oldest first. */
  private final Set<List<Ticket>> writers = new LinkedHashSet<>();

  private DeferredOutput(Guard guard) {
    this.guard = guard;
  }

  static void writing(@Nullable Object output) {
    remember(output, writer(), Integer.MAX_VALUE);
  }

  /** An entry's stream may have been opened before the effect. */
  static void writingZipEntry(@Nullable Object entry) {
    if (entry != null && writer() != null) {
      writing(zipOf(entry));
    }
  }

  /** A zip file system, given itself or the stream of an entry. */
  static @Nullable Object zipOf(Object subject) {
    return subject instanceof FileSystem
        ? subject
        : Interception.read(Interception.field(subject.getClass(), "this$0"), subject);
  }

  /** Each write also sends what the cipher kept of earlier ones. */
  @SuppressWarnings("ReferenceEquality")
  static void encrypting(@Nullable Object stream) throws IOException {
    // Once sending has begun, as in an outer overload, the permit has earlier writers' tickets too.
    Call outer = CALLS.get().peek();
    Writer writer = outer != null && outer.output() == stream ? null : writer();
    sending(stream);
    remember(stream, writer, CIPHER_BYTES);
  }

  private static void remember(@Nullable Object output, @Nullable Writer writer, int most) {
    if (output != null && writer != null) {
      ALL.computeIfAbsent(output, () -> new DeferredOutput(writer.guard()))
          .add(writer.tickets(), most);
    }
  }

  /** An effect, or a unit of work whose write the gate is holding. */
  private static @Nullable Writer writer() {
    EffectIo io = EffectIo.current();
    Permit current = Permit.current();
    if (current != null && HeldWrite.isUnderWay()) {
      return new Writer(current.guard(), WriteGate.tickets());
    }
    return io == null ? null : new Writer(io.effect.guard(), io.effect.tickets());
  }

  static @Nullable Object posting(@Nullable Object client, @Nullable Object body)
      throws IOException {
    sending(body);
    return body;
  }

  private static void sending(@Nullable Object output) throws IOException {
    DeferredOutput deferred = output == null ? null : ALL.get(output);
    Permit.Scope scope = deferred == null ? NOTHING : deferred.begin();
    CALLS.get().push(new Call(output, scope));
  }

  /** A zip file that a revoke has made unwritable is closed, or its finalizer would try again. */
  static void closing(@Nullable Object output) throws IOException, IllegalAccessException {
    try {
      sending(output);
    } catch (IOException e) {
      if (output instanceof FileSystem
          && e.getCause() instanceof Refused why
          && why.reason() == Refused.Reason.REVOKED) {
        Interception.field(output.getClass(), "isOpen").setBoolean(output, false);
      }
      throw e;
    }
  }

  static void sent(@Nullable Object result) {
    Call call = CALLS.get().poll();
    if (call != null) {
      call.scope().close();
    }
  }

  private synchronized void add(List<Ticket> tickets, int most) {
    writers.remove(tickets);
    writers.add(tickets);
    if (writers.size() > most) {
      writers.remove(writers.iterator().next());
    }
  }

  private synchronized List<Ticket> tickets() {
    return writers.stream().flatMap(List::stream).distinct().toList();
  }

  private Permit.Scope begin() throws IOException {
    List<Ticket> tickets = tickets();
    Writer writer = writer();
    if (writer != null && writer.tickets().containsAll(tickets)) {
      return NOTHING;
    }
    try {
      Permit permit = guard.begin(tickets, EffectOptions.DEFAULT);
      Permit.Scope current = permit.makeCurrent();
      return () -> {
        // The permit first: its last flush must still find it current.
        try (current) {
          permit.close();
        }
      };
    } catch (Refused refused) {
      throw new IOException(
          "what an earlier effect wrote here may not be sent: " + refused.getMessage(), refused);
    }
  }
}
