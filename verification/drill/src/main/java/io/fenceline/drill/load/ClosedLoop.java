package io.fenceline.drill.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.HdrHistogram.Histogram;

/** Callers that each make their next call as soon as the last returns. A failure ends the run. */
public final class ClosedLoop {
  public interface Call {
    /** Makes the run's call number {@code sequence}, on the thread of one caller. */
    void make(int caller, long sequence) throws Exception;
  }

  public record Result(long calls, long elapsedNanos, Histogram callNanos) {
    public long perSecond(long itemsPerCall) {
      return Math.round(calls * itemsPerCall * 1e9 / elapsedNanos);
    }
  }

  private ClosedLoop() {}

  public static Result forSeconds(int seconds, int callers, Call call)
      throws InterruptedException, ExecutionException {
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    return run(_ -> System.nanoTime() - endNanos < 0, callers, call);
  }

  public static Result forCalls(long calls, int callers, Call call)
      throws InterruptedException, ExecutionException {
    return run(sequence -> sequence < calls, callers, call);
  }

  private static Result run(LongPredicate goOn, int callers, Call call)
      throws InterruptedException, ExecutionException {
    AtomicLong next = new AtomicLong();
    List<Callable<Histogram>> tasks = new ArrayList<>();
    for (int i = 0; i < callers; i++) {
      int caller = i;
      tasks.add(() -> keepCalling(goOn, next, caller, call));
    }
    Histogram callNanos = new Histogram(3);
    long startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newFixedThreadPool(callers)) {
      for (Future<Histogram> done : threads.invokeAll(tasks)) {
        callNanos.add(done.get());
      }
    }
    return new Result(callNanos.getTotalCount(), System.nanoTime() - startNanos, callNanos);
  }

  private static Histogram keepCalling(LongPredicate goOn, AtomicLong next, int caller, Call call)
      throws Exception {
    Histogram callNanos = new Histogram(3);
    for (long n = next.getAndIncrement(); goOn.test(n); n = next.getAndIncrement()) {
      long startNanos = System.nanoTime();
      call.make(caller, n);
      callNanos.recordValue(System.nanoTime() - startNanos);
    }
    return callNanos;
  }
}
