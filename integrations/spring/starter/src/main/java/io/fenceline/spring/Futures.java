package io.fenceline.spring;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/** Recognises a future's task, also after executors have wrapped it to pass some context on. */
final class Futures {
  private static final StackWalker STACK = StackWalker.getInstance();

  /** The JDK's methods that make a future's task and give it to an executor. */
  private static final Pattern SUBMITS =
      Pattern.compile(
          "java\\.util\\.concurrent\\.(CompletableFuture(\\$\\w+)?\\.(\\w+(Stage|Now)|claim|completeAsync)"
              + "|(AbstractExecutorService|ExecutorCompletionService)\\.(submit|invokeAll))");

  private static final Pattern STAGE_EXECUTORS =
      Pattern.compile(".*\\.intercept\\.(Stage|Handler)Executor");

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

  /** For a task that this thread is giving to an executor. */
  static boolean isOrWraps(Runnable task) {
    return holdsFuture(task, Collections.newSetFromMap(new IdentityHashMap<>()))
        || isSubmittingFuture();
  }

  private static boolean holdsFuture(@Nullable Object task, Set<Object> seen) {
    return task instanceof Future
        || (task != null
            && seen.add(task)
            && INNER_TASKS.get(task.getClass()).stream()
                .anyMatch(field -> holdsFuture(ReflectionUtils.getField(field, task), seen)));
  }

  /**
   * This holds however an executor keeps the task. The same methods may also call a stage's own
   * code, whose tasks are not the future's, and the guard's hand-off is then the nearer frame.
   */
  private static boolean isSubmittingFuture() {
    return STACK.walk(frames ->
        frames
            .filter(frame -> !STAGE_EXECUTORS.matcher(frame.getClassName()).matches())
            .takeWhile(frame -> !frame.getClassName().startsWith("io.fenceline.guard."))
            .filter(frame -> frame.getClassName().startsWith("java.util.concurrent."))
            .anyMatch(frame ->
                SUBMITS.matcher(frame.getClassName() + "." + frame.getMethodName()).matches()));
  }
}
