package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fenceline.receipt.Time;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What to tell a person about one grant. A node works it out, and the console and the command only
 * lay it out.
 *
 * @param grantedAgain something has ended it, and it was given again after that
 * @param stopped since when it has had no access; null if it is live, or if no receipt proves that
 * @param openHolds the ids of every open hold and bar that covers it, in order
 * @param unconfirmed a recovery holds it, and it may have been revoked in that recovery's gap
 * @param caveat why the receipts do not prove in full that access has stopped, if they do not
 * @param reasons all of that in words
 * @param endings in words, each revoke and restore that ended it, with the oldest first
 */
public record GrantStatus(
    State state,
    boolean grantedAgain,
    @Nullable Stopped stopped,
    List<Long> openHolds,
    boolean unconfirmed,
    @Nullable String caveat,
    List<Remark> reasons,
    List<Remark> endings) {

  /** Only a grant that is {@link #LIVE} gives access. */
  public enum State {
    @JsonProperty("live")
    LIVE,
    @JsonProperty("held")
    HELD,
    /** It is held for a withdrawal, which will most likely become its revoke. */
    @JsonProperty("to_be_revoked")
    TO_BE_REVOKED,
    @JsonProperty("revoked")
    REVOKED;

    /** From the fields of a listing, which calls no withdrawn grant live. */
    public static State of(boolean live, @Nullable HeldBy hold) {
      if (live) {
        return hold == null ? LIVE : HELD;
      }
      return hold != null && hold.caseReference().equals(Hold.WITHDRAWN) ? TO_BE_REVOKED : REVOKED;
    }
  }

  /**
   * The start of the unbroken time without access, through any number of holds and a revoke.
   *
   * @param receipt the one that proves the earliest time
   * @param since that receipt's last moment at which stale work could have run
   */
  public record Stopped(long receipt, @Time Instant since) {}

  /**
   * A clause for a person to read. Its wording may change.
   *
   * @param receipt the one that it is about, whose id is then the first number in the text
   */
  public record Remark(@Nullable Long receipt, String text) {}
}
