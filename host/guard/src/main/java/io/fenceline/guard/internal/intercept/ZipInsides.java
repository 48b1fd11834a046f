package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Permit;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import org.jspecify.annotations.Nullable;

/** The private state of the JDK's zip file system. */
final class ZipInsides {
  private static final Map<List<Object>, Field> FIELDS = new ConcurrentHashMap<>();

  private ZipInsides() {}

  /** Holds back every change to the file system's entries until the scope is closed. */
  static Permit.Scope lock(Object zip) {
    Lock lock = ((ReadWriteLock) requireNonNull(read(zip, "rwlock"))).writeLock();
    lock.lock();
    return lock::unlock;
  }

  /** Whether the file system's {@code close} has got to its end. */
  static boolean isFinished(Object zip) {
    return read(zip, "inodes") == null;
  }

  /** The entries that are not as the file has them, which are of a subclass. It needs the lock. */
  static List<?> changed(Object zip) {
    return ((Map<?, ?>) requireNonNull(read(zip, "inodes")))
        .values().stream()
            .filter(entry -> entry.getClass().getSuperclass() != Object.class)
            .toList();
  }

  static @Nullable Object read(Object owner, String name) {
    return Interception.read(field(owner.getClass(), name), owner);
  }

  static void write(Object owner, String name, Object value) {
    Interception.write(field(owner.getClass(), name), owner, value);
  }

  private static Field field(Class<?> type, String name) {
    return FIELDS.computeIfAbsent(List.of(type, name), unused -> Interception.field(type, name));
  }
}
