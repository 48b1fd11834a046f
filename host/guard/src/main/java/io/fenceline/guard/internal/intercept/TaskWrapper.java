package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.UncheckedRefused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.guard.internal.core.GiverLink;
import io.fenceline.guard.internal.core.NestedPermit;
import io.fenceline.guard.internal.core.OpenEffect;
import io.fenceline.guard.internal.core.TaskRuns;
import io.fenceline.guard.sink.HandOff;
import io.fenceline.guard.spi.TaskOwner;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Wraps a task of any of the JDK's functional types in a {@link HandOff} of the same type. */
@SuppressWarnings("unchecked") // Arguments and results pass through as they are.
final class TaskWrapper {
  private static final List<Class<?>> TYPES =
      List.of(
          Runnable.class,
          Callable.class,
          Supplier.class,
          Function.class,
          BiFunction.class,
          Consumer.class,
          BiConsumer.class,
          IntConsumer.class,
          LongConsumer.class,
          DoubleConsumer.class);

  private final Function<Supplier<@Nullable Object>, @Nullable Object> handOff;
  private final Runnable atEnd;
  private final GiverLink link = new GiverLink();
  private final Stage stage = Stage.ofNewTask();

  /** Null for a function that is called many times for one job. */
  private final @Nullable TaskRuns runs;

  /** Takes the current permit's tickets. */
  TaskWrapper() {
    this(true, false);
  }

  /** Its owner waits only for a task that runs if all goes well. */
  TaskWrapper(boolean isAwaited, boolean isStreamPart) {
    atEnd = isAwaited ? TaskOwner.announceTask() : TaskOwner.UNAWAITED;
    runs = isAwaited ? new TaskRuns() : null;
    UnitOfWork unit = currentUnit();
    TaskOwner giver = link.owner();
    TaskOwner owner = isStreamPart && giver != null ? giver.ofStreamPart() : giver;
    if (unit != null) {
      handOff = task -> TaskWrapper.<RuntimeException>runIn(unit, owner, task::get);
    } else if (Permit.current() != null) {
      handOff = HandOff.<Supplier<@Nullable Object>, @Nullable Object>function(Supplier::get);
    } else {
      handOff = Supplier::get;
    }
  }

  private static <X extends Exception> @Nullable Object runIn(
      UnitOfWork unit, @Nullable TaskOwner owner, TaskOwner.Task<@Nullable Object, X> task)
      throws X {
    if (owner != null) {
      return TaskRuns.ownerOfRun(owner).<@Nullable Object, X>runTask(unit.firmTickets(), task);
    }
    try (Permit.Scope scope = enter(unit)) {
      return task.run();
    }
  }

  private static Callable<@Nullable Object> ofCallable(Callable<?> task) {
    UnitOfWork unit = currentUnit();
    var link = new GiverLink();
    Callable<?> carried =
        unit != null
            ? inUnit(unit, link.owner(), task)
            : Permit.current() != null ? HandOff.callable(task) : task;
    return () -> link.<@Nullable Object, Exception>run(false, carried::call);
  }

  private static Callable<@Nullable Object> inUnit(
      UnitOfWork unit, @Nullable TaskOwner owner, Callable<?> task) {
    Runnable atEnd = TaskOwner.announceTask();
    return () -> {
      try {
        return TaskWrapper.<Exception>runIn(unit, owner, task::call);
      } finally {
        atEnd.run();
      }
    };
  }

  /** Null inside an effect, whose tasks are effects too. */
  private static @Nullable UnitOfWork currentUnit() {
    return OpenEffect.inProgress() == null && Permit.current() instanceof UnitOfWork unit
        ? unit
        : null;
  }

  /**
   * A unit's task holds nothing open either. Its sinks check what the unit has gathered by then.
   */
  private static Permit.Scope enter(Permit origin) {
    UnitOfWork own = new UnitOfWork(origin.guard());
    own.add(origin.tickets());
    if (origin instanceof UnitOfWork unit) {
      own.addReaders(unit.readers());
    }
    return own.makeCurrent();
  }

  @Nullable Object get(Supplier<@Nullable Object> task) {
    return get(null, null, task);
  }

  private @Nullable Object get(
      @Nullable Object a, @Nullable Object b, Supplier<@Nullable Object> task) {
    try {
      return stage.run(
          link, a, b, () -> handOff.apply(() -> ResultHooks.passedOn(stage.call(task))));
    } finally {
      atEnd.run();
    }
  }

  void run(Runnable task) {
    run(null, task);
  }

  private void run(@Nullable Object value, Runnable task) {
    try (Permit.Scope run = runs == null ? null : runs.begin()) {
      var unused =
          get(
              value,
              null,
              () -> {
                task.run();
                return null;
              });
    }
  }

  static Object of(Object task) {
    return of(task, false);
  }

  /** For a stream's action, which runs once for each element, if there is any. */
  static Object ofAction(Object action) {
    return of(action, true);
  }

  private static Object of(Object task, boolean isAction) {
    if (isAmbiguous(task)) {
      return task;
    }
    if (task instanceof Callable<?> callable) {
      return ofCallable(callable);
    }
    TaskWrapper carried = new TaskWrapper(!isAction, isAction);
    if (task instanceof Runnable runnable) {
      return (Runnable) () -> carried.run(runnable);
    } else if (task instanceof Supplier<?> supplier) {
      return (Supplier<@Nullable Object>) () -> carried.get(supplier::get);
    } else if (task instanceof Function) {
      var function = (Function<@Nullable Object, @Nullable Object>) task;
      return (Function<@Nullable Object, @Nullable Object>)
          a -> carried.get(a, null, () -> function.apply(a));
    }
    if (task instanceof Consumer) {
      return (Consumer<Object>) a -> carried.run(a, () -> ((Consumer<Object>) task).accept(a));
    } else if (task instanceof IntConsumer consumer) {
      return (IntConsumer) a -> carried.run(a, () -> consumer.accept(a));
    } else if (task instanceof LongConsumer consumer) {
      return (LongConsumer) a -> carried.run(a, () -> consumer.accept(a));
    } else if (task instanceof DoubleConsumer consumer) {
      return (DoubleConsumer) a -> carried.run(a, () -> consumer.accept(a));
    }
    return around(task, own -> (a, b) -> carried.get(a, b, () -> own.call(a, b)));
  }

  /**
   * For a handler of a result or a failure, which often releases something that others wait for. If
   * it may not run as an effect it is told of a failure, and runs as a unit of work with the same
   * tickets. So its writes are refused, even on a thread that is in another patient's effect.
   */
  static Object ofHandler(Object handler, @Nullable CompletionStage<?> source) {
    return handler instanceof Function
        ? awaited(carryHandler(handler, new TaskWrapper(false, false)), source)
        : carryHandler(handler, new TaskWrapper());
  }

  /** Calls what {@link #ofHandler} has returned. */
  static void tell(Object handler, Throwable failure) {
    if (handler instanceof Function) {
      var unused = ((Function<Throwable, @Nullable Object>) handler).apply(failure);
    } else if (handler instanceof BiFunction) {
      var unused =
          ((BiFunction<@Nullable Object, Throwable, @Nullable Object>) handler)
              .apply(null, failure);
    } else {
      ((BiConsumer<@Nullable Object, Throwable>) handler).accept(null, failure);
    }
  }

  private static Object carryHandler(Object handler, TaskWrapper carried) {
    Permit origin = Permit.current();
    return around(
        handler,
        own ->
            (result, failure) -> {
              AtomicBoolean started = new AtomicBoolean();
              try {
                return carried.get(
                    result,
                    failure,
                    () -> {
                      started.set(true);
                      return own.call(result, failure);
                    });
              } catch (UncheckedRefused refused) {
                if (started.get() || origin == null) {
                  throw refused;
                }
                Object recovered;
                try (Permit.Scope alone = NestedPermit.outside();
                    Permit.Scope unit = enter(origin)) {
                  recovered = own.call(null, failure != null ? failure : refused);
                }
                if (handler instanceof BiConsumer && failure == null) {
                  throw refused;
                }
                return recovered;
              }
            });
  }

  /**
   * Has the current permit's owner wait for one call of a function that carries its tickets
   * already.
   *
   * @param source if not null, the function is not called once this has completed normally
   */
  static Object awaited(Object task, @Nullable CompletionStage<?> source) {
    Runnable atEnd = TaskOwner.announceTask();
    if (atEnd.equals(TaskOwner.UNAWAITED)) {
      return task;
    }
    if (source != null) {
      // The lambda is the guard's own code, which no hook takes for a task.
      var unused = source.thenRun(() -> atEnd.run());
    }
    var function = (Function<@Nullable Object, @Nullable Object>) task;
    return (Function<@Nullable Object, @Nullable Object>)
        argument -> {
          try {
            return function.apply(argument);
          } finally {
            atEnd.run();
          }
        };
  }

  /**
   * For a stage that is not followed: a library's, or one of several types. See {@link
   * GiverLink#runApart}.
   */
  static Object apart(Object code) {
    var link = new GiverLink();
    Permit permit = Objects.requireNonNull(Permit.current());
    Stage stage = Stage.ofNewTask();
    if (isAmbiguous(code)) {
      return ofEveryType(
          code,
          (arguments, call) ->
              link.runApart(
                  permit, Stream.of(arguments).anyMatch(Objects::nonNull), () -> stage.call(call)));
    }
    return around(
        code,
        own ->
            (a, b) ->
                link.runApart(
                    permit, a != null || b != null, () -> stage.call(() -> own.call(a, b))));
  }

  /** Has the wrapper make each call of code that has several types. */
  private static Object ofEveryType(
      Object code,
      BiFunction<@Nullable Object[], Supplier<@Nullable Object>, @Nullable Object> wrapper) {
    return Proxy.newProxyInstance(
        TaskWrapper.class.getClassLoader(),
        TYPES.stream().filter(type -> type.isInstance(code)).toArray(Class<?>[]::new),
        (proxy, method, given) -> {
          @Nullable Object[] arguments = given == null ? new Object[0] : given;
          return wrapper.apply(arguments, () -> Interception.callTask(method, code, arguments));
        });
  }

  /** A stage's code of any type, with null for each argument or result that it lacks. */
  private interface Binary {
    @Nullable Object call(@Nullable Object first, @Nullable Object second);
  }

  private static Object around(Object task, Function<Binary, Binary> wrap) {
    if (task instanceof Function) {
      // A handler takes that for the failure, as exceptionally is given nothing else.
      var function = (Function<@Nullable Object, @Nullable Object>) task;
      Binary wrapped = wrap.apply((result, failure) -> function.apply(failure));
      return (Function<@Nullable Object, @Nullable Object>) failure -> wrapped.call(null, failure);
    }
    if (task instanceof BiFunction) {
      var function = (BiFunction<@Nullable Object, @Nullable Object, @Nullable Object>) task;
      Binary wrapped = wrap.apply(function::apply);
      return (BiFunction<@Nullable Object, @Nullable Object, @Nullable Object>) wrapped::call;
    }
    if (task instanceof Runnable runnable) {
      Binary wrapped = wrap.apply(withNoResult((a, b) -> runnable.run()));
      return (Runnable) () -> wrapped.call(null, null);
    }
    if (task instanceof Consumer) {
      var consumer = (Consumer<@Nullable Object>) task;
      Binary wrapped = wrap.apply(withNoResult((a, b) -> consumer.accept(a)));
      return (Consumer<@Nullable Object>) a -> wrapped.call(a, null);
    }
    Binary wrapped =
        wrap.apply(withNoResult((BiConsumer<@Nullable Object, @Nullable Object>) task));
    return (BiConsumer<@Nullable Object, @Nullable Object>) wrapped::call;
  }

  private static Binary withNoResult(BiConsumer<@Nullable Object, @Nullable Object> consumer) {
    return (a, b) -> {
      consumer.accept(a, b);
      return null;
    };
  }

  /** Nothing says which type the caller needs, so a task that has two is left alone. */
  static boolean isAmbiguous(Object task) {
    return TYPES.stream().filter(type -> type.isInstance(task)).count() != 1;
  }
}
