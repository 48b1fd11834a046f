package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.gate.Destination;
import io.fenceline.guard.internal.gate.WriteGate;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.guard.sink.GuardedSocketStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A JSON generator of Jackson's keeps bytes in an array of its own. It has no lock, so the guard
 * cannot flush it when their work ends. Instead, the next user's first call passes them on under
 * their own tickets. So the array never has the bytes of two pieces of work.
 */
final class JsonGenerators {
  /** The work whose bytes each generator may hold. */
  private static final WeakIdentityMap<Permit> LAST_WRITER = new WeakIdentityMap<>();

  /** They are the same in Jackson 2 and 3. */
  private record Insides(Field target, Field end, Method passOn) {}

  private static final ClassValue<Insides> INSIDES =
      new ClassValue<>() {
        @Override
        protected Insides computeValue(Class<?> type) {
          if (!type.getPackageName().endsWith("jackson.core.json")) {
            return get(type.getSuperclass());
          }
          String target = type.getSimpleName().startsWith("UTF8") ? "_outputStream" : "_writer";
          return new Insides(
              Interception.field(type, target),
              Interception.field(type, "_outputTail"),
              Interception.method(type, "_flushBuffer"));
        }
      };

  private JsonGenerators() {}

  static List<HookPoint> points() {
    List<String> generators =
        List.of(
            "/jackson/core/json/UTF8JsonGenerator", "/jackson/core/json/WriterBasedJsonGenerator");
    return List.of(
        HookPoint.at(
                generators,
                "_verifyValueWrite",
                "writeFieldName",
                "writeName",
                "writeRaw",
                "writeEndArray",
                "writeEndObject",
                "flush",
                "close",
                "_closeInput")
            .onEnter(JsonGenerators::using));
  }

  private static void using(@Nullable Object generator) throws IOException {
    Permit work = Permit.current();
    Permit last = generator == null ? null : LAST_WRITER.get(generator);
    if (generator == null || Objects.equals(work, last)) {
      return;
    }
    Insides insides = INSIDES.get(generator.getClass());
    Object target = Interception.read(insides.target(), generator);
    if (last != null) {
      if (!Integer.valueOf(0).equals(Interception.read(insides.end(), generator))
          && !Outputs.isFree(target)) {
        passOn(generator, insides.passOn(), last);
      }
      LAST_WRITER.remove(generator);
    }
    if (work != null && leadsOut(target)) {
      LAST_WRITER.put(generator, work);
    }
  }

  private static boolean leadsOut(@Nullable Object target) {
    return target instanceof GuardedFile
        || target instanceof GuardedSocketStream
        || Descriptors.beneath(target) != null;
  }

  /** Refused bytes stay, and stop each later call, since the JSON would be broken without them. */
  private static void passOn(Object generator, Method passOn, Permit writer) throws IOException {
    List<Ticket> tickets = writer.tickets();
    if (tickets.isEmpty()) {
      return;
    }
    try (Permit.Scope alone = Permit.outside();
        Permit.Scope held = DeferredOutput.beginUnder(writer.guard(), tickets)) {
      Interception.call(passOn, generator);
    } catch (Refused refused) {
      try {
        WriteGate.refuseUse(new Destination.Unnamed(), DeferredOutput.unsent(refused));
      } catch (IOException unsent) {
        if (!List.of(passOn.getExceptionTypes()).contains(IOException.class)) {
          throw new UncheckedIOException(unsent);
        }
        throw unsent;
      }
    }
  }
}
