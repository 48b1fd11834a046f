package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.EarlyHolds;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.OrderedRequest;

/**
 * A grant has a time and no position, so only times say whether it came before a hold that has been
 * lifted. This notes where the clocks had been set back, so that the times mislead.
 */
final class MisdatedHolds {
  private static final int FIRST_ENTRY_VERSION = 8;
  private static final int MOST_KEPT = 64;

  private MisdatedHolds() {}

  static void noteGrant(HeadRow.Builder head, long millis) {
    if (RowsVersion.entries(head) >= FIRST_ENTRY_VERSION) {
      head.setLatestGrantedMillis(Math.max(head.getLatestGrantedMillis(), millis));
    }
  }

  static void noteRequest(HeadRow.Builder head, OrderedRequest ordered) {
    long granted = head.getLatestGrantedMillis();
    if (!ordered.getRequest().hasHold()
        || ordered.getOrdered().getEarliestMicros() / 1_000 >= granted
        || firstFor(head, granted) != 0) {
      return;
    }
    head.addEarlyHolds(
        EarlyHolds.newBuilder().setFirst(head.getPosition() + 1).setGrantedMillis(granted));
    if (head.getEarlyHoldsCount() > MOST_KEPT) {
      // That doubts more holds, and none fewer.
      head.getEarlyHoldsBuilder(1).setFirst(head.getEarlyHolds(0).getFirst());
      head.removeEarlyHolds(0);
    }
  }

  /** The first position of a hold that may be dated before a grant of this time, or 0. */
  static long firstFor(HeadRow.Builder head, long grantedMillis) {
    for (int i = 0; i < head.getEarlyHoldsCount(); i++) {
      if (grantedMillis <= head.getEarlyHolds(i).getGrantedMillis()) {
        return head.getEarlyHolds(i).getFirst();
      }
    }
    return 0;
  }
}
