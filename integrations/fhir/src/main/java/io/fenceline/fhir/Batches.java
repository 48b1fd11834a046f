package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.Problem;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Cuts a run's work into calls that the log takes at once. */
final class Batches {
  /** A node serves 16 batches at once, and holds up lookups while over 8 of revokes are waiting. */
  private static final int THREADS = 8;

  private static final int TARGETS_AT_ONCE = 2_000;
  private static final int MAX_ATTEMPTS = 100;

  private Batches() {}

  static <T> List<List<T>> ofTargets(List<T> items) {
    return partition(items, TARGETS_AT_ONCE);
  }

  /** Works through the names in batches. An attempt returns those that must be tried again. */
  static void untilDone(
      Collection<String> names, Executor threads, Function<List<String>, Set<String>> attempt) {
    Queue<List<String>> batches =
        new ConcurrentLinkedQueue<>(partition(List.copyOf(names), RecordStore.AT_ONCE));
    Runnable work =
        () -> {
          try {
            for (List<String> some; (some = batches.poll()) != null; ) {
              for (int tries = 0; !some.isEmpty(); tries++) {
                if (tries == MAX_ATTEMPTS) {
                  throw Problem.Kind.UNAVAILABLE.because("others keep changing the same Consents");
                }
                some = List.copyOf(attempt.apply(some));
              }
            }
          } finally {
            batches.clear();
          }
        };
    await(
        CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(work, threads))
                .limit(THREADS)
                .toArray(CompletableFuture[]::new)));
  }

  private static <T> List<List<T>> partition(List<T> items, int size) {
    return IntStream.iterate(0, from -> from < items.size(), from -> from + size)
        .mapToObj(from -> items.subList(from, Math.min(from + size, items.size())))
        .toList();
  }
}
