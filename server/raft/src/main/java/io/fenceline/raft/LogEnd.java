package io.fenceline.raft;

import com.alipay.sofa.jraft.entity.LogId;
import java.util.Comparator;

/** The last entry of a log. Logs are ordered as Raft's voters order them. */
record LogEnd(long term, long index) implements Comparable<LogEnd> {
  static final LogEnd EMPTY = new LogEnd(0, 0);

  private static final Comparator<LogEnd> ORDER =
      Comparator.comparingLong(LogEnd::term).thenComparingLong(LogEnd::index);

  static LogEnd of(LogId entry) {
    return new LogEnd(entry.getTerm(), entry.getIndex());
  }

  boolean reaches(LogEnd other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(LogEnd other) {
    return ORDER.compare(this, other);
  }
}
