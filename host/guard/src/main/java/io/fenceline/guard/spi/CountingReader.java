package io.fenceline.guard.spi;

import io.fenceline.guard.internal.intercept.ReaderHooks;
import java.util.function.Supplier;

/**
 * Follows one of Spring Batch's readers that keep their place by counting items. It must not keep
 * that reader alive. Whatever it throws reaches the reader's caller.
 */
public interface CountingReader {
  /** Has each such reader followed by one of these from now on. */
  static void followWith(Supplier<CountingReader> followers) {
    ReaderHooks.followWith(followers);
  }

  /** One call of the reader's on this thread. */
  interface Call {
    /** It is always told. A read that finds no item has no result. */
    void ended(boolean hasResult);
  }

  Call opening(Object reader, Object executionContext);

  Call reading(Object reader);

  void saving(Object reader, Object executionContext);
}
