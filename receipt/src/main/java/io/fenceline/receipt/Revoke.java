package io.fenceline.receipt;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What the log recorded when it accepted a revoke, a hold or a lift. {@link Receipt} explains each
 * part.
 */
public record Revoke(
    String cluster,
    long id,
    Target target,
    int epoch,
    boolean known,
    @Nullable Integer ended,
    @Nullable String caseReference,
    String requester,
    Moment requested,
    Moment accepted,
    int boundMillis,
    long registryVersion,
    @Nullable HoldStep hold,
    @Nullable Recovery recovery) {
  public Revoke {
    Checks.require(hold == null || ended != null, "ended is missing");
  }

  public HoldStep.Action action() {
    return hold == null ? HoldStep.Action.REVOKE : hold.action();
  }

  /** The version of its leaf. Format 1 did not count the grants that a revoke ended. */
  int format() {
    return recovery != null ? 4 : ownFormat();
  }

  /** The same, but for a recovery. */
  int ownFormat() {
    return hold != null ? 4 : ended == null ? 1 : 2;
  }

  /** The moment by which every lease that lacks this revoke has run out. */
  public Instant deadline() {
    return accepted.latest().plusMillis(boundMillis);
  }

  /** The latest moment at which stale work could have run. */
  Instant lastStale(@Nullable Moment completed) {
    Instant deadline = deadline();
    return completed != null && completed.latest().isBefore(deadline)
        ? completed.latest()
        : deadline;
  }

  boolean endedNothing() {
    return action().revokes() && (ended == null ? !known : ended == 0);
  }
}
