package io.fenceline.fhir;

import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.fhir.Consent.Permit;
import io.fenceline.fhir.Plan.Wanted;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Gives an exception's end to the grants by other means that only this exception spares from an
 * opt-out.
 *
 * <p>If the exception is renewed or the opt-out withdrawn, such a grant gets its own end back. That
 * end is kept as {@link SavedEnds} are, with the grant's epoch as its version's number.
 */
final class SparedGrants {
  private static final String PREFIX = "(own end of ";

  private final Plan plan;
  private final Holdings held;
  private final Map<String, Consent> known;
  private final Map<String, Consent> kept = new HashMap<>();

  SparedGrants(Plan plan) {
    this.plan = plan;
    held = plan.held;
    known = plan.change.after().provisional();
  }

  void planEnds() {
    if (plan.change.after().versions().anyMatch(one -> one.hasExceptions() || isOne(one.id()))) {
      held.liveGrants().stream()
          .filter(grant -> !plan.wanted.containsKey(grant) && !held.isClaimed(grant))
          .forEach(this::planEnd);
    }
  }

  /** The provisional versions, with the grants' own ends that must be remembered. */
  Map<String, Consent> savedIn(Map<String, Consent> provisional) {
    Map<String, Consent> all = new TreeMap<>(provisional);
    all.keySet().removeIf(SparedGrants::isOne);
    all.putAll(kept);
    return all;
  }

  static boolean isOne(String id) {
    return id.startsWith(PREFIX);
  }

  private void planEnd(Target grant) {
    GrantState state = held.state(grant);
    Instant present = state.ends();
    String id = PREFIX + grant.app() + " " + grant.scope() + ")";
    Consent saved = known.get(id);
    boolean met = saved != null && saved.version().number() == state.epoch();
    Permit own =
        saved != null && met && present != null && held.claim(grant).ends().contains(present)
            ? saved.permits().get(0)
            : new Permit(grant, present, "");
    List<Wanted> earlier =
        plan.decisions
            .exceptionsFor(grant)
            .filter(one -> !plan.decisions.isExceptedAnew(one.consent(), grant))
            .filter(one -> one.permit().endsBefore(own.ends()))
            .filter(one -> plan.exceptionPrevails(one, grant, met))
            .toList();
    Permit next = Decisions.shortest(earlier.stream()).orElse(own);
    if (earlier.isEmpty() && Objects.equals(present, own.ends())) {
      return;
    }
    Version epoch = new Version(state.epoch(), null, Span.ALWAYS);
    kept.put(
        id,
        new Consent(
            id, grant.patient(), epoch, true, Span.ALWAYS, List.of(own), List.of(), List.of()));
    if (!earlier.isEmpty()) {
      held.noteEnd(grant, next);
    }
    Grant asked = new Grant(grant, state.epoch()).until(next.ends());
    if (next.endsBefore(present)) {
      plan.earlierEnds.add(asked);
    } else if (present != null && !present.equals(next.ends())) {
      plan.grants.add(asked.extending(present));
    }
  }
}
