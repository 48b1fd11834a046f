package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.internal.gate.Callers;
import io.fenceline.guard.spi.ApplicationCode;
import java.io.FileDescriptor;
import java.io.OutputStream;
import java.io.Writer;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.Socket;
import java.net.SocketImpl;
import java.nio.channels.AsynchronousByteChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the descriptor beneath a stream, by the fields with which the JDK's streams, the guard's
 * sinks and the application's own streams are stacked.
 */
final class Descriptors {
  private static final List<Class<?>> LINK_TYPES =
      List.of(
          FileDescriptor.class,
          OutputStream.class,
          Writer.class,
          WritableByteChannel.class,
          AsynchronousByteChannel.class,
          Socket.class,
          SocketImpl.class);

  /** A superclass's come first, as a filter's {@code out} is the way down. */
  private static final ClassValue<Field[]> LINKS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          Class<?> parent = type.getSuperclass();
          List<Field> links = new ArrayList<>(parent == null ? List.of() : List.of(get(parent)));
          if (Callers.isJdk(type) || type.getName().startsWith("io.fenceline.guard.")) {
            links.addAll(declaredLinks(type));
          } else if (links.isEmpty() && ApplicationCode.mayContain(type) && isBare(type)) {
            // With several, nothing says where its bytes go.
            List<Field> own = declaredLinks(type);
            links.addAll(own.size() == 1 ? own : List.of());
          }
          return links.toArray(Field[]::new);
        }
      };

  private static final Field NUMBER = Interception.field(FileDescriptor.class, "fd");

  private static final Class<?> SOCKET = Interception.jdkClass(HookPoint.SOCKET);
  private static final Field STATE = Interception.field(SOCKET, "state");
  private static final Field CLOSING = Interception.field(SOCKET, "ST_CLOSING");
  private static final Field TIMEOUT = Interception.field(SOCKET, "timeout");

  /** The way that a search has come. Some streams refer back to those above them. */
  private record Way(Object stream, @Nullable Way above) {
    @SuppressWarnings("ReferenceEquality")
    boolean passes(Object other) {
      return stream == other || (above != null && above.passes(other));
    }
  }

  private Descriptors() {}

  static boolean isLink(Class<?> type) {
    return LINK_TYPES.stream().anyMatch(link -> link.isAssignableFrom(type));
  }

  private static List<Field> declaredLinks(Class<?> type) {
    return declaredFields(type, field -> isLink(field.getType()));
  }

  static List<Field> declaredFields(Class<?> type, Predicate<Field> wanted) {
    return Stream.of(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .filter(wanted)
        .map(field -> Interception.field(type, field.getName()))
        .toList();
  }

  /** False for a subclass of a stream that has a destination of its own, such as memory. */
  static boolean isBare(Class<?> type) {
    return Callers.isJdk(type)
        ? type == OutputStream.class || type == Writer.class
        : isBare(requireNonNull(type.getSuperclass()));
  }

  /**
   * Null if the stream fills memory, leads into a library's own, or is closed. A closed socket
   * keeps its descriptor's number, which may be another connection's by now.
   */
  static @Nullable FileDescriptor beneath(@Nullable Object stream) {
    Way found = search(stream, null);
    for (Way way = found; way != null; way = way.above) {
      if (isClosedSocket(way.stream)) {
        return null;
      }
    }
    return found == null ? null : (FileDescriptor) found.stream;
  }

  /** The stream and all that lies beneath it, as far as that can be followed, closed or not. */
  static List<Object> stack(Object stream) {
    Way found = search(stream, null);
    List<Object> stack = new ArrayList<>();
    for (Way way = found != null ? found : descend(new Way(stream, null));
        way != null;
        way = way.above) {
      stack.add(0, way.stream);
    }
    return stack;
  }

  /** The last of {@link #stack}, which all streams to one destination have in common. */
  static Object bottom(List<Object> stack) {
    return stack.get(stack.size() - 1);
  }

  private static @Nullable Way search(@Nullable Object stream, @Nullable Way above) {
    if (stream == null || (above != null && above.passes(stream))) {
      return null;
    }
    Way way = new Way(stream, above);
    if (stream instanceof FileDescriptor descriptor) {
      return descriptor.valid() ? way : null;
    }
    for (Field link : LINKS.get(stream.getClass())) {
      Way found = search(Interception.read(link, stream), way);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  private static Way descend(Way way) {
    for (Field link : LINKS.get(way.stream.getClass())) {
      Object next = Interception.read(link, way.stream);
      if (next != null && !way.passes(next)) {
        return descend(new Way(next, way));
      }
    }
    return way;
  }

  private static boolean isClosedSocket(Object stream) {
    return stream instanceof SocketChannel channel
        ? !channel.isOpen()
        : SOCKET.isInstance(stream) && number(STATE, stream) >= number(CLOSING, stream);
  }

  /** The {@code SO_TIMEOUT} of the socket in the stack, even once it is closed, or 0. */
  static int timeoutMillis(List<Object> stack) {
    return stack.stream()
        .filter(SOCKET::isInstance)
        .mapToInt(socket -> number(TIMEOUT, socket))
        .sum();
  }

  static int number(FileDescriptor descriptor) {
    return number(NUMBER, descriptor);
  }

  private static int number(Field field, Object owner) {
    return (Integer) requireNonNull(Interception.read(field, owner));
  }
}
