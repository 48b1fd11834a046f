package io.fenceline.raft.group;

import com.alipay.sofa.jraft.entity.LogId;
import java.util.Comparator;

/** The last entry of a log. Logs are ordered as Raft's voters order them. */
public record LogEnd(long term, long index) implements Comparable<LogEnd> {
  public static final LogEnd EMPTY = new LogEnd(0, 0);

  private static final Comparator<LogEnd> ORDER =
      Comparator.comparingLong(LogEnd::term).thenComparingLong(LogEnd::index);

  public static LogEnd of(LogId entry) {
    return new LogEnd(entry.getTerm(), entry.getIndex());
  }

  public boolean reaches(LogEnd other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(LogEnd other) {
    return ORDER.compare(this, other);
  }
}
