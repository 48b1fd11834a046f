package io.fenceline.guard.internal.intercept;

import static java.util.Objects.requireNonNull;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.intercept.HookPoint.Operand;
import io.fenceline.guard.spi.TaskOwner;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers whose task makes the result of each of the JDK's futures, and tells that task's owner
 * when a thread takes the result, by waiting for it or as a stage's argument.
 */
final class TaskResults {
  private static final String TASK = "java/util/concurrent/FutureTask";

  private static final WeakIdentityMap<Maker> MAKERS = new WeakIdentityMap<>();

  /** The hooked calls that this thread is in. A stage's code may run at once, and make more. */
  private static final ThreadLocal<Deque<Making>> MAKING = ThreadLocal.withInitial(ArrayDeque::new);

  private static final ThreadLocal<Deque<Object>> TAKING = ThreadLocal.withInitial(ArrayDeque::new);

  /** Where a result comes from. It keeps no future alive, and no earlier link of a chain. */
  private static final class Maker {
    final Runnable onTaken;

    /** Those of the futures whose result it may pass on. */
    final Queue<Maker> relayed;

    /** Its own future, which cannot be collected while its task runs. */
    volatile @Nullable Reference<Object> future;

    Maker(Runnable onTaken, List<Maker> relayed) {
      this.onTaken = onTaken;
      this.relayed = new ConcurrentLinkedQueue<>(relayed);
    }
  }

  /** A future that is being made, with the futures that it depends on. */
  record Making(List<Object> inputs, @Nullable Maker maker, boolean hasOwnCode) {
    static final Making NONE = new Making(List.of(), null, false);

    /** Calls its stage's code. */
    @Nullable Object call(Supplier<@Nullable Object> code) {
      inputs.forEach(TaskResults::take);
      Object value = code.get();
      Maker inner = value instanceof Future ? MAKERS.get(value) : null;
      if (inner != null && maker != null && hasOwnCode) {
        maker.relayed.add(inner);
      }
      return value;
    }
  }

  /** What gives a new future its result. */
  private enum From {
    CODE,
    INPUT,
    EITHER
  }

  private TaskResults() {}

  /** These come before the points that wrap a task's code. */
  static List<HookPoint> points() {
    return List.of(
        making(
            From.CODE,
            HookPoint.at(
                HookPoint.FUTURE,
                "asyncSupplyStage",
                "completeAsync",
                "uniApplyStage",
                "uniAcceptStage",
                "uniComposeStage",
                "uniHandleStage",
                "biApplyStage",
                "biAcceptStage",
                "orApplyStage",
                "orAcceptStage")),
        making(From.CODE, HookPoint.at("java/util/concurrent/ForkJoinPool", "submit")),
        making(
            From.EITHER,
            HookPoint.at(
                HookPoint.FUTURE, "uniExceptionallyStage", "uniComposeExceptionallyStage")),
        making(
            From.INPUT,
            HookPoint.at(
                HookPoint.FUTURE,
                "uniWhenCompleteStage",
                "anyOf",
                "copy",
                "minimalCompletionStage")),
        making(From.INPUT, HookPoint.at(HookPoint.FUTURE + "$MinimalStage", "toCompletableFuture")),
        HookPoint.at(TASK, "<init>").afterwards(TaskResults::madeTask),
        HookPoint.at(
                List.of(HookPoint.FUTURE, TASK, "java/util/concurrent/ForkJoinTask"),
                "get",
                "getNow",
                "join",
                "resultNow")
            .onEnter(future -> TAKING.get().push(future == null ? Making.NONE : future))
            .onExit(result -> take(TAKING.get().pop())));
  }

  /** The future whose stage this thread is adding. */
  static Making making() {
    Making innermost = MAKING.get().peek();
    return innermost == null ? Making.NONE : innermost;
  }

  private static HookPoint making(From from, HookPoint methods) {
    return methods
        .onEnter(
            Operand.ALL_ARGUMENTS,
            (receiver, arguments) -> {
              MAKING.get().push(begin(from, receiver, (Object[]) arguments));
              return null;
            })
        .onExit(TaskResults::made);
  }

  private static Making begin(From from, @Nullable Object receiver, Object @Nullable [] arguments) {
    List<Object> inputs = new ArrayList<>(0);
    addIfMade(receiver, inputs);
    Runnable own = null;
    for (Object argument : arguments == null ? new Object[0] : arguments) {
      if (argument instanceof CompletableFuture<?>[] any) {
        for (Object each : any) {
          addIfMade(each, inputs);
        }
      } else if (argument instanceof CompletableFuture) {
        addIfMade(argument, inputs);
      } else if (from != From.INPUT && own == null) {
        own = expectResultOf(argument);
      }
    }
    boolean relays = own == null || from == From.EITHER;
    List<Maker> relayed = relays ? inputs.stream().map(MAKERS::get).toList() : List.of();
    if (own == null && relayed.size() < 2) {
      return relayed.isEmpty() ? Making.NONE : new Making(inputs, relayed.get(0), false);
    }
    return new Making(inputs, new Maker(own == null ? () -> {} : own, relayed), own != null);
  }

  private static void addIfMade(@Nullable Object future, List<Object> inputs) {
    if (future != null && MAKERS.get(future) != null) {
      inputs.add(future);
    }
  }

  /** Null unless this thread's work gives the application's code. */
  private static @Nullable Runnable expectResultOf(@Nullable Object code) {
    TaskOwner owner = TaskOwner.of(Permit.current());
    return owner == null
            || code == null
            || code instanceof Executor
            || !TaskHooks.mayRunApplication(code)
        ? null
        : owner.expectResult();
  }

  private static void made(@Nullable Object future) {
    Maker maker = MAKING.get().pop().maker();
    if (future != null && maker != null) {
      remember(future, maker);
    }
  }

  private static void remember(Object future, Maker maker) {
    if (maker.future == null) {
      maker.future = new WeakReference<>(future);
    }
    MAKERS.put(future, maker);
  }

  private static void madeTask(@Nullable Object task) {
    if (task != null && TaskOwner.of(Permit.current()) != null) {
      Runnable own = expectResultOf(Interception.read(Fields.CALLABLE, task));
      if (own != null) {
        remember(task, new Maker(own, List.of()));
      }
    }
  }

  private static void take(Object future) {
    Maker first = MAKERS.get(future);
    if (first == null || !hasData(future)) {
      return;
    }
    // Futures can be made to return each other.
    Set<Maker> seen = new HashSet<>();
    Queue<Maker> left = new ArrayDeque<>(List.of(first));
    for (Maker maker = left.poll(); maker != null; maker = left.poll()) {
      Object own = requireNonNull(maker.future).get();
      if (seen.add(maker) && (own == null || hasData(own))) {
        maker.onTaken.run();
        left.addAll(maker.relayed);
      }
    }
  }

  /** A value or a failure. A future that has ended with null is only a signal. */
  @SuppressWarnings("ReferenceEquality") // The other is the application's value.
  private static boolean hasData(Object future) {
    if (future instanceof ForkJoinTask<?> task) {
      return task.isCompletedAbnormally() || (task.isDone() && task.getRawResult() != null);
    } else if (future instanceof FutureTask<?> task) {
      return task.isDone() && Interception.read(Fields.OUTCOME, task) != null;
    }
    Object result = Interception.read(Fields.RESULT, future);
    return result != null && result != Fields.NO_VALUE;
  }

  /** Loaded on first use, once the JDK's package can be opened. */
  private static final class Fields {
    static final Field CALLABLE = Interception.field(FutureTask.class, "callable");
    static final Field OUTCOME = Interception.field(FutureTask.class, "outcome");
    static final Field RESULT = Interception.field(CompletableFuture.class, "result");
    static final @Nullable Object NO_VALUE =
        Interception.read(RESULT, CompletableFuture.completedFuture(null));
  }
}
