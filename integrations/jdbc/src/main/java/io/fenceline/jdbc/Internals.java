package io.fenceline.jdbc;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** Reaches the members that the driver keeps to itself. */
final class Internals {
  private interface Reflection<T extends @Nullable Object> {
    T get() throws ReflectiveOperationException;
  }

  private Internals() {}

  /** The name is that within {@code org.postgresql}. */
  static Class<?> type(String name) {
    return reflect(() -> Class.forName("org.postgresql." + name));
  }

  static Field field(String type, String name) {
    return open(reflect(() -> type(type).getDeclaredField(name)));
  }

  static Method method(String type, String name, Class<?>... parameters) {
    return open(reflect(() -> type(type).getDeclaredMethod(name, parameters)));
  }

  /** For a class that has only one. */
  static Constructor<?> constructor(String type) {
    return open(type(type).getDeclaredConstructors()[0]);
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Each field has one type.
  static <T> @Nullable T get(Field field, Object owner) {
    return (T) Internals.<@Nullable Object>reflect(() -> field.get(owner));
  }

  static void set(Field field, Object owner, @Nullable Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw new LinkageError("the field was made accessible", e);
    }
  }

  static Object make(Constructor<?> constructor, Object... arguments) {
    return reflect(() -> constructor.newInstance(arguments));
  }

  private static <T extends AccessibleObject> T open(T member) {
    member.setAccessible(true);
    return member;
  }

  private static <T extends @Nullable Object> T reflect(Reflection<T> reflection) {
    try {
      return reflection.get();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Fenceline needs version 42.7 of the PostgreSQL driver", e);
    }
  }
}
