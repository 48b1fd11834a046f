package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.EpochRecord;
import io.fenceline.protocol.pb.GrantRow;
import java.util.ArrayList;
import java.util.List;

/**
 * The epochs in which a grant was granted. The revoke that raised it out of such an epoch ended it,
 * so the history can name that revoke although no revoke writes anything for the purpose.
 *
 * <p>They are kept as runs of consecutive epochs. A grant that is granted again after each revoke
 * has one run, and one that was granted only in epoch 0 stores nothing.
 */
final class GrantedEpochs {
  /** Older entries record nothing, so that every node has the same rows however it came by them. */
  static final int FIRST_ENTRY_VERSION = 3;

  /** Bounds a row. Older runs are forgotten, and count as unrecorded. */
  private static final int MOST_RUNS = 32;

  private GrantedEpochs() {}

  /** The row once it has been granted in an epoch, which is no lower than any before. */
  static GrantRow grantedIn(GrantRow grant, int epoch) {
    GrantRow.Builder next = grant.toBuilder().setGrantedIn(epoch);
    if (epoch == 0) {
      return next.build();
    }
    EpochRecord before = of(grant).build();
    List<Integer> runs = new ArrayList<>(before.getGrantedList());
    int unrecordedUntil = before.getUnrecordedUntil();
    if (!runs.isEmpty() && epoch <= runs.getLast() + 1) {
      runs.set(runs.size() - 1, epoch);
    } else {
      runs.addAll(List.of(epoch, epoch));
    }
    if (runs.size() > 2 * MOST_RUNS) {
      unrecordedUntil = runs.get(1) + 1;
      runs.subList(0, 2).clear();
    }
    return next.clearGrantedRuns()
        .addAllGrantedRuns(runs)
        .setUnrecordedUntil(unrecordedUntil)
        .build();
  }

  /** A row without runs tells only of the epoch in which it was last granted. */
  static EpochRecord.Builder of(GrantRow grant) {
    EpochRecord.Builder epochs = EpochRecord.newBuilder();
    if (!grant.hasGrantedIn()) {
      return epochs;
    }
    List<Integer> runs = grant.getGrantedRunsList();
    int last = grant.getGrantedIn();
    return runs.isEmpty()
        ? epochs.addGranted(last).addGranted(last).setUnrecordedUntil(last)
        : epochs.addAllGranted(runs).setUnrecordedUntil(grant.getUnrecordedUntil());
  }
}
