package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.gate.Callers;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.guard.spi.ApplicationCode;
import io.fenceline.guard.spi.TaskOwner;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.BaseStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link HandOff} of each task of the effect's own code that it gives to another thread.
 * The threads that pools and libraries happen to start during an effect serve everyone, and must
 * not come under its tickets. A unit of work passes its tickets on in the same way.
 */
final class TaskHooks {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** Beneath these, a thread is being made for a pool or for a class, and not for the effect. */
  private static final Set<String> SHARED_START = Set.of("addWorker", "createWorker", "<clinit>");

  /** Their caller waits for them, and so may use what they read, whoever's code they run. */
  private static final String STREAMS = "java.util.stream.";

  /** Tasks that only call their submitter's code: a parallel stream's parts, and Spring's. */
  private static final List<String> WRAPPERS =
      List.of(
          STREAMS,
          "org.springframework.aop.interceptor.AsyncExecutionInterceptor$",
          "org.springframework.util.concurrent.FutureUtils$",
          "org.springframework.scheduling.support.DelegatingErrorHandlingRunnable");

  /** {@code Executors.callable} and its kin, and what {@code andThen} and {@code compose} give. */
  private static final Pattern ADAPTERS =
      Pattern.compile("java\\.util\\.(concurrent\\.Executors\\$|function\\.).*");

  /** Spring Security's adapters, which pass its context on to the task inside. */
  private static final String SECURED = "org.springframework.security.concurrent.";

  private static final ClassValue<List<Field>> INNER_TASKS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          boolean wraps =
              isAgents(type)
                  || ADAPTERS.matcher(type.getName()).matches()
                  || type.getName().startsWith(SECURED)
                  || (isWrapper(type) && !Callers.isJdk(type));
          return Stream.of(wraps ? type.getDeclaredFields() : new Field[0])
              .filter(field -> isTask(field.getType()))
              .map(field -> Interception.field(type, field.getName()))
              .toList();
        }
      };

  /** The owner of the task of which this thread is making a future. */
  private static final ThreadLocal<@Nullable TaskOwner> MAKING = new ThreadLocal<>();

  /** The handler that this thread has just wrapped, until its executor has been seen to. */
  private static final ThreadLocal<@Nullable Object> HANDLER = new ThreadLocal<>();

  private TaskHooks() {}

  private static boolean isTask(Class<?> type) {
    return type == Runnable.class
        || type == Callable.class
        || type.getPackageName().equals("java.util.function");
  }

  static @Nullable Object handingOff(@Nullable Object unused, @Nullable Object task) {
    if (task instanceof ForkJoinTask) {
      ForkJoinHooks.forking(task);
      return task;
    }
    if (task != null && isOwnFunction(task)) {
      return TaskWrapper.awaited(task, null);
    }
    return task != null && isHandedOff(task) ? TaskWrapper.of(task) : task;
  }

  private static boolean mayFollowTasks() {
    return Permit.current() != null;
  }

  private static boolean isApplications(Class<?> code) {
    return ApplicationCode.mayContain(code) && !isSharedStart() && ApplicationCode.ownsTask(code);
  }

  private static boolean isSharedStart() {
    return STACK.walk(all -> all.anyMatch(frame -> SHARED_START.contains(frame.getMethodName())));
  }

  static @Nullable Object makingFuture(@Nullable Object unused, @Nullable Object task) {
    Object carried = handingOff(null, task);
    if (carried != null && task != null && carried.getClass() != task.getClass()) {
      MAKING.set(TaskOwner.of(Permit.current()));
    }
    return carried;
  }

  static @Nullable Object addingStage(@Nullable Object source, @Nullable Object code) {
    Object carried = makingFuture(source, code);
    return carried == null ? null : keptApart(carried);
  }

  /** A library's stage is not followed, but whoever sets it off must not lend it their work. */
  private static Object keptApart(Object code) {
    return TaskOwner.of(Permit.current()) == null || isPlumbing(classOf(code))
        ? code
        : TaskWrapper.apart(code);
  }

  static void madeFuture(@Nullable Object made) {
    TaskOwner owner = MAKING.get();
    if (owner != null) {
      MAKING.remove();
      if (made instanceof Runnable future && !(made instanceof Delayed)) {
        owner.futureMade(future);
      }
    }
  }

  /** Follows {@link #makingFuture} for a stage. The JDK's own executors wrap no task. */
  static @Nullable Object staging(@Nullable Object source, @Nullable Object executor) {
    TaskOwner owner = MAKING.get();
    if (owner == null) {
      return executor;
    }
    MAKING.remove();
    return executor instanceof Executor given && mayWrapTasks(given, owner)
        ? new StageExecutor(given, owner)
        : executor;
  }

  private static boolean mayWrapTasks(Executor executor, TaskOwner owner) {
    return !Callers.isJdk(executor.getClass()) && owner.answersForEveryTask();
  }

  /** A {@code HandOff} of a function cannot know how often it is to be called, but a stage does. */
  private static boolean isOwnFunction(Object task) {
    return task instanceof Function && task.getClass().getNestHost() == HandOff.class;
  }

  /** A pool's queue and subclass may cast its tasks, which they cannot do to a nameless class. */
  static @Nullable Object queueing(@Nullable Object pool, @Nullable Object task) {
    if (task == null || NamedTasks.isResubmitted(task) || !isHandedOff(task)) {
      return task;
    }
    if (isNameless(task.getClass())) {
      return TaskWrapper.of(task);
    }
    NamedTasks.carry((Runnable) task);
    return task;
  }

  /** A library's executor may put the task in a future of its own, and may cast it too. */
  static @Nullable Object submitting(@Nullable Object pool, @Nullable Object task) {
    return task != null
            && mayFollowTasks()
            && isNameless(task.getClass())
            && Stream.of(task.getClass().getInterfaces()).allMatch(Callers::isJdk)
        ? handingOff(pool, task)
        : task;
  }

  private static boolean isNameless(Class<?> type) {
    return type.isHidden()
        || isAgents(type)
        || (type.isAnonymousClass() && type.getSuperclass() == Object.class);
  }

  static @Nullable Object invoking(@Nullable Object pool, @Nullable Object tasks) {
    return tasks instanceof Collection<?> all && mayFollowTasks()
        ? all.stream().map(task -> handingOff(pool, task)).toList()
        : tasks;
  }

  static @Nullable Object scheduling(@Nullable Object timer, @Nullable Object task) {
    if (task instanceof Runnable runnable && isHandedOff(task)) {
      NamedTasks.carry(runnable);
    }
    return task;
  }

  /** For a subclass of {@code Thread}, which is its own task. */
  static void starting(@Nullable Object thread) {
    var unused = scheduling(null, thread);
  }

  static @Nullable Object streaming(@Nullable Object stream, @Nullable Object action) {
    boolean isParallel = stream instanceof BaseStream<?, ?> elements && elements.isParallel();
    return isParallel && action != null && isHandedOff(action)
        ? TaskWrapper.ofAction(action)
        : action;
  }

  static @Nullable Object handling(@Nullable Object future, @Nullable Object handler) {
    var source = (CompletionStage<?>) future;
    if (handler != null && isOwnFunction(handler)) {
      return TaskWrapper.awaited(handler, source);
    }
    if (handler == null) {
      return null;
    }
    if (!isHandedOff(handler) || TaskWrapper.isAmbiguous(handler)) {
      return keptApart(handler);
    }
    Object carried = TaskWrapper.ofHandler(handler, source);
    HANDLER.set(carried);
    return carried;
  }

  /** As {@link #staging}, after {@link #handling}. */
  static @Nullable Object stagingHandler(@Nullable Object source, @Nullable Object executor) {
    Object handler = HANDLER.get();
    if (handler == null) {
      return executor;
    }
    HANDLER.remove();
    TaskOwner owner = TaskOwner.of(Permit.current());
    return owner != null && executor instanceof Executor given && mayWrapTasks(given, owner)
        ? new HandlerExecutor(given, owner, failure -> TaskWrapper.tell(handler, failure))
        : executor;
  }

  static boolean isHandedOff(Object task) {
    OpenEffect effect = OpenEffect.inProgress();
    if (effect != null) {
      return effect.isDirect() && isEffectsOwn(effect, classOf(task));
    }
    if (!(Permit.current() instanceof UnitOfWork unit)) {
      return false;
    }
    Class<?> type = classOf(task);
    boolean isAnsweredFor =
        unit.owner() instanceof TaskOwner owner
            && (owner.answersForEveryTask() ? isWrapper(type) : isStreamPart(type));
    return isAnsweredFor ? !isSharedStart() : isApplications(classOf(task, true));
  }

  static boolean isStreamPart(Class<?> task) {
    return task.getName().startsWith(STREAMS);
  }

  /** Whether the task may run the application's code. It may have been wrapped already. */
  static boolean mayRunApplication(Object task) {
    Class<?> host = task.getClass().getNestHost();
    return host == TaskWrapper.class
        || host == HandOff.class
        || isWrapper(classOf(task))
        || ApplicationCode.mayContain(classOf(task, true));
  }

  /** One of the JDK's adapters, or another Java agent such as a tracer, may have wrapped it. */
  private static Class<?> classOf(Object task) {
    return classOf(task, false);
  }

  private static Class<?> classOf(Object task, boolean pastWrappers) {
    Class<?> type = task.getClass();
    if (!pastWrappers && isWrapper(type)) {
      return type;
    }
    for (Field field : INNER_TASKS.get(type)) {
      Object inner = Interception.read(field, task);
      if (inner != null) {
        return classOf(inner, pastWrappers);
      }
    }
    return type;
  }

  /** An agent puts what the JDK must see on the boot class path. */
  private static boolean isAgents(Class<?> type) {
    return type.getClassLoader() == null && !type.getModule().isNamed();
  }

  private static boolean isEffectsOwn(OpenEffect open, Class<?> task) {
    boolean isWrapper = isWrapper(task);
    if (!isWrapper && isPlumbing(task)) {
      return false;
    }
    List<StackFrame> frames =
        STACK.walk(
            all -> all.takeWhile(frame -> frame.getDeclaringClass() != OpenEffect.class).toList());
    Class<?> effect = null;
    for (StackFrame frame : frames) {
      if (SHARED_START.contains(frame.getMethodName())) {
        return false;
      }
      effect = isPlumbing(frame.getDeclaringClass()) ? effect : frame.getDeclaringClass();
    }
    // No frame shows where a begun permit's code starts, and a framework may be at the bottom.
    boolean isFramed =
        open.coversThread()
            || Permit.current() instanceof UnitOfWork
            || (effect != null && WRAPPERS.stream().anyMatch((effect.getName() + "$")::startsWith));
    if (isWrapper || (isFramed && ApplicationCode.contains(task))) {
      return true;
    }
    // One jar may hold an application and its libraries, which their package names tell apart.
    boolean isBesideEffect =
        effect != null
            && Objects.equals(
                effect.getProtectionDomain().getCodeSource(),
                task.getProtectionDomain().getCodeSource())
            && ApplicationCode.organisation(effect.getPackageName())
                .equals(ApplicationCode.organisation(task.getPackageName()));
    return (isBesideEffect && !ApplicationCode.isListedLibrary(task))
        || (isFramed && ApplicationCode.ownsTask(task));
  }

  private static boolean isWrapper(Class<?> task) {
    return WRAPPERS.stream().anyMatch(task.getName()::startsWith);
  }

  private static boolean isPlumbing(Class<?> type) {
    return Callers.isJdk(type) || ApplicationCode.isFencelines(type);
  }
}
