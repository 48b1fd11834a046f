package io.fenceline.cli.bulk;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;

/** Halves a batch that the log refuses as too large, which its row count alone cannot predict. */
public final class BatchSplitter {
  private BatchSplitter() {}

  /** Calls with the items, or with parts of them in turn, and joins the results in order. */
  public static <T, R> CompletableFuture<List<R>> call(
      List<T> items, Function<List<T>, CompletableFuture<List<R>>> call) {
    return call.apply(items)
        .exceptionallyCompose(failure ->
            shouldSplit(items, failure)
                ? call(first(items), call)
                    .thenCompose(a -> call(second(items), call).thenApply(b -> join(a, b)))
                : failedFuture(failure));
  }

  static boolean shouldSplit(List<?> items, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return items.size() > 1
        && cause instanceof FencelineException refusal
        && refusal.problem().is(Problem.Kind.TOO_LARGE);
  }

  static <T> List<T> first(List<T> items) {
    return items.subList(0, items.size() / 2);
  }

  static <T> List<T> second(List<T> items) {
    return items.subList(items.size() / 2, items.size());
  }

  static <T> List<T> join(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
