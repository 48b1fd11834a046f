package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.internal.gate.Callers;
import io.fenceline.guard.spi.ApplicationCode;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayWriter;
import java.io.FileDescriptor;
import java.io.StringWriter;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The descriptors that a stack of streams may reach besides its own: by a tee's other branches, or
 * through a library's stream. Nothing says that its bytes go there, so these only ever add checks.
 */
final class SideWays {
  private static final int ATTEMPTS = 100;
  private static final List<Class<?>> MEMORY =
      List.of(ByteArrayOutputStream.class, StringWriter.class, CharArrayWriter.class);

  /** Those that neither the JDK nor Fenceline has declared. */
  private static final ClassValue<List<Field>> LINKS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (Callers.isJdk(type)
              || ApplicationCode.isFencelines(type)
              || MEMORY.stream().anyMatch(memory -> memory.isAssignableFrom(type))) {
            return List.of();
          }
          try {
            return Stream.concat(
                    get(type.getSuperclass()).stream(),
                    Descriptors.declaredFields(type, SideWays::holdsStreams).stream())
                .toList();
          } catch (NoClassDefFoundError | TypeNotPresentException fieldOfAnOptionalLibrary) {
            return get(type.getSuperclass());
          }
        }
      };

  /**
   * A stream of the application's that holds no other, or a library's that holds a function. Any
   * other of a library's is taken for that library's buffer, which a flush might send too soon.
   */
  private static final ClassValue<Boolean> CALLS_BACK =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          if (Callers.isJdk(type)
              || ApplicationCode.isFencelines(type)
              || !Descriptors.isBare(type)) {
            return false;
          }
          try {
            return ApplicationCode.mayContain(type)
                ? LINKS.get(type).isEmpty()
                : Stream.of(type.getDeclaredFields())
                    .anyMatch(
                        field -> field.getType().getPackageName().equals("java.util.function"));
          } catch (NoClassDefFoundError fieldOfAnOptionalLibrary) {
            return false;
          }
        }
      };

  private SideWays() {}

  /** Whether it is declared as a stream, or as an array, a collection or a map of them. */
  private static boolean holdsStreams(Field field) {
    Class<?> type = field.getType();
    if (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type)) {
      return field.getGenericType() instanceof ParameterizedType generic
          && Stream.of(generic.getActualTypeArguments()).anyMatch(SideWays::isStream);
    }
    return Descriptors.isLink(type.isArray() ? type.getComponentType() : type);
  }

  private static boolean isStream(Type type) {
    return type instanceof WildcardType wildcard
        ? isStream(wildcard.getUpperBounds()[0])
        : type instanceof Class<?> plain && Descriptors.isLink(plain);
  }

  /** The program may change a collection meanwhile, under a lock that the guard does not know. */
  private static @Nullable Object[] elements(@Nullable Object held) {
    for (int attempt = 1; ; attempt++) {
      try {
        if (held instanceof Map<?, ?> map) {
          return Stream.concat(Stream.of(map.keySet().toArray()), Stream.of(map.values().toArray()))
              .toArray();
        }
        return held instanceof Collection<?> many
            ? many.toArray()
            : held instanceof Object[] array ? array : new Object[] {held};
      } catch (ConcurrentModificationException | IndexOutOfBoundsException changed) {
        if (attempt == ATTEMPTS) {
          throw changed;
        }
      }
    }
  }

  /**
   * @param stack as {@link Descriptors#stack} gives it
   */
  static List<FileDescriptor> from(List<Object> stack) {
    List<FileDescriptor> found = new ArrayList<>();
    visit(
        stack,
        (branch, stream) -> {
          if (stream instanceof FileDescriptor descriptor
              && descriptor.equals(Descriptors.beneath(branch))) {
            found.add(descriptor);
          }
        });
    return found;
  }

  /**
   * Whether the stack, or a side way of it, ends in a stream that passes its bytes on by some other
   * means. Only that stream's code knows where they go.
   */
  static boolean reachesCallback(List<Object> stack) {
    List<Object> streams = new ArrayList<>(List.of(Descriptors.bottom(stack)));
    visit(stack, (branch, stream) -> streams.add(stream));
    return streams.stream().anyMatch(stream -> CALLS_BACK.get(stream.getClass()));
  }

  /** Gives each stream on the side ways once, after the first of its branch. */
  static void visit(List<Object> stack, BiConsumer<Object, Object> visitor) {
    if (stack.stream().anyMatch(stream -> !LINKS.get(stream.getClass()).isEmpty())) {
      Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
      seen.addAll(stack);
      stack.forEach(stream -> branchOut(stream, seen, visitor));
    }
  }

  private static void branchOut(
      Object stream, Set<Object> seen, BiConsumer<Object, Object> visitor) {
    for (Field link : LINKS.get(stream.getClass())) {
      for (Object next : elements(Interception.read(link, stream))) {
        if (next != null && Descriptors.isLink(next.getClass())) {
          follow(next, seen, visitor);
        }
      }
    }
  }

  private static void follow(Object branch, Set<Object> seen, BiConsumer<Object, Object> visitor) {
    for (Object stream : Descriptors.stack(branch)) {
      if (seen.add(stream)) {
        visitor.accept(branch, stream);
        branchOut(stream, seen, visitor);
      }
    }
  }
}
