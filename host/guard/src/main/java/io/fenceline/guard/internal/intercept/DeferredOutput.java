package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.gate.Losses;
import io.fenceline.guard.internal.gate.WriteGate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.crypto.CipherOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * An output that keeps an effect's bytes where no flush reaches them: the body of an {@code
 * HttpURLConnection}, or a cipher's last block. It remembers the effects' tickets, and the later
 * call that sends those bytes runs as an effect under them.
 */
final class DeferredOutput {
  private static final WeakIdentityMap<DeferredOutput> ALL = new WeakIdentityMap<>();
  private static final Permit.Scope NOTHING = () -> {};

  /** One for each sending call that this thread is in. */
  private static final ThreadLocal<Deque<Permit.Scope>> CALLS =
      ThreadLocal.withInitial(ArrayDeque::new);

  record Writer(Guard guard, List<Ticket> tickets) {}

  private final Guard guard;

  /** The tickets of each effect that wrote. For a cipher, its tail has them. */
  private final Set<List<Ticket>> writers = new LinkedHashSet<>();

  private final CipherTail tail = new CipherTail();

  private DeferredOutput(Guard guard) {
    this.guard = guard;
  }

  static void writing(@Nullable Object output) {
    Writer writer = output == null ? null : writersOf(output);
    if (output != null && writer != null) {
      of(output, writer).add(writer.tickets());
    }
  }

  private static DeferredOutput of(Object output, Writer writer) {
    return ALL.computeIfAbsent(output, () -> new DeferredOutput(writer.guard()));
  }

  /** Each write also sends what the cipher kept of earlier ones. */
  static @Nullable Object encrypting(@Nullable Object stream, @Nullable Object arguments)
      throws IOException {
    if (!(arguments instanceof Object[] given)
        || stream == null
        || (given.length == 1 && given[0] instanceof byte[])) {
      // That overload only calls another.
      sending(null);
      return null;
    }
    // Once sending has begun, the permit has earlier writers' tickets too.
    Writer writer = writersOf(stream);
    sending(stream);
    DeferredOutput deferred = writer == null ? ALL.get(stream) : of(stream, writer);
    if (deferred != null) {
      deferred.tail.add(
          writer == null ? List.of() : writer.tickets(),
          given.length == 1 ? 1 : (Integer) given[2]);
    }
    return null;
  }

  /** This thread's, and all who have bytes in a buffer that this write may be emptying. */
  private static @Nullable Writer writersOf(Object output) {
    SharedOutput shared = SharedOutput.find(Descriptors.bottom(Descriptors.stack(output)));
    List<Writer> all =
        Stream.concat(
                Stream.ofNullable(writer()),
                shared == null
                    ? Stream.of()
                    : shared.holders().stream().map(holder -> holder.owner.writer()))
            .toList();
    return all.isEmpty()
        ? null
        : new Writer(
            all.get(0).guard(),
            all.stream().flatMap(each -> each.tickets().stream()).distinct().toList());
  }

  /** An effect, or a unit of work whose write the gate is holding. */
  static @Nullable Writer writer() {
    EffectIo io = EffectIo.current();
    Permit current = Permit.current();
    if (current != null && HeldWrite.isUnderWay()) {
      return new Writer(current.guard(), WriteGate.tickets());
    }
    return io == null ? null : io.writer();
  }

  static @Nullable Object posting(@Nullable Object client, @Nullable Object body)
      throws IOException {
    sending(body);
    return body;
  }

  static void sending(@Nullable Object output) throws IOException {
    DeferredOutput deferred = output == null ? null : ALL.get(output);
    enterCall(output == null || deferred == null ? NOTHING : deferred.begin(output));
  }

  /** Leaves it for {@link #sent} to close. */
  static void enterCall(Permit.Scope held) {
    CALLS.get().push(held);
  }

  static void sent(@Nullable Object result) throws IOException {
    Permit.Scope call = CALLS.get().poll();
    try {
      if (call != null) {
        call.close();
      }
    } catch (UncheckedIOException lastFlush) {
      throw lastFlush.getCause();
    }
  }

  private synchronized void add(List<Ticket> tickets) {
    writers.add(tickets);
  }

  private synchronized List<Ticket> tickets(Object output) {
    return output instanceof CipherOutputStream stream
        ? tail.tickets(stream)
        : writers.stream().flatMap(List::stream).distinct().toList();
  }

  private Permit.Scope begin(Object output) throws IOException {
    List<Ticket> tickets = tickets(output);
    try {
      return tickets.isEmpty() ? NOTHING : beginUnder(guard, tickets);
    } catch (Refused refused) {
      throw unsent(refused);
    }
  }

  /** Makes what this thread does an effect under those tickets, unless it has them already. */
  static Permit.Scope beginUnder(Guard guard, List<Ticket> tickets) throws Refused {
    Writer writer = writer();
    if (writer != null && writer.tickets().containsAll(tickets)) {
      return NOTHING;
    }
    Permit permit = guard.begin(tickets, EffectOptions.DEFAULT);
    Permit.Scope current = permit.makeCurrent();
    return () -> {
      // The permit first: its last flush must still find it current.
      try (current) {
        permit.close();
      }
    };
  }

  static IOException unsent(Refused refused) {
    return failure("what an earlier effect wrote here may not be sent", refused);
  }

  /** It keeps another's revoke from this thread's job, which would be dropped for it. */
  static IOException failure(String what, Refused refused) {
    Writer writer = writer();
    Ticket revoked = refused.ticket();
    List<Ticket> own = writer == null ? WriteGate.tickets() : writer.tickets();
    boolean anothers = !own.isEmpty() && revoked != null && !own.contains(revoked);
    return Losses.recordIfPrinting(
        new IOException(what + ": " + refused.getMessage(), anothers ? null : refused));
  }
}
