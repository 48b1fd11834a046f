package io.fenceline.cli.evidence;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;
import static java.util.stream.Collectors.groupingBy;

import io.fenceline.receipt.Manifest.Selection;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Finds the times that several bundles of one case leave out between them. */
final class CaseHoles {
  private CaseHoles() {}

  /** Gives each case's first. */
  static List<Selection> in(List<Selection> bundles) {
    return bundles.stream()
        .filter(each -> each.caseReference() != null)
        .sorted(comparing(Selection::from, nullsFirst(naturalOrder())))
        .collect(groupingBy(Selection::caseReference))
        .values()
        .stream()
        .flatMap(parts -> first(parts).stream())
        .toList();
  }

  private static Optional<Selection> first(List<Selection> parts) {
    Instant reached = parts.getFirst().until();
    for (Selection next : parts) {
      Instant from = next.from();
      Instant until = next.until();
      if (reached == null) {
        break;
      } else if (from != null && from.isAfter(reached)) {
        return Optional.of(new Selection(next.caseReference(), reached, from));
      }
      reached = until == null || until.isAfter(reached) ? until : reached;
    }
    return Optional.empty();
  }
}
