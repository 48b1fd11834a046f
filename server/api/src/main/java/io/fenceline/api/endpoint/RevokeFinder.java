package io.fenceline.api.endpoint;

import io.fenceline.history.History;
import io.fenceline.history.Page;
import io.fenceline.history.Query;
import io.fenceline.protocol.pb.DatedRevoke;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds single revokes of a case, or of all cases, without reading the others. It blocks.
 *
 * @param end the last position that counts
 */
record RevokeFinder(History history, @Nullable String caseReference, long end) {
  /** Holds and lifts leave nothing to erase, and are passed over. */
  Optional<DatedRevoke> firstAfter(long position) {
    Query query = new Query(new Target("", "", ""), caseReference, null, null, position, 1);
    for (Long after = position; after != null; ) {
      Page page = history.search(query.page(after, 1), end);
      if (!page.receipts().isEmpty()) {
        return Optional.of(page.receipts().getFirst())
            .filter(one -> one.id() <= end)
            .map(RevokeFinder::dated);
      }
      after = page.next();
    }
    return Optional.empty();
  }

  /** It halves the range that is left, so a case of any size takes under 50 searches. */
  Optional<DatedRevoke> last() {
    Optional<DatedRevoke> best = Optional.empty();
    long low = 0;
    long high = end;
    while (low < high) {
      long middle = low + (high - low) / 2;
      Optional<DatedRevoke> next =
          new RevokeFinder(history, caseReference, high).firstAfter(middle);
      if (next.isPresent()) {
        best = next;
        low = next.get().getId();
      } else {
        high = middle;
      }
    }
    return best;
  }

  static DatedRevoke dated(Receipt revoke) {
    return DatedRevoke.newBuilder()
        .setId(revoke.id())
        .setAcceptedMicros(Moment.micros(revoke.accepted().latest()))
        .build();
  }
}
