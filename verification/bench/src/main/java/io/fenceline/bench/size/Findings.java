package io.fenceline.bench.size;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/** What has been checked, and how much of it was wrong. Any thread may call. */
final class Findings {
  private static final String WRONG = "wrong";
  private static final int MOST_PRINTED = 20;

  private final Map<String, Long> counts = new ConcurrentSkipListMap<>(Map.of(WRONG, 0L));

  /** Returns the sum so far. */
  long count(String what, long more) {
    return counts.merge(what, more, Long::sum);
  }

  void require(boolean holds, Supplier<String> otherwise) {
    if (!holds && count(WRONG, 1) <= MOST_PRINTED) {
      System.err.println("Wrong: " + otherwise.get());
    }
  }

  boolean areRight() {
    return count(WRONG, 0) == 0;
  }

  void report(ObjectNode report) {
    counts.forEach(report::put);
  }
}
