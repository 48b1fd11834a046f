package io.fenceline.guard.internal.intercept;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.core.GiverLink;
import io.fenceline.guard.internal.intercept.HookPoint.Operand;
import io.fenceline.guard.spi.TaskOwner;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One stage of a {@code CompletableFuture}. Each future remembers whose stage made its result, so
 * that the next can tell its own work's value from one that may be another's data.
 */
final class Stage {
  /** For a task that is no such stage. Any value that it is given may be another's. */
  private static final Stage NONE = new Stage(null, null, null, TaskResults.Making.NONE);

  private static final int MAX_RELAYS = 64;

  private static final WeakIdentityMap<Result> RESULTS = new WeakIdentityMap<>();

  /** Those that this thread is adding. A stage's code may run at once, and add more. */
  private static final ThreadLocal<Deque<Stage>> ADDING = ThreadLocal.withInitial(ArrayDeque::new);

  /** The stage whose code the hooks may be about to wrap. */
  private static final ThreadLocal<@Nullable Stage> WRAPPING = new ThreadLocal<>();

  /** It keeps neither the value nor the work alive, since they may lead to its future. */
  private static final class Result {
    volatile @Nullable Made made;
  }

  /**
   * What a stage has returned. Its work has the tickets of all that went into it.
   *
   * @param tickets those of that work
   * @param inner the result of the future that it has returned, as for {@code thenCompose}
   */
  private record Made(
      Object work, List<Ticket> tickets, Reference<Object> value, @Nullable Result inner) {}

  private final @Nullable Result first;
  private final @Nullable Result second;
  private final @Nullable Result own;

  /** Those of the two that it was added too early for, and whose makers therefore set it off. */
  private final List<Result> awaited;

  private final TaskResults.Making making;

  private Stage(
      @Nullable Result first,
      @Nullable Result second,
      @Nullable Result own,
      TaskResults.Making making) {
    this.making = making;
    this.first = first;
    this.second = second;
    this.own = own;
    awaited = Stream.of(first, second).filter(it -> it != null && it.made == null).toList();
  }

  private static HookPoint makers() {
    return HookPoint.at(
        HookPoint.FUTURE,
        "asyncSupplyStage",
        "uniApplyStage",
        "uniAcceptStage",
        "uniComposeStage",
        "uniHandleStage",
        "biApplyStage",
        "biAcceptStage",
        "orApplyStage",
        "orAcceptStage");
  }

  /** Their future has the same value as the one before. */
  private static HookPoint passers() {
    return HookPoint.at(
        HookPoint.FUTURE,
        "uniWhenCompleteStage",
        "uniExceptionallyStage",
        "uniComposeExceptionallyStage");
  }

  /** These come before the points that wrap a stage's code. */
  static List<HookPoint> opening() {
    return List.of(
        makers().onEnter(Operand.ALL_ARGUMENTS, Stage::addingMaker).onExit(Stage::added),
        passers().onEnter(Stage::addingPasser).onExit(Stage::added));
  }

  /** These come after them, so that no task which the stage's code gives is taken for it. */
  static List<HookPoint> closing() {
    HookPoint.Hook wrapped =
        (future, arguments) -> {
          WRAPPING.set(null);
          return null;
        };
    return List.of(
        makers().onEnter(Operand.ALL_ARGUMENTS, wrapped),
        passers().onEnter(Operand.ALL_ARGUMENTS, wrapped));
  }

  /** For the task that this thread is wrapping. */
  static Stage ofNewTask() {
    Stage stage = WRAPPING.get();
    return stage == null ? NONE : stage;
  }

  private static @Nullable Object addingMaker(@Nullable Object future, @Nullable Object arguments) {
    if (Permit.current() == null) {
      adding(NONE);
    } else {
      // A second future comes between the executor and the function.
      Object other = arguments instanceof Object[] all && all.length == 3 ? all[1] : null;
      adding(new Stage(resultOf(future), resultOf(other), new Result(), TaskResults.making()));
    }
    return null;
  }

  private static void addingPasser(@Nullable Object future) {
    adding(new Stage(resultOf(future), null, null, TaskResults.making()));
  }

  private static void adding(Stage stage) {
    ADDING.get().push(stage);
    WRAPPING.set(stage);
  }

  private static void added(@Nullable Object future) {
    WRAPPING.set(null);
    Stage stage = ADDING.get().pop();
    Result result = stage.own != null ? stage.own : stage.first;
    if (future != null && result != null) {
      RESULTS.put(future, result);
    }
  }

  private static @Nullable Result resultOf(@Nullable Object future) {
    return future instanceof CompletionStage ? RESULTS.get(future) : null;
  }

  /** Runs its code, which is given the results of its two futures, or a result and a failure. */
  @Nullable Object run(
      GiverLink link, @Nullable Object a, @Nullable Object b, Supplier<@Nullable Object> code) {
    TaskOwner owner = link.owner();
    if (owner == null) {
      return code.get();
    }
    Object work = owner.workIdentity();
    boolean mayBeAnothers = !isMadeBy(work, first, a) || !isMadeBy(work, second, b);
    if (mayBeAnothers) {
      // The maker has left its thread by now, unless that is one of Spring's.
      awaited.forEach(result -> owner.mayBeGiven(ticketsOf(result)));
    }
    Object value = link.<@Nullable Object, RuntimeException>run(mayBeAnothers, code::get);
    if (own != null && value != null) {
      own.made = new Made(work, owner.tickets(), new WeakReference<>(value), resultOf(value));
    }
    return value;
  }

  /** Calls the code itself, once its thread is in the work that it belongs to. */
  @Nullable Object call(Supplier<@Nullable Object> code) {
    return making.call(code);
  }

  private static List<Ticket> ticketsOf(Result result) {
    Made made = result.made;
    for (int left = MAX_RELAYS; left > 0 && made != null && made.inner() != null; left--) {
      made = made.inner().made;
    }
    return made == null ? List.of() : made.tickets();
  }

  /** Anyone may have completed the future in its stage's place, so the value is compared too. */
  private static boolean isMadeBy(Object work, @Nullable Result result, @Nullable Object value) {
    if (value == null) {
      return true;
    }
    Made made = result == null ? null : result.made;
    // Futures can be made to return each other.
    for (int left = MAX_RELAYS; left > 0 && made != null && made.work().equals(work); left--) {
      if (made.value().refersTo(value)) {
        return true;
      }
      made = made.inner() == null ? null : made.inner().made;
    }
    return false;
  }
}
