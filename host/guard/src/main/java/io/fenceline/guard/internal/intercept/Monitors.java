package io.fenceline.guard.internal.intercept;

import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A program may take turns at a stream by locking one beneath it. The guard's flush would lock the
 * upper one first, and deadlock with the next job. So it begins with the locks that its job had.
 */
final class Monitors {
  /** Whether a flush could need its monitor. Taking any other could only add a wait. */
  private static final ClassValue<Boolean> LOCKS_ITSELF =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return BufferedOutputStream.class.isAssignableFrom(type)
              || PrintStream.class.isAssignableFrom(type)
              || Stream.of(type.getMethods())
                  .filter(method -> List.of("write", "flush").contains(method.getName()))
                  .anyMatch(method -> Modifier.isSynchronized(method.getModifiers()));
        }
      };

  private Monitors() {}

  /** The streams beneath the first that this thread has locked. */
  static List<Object> heldBeneath(List<Object> stack) {
    return stack.stream()
        .skip(1)
        .filter(lower -> Thread.holdsLock(lower) && LOCKS_ITSELF.get(lower.getClass()))
        .toList();
  }

  /** Takes them from the bottom up. */
  static <T extends @Nullable Object> T holding(List<Object> monitors, Supplier<T> step) {
    if (monitors.isEmpty()) {
      return step.get();
    }
    int last = monitors.size() - 1;
    synchronized (monitors.get(last)) {
      return holding(monitors.subList(0, last), step);
    }
  }
}
