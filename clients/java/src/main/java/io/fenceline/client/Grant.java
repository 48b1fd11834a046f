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
 */
public record Grant(Target target, int epoch, @Nullable Instant ends, @Nullable Instant extended) {
  public Grant(Target target, int epoch) {
    this(target, epoch, null, null);
  }

  /** A grant that no revoke has covered. */
  public static Grant of(String patient, String app, String scope) {
    return new Grant(Targets.grant(patient, app, scope), 0);
  }

  /** The same with an end. For a grant that is live, that counts only if it is earlier. */
  public Grant until(@Nullable Instant end) {
    return new Grant(target, epoch, end, extended);
  }

  /** The same, replacing this end of the live grant, unless that has changed or passed. */
  public Grant extending(@Nullable Instant present) {
    return new Grant(target, epoch, ends, present);
  }
}
