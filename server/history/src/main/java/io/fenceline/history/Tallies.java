package io.fenceline.history;

import static com.google.common.collect.Comparators.min;

import io.fenceline.receipt.Checkpoint;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Tally;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;

/** Makes the tally of a logged manifest, and checks one that another node has made. */
record Tallies(HistoryView view) {
  Tally of(Checkpoint checkpoint, long event) {
    Bundles.LoggedManifest logged = new Bundles(view).manifest(event);
    return new Tally(checkpoint, logged.leaf(), wholeUntil(logged.manifest(), Moment::earliest));
  }

  boolean agrees(Tally claimed, long event, long maxBytes) {
    Bundles.LoggedManifest logged = new Bundles(view).manifest(event);
    Manifest manifest = logged.manifest();
    return logged.leaf() == claimed.manifestLeaf()
        && manifest.through() <= view.head.position()
        && !claimed.until().isAfter(wholeUntil(manifest, Moment::latest))
        && new EvidenceReader(view, maxBytes)
            .gather(manifest.selection(), manifest.through())
            .filter(evidence -> evidence.examine().contents().equals(manifest.contents()))
            .isPresent();
  }

  /**
   * The time of the export, or of the selection's first revoke after {@code through} if that came
   * sooner. A node that names too low a {@code through} can thus claim no later time than is true.
   *
   * @param edge the maker takes the early one and the checker the late one, so that they agree
   *     though only the checker may hold a revoke that came just after the manifest
   */
  private Instant wholeUntil(Manifest manifest, Function<Moment, Instant> edge) {
    Instant exported = edge.apply(manifest.at());
    return firstLeftOut(manifest).map(edge).map(next -> min(next, exported)).orElse(exported);
  }

  private Optional<Moment> firstLeftOut(Manifest manifest) {
    for (Long after = manifest.through(); after != null; ) {
      Query query = EvidenceReader.query(manifest.selection(), after, 1);
      Page page = PageSearch.page(view, query, Long.MAX_VALUE);
      if (!page.receipts().isEmpty()) {
        return Optional.of(page.receipts().getFirst().accepted());
      }
      after = page.next();
    }
    return Optional.empty();
  }
}
