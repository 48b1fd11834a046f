package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.Founded;
import io.fenceline.protocol.pb.Gap;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.Moment;
import java.util.ArrayList;
import java.util.List;

/** The times between which restores have dropped the history. Earlier entries recorded none. */
record Gaps(HeadRow.Builder head) {
  private static final int FIRST_ENTRY_VERSION = 4;
  private static final int FIRST_VERSION_IN_MANIFESTS = 6;

  List<Gap> all() {
    return isUnrecorded() ? List.of(Gap.getDefaultInstance()) : List.copyOf(head.getGapsList());
  }

  /** Those that a bundle must name. The last recovery's ends where its receipts say. */
  List<Gap> forManifest() {
    if (RowsVersion.entries(head) < FIRST_VERSION_IN_MANIFESTS || head.getRecoveries() == 0) {
      return List.of();
    }
    List<Gap> gaps = new ArrayList<>(head.getGapsList());
    if (head.hasRecovery()) {
      long offMicros = head.getRecovery().getStatement().getUntilMicros();
      gaps.add(gaps.removeLast().toBuilder().setUntilMicros(offMicros).build());
    }
    return gaps;
  }

  /** Those that a case's list must name, with a bundle's times if that has them. */
  List<Gap> forList() {
    List<Gap> named = forManifest();
    return named.isEmpty() ? all() : named;
  }

  void noteRequest(Moment ordered) {
    if (RowsVersion.entries(head) >= FIRST_ENTRY_VERSION) {
      recordEarlierRestores(ordered);
      // A recovery confirms only grants from before this, so one slow host must not set it back.
      long earliest = ordered.getEarliestMicros();
      head.setLastOrderedMicros(Math.max(earliest, RequestTime.surelyMicros(ordered, earliest)));
    }
  }

  /** A backup from an earlier release does not say when it was taken, but it was after this. */
  void noteBackup(long afterMicros) {
    if (head.getLastOrderedMicros() == 0) {
      head.setLastOrderedMicros(afterMicros);
    }
  }

  /** Call before the restore raises the epochs. */
  void noteRestore(Founded founded) {
    if (founded.hasAt()) {
      recordEarlierRestores(founded.getAt());
      head.addGaps(
          Gap.newBuilder()
              .setFromMicros(head.getLastOrderedMicros())
              .setUntilMicros(founded.getAt().getLatestMicros()));
      head.setLastOrderedMicros(founded.getAt().getEarliestMicros());
    }
  }

  private void recordEarlierRestores(Moment before) {
    if (isUnrecorded()) {
      head.addGaps(Gap.newBuilder().setUntilMicros(before.getLatestMicros()));
    }
  }

  private boolean isUnrecorded() {
    return head.getEpochFloor() > 0 && head.getGapsCount() == 0;
  }
}
