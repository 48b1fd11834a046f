package io.fenceline.history;

import io.fenceline.receipt.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What ended a patient's grants.
 *
 * @param grants one for each listed grant, in the same order
 * @param restoredAt for each of those, the first position skipped by each restore that ended it
 * @param receipts of every revoke that those name, in order of id
 * @param omittedThrough if present, the revokes up to this id were not examined
 */
public record Endings(
    List<OfGrant> grants,
    List<List<Long>> restoredAt,
    List<Receipt> receipts,
    @Nullable Long omittedThrough) {
  /**
   * Ids are in order.
   *
   * @param perhaps revokes that covered it at a time when nobody recorded whether it was live
   * @param restores how often a restore from a backup ended it
   */
  public record OfGrant(List<Long> certain, List<Long> perhaps, int restores) {}
}
