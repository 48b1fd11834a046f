package io.fenceline.fhir;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a patient's record that can only hold grants. Nothing here is ever a cause for a
 * revoke, or keeps a permit from its grant.
 *
 * @param denials by the id of their Consent
 * @param writes by the id of their entry in the {@link Outbox}
 */
record Doubts(
    List<Pause> pauses, Map<String, RefusedDenial> denials, Map<String, OpenWrite> writes) {
  static final Doubts NONE = new Doubts(List.of(), Map.of(), Map.of());

  Doubts withPauses(List<Pause> all) {
    return new Doubts(List.copyOf(all), denials, writes);
  }

  /** Null takes the write off. */
  Doubts withWrite(String id, @Nullable OpenWrite write) {
    Map<String, OpenWrite> all = new TreeMap<>(writes);
    all.compute(id, (same, old) -> write);
    return new Doubts(pauses, denials, all);
  }

  /** With these denials, and without any that a later version has replaced. */
  Doubts withDenials(List<RefusedDenial> more, Change change) {
    Map<String, RefusedDenial> all = new TreeMap<>(denials);
    more.forEach(one -> all.merge(one.id(), one, RefusedDenial::merge));
    all.values()
        .removeIf(one ->
            one.isReplacedBy(change.after().consents().get(one.id()))
                && !(denials.containsKey(one.id()) && change.decidesNothing(one.id())));
    return new Doubts(pauses, all, writes);
  }
}
