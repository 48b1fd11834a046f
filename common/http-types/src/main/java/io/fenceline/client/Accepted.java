package io.fenceline.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A revoke request that is on a majority's disks. Target i has the receipt {@code first + i}.
 *
 * @param repeated its idempotency key had been seen, so this request revoked nothing more, and
 *     {@code ended} and {@code endedNothing} are the first request's. That is also so when the
 *     client itself has sent the request twice while failing over.
 * @param ended how many live grants it ended
 * @param endedNothing the targets that covered no live grant, which are often misspelt
 * @param liveAgain for a repeated key, the targets that have been granted since and are <b>not
 *     revoked</b>. It takes a new key to revoke them. For a true retry this is empty.
 * @param stillLive the live grants that the targets resemble and do not cover
 * @param liveAgainChecked null, unless a repeated key's patients have gained so many grants that
 *     only so many of its first targets were checked for {@code liveAgain}. A preview tells of the
 *     rest.
 * @param stillLiveIncomplete the log stopped looking, so {@code stillLive} may lack some. Previews
 *     of fewer targets find them.
 */
public record Accepted(
    long first,
    long last,
    boolean repeated,
    long ended,
    List<Missed> endedNothing,
    List<LiveAgain> liveAgain,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<StillLive> stillLive,
    @Nullable Integer liveAgainChecked,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean stillLiveIncomplete) {
  public Accepted {
    stillLive = Objects.requireNonNullElse(stillLive, List.of());
  }

  public Accepted(
      long first,
      long last,
      boolean repeated,
      long ended,
      List<Missed> endedNothing,
      List<LiveAgain> liveAgain) {
    this(first, last, repeated, ended, endedNothing, liveAgain, List.of());
  }

  public Accepted(
      long first,
      long last,
      boolean repeated,
      long ended,
      List<Missed> endedNothing,
      List<LiveAgain> liveAgain,
      List<StillLive> stillLive) {
    this(first, last, repeated, ended, endedNothing, liveAgain, stillLive, null);
  }

  public Accepted(
      long first,
      long last,
      boolean repeated,
      long ended,
      List<Missed> endedNothing,
      List<LiveAgain> liveAgain,
      List<StillLive> stillLive,
      @Nullable Integer liveAgainChecked) {
    this(first, last, repeated, ended, endedNothing, liveAgain, stillLive, liveAgainChecked, false);
  }
}
