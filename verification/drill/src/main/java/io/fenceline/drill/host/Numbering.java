package io.fenceline.drill.host;

import io.fenceline.drill.workload.Member;
import io.fenceline.drill.workload.Plan;
import org.jspecify.annotations.Nullable;

/** Gives each start of a component a number of its own. The probes' places follow the members'. */
record Numbering(Plan plan) {
  int probeOf(int host) {
    return plan.members().size() + host;
  }

  int of(int place, int start) {
    return Math.addExact(Math.multiplyExact(start, places()), place);
  }

  /** Null for a probe. */
  @Nullable Member memberOf(int number) {
    int place = number % places();
    return place < plan.members().size() ? plan.members().get(place) : null;
  }

  private int places() {
    return probeOf(plan.workload().fleet().hosts());
  }
}
