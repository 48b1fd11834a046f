package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.internal.gate.Callers;
import java.io.FileDescriptor;
import java.io.OutputStream;
import java.io.Writer;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.Socket;
import java.net.SocketImpl;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the descriptor beneath a stream, by the fields with which the JDK's streams are stacked.
 */
final class Descriptors {
  private static final List<Class<?>> LINK_TYPES =
      List.of(
          FileDescriptor.class,
          OutputStream.class,
          Writer.class,
          WritableByteChannel.class,
          Socket.class,
          SocketImpl.class);

  /** A superclass's come first, as a filter's {@code out} is the way down. */
  private static final ClassValue<Field[]> LINKS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          Class<?> parent = type.getSuperclass();
          List<Field> links = new ArrayList<>(parent == null ? List.of() : List.of(get(parent)));
          for (Field field : Callers.isJdk(type) ? type.getDeclaredFields() : new Field[0]) {
            if (!Modifier.isStatic(field.getModifiers())
                && LINK_TYPES.stream().anyMatch(link -> link.isAssignableFrom(field.getType()))) {
              links.add(Interception.field(type, field.getName()));
            }
          }
          return links.toArray(Field[]::new);
        }
      };

  private static final Field NUMBER = Interception.field(FileDescriptor.class, "fd");

  /** The way that a search has come. Some streams refer back to those above them. */
  private record Way(Object stream, @Nullable Way above) {
    @SuppressWarnings("ReferenceEquality")
    boolean passes(Object other) {
      return stream == other || (above != null && above.passes(other));
    }
  }

  private Descriptors() {}

  /** Null if the stream fills memory, or leads into a library's own. */
  static @Nullable FileDescriptor beneath(@Nullable Object stream) {
    return search(stream, null);
  }

  private static @Nullable FileDescriptor search(@Nullable Object stream, @Nullable Way above) {
    if (stream instanceof FileDescriptor descriptor) {
      return descriptor.valid() ? descriptor : null;
    }
    if (stream == null || (above != null && above.passes(stream))) {
      return null;
    }
    Way way = new Way(stream, above);
    for (Field link : LINKS.get(stream.getClass())) {
      FileDescriptor found = search(Interception.read(link, stream), way);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  static int number(FileDescriptor descriptor) {
    return (Integer) requireNonNull(Interception.read(NUMBER, descriptor));
  }
}
