package io.fenceline.log.share;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Callers' waiting work. Each caller's is in order, and next is the caller that has been charged
 * least. One that arrives starts level with the last that was served, so it neither waits out a
 * backlog nor saves up credit. Charges are forgotten once nobody waits. It is not thread-safe.
 */
public final class FairQueue<T> {
  private static final class Line<T> {
    final Deque<T> waiting = new ArrayDeque<>();
    long charged;

    Line(long charged) {
      this.charged = charged;
    }
  }

  /** Whoever was served last comes last, which settles ties. */
  private final Map<String, Line<T>> lines = new LinkedHashMap<>();

  private long level;
  private int size;

  public boolean isEmpty() {
    return size == 0;
  }

  public void add(String caller, T item) {
    lines.computeIfAbsent(caller, _ -> new Line<>(level)).waiting.add(item);
    size++;
  }

  /** The next item among those callers whose first one is ready. It stays in the queue. */
  public @Nullable T peek(Predicate<T> isReady) {
    Line<T> next = null;
    for (Line<T> line : lines.values()) {
      if (!line.waiting.isEmpty()
          && (next == null || line.charged < next.charged)
          && isReady.test(line.waiting.getFirst())) {
        next = line;
      }
    }
    return next == null ? null : next.waiting.getFirst();
  }

  /** Takes out that caller's first item, which is being served. */
  public void serve(String caller) {
    Line<T> line = requireNonNull(lines.remove(caller));
    line.waiting.removeFirst();
    size--;
    level = Math.max(level, line.charged);
    lines.values().removeIf(each -> each.waiting.isEmpty() && each.charged <= level);
    lines.put(caller, line);
    forgetIfEmpty();
  }

  /** The cost may be in any one unit, and may come after the work is done. */
  public void charge(String caller, long cost) {
    if (size > 0) {
      lines.computeIfAbsent(caller, _ -> new Line<>(level)).charged += cost;
    }
  }

  /** Takes out the items at the front of each caller's line that are too old to serve. */
  public List<T> drop(Predicate<T> isStale) {
    List<T> dropped = new ArrayList<>();
    for (Line<T> line : lines.values()) {
      while (!line.waiting.isEmpty() && isStale.test(line.waiting.getFirst())) {
        dropped.add(line.waiting.removeFirst());
      }
    }
    size -= dropped.size();
    forgetIfEmpty();
    return dropped;
  }

  private void forgetIfEmpty() {
    if (size == 0) {
      lines.clear();
      level = 0;
    }
  }
}
