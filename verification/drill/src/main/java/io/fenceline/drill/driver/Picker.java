package io.fenceline.drill.driver;

import io.fenceline.drill.workload.RevokeSchedule.Due;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Chooses a revoke's grant, for the picks that depend on how the run is going. */
final class Picker {
  private final JobQueue queue;
  private final GrantBag revoked = new GrantBag(0);
  private final Set<Integer> frozenAndPicked = new HashSet<>();

  Picker(JobQueue queue) {
    this.queue = queue;
  }

  /** A pick with nothing to choose from is {@code uniform}. */
  int grantFor(Due due) {
    return switch (due.phase().pick()) {
      case UNIFORM, HOT, ONE_APP, PATIENT -> due.grant();
      case QUEUED -> queue.waitingGrants().draw(due.dice(), due.grant());
      case REPEAT -> revoked.draw(due.dice(), due.grant());
      case EXPOSED -> exposed(due);
    };
  }

  void accepted(int grant) {
    revoked.add(grant);
  }

  /** A newly frozen effect goes first, since thousands of held imports would hide it. */
  private int exposed(Due due) {
    List<Integer> frozen = queue.frozenGrants();
    frozenAndPicked.retainAll(new HashSet<>(frozen));
    for (int grant : frozen) {
      if (frozenAndPicked.add(grant)) {
        return grant;
      }
    }
    GrantBag held = queue.heldGrants();
    int place = (int) (due.dice() * (frozen.size() + held.distinct()));
    if (place < frozen.size()) {
      return frozen.get(place);
    }
    return held.distinct() == 0 ? due.grant() : held.get(place - frozen.size());
  }
}
