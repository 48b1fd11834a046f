package io.fenceline.jdbc;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that a data source remembers, and when to ask for one or try its short path. All of
 * this is about speed alone, since the server vouches for a verdict at each use.
 */
final class Verdicts {
  /** An inspection takes about as long as this many runs lose without a verdict. */
  static final int PATIENCE = 5;

  private static final int MAX_VERDICTS = 2_000;
  private static final int MAX_COUNTED = 20_000;

  /** A verdict, and how it has fared. Threads may lose each other's counts. */
  final class Known {
    final Verdict verdict;
    private int served;

    /** How many runs in a row the short path is left out for, and how many of those remain. */
    private int pause;

    private int pauseLeft;

    /** For how many more runs a page is fetched with rows to spare. */
    private int sparingLeft;

    private Known(Verdict verdict) {
      this.verdict = verdict;
    }

    /** A short run that is thrown away is wasted, so those that keep missing become rare. */
    boolean isWorthTrying() {
      if (pauseLeft <= 0) {
        return true;
      }
      pauseLeft--;
      return false;
    }

    boolean takeSparing() {
      return sparingLeft > 0 && --sparingLeft >= 0;
    }

    void noteRevokedRow() {
      sparingLeft = patience;
    }

    void noteMiss() {
      pauseLeft = pause;
      pause = Math.min(2 * pause + 1, 6 * patience);
    }

    void noteServed(Verdict.Path path) {
      // Threads share this, so it is written only if it changes.
      if (served < 20 * patience) {
        served++;
      }
      if (pause > 0 && path != Verdict.Path.REPORTED) {
        pause = 0;
      }
      Objects.requireNonNull(taken.get(path)).increment();
    }
  }

  private final int patience;
  private final Map<String, Known> known = new ConcurrentHashMap<>();

  /**
   * The runs of each text that has no verdict, by its hash. A negative number delays an inspection.
   */
  private final Map<Integer, Integer> runs = new ConcurrentHashMap<>();

  private final Map<Verdict.Path, LongAdder> taken = new EnumMap<>(Verdict.Path.class);

  /** A text is inspected once it has run that often. */
  Verdicts(int patience) {
    this.patience = patience;
    Stream.of(Verdict.Path.values()).forEach(path -> taken.put(path, new LongAdder()));
  }

  @Nullable Known find(String text) {
    return known.get(text);
  }

  /** Counts that many runs which are about to be made. */
  boolean isDueForInspection(String text, int statements) {
    if (runs.size() > MAX_COUNTED) {
      runs.clear();
    }
    return runs.merge(text.hashCode(), Math.min(statements, 10 * PATIENCE), Integer::sum)
        > patience;
  }

  /** One run that met many rows has lost as much as all of those. */
  void noteLarge(String text) {
    runs.computeIfPresent(text.hashCode(), (hash, count) -> count + PATIENCE);
  }

  @Nullable Known remember(String text, @Nullable Verdict verdict) {
    if (verdict == null) {
      runs.put(text.hashCode(), -200 * patience);
      return null;
    } else if (known.size() >= MAX_VERDICTS) {
      known.clear();
    }
    Known fresh = new Known(verdict);
    runs.remove(text.hashCode());
    known.put(text, fresh);
    return fresh;
  }

  /** One that failed soon may go on doing so, as where each tenant has a search path. */
  void forget(String text, Known failed) {
    if (known.remove(text, failed)) {
      runs.put(text.hashCode(), failed.served - 20 * patience);
    }
  }

  /** How many executions have ended on that path. */
  long taken(Verdict.Path path) {
    return Objects.requireNonNull(taken.get(path)).sum();
  }
}
