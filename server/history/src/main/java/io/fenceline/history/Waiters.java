package io.fenceline.history;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Futures that wait for the history to reach something. Each is parked under the one number that it
 * needs next, so progress costs only as much as the waiters that it concerns.
 */
final class Waiters {
  /** Twice what the API allows one token. */
  static final int LIMIT = 131_072;

  private static final class Waiter {
    final CompletableFuture<Void> future = new CompletableFuture<>();
    final LongSupplier needs;
    long parkedAt;

    Waiter(LongSupplier needs) {
      this.needs = needs;
    }
  }

  private final NavigableMap<Long, Set<Waiter>> parked = new TreeMap<>();
  private int count;
  private @Nullable Throwable failure;

  /**
   * Waits until {@code needs} gives 0. Whoever completes or cancels the future frees its place.
   *
   * @param needs the number to wait for next, according to the published head
   */
  CompletableFuture<Void> await(LongSupplier needs) {
    Waiter waiter = new Waiter(needs);
    synchronized (this) {
      if (failure != null) {
        return CompletableFuture.failedFuture(failure);
      }
      if (!park(waiter)) {
        return CompletableFuture.completedFuture(null);
      }
      if (count > LIMIT) {
        unpark(waiter);
        return CompletableFuture.failedFuture(
            new RejectedExecutionException(LIMIT + " requests are waiting already"));
      }
    }
    var _ = waiter.future.whenComplete((_, _) -> unpark(waiter));
    return waiter.future;
  }

  /**
   * Call after publishing a head that may satisfy those parked from {@code first} to {@code last}.
   */
  void wake(long first, long last) {
    List<Waiter> finished = new ArrayList<>();
    synchronized (this) {
      for (Waiter waiter : parkedIn(first, last)) {
        unpark(waiter);
        if (!park(waiter)) {
          finished.add(waiter);
        }
      }
    }
    finished.forEach(waiter -> waiter.future.complete(null));
  }

  void fail(Throwable cause) {
    List<Waiter> all;
    synchronized (this) {
      failure = cause;
      all = parkedIn(1, Long.MAX_VALUE);
    }
    all.forEach(waiter -> waiter.future.completeExceptionally(cause));
  }

  private List<Waiter> parkedIn(long first, long last) {
    return first > last
        ? List.of()
        : parked.subMap(first, true, last, true).values().stream().flatMap(Set::stream).toList();
  }

  private boolean park(Waiter waiter) {
    waiter.parkedAt = waiter.needs.getAsLong();
    if (waiter.parkedAt == 0) {
      return false;
    }
    parked.computeIfAbsent(waiter.parkedAt, _ -> new LinkedHashSet<>()).add(waiter);
    count++;
    return true;
  }

  private synchronized void unpark(Waiter waiter) {
    Set<Waiter> others = parked.get(waiter.parkedAt);
    if (others != null && others.remove(waiter)) {
      count--;
      if (others.isEmpty()) {
        parked.remove(waiter.parkedAt);
      }
    }
  }
}
