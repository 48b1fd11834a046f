package io.fenceline.spring;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/** Recognises a future's task, also after executors have wrapped it to pass some context on. */
final class Futures {
  /** A task may refer to itself. */
  private static final int MAX_WRAPPERS = 4;

  private static final ClassValue<List<Field>> INNER_TASKS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          ReflectionUtils.doWithFields(
              type,
              fields::add,
              field ->
                  field.getType() == Runnable.class
                      && !Modifier.isStatic(field.getModifiers())
                      && field.trySetAccessible());
          return fields;
        }
      };

  private Futures() {}

  static boolean isOrWraps(Runnable task) {
    return isOrWraps(task, MAX_WRAPPERS);
  }

  private static boolean isOrWraps(@Nullable Object task, int wrappers) {
    return task instanceof Future
        || (task != null
            && wrappers > 0
            && INNER_TASKS.get(task.getClass()).stream()
                .anyMatch(field -> isOrWraps(ReflectionUtils.getField(field, task), wrappers - 1)));
  }
}
