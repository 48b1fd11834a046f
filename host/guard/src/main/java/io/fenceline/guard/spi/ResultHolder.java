package io.fenceline.guard.spi;

import io.fenceline.guard.internal.intercept.ResultHooks;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows one object in which a result can wait for its response: a future, or a {@code
 * DeferredResult} or an emitter of Spring MVC's.
 */
public interface ResultHolder {
  /** Has each such object followed by one of these from now on. */
  static void followWith(Supplier<ResultHolder> followers) {
    ResultHooks.followWith(followers);
  }

  /** This thread, which has a permit, is about to put something in. */
  void filling();

  /** This thread's work will get what is in it, now or once it has been filled. */
  void taking();

  /** This thread's response is about to get what is in it. */
  void connecting();

  /** Whatever is put in from now on goes straight to the response. */
  void connected();

  /** Says that this thread's work will take the value's result, if that is a future. */
  static @Nullable Object passedOn(@Nullable Object value) {
    return ResultHooks.passedOn(value);
  }
}
