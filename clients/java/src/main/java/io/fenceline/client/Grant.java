package io.fenceline.client;

import io.fenceline.receipt.Target;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A request to grant.
 *
 * @param epoch the epoch that the grant is expected to be in: 0 until a revoke has covered it. A
 *     request that was delayed past a revoke names an old epoch, and so fails.
 * @param ends when the log is to revoke it, or null for never
 * @param extended the live grant's present end, which {@code ends} then replaces even if later
 * @param after the hold of a withdrawal that this consent comes after, or 0. See {@link #asOf}.
 */
public record Grant(
    Target target, int epoch, @Nullable Instant ends, @Nullable Instant extended, long after) {
  public Grant(Target target, int epoch, @Nullable Instant ends, @Nullable Instant extended) {
    this(target, epoch, ends, extended, 0);
  }

  public Grant(Target target, int epoch) {
    this(target, epoch, null, null);
  }

  /** A grant that no revoke has covered. */
  public static Grant of(String patient, String app, String scope) {
    return new Grant(Targets.grant(patient, app, scope), 0);
  }

  /**
   * For a consent that was given when a lookup showed this state. It fails after any later revoke
   * or withdrawal. If a withdrawal was held then, that becomes a revoke, and the ticket is a new
   * one.
   */
  public static Grant asOf(Target target, GrantState lookup) {
    HeldBy hold = lookup.hold();
    long after = hold != null && hold.caseReference().equals(Hold.WITHDRAWN) ? hold.id() : 0;
    return new Grant(target, lookup.epoch(), null, null, after);
  }

  /** The same with an end. For a grant that is live, that counts only if it is earlier. */
  public Grant until(@Nullable Instant end) {
    return new Grant(target, epoch, end, extended, after);
  }

  /** The same, replacing this end of the live grant, unless that has changed or passed. */
  public Grant extending(@Nullable Instant present) {
    return new Grant(target, epoch, ends, present, after);
  }
}
