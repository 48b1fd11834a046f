package io.fenceline.guard.internal.intercept;

import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.intercept.HookPoint.Operand;
import io.fenceline.guard.spi.ResultHolder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Spring MVC keeps a result that comes before its handler has returned, and hands it on from the
 * request's thread. None of its interceptors hears who gave that result, so these hooks tell.
 */
public final class ResultHooks {
  private static final String MVC = "org/springframework/web/servlet/mvc/method/annotation/";
  private static final String FUTURE = "java/util/concurrent/CompletableFuture";
  private static final String EMITTER = MVC + "ResponseBodyEmitter";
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
        HookPoint.at(FUTURE, "complete").onEnter(ResultHooks::filling),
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
