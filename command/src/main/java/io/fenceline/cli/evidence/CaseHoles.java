package io.fenceline.cli.evidence;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;
import static java.util.stream.Collectors.groupingBy;

import io.fenceline.receipt.Manifest.Selection;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Finds the times that several bundles of one case leave out. */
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

  /** What bundles that stand for one whole case lack of its start or its end, in words. */
  static Optional<String> lostEnd(List<Selection> parts) {
    String lost = "";
    if (parts.stream().allMatch(part -> part.from() != null)) {
      lost = "first";
    } else if (parts.stream().allMatch(part -> part.until() != null)) {
      lost = "last";
    }
    return lost.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the case's %s part is missing. If only a range of time was asked for, unzip it and rename each part-NNNNN.bundle to range-NNNNN.bundle"
                .formatted(lost));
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
