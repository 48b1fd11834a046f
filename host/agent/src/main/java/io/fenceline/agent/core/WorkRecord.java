package io.fenceline.agent.core;

import static io.fenceline.agent.core.Times.NEVER;

import com.google.common.collect.Range;
import io.fenceline.protocol.pb.OpenWork;
import java.util.ArrayList;
import java.util.List;

/**
 * Which revokes one guard's effects have held, kept until their receipts are complete so that those
 * can name the component. A hold may begin and end between two reports that reach the leader.
 */
final class WorkRecord {
  /** Keeps a log entry small. Any more are named only by reports. */
  private static final int MOST_IN_A_DEPARTURE = 100;

  /** Long enough for a few reports. The log keeps the first that it hears of some work. */
  private static final long NEWS_NANOS = 20 * Times.MILLIS;

  private final List<OpenWork> entries = new ArrayList<>();
  private long killedNanos = NEVER;
  private long stoppedNanos = Times.LONG_AGO;

  void killed(long nowNanos) {
    killedNanos = nowNanos;
  }

  /** The effects that held these revokes have just ended, or run into their deadline. */
  void stopped(int component, Holds.Stopped stopped, long nowNanos) {
    stoppedNanos = nowNanos;
    for (Range<Long> range : stopped.revokes().asRanges()) {
      OpenWork.Builder work =
          OpenWork.newBuilder().setComponent(component).setLifted(stopped.lifted());
      work.addAllCells(stopped.listing().cells()).setCellsOmitted(stopped.listing().omitted());
      if (killedNanos != NEVER) {
        work.setKilledEarlierNanos(Math.max(0, nowNanos - killedNanos));
      }
      entries.add(work.setFirst(range.lowerEndpoint()).setLast(range.upperEndpoint() - 1).build());
    }
  }

  List<OpenWork> forDeparture(StaleCells.Room room) {
    return fit(entries.subList(0, Math.min(entries.size(), MOST_IN_A_DEPARTURE)), room);
  }

  /** The same work, without the cells for which the message has no room. */
  private static List<OpenWork> fit(List<OpenWork> work, StaleCells.Room room) {
    List<OpenWork> fitting = new ArrayList<>(work.size());
    for (OpenWork each : work) {
      fitting.add(
          room.takes(each.getCellsCount())
              ? each
              : each.toBuilder().clearCells().setCellsOmitted(true).build());
    }
    return fitting;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean hasNews(long nowNanos) {
    return nowNanos < stoppedNanos + NEWS_NANOS;
  }

  void addUnsealed(List<OpenWork> all, long sealedThrough, StaleCells.Room room) {
    if (!entries.isEmpty()) {
      entries.removeIf(entry -> entry.getLast() <= sealedThrough);
      all.addAll(fit(entries, room));
    }
  }
}
