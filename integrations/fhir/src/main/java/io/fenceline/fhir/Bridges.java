package io.fenceline.fhir;

import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the replacements of a withdrawn Consent that have been withdrawn in their turn, so that no
 * load has shown them active. The grant stood until the last of them ended.
 */
final class Bridges {
  private record Stretch(Instant from, Instant until) {}

  private Bridges() {}

  /** The end of the chain that these Consents make from that time on, or else the time itself. */
  static Instant endOf(Plan plan, Target grant, Instant withdrawn, Predicate<Consent> counts) {
    List<Stretch> stretches =
        plan.inEffect.stream()
            .filter(one -> !one.provisional() && one.withdrawn().contains(grant))
            .filter(counts)
            .flatMap(one -> stretchesOf(plan.change, one, grant))
            .sorted(Comparator.comparing(Stretch::from))
            .toList();
    Instant end = withdrawn;
    for (Stretch next : stretches) {
      if (!next.from.isAfter(end) && next.until.isAfter(end)) {
        end = next.until;
      }
    }
    return end;
  }

  /** A deletion has no date of its own, so only the versions before it say when it began. */
  private static Stream<Stretch> stretchesOf(Change change, Consent consent, Target grant) {
    Instant until = change.withdrawal(consent, grant).decided();
    return Stream.concat(Stream.of(consent), change.given().stream().map(Given::consent))
        .filter(one -> one.id().equals(consent.id()) && !one.decided().equals(Span.ALWAYS))
        .filter(one -> one.withdrawn().contains(grant) || one.permit(grant).isPresent())
        .map(one -> new Stretch(one.decided().first(), until));
  }
}
