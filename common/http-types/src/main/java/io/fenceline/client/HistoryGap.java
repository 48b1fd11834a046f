package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fenceline.receipt.Recovery;
import io.fenceline.receipt.Time;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What one restore or recovery dropped: a revoke that was accepted between these times may be
 * missing.
 *
 * @param from a time before the backup was taken, or null if none is known
 * @param until a time after the cluster was founded again
 * @param recovery null for a restore. A recovery's own gap ends sooner, when the lost log was off.
 */
public record HistoryGap(
    @Time @Nullable Instant from, @Time Instant until, @Nullable Recovery recovery) {
  public HistoryGap(@Nullable Instant from, Instant until) {
    this(from, until, null);
  }

  /** For a person to read. */
  @JsonProperty("text")
  public String describe() {
    Instant end = recovery == null ? until : recovery.until();
    return "The cluster was %s, so nothing is known of grants and revokes %s."
        .formatted(
            recovery == null
                ? "restored from a backup"
                : "recovered after it lost its majority (recovery " + recovery.id() + ")",
            from == null ? "for some time before " + end : "between " + from + " and " + end);
  }
}
