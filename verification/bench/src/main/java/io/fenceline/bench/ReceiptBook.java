package io.fenceline.bench;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Completes a revoke once every watcher has acknowledged its revision, or has been fenced. */
final class ReceiptBook {
  private record Open(long revision, long scheduledNanos) {}

  private final long[] acknowledged;

  /** How many watchers stand at each revision. The first key is the fleet's low-water mark. */
  private final TreeMap<Long, Integer> watchersAt = new TreeMap<>();

  private final PriorityQueue<Open> open =
      new PriorityQueue<>(Comparator.comparingLong(Open::revision));
  private final Histogram acceptNanos = new Histogram(3);
  private final Histogram completeNanos = new Histogram(3);

  ReceiptBook(int watchers) {
    acknowledged = new long[watchers];
    watchersAt.put(0L, watchers);
  }

  synchronized void accepted(long revision, long scheduledNanos, long nowNanos) {
    acceptNanos.recordValue(nowNanos - scheduledNanos);
    open.add(new Open(revision, scheduledNanos));
    complete(nowNanos);
  }

  synchronized void acknowledged(int watcher, long revision, long nowNanos) {
    long before = acknowledged[watcher];
    if (revision > before) {
      acknowledged[watcher] = revision;
      watchersAt.compute(before, (_, count) -> count == 1 ? null : count - 1);
      watchersAt.merge(revision, 1, Integer::sum);
      complete(nowNanos);
    }
  }

  void fenced(int watcher, long nowNanos) {
    acknowledged(watcher, Long.MAX_VALUE, nowNanos);
  }

  private void complete(long nowNanos) {
    long mark = watchersAt.firstKey();
    while (!open.isEmpty() && open.element().revision() <= mark) {
      completeNanos.recordValue(Math.max(0, nowNanos - open.remove().scheduledNanos()));
    }
  }

  synchronized int unheardWatchers() {
    return watchersAt.getOrDefault(0L, 0);
  }

  synchronized long fencedWatchers() {
    return Arrays.stream(acknowledged).filter(revision -> revision == Long.MAX_VALUE).count();
  }

  synchronized Histogram acceptNanos() {
    return acceptNanos.copy();
  }

  synchronized Histogram completeNanos() {
    return completeNanos.copy();
  }
}
