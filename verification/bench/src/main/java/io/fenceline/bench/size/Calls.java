package io.fenceline.bench.size;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.drill.load.OpenLoop;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How long each call of a steady schedule took, in microseconds from when it was due. */
final class Calls {
  /** It may have taken effect all the same. So may one that has no answer, whose time is 0. */
  private static final int FAILED = -1;

  final OpenLoop schedule;
  private final AtomicIntegerArray micros;

  Calls(OpenLoop schedule, int most) {
    this.schedule = schedule;
    micros = new AtomicIntegerArray(most);
  }

  void ended(int call, @Nullable Throwable failure) {
    long took = (System.nanoTime() - schedule.dueNanos(call)) / 1_000;
    micros.set(call, failure == null ? (int) Math.max(1, took) : FAILED);
  }

  boolean succeeded(int call) {
    return micros.get(call) > 0;
  }

  /** How long after a moment the first success came, among the calls due before another. */
  long nanosToSuccess(long sinceNanos, long untilNanos) {
    return IntStream.range(0, dueBefore(untilNanos))
        .filter(this::succeeded)
        .mapToLong(call -> schedule.dueNanos(call) + 1_000L * micros.get(call) - sinceNanos)
        .filter(nanos -> nanos > 0)
        .min()
        .orElse(-1);
  }

  /** Reports the median, the 99th percentile and the slowest of those due between two moments. */
  void report(ObjectNode report, String name, long fromNanos, long untilNanos) {
    report(
        report,
        name,
        IntStream.range(dueBefore(fromNanos), dueBefore(untilNanos)).map(micros::get).toArray());
  }

  /** The same for any times in microseconds. */
  static void report(ObjectNode report, String name, int[] all) {
    int[] good = Arrays.stream(all).filter(time -> time > 0).sorted().toArray();
    if (good.length > 0) {
      var millis = report.putArray(name + "_ms");
      for (double share : new double[] {0.5, 0.99, 1}) {
        millis.add(Math.round(good[(int) (share * (good.length - 1))] / 100.0) / 10.0);
      }
    }
    if (good.length < all.length) {
      report.put(name + "_failed", all.length - good.length);
    }
  }

  private int dueBefore(long nanos) {
    long due = (long) ((nanos - schedule.startNanos()) / 1e9 * schedule.perSecond());
    return Math.clamp(due, 0, micros.length());
  }
}
