package io.fenceline.log.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Names the hosts that most receipts wait for, from the rounds that this node has traced as the
 * leader. It only reports: nothing that the log does depends on it. See journal/slow-hosts.md.
 */
final class SlowHosts {
  /** A host is late in a round if it stops this long after half of the fleet has. */
  static final long LATE_NANOS = MILLISECONDS.toNanos(250);

  private static final int MOST_ROUNDS = 100;
  private static final long MEMORY_NANOS = SECONDS.toNanos(60);

  /** A whole region may be late, and judging it must not slow the leader. */
  private static final long VERDICT_NANOS = SECONDS.toNanos(1);

  /** Longer than a fence wait, so that one pause or one crash names nobody. */
  private static final long LEAST_SPAN_NANOS = SECONDS.toNanos(5);

  /**
   * @param late how long each of its late hosts took, by the number of its table
   */
  private record Round(long beganNanos, Map<Integer, Long> late) {}

  private record Verdict(long atNanos, Map<Integer, Long> waitNanos) {}

  private final Deque<Round> rounds = new ArrayDeque<>();
  private @Nullable Verdict last;

  void add(long beganNanos, Map<Integer, Long> late) {
    if (rounds.size() == MOST_ROUNDS) {
      rounds.removeFirst();
    }
    rounds.addLast(new Round(beganNanos, late));
  }

  /** For each table that was late in most recent rounds, the median of its times in those. */
  Map<Integer, Long> waitNanos(long nowNanos) {
    if (last == null || nowNanos - last.atNanos >= VERDICT_NANOS) {
      last = new Verdict(nowNanos, judge(nowNanos));
    }
    return last.waitNanos;
  }

  private Map<Integer, Long> judge(long nowNanos) {
    rounds.removeIf(round -> nowNanos - round.beganNanos > MEMORY_NANOS);
    ListMultimap<Integer, Round> lateIn = ArrayListMultimap.create();
    rounds.forEach(round -> round.late.keySet().forEach(table -> lateIn.put(table, round)));
    Map<Integer, Long> waits = new HashMap<>();
    for (int table : lateIn.keySet()) {
      List<Round> late = lateIn.get(table);
      if (2 * late.size() > rounds.size()
          && late.getLast().beganNanos - late.getFirst().beganNanos >= LEAST_SPAN_NANOS) {
        long[] times =
            late.stream().mapToLong(each -> each.late.getOrDefault(table, 0L)).sorted().toArray();
        waits.put(table, times[times.length / 2]);
      }
    }
    return waits;
  }
}
