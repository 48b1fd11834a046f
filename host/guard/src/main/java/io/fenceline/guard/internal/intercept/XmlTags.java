package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.gate.Destination;
import io.fenceline.guard.internal.gate.WriteGate;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * If the JDK's {@code XMLStreamWriter} repairs namespaces, it keeps an open tag's name and
 * attributes even through a flush. The call that ends the tag runs under their writers' tickets.
 */
final class XmlTags {
  /** By the end of its name, so that it is not loaded unless a program uses it. */
  private static final String WRITER = "/sun/xml/internal/stream/writers/XMLStreamWriterImpl";

  /** The work that has added to each writer's open tag. */
  private static final WeakIdentityMap<Set<Permit>> AUTHORS = new WeakIdentityMap<>();

  private record Insides(Field repairs, Field target) {}

  private static final ClassValue<Insides> INSIDES =
      new ClassValue<>() {
        @Override
        protected Insides computeValue(Class<?> type) {
          return new Insides(
              Interception.field(type, "fIsRepairingNamespace"),
              Interception.field(type, "fWriter"));
        }
      };

  private XmlTags() {}

  static List<HookPoint> points() {
    return List.of(
        HookPoint.at(
                WRITER, "openStartTag", "writeAttribute", "writeNamespace", "writeDefaultNamespace")
            .afterwards(XmlTags::added),
        HookPoint.at(WRITER, "closeStartTag").onEnter(XmlTags::ending).onExit(DeferredOutput::sent),
        HookPoint.at(WRITER, "close", "reset").afterwards(XmlTags::forget));
  }

  private static void added(@Nullable Object writer) {
    Permit work = Permit.current();
    if (writer == null || work == null) {
      return;
    }
    if (Boolean.TRUE.equals(Interception.read(INSIDES.get(writer.getClass()).repairs(), writer))) {
      AUTHORS.computeIfAbsent(writer, LinkedHashSet::new).add(work);
    }
  }

  private static void ending(@Nullable Object writer) throws IOException {
    Set<Permit> authors = writer == null ? null : AUTHORS.get(writer);
    Permit.Scope held = () -> {};
    if (writer != null && authors != null) {
      List<Permit> others =
          authors.stream().filter(each -> !each.equals(Permit.current())).toList();
      List<Ticket> tickets =
          others.stream().flatMap(each -> each.tickets().stream()).distinct().toList();
      if (!tickets.isEmpty() && needsPermit(writer)) {
        try {
          held = DeferredOutput.beginUnder(others.get(0).guard(), tickets);
        } catch (Refused refused) {
          // The tag stays open, and so stops each later call.
          WriteGate.refuseUse(new Destination.Unnamed(), DeferredOutput.unsent(refused));
        }
      }
      authors.clear();
    }
    DeferredOutput.enterCall(held);
  }

  private static boolean needsPermit(Object writer) throws IOException {
    Object target = Interception.read(INSIDES.get(writer.getClass()).target(), writer);
    return target != null
        && Descriptors.stack(target).stream().anyMatch(LibraryBuffers::leadsOut)
        && !Outputs.isFree(target);
  }

  private static void forget(@Nullable Object writer) {
    if (writer != null) {
      AUTHORS.remove(writer);
    }
  }
}
