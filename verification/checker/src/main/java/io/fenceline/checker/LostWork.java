package io.fenceline.checker;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.checker.Faults.Fault;
import io.fenceline.checker.Fleet.Life;
import java.util.Comparator;
import java.util.List;

/**
 * The time for which healthy components could get no permit, divided by their number.
 *
 * <p>An outage of a component is excused from the moment at which a fault of the workload hits that
 * component, until it has a lease again. The rest is laid to the last fault that began before it.
 */
final class LostWork {
  private final long start;
  private final long end;
  private final Fleet fleet;
  private final List<Fault> faults;
  private final long[] microsByFault;
  private long totalMicros;
  private long longestMicros;

  LostWork(History history, Fleet fleet, Faults faults) {
    this.start = history.start.micros();
    this.end = start + (long) (history.run.durationS() * 1e6);
    this.fleet = fleet;
    this.faults = faults.applied.stream().sorted(Comparator.comparingLong(Fault::began)).toList();
    microsByFault = new long[this.faults.size()];
    fleet.workers().forEach(this::addOutages);
  }

  void summarise(ObjectNode json) {
    json.put("total_ms", totalMicros / 1e3 / Math.max(1, fleet.leasedAt(start)));
    json.put("longest_ms", longestMicros / 1e3);
    ArrayNode byFault = json.putArray("by_fault");
    for (int i = 0; i < faults.size(); i++) {
      Fault fault = faults.get(i);
      long healthy =
          fleet
              .workers()
              .filter(life -> life.started <= fault.began() && fault.began() < life.ended)
              .filter(life -> !disables(fault, life))
              .count();
      byFault
          .addObject()
          .put("at_s", (fault.began() - start) / 1e6)
          .put("kind", fault.kind())
          .put("target", fault.target())
          .put("ms", microsByFault[i] / 1e3 / Math.max(1, healthy));
    }
  }

  private void addOutages(Life life) {
    long last = Math.min(end, life.ended);
    for (long lost = life.next(false, 0); lost < last; ) {
      long regained = life.next(true, lost);
      add(life, Math.max(lost, start), Math.min(regained, last));
      lost = life.next(false, regained);
    }
  }

  private void add(Life life, long from, long to) {
    int cause = -1;
    long excused = to;
    for (int i = 0; i < faults.size(); i++) {
      Fault fault = faults.get(i);
      cause = fault.began() <= from ? i : cause;
      if (disables(fault, life) && from < fault.lifted() + Presence.RECOVERY_MICROS) {
        excused = Math.min(excused, fault.began());
      }
    }
    long micros = Math.max(0, excused - from);
    totalMicros += micros;
    longestMicros = Math.max(longestMicros, micros);
    if (cause >= 0) {
      microsByFault[cause] += micros;
    }
  }

  private static boolean disables(Fault fault, Life life) {
    return fault.disables() && fault.hit().contains(life.component);
  }
}
