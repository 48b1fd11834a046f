package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The buffer beneath the JDK's {@code XMLStreamWriter}, as one of the {@link LibraryBuffers}. */
final class XmlWriters {
  /** By the end of its name, so that it is not loaded unless a program uses it. */
  private static final String BUFFER = "/sun/xml/internal/stream/writers/XMLWriter";

  private record Insides(Field target, Field text, Field length, Method flush)
      implements LibraryBuffers.Kind {
    @Override
    public @Nullable Object targetOf(Object writer) {
      return Interception.read(target, writer);
    }

    @Override
    public boolean holdsBytes(Object writer) {
      return !Integer.valueOf(0)
          .equals(Interception.read(length, requireNonNull(Interception.read(text, writer))));
    }

    @Override
    public void passOn(Object writer) throws IOException {
      Interception.call(flush, writer);
    }
  }

  private static final ClassValue<Insides> INSIDES =
      new ClassValue<>() {
        @Override
        protected Insides computeValue(Class<?> type) {
          Field text = Interception.field(type, "buffer");
          return new Insides(
              Interception.field(type, "writer"),
              text,
              Interception.field(text.getType().getSuperclass(), "length"),
              Interception.method(type, "writeBufferedData"));
        }
      };

  private XmlWriters() {}

  static List<HookPoint> points() {
    return List.of(
        HookPoint.at(BUFFER, "write", "flush")
            .onEnter(writer -> LibraryBuffers.using(writer, INSIDES)));
  }
}
