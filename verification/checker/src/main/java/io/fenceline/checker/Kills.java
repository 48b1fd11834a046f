package io.fenceline.checker;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.checker.Fleet.Life;
import io.fenceline.checker.Line.Ending;
import java.util.List;

/** Tells the kills at a deadline that a fault explains from those of healthy components. */
record Kills(History history, Fleet fleet, Faults faults) {
  void summarise(ObjectNode json) {
    List<Life> killed =
        fleet.lives.stream().filter(life -> life.ending == Ending.KILLED_AT_DEADLINE).toList();
    List<Life> healthy = killed.stream().filter(life -> !wasHit(life)).toList();
    json.put("healthy", healthy.size());
    json.put(
        "healthy_in_warm_up",
        healthy.stream().filter(life -> life.ended < history.start.micros()).count());
    json.put("hit_by_fault", killed.size() - healthy.size());
  }

  private boolean wasHit(Life life) {
    return faults.applied.stream()
        .filter(fault -> fault.disables() && fault.hit().contains(life.component))
        .anyMatch(fault ->
            fault.began() <= life.ended && life.ended - Presence.RECOVERY_MICROS <= fault.lifted());
  }
}
