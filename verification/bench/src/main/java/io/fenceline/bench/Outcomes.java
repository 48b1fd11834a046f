package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Throwables;
import io.fenceline.drill.load.OpenLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** How the calls of an open loop ended, and how long each kind of ending took. */
record Outcomes(Map<String, Histogram> nanosByOutcome) {
  /** Returns once every call has yielded the name of its outcome. */
  static Outcomes of(double perSecond, int seconds, IntFunction<CompletableFuture<String>> call) {
    Outcomes result = new Outcomes(new ConcurrentSkipListMap<>());
    List<CompletableFuture<?>> calls = new ArrayList<>();
    OpenLoop loop = new OpenLoop(perSecond);
    for (int i = 0; i < perSecond * seconds; i++) {
      long dueNanos = loop.await(i);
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
