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

  private final List<OpenWork> entries = new ArrayList<>();
  private long killedNanos = NEVER;

  void killed(long nowNanos) {
    killedNanos = nowNanos;
  }

  /** The effects that held these revokes have just ended, or run into their deadline. */
  void stopped(int component, Holds.Stopped stopped, long nowNanos) {
    for (Range<Long> range : stopped.revokes().asRanges()) {
      OpenWork.Builder work = OpenWork.newBuilder().setComponent(component);
      work.addAllCells(stopped.cells());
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
  static List<OpenWork> fit(List<OpenWork> work, StaleCells.Room room) {
    List<OpenWork> fitting = new ArrayList<>(work.size());
    for (OpenWork each : work) {
      fitting.add(room.takes(each.getCellsCount()) ? each : each.toBuilder().clearCells().build());
    }
    return fitting;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  void addUnsealed(List<OpenWork> all, long sealedThrough) {
    if (!entries.isEmpty()) {
      entries.removeIf(entry -> entry.getLast() <= sealedThrough);
      all.addAll(entries);
    }
  }
}
