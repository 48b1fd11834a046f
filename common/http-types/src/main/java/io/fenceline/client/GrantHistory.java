package io.fenceline.client;

import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.Time;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a patient has granted, whether it is live now, and every revoke that ended it.
 *
 * @param neverGranted the patient has granted nothing, or nothing to the app that was asked about.
 *     A restored cluster cannot know that, so there it is false.
 * @param receipts the compact receipt of every revoke that the grants name, in order of id
 * @param omittedThrough if present, the revokes up to this id were not examined
 * @param otherSpelling the other form of the patient's id, if that has ever granted anything. Its
 *     count is of live grants, and may be 0.
 * @param restores the times for which grants and revokes are missing, if there are any
 */
public record GrantHistory(
    boolean neverGranted,
    List<Entry> grants,
    List<Receipt> receipts,
    @Nullable Long omittedThrough,
    @Nullable StillLive otherSpelling,
    @Nullable List<HistoryGap> restores) {
  /**
   * One grant. If it is live and something has ended it, it was granted again after that.
   *
   * @param ends when the log will revoke it, if it is live and has an end
   * @param endedBy the receipts of the revokes that ended it
   * @param perhapsEndedBy those of revokes that covered it at a time for which the log has no
   *     record of whether it was live
   * @param endedByRestores how often a restore from a backup ended it, which has no receipt
   * @param hold an open hold that covers it, if there is one
   * @param status what to tell a person about it; null from a node of release 0.5.1 or before
   */
  public record Entry(
      Target target,
      int epoch,
      boolean live,
      @Time @Nullable Instant ends,
      List<Long> endedBy,
      List<Long> perhapsEndedBy,
      int endedByRestores,
      @Nullable HeldBy hold,
      @Nullable GrantStatus status) {
    public Entry(
        Target target,
        int epoch,
        boolean live,
        @Nullable Instant ends,
        List<Long> endedBy,
        List<Long> perhapsEndedBy,
        int endedByRestores,
        @Nullable HeldBy hold) {
      this(target, epoch, live, ends, endedBy, perhapsEndedBy, endedByRestores, hold, null);
    }
  }
}
