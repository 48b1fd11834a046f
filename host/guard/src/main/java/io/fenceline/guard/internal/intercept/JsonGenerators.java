package io.fenceline.guard.internal.intercept;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Jackson's JSON generators, as {@link LibraryBuffers}. */
final class JsonGenerators {
  /** They are the same in Jackson 2 and 3. */
  private record Insides(Field target, Field end, Method flush) implements LibraryBuffers.Kind {
    @Override
    public @Nullable Object targetOf(Object generator) {
      return Interception.read(target, generator);
    }

    @Override
    public boolean holdsBytes(Object generator) {
      return !Integer.valueOf(0).equals(Interception.read(end, generator));
    }

    @Override
    public void passOn(Object generator) throws IOException {
      Interception.call(flush, generator);
    }

    @Override
    public boolean mayThrowIoException() {
      return List.of(flush.getExceptionTypes()).contains(IOException.class);
    }
  }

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
            .onEnter(generator -> LibraryBuffers.using(generator, INSIDES)));
  }
}
