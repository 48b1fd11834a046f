package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Calls that are made on a schedule whatever their answers, and timed from when they were due. */
record OpenLoop(Map<String, Histogram> nanosByOutcome) {
  /** Returns once every call has yielded the name of its outcome. */
  static OpenLoop run(double perSecond, int seconds, IntFunction<CompletableFuture<String>> call)
      throws InterruptedException {
    OpenLoop result = new OpenLoop(new ConcurrentSkipListMap<>());
    List<CompletableFuture<?>> calls = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int i = 0; i < perSecond * seconds; i++) {
      long dueNanos = startNanos + (long) (i * 1e9 / perSecond);
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      calls.add(
          call.apply(i)
              .exceptionally(failure -> "failed: " + Throwables.getRootCause(failure))
              .thenAccept(outcome -> result.record(outcome, System.nanoTime() - dueNanos)));
    }
    calls.forEach(CompletableFuture::join);
    return result;
  }

  private void record(String outcome, long nanos) {
    nanosByOutcome
        .computeIfAbsent(outcome, _ -> new ConcurrentHistogram(3))
        .recordValue(Math.max(0, nanos));
  }

  long count(String outcome) {
    Histogram nanos = nanosByOutcome.get(outcome);
    return nanos == null ? 0 : nanos.getTotalCount();
  }

  void report(ObjectNode report) {
    nanosByOutcome.forEach((outcome, nanos) ->
        Report.putLatency(
            report.putObject(outcome).put("calls", count(outcome)), "ms", nanos, MILLISECONDS));
  }
}
