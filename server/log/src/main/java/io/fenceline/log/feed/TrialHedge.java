package io.fenceline.log.feed;

import com.google.common.collect.Range;
import io.fenceline.log.ledger.Ledger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** Allows a backup's round when a seal is later than the recent p95, within 5% of the feeds. */
final class TrialHedge {
  private record Sample(long position, long nanos) {}

  private final Ledger ledger;
  private final Deque<Sample> unsealed = new ArrayDeque<>();
  private final long[] recent = new long[512];
  private int count;
  private long lateNanos = 20_000_000;
  private long sampled;
  private double budget;

  TrialHedge(Ledger ledger) {
    this.ledger = ledger;
  }

  void step(long nowNanos) {
    if (ledger.position() > sampled) {
      sampled = ledger.position();
      unsealed.add(new Sample(sampled, nowNanos));
    }
    Range<Long> tail = ledger.open().rangeContaining(sampled);
    long sealed = tail == null ? sampled : tail.lowerEndpoint() - 1;
    while (!unsealed.isEmpty() && unsealed.getFirst().position() <= sealed) {
      recent[count++ % recent.length] = nowNanos - unsealed.removeFirst().nanos();
      if (count % recent.length == 0) {
        lateNanos = Arrays.stream(recent).sorted().toArray()[recent.length * 95 / 100];
      }
    }
  }

  void sent(boolean backup, int feeds) {
    budget =
        Math.clamp(
            budget + (!backup ? 0.05 * feeds : Trial.now().hedge() ? -feeds : 0), -200, 2_000);
  }

  boolean mayHedge(long nowNanos) {
    return budget > 0 && !unsealed.isEmpty() && nowNanos - unsealed.getFirst().nanos() > lateNanos;
  }
}
