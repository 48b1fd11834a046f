package io.fenceline.fhir;

import io.fenceline.fhir.Consent.Permit;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The permits from before a recovery that give nothing yet, since they have not been read again or
 * the gap is not accepted. Each may still stand, or may have been deleted in the gap. So they keep
 * a live grant from ending for good, but only until a whole export shows what stands.
 */
final class UnreadPermits {
  private final Change change;
  private final Map<Target, Permit> longest = new HashMap<>();

  /** Whether this run's export would have had them, if they stood. */
  final boolean areMissed;

  UnreadPermits(Change change, Decisions decisions, SourceFacts.Source source, RestoreGap gap) {
    this.change = change;
    for (Consent old : change.after().notReadAgain().toList()) {
      old.permits().stream()
          .filter(one -> one.isInForce(change.now()) && !decisions.isDenied(old, one.target()))
          .forEach(one -> add(decisions.limited(old, one)));
    }
    areMissed =
        !longest.isEmpty() && source == SourceFacts.Source.WHOLE && !gap.bars(Instant.EPOCH, false);
  }

  void add(Permit permit) {
    longest.merge(permit.target(), permit, (a, b) -> a.endsBefore(b.ends()) ? b : a);
  }

  Optional<Permit> of(Target grant) {
    return Optional.ofNullable(longest.get(grant));
  }

  /** The provisional versions, without the missed permits of grants that now rest on others. */
  Map<String, Consent> settledIn(Map<String, Consent> provisional, Set<Target> wanted) {
    Map<String, Consent> all = new TreeMap<>(provisional);
    if (areMissed) {
      change.after().notReadAgain().forEach(old -> all.put(old.id(), old.withoutPermitsOf(wanted)));
    }
    return all;
  }
}
