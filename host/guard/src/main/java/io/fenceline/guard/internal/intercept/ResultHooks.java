package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.gate.Callers;
import io.fenceline.guard.internal.intercept.HookPoint.Operand;
import io.fenceline.guard.spi.ApplicationCode;
import io.fenceline.guard.spi.ResultHolder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spring MVC keeps a result that comes before its handler has returned, and hands it on from the
 * request's thread. None of its interceptors hears who gave that result, so these hooks tell. They
 * also tell who takes a future's result.
 */
public final class ResultHooks {
  private static final String MVC = "org/springframework/web/servlet/mvc/method/annotation/";
  private static final String FUTURE = "java/util/concurrent/CompletableFuture";
  private static final String EMITTER = MVC + "ResponseBodyEmitter";
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** They give out the result of their future, or of those among their arguments. */
  private static final String[] TAKERS = {
    "get",
    "getNow",
    "join",
    "resultNow",
    "anyOf",
    "copy",
    "minimalCompletionStage",
    "toCompletableFuture",
    "uniApplyStage",
    "uniAcceptStage",
    "uniComposeStage",
    "uniHandleStage",
    "uniWhenCompleteStage",
    "uniExceptionallyStage",
    "uniComposeExceptionallyStage",
    "biApplyStage",
    "biAcceptStage",
    "orApplyStage",
    "orAcceptStage"
  };

  private static final WeakIdentityMap<ResultHolder> HOLDERS = new WeakIdentityMap<>();

  /** The futures of which this thread is making a stage. A stage's code may make more. */
  private static final ThreadLocal<Deque<Object>> DERIVING =
      ThreadLocal.withInitial(ArrayDeque::new);

  private static volatile @Nullable Supplier<ResultHolder> followers;

  private ResultHooks() {}

  public static void followWith(Supplier<ResultHolder> wanted) {
    followers = wanted;
  }

  static List<HookPoint> points() {
    return List.of(
        HookPoint.at(
                "org/springframework/web/context/request/async/DeferredResult",
                "setResult",
                "setErrorResult")
            .onEnter(ResultHooks::filling),
        HookPoint.at(FUTURE, "complete").onEnter(Operand.ALL_ARGUMENTS, ResultHooks::completing),
        HookPoint.at(FUTURE, TAKERS).onEnter(Operand.ALL_ARGUMENTS, ResultHooks::taking),
        HookPoint.at(
                FUTURE,
                "uniApplyStage",
                "uniComposeStage",
                "uniHandleStage",
                "uniWhenCompleteStage",
                "uniExceptionallyStage",
                "uniComposeExceptionallyStage")
            .onEnter(ResultHooks::deriving)
            .onExit(ResultHooks::derived),
        HookPoint.at(MVC + "DeferredResultMethodReturnValueHandler", "handleReturnValue")
            .onEnter(Operand.ALL_ARGUMENTS, ResultHooks::returned),
        HookPoint.at(EMITTER, "send").onEnter(ResultHooks::filling),
        HookPoint.at(EMITTER, "initialize").onEnter(it -> tell(it, ResultHolder::connecting)),
        HookPoint.at(EMITTER, "initialize").afterwards(it -> tell(it, ResultHolder::connected)));
  }

  private static void filling(@Nullable Object holder) {
    if (followers != null && Permit.current() != null) {
      tell(holder, ResultHolder::filling);
    }
  }

  /** A future that is only a signal carries no data, and one that is done takes none. */
  private static @Nullable Object completing(@Nullable Object future, @Nullable Object arguments) {
    if (arguments instanceof Object[] all && all[0] != null && !isDone(future)) {
      filling(future);
    }
    return null;
  }

  private static @Nullable Object taking(@Nullable Object future, @Nullable Object arguments) {
    if (followers != null
        && Permit.current() != null
        && mayHaveGiver(future)
        && isCalledByApplication()) {
      tell(future, ResultHolder::taking);
      if (arguments instanceof Object[] all
          && all.length > 0
          && all[0] instanceof Future<?>[] any) {
        Stream.of(any).forEach(each -> tell(each, ResultHolder::taking));
      }
    }
    return null;
  }

  /** A task that returns a future has the JDK or Spring take that one's result for it. */
  public static @Nullable Object passedOn(@Nullable Object value) {
    if (followers != null && value instanceof CompletableFuture && mayHaveGiver(value)) {
      tell(value, ResultHolder::taking);
    }
    return value;
  }

  private static boolean mayHaveGiver(@Nullable Object future) {
    return future == null || !isDone(future) || HOLDERS.get(future) != null;
  }

  /** A subclass, such as a minimal stage, may refuse to say. */
  private static boolean isDone(@Nullable Object future) {
    return future instanceof Future<?> plain
        && plain.getClass() == CompletableFuture.class
        && plain.isDone();
  }

  /** A library's own futures, such as a pool's, are completed by whoever happens to be there. */
  private static boolean isCalledByApplication() {
    return STACK
        .walk(all ->
            all.map(StackWalker.StackFrame::getDeclaringClass)
                .filter(type ->
                    !Callers.isJdk(type)
                        && type != ResultHooks.class
                        && type.getNestHost() != HookPoint.class)
                .findFirst())
        .map(ApplicationCode::mayContain)
        .orElse(false);
  }

  private static void deriving(@Nullable Object future) {
    if (followers != null && future != null) {
      DERIVING.get().push(future);
    }
  }

  /** A stage's result comes from whoever gave its future's. */
  private static void derived(@Nullable Object stage) {
    Object future = followers == null ? null : DERIVING.get().poll();
    if (future != null && stage != null && Permit.current() != null) {
      tell(future, holder -> HOLDERS.put(stage, holder));
    }
  }

  private static @Nullable Object returned(@Nullable Object unused, @Nullable Object arguments) {
    if (arguments instanceof Object[] all) {
      tell(all[0], ResultHolder::connecting);
    }
    return null;
  }

  private static void tell(@Nullable Object holder, Consumer<ResultHolder> event) {
    Supplier<ResultHolder> maker = followers;
    if (maker != null && holder != null) {
      event.accept(HOLDERS.computeIfAbsent(holder, maker));
    }
  }
}
