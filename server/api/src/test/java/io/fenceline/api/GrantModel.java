package io.fenceline.api;

import static java.util.Comparator.comparing;

import io.fenceline.client.Hold;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** One app's grants and holds, by the rules of the manual. It shares no code with the ledger. */
final class GrantModel {
  /** The patient is empty for the whole app. A target that is not exact has no scope. */
  record Scope(String patient, boolean exact) {
    boolean covers(String anyone) {
      return patient.isEmpty() || patient.equals(anyone);
    }
  }

  record OpenHold(long id, Scope scope, String reference, boolean bar) {
    boolean isWithdrawal() {
      return reference.equals(Hold.WITHDRAWN);
    }
  }

  static final class State {
    int epoch;
    boolean live;
    Instant ends = Instant.MAX;
    boolean extended;
  }

  final Map<String, State> grants = new TreeMap<>();
  final SortedMap<Long, OpenHold> holds = new TreeMap<>();

  /** Whether each closed hold became a revoke. */
  private final Map<Long, Boolean> closed = new HashMap<>();

  GrantModel(List<String> patients) {
    patients.forEach(patient -> grants.put(patient, new State()));
  }

  /** The hold that a lookup names: a withdrawal, or else the oldest of the widest. */
  Optional<OpenHold> over(String patient) {
    return holds.values().stream()
        .filter(hold -> hold.scope().covers(patient))
        .min(
            comparing((OpenHold hold) -> !hold.isWithdrawal())
                .thenComparing(hold -> !hold.scope().patient().isEmpty())
                .thenComparing(hold -> hold.scope().exact())
                .thenComparing(OpenHold::id));
  }

  boolean hasTicket(String patient) {
    return grants.get(patient).live && over(patient).filter(OpenHold::isWithdrawal).isEmpty();
  }

  void revoke(Scope scope) {
    grants.replaceAll((patient, before) -> {
      State next = new State();
      next.epoch = before.epoch + 1;
      return scope.covers(patient) ? next : before;
    });
  }

  /** Returns whether the hold is now closed in that way. */
  boolean close(long id, boolean revoke) {
    if (revoke && holds.containsKey(id) && holds.get(id).bar()) {
      return false;
    }
    OpenHold hold = holds.remove(id);
    if (hold != null) {
      closed.put(id, revoke);
      if (revoke) {
        revoke(hold.scope());
      }
    }
    return closed.get(id) == revoke;
  }

  /** What a request to grant does to the hold that it names. */
  void giveWay(String patient, int epoch, long closes) {
    State state = grants.get(patient);
    OpenHold hold = over(patient).filter(first -> first.id() == closes).orElse(null);
    if (hold != null
        && state.epoch == epoch
        && Hold.OF_CONNECTORS.contains(hold.reference())
        && !(state.live && hold.reference().equals(Hold.IN_DOUBT))) {
      close(closes, state.live && hold.isWithdrawal());
    }
  }

  boolean admits(String patient, int epoch) {
    return grants.get(patient).epoch == epoch && (hasTicket(patient) || over(patient).isEmpty());
  }

  void grant(String patient, Instant ends, Instant replaced) {
    State state = grants.get(patient);
    if (!state.live || ends.isBefore(state.ends) || replaced.equals(state.ends)) {
      state.extended |= ends.isAfter(state.ends);
      state.ends = ends;
    }
    state.live = true;
  }
}
