package io.fenceline.sim;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** True time, in nanoseconds, and the one source of chance. Everything happens as a task here. */
final class Timeline {
  static final long MICROS = 1_000;
  static final long MILLIS = 1_000_000;
  static final long SECONDS = 1_000_000_000;

  private record Task(long atNanos, long order, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      int byTime = Long.compare(atNanos, other.atNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowNanos;
  private long scheduled;
  private long fingerprint;

  Timeline(long seed, @Nullable Consumer<String> trace) {
    this.random = new SplittableRandom(seed);
    this.trace = trace;
  }

  long now() {
    return nowNanos;
  }

  void after(long nanos, Runnable action) {
    tasks.add(new Task(nowNanos + Math.max(0, nanos), scheduled++, action));
  }

  /** Lets time pass. A task may call this too, to be held up where it stands. */
  void pass(long nanos) {
    long until = nowNanos + nanos;
    while (!tasks.isEmpty() && tasks.element().atNanos() <= until) {
      Task task = tasks.remove();
      nowNanos = task.atNanos();
      fingerprint = 31 * fingerprint + nowNanos;
      task.action().run();
    }
    nowNanos = Math.max(nowNanos, until);
  }

  /** Two runs with the same fingerprint ran their tasks at the same moments. */
  long fingerprint() {
    return fingerprint;
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** A length of time from a range, with each order of magnitude equally likely. */
  long span(long leastNanos, long mostNanos) {
    double ratio = (double) mostNanos / leastNanos;
    return (long) (leastNanos * StrictMath.pow(ratio, random.nextDouble()));
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void trace(Supplier<String> text) {
    if (trace != null) {
      trace.accept(format(nowNanos) + " " + text.get().replaceAll("\\s+", " "));
    }
  }

  static String format(long nanos) {
    return "%.6f s".formatted(nanos / 1e9);
  }
}
