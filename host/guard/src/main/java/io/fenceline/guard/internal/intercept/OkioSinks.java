package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Okio's buffered sinks, as {@link LibraryBuffers}. OkHttp, Moshi and Wire write through them.
 * Their fields are found by type, since the names differ between releases.
 */
final class OkioSinks {
  private static final String SINK = "okio/RealBufferedSink";
  private static final int MAX_LAYERS = 16;

  /** The field by which a sink reaches the next sink or a stream, if it has one. */
  private static final ClassValue<List<Field>> NEXT =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (type.getName().startsWith("okio.")) {
            return Descriptors.declaredFields(
                type,
                field -> Flushable.class.isAssignableFrom(field.getType()) && !isBuffer(field));
          }
          return type == Object.class ? List.of() : get(type.getSuperclass());
        }
      };

  private record Insides(Field bytes, Field size) implements LibraryBuffers.Kind {
    @Override
    public @Nullable Object targetOf(Object sink) {
      Object layer = sink;
      for (int i = 0; i < MAX_LAYERS && layer != null && !(layer instanceof OutputStream); i++) {
        List<Field> next = NEXT.get(layer.getClass());
        layer = next.isEmpty() ? null : Interception.read(next.get(0), layer);
      }
      return layer;
    }

    @Override
    public boolean holdsBytes(Object sink) {
      return !Long.valueOf(0)
          .equals(Interception.read(size, requireNonNull(Interception.read(bytes, sink))));
    }

    @Override
    public void passOn(Object sink) throws IOException {
      ((Flushable) sink).flush();
    }
  }

  private static final ClassValue<Insides> INSIDES =
      new ClassValue<>() {
        @Override
        protected Insides computeValue(Class<?> type) {
          Field bytes = Descriptors.declaredFields(type, OkioSinks::isBuffer).get(0);
          return new Insides(bytes, Interception.field(bytes.getType(), "size"));
        }
      };

  private OkioSinks() {}

  private static boolean isBuffer(Field field) {
    return field.getType().getName().equals("okio.Buffer");
  }

  static List<HookPoint> points() {
    String uses =
        """
        write writeAll writeByte writeDecimalLong writeHexadecimalUnsignedLong writeInt writeIntLe writeLong writeLongLe
        writeShort writeShortLe writeString writeUtf8 writeUtf8CodePoint buffer getBuffer emit emitCompleteSegments flush close\
        """;
    return List.of(
        HookPoint.at(SINK, uses.split("\\s", -1))
            .onEnter(sink -> LibraryBuffers.using(sink, INSIDES)),
        HookPoint.at(SINK + "$outputStream$1", "write").onEnter(OkioSinks::usingAsStream));
  }

  /** Such a stream fills its sink's memory directly. */
  private static void usingAsStream(@Nullable Object stream) throws IOException {
    if (stream != null) {
      LibraryBuffers.using(Interception.read(NEXT.get(stream.getClass()).get(0), stream), INSIDES);
    }
  }
}
