package io.fenceline.client;

import io.fenceline.receipt.Target;

/**
 * A request to grant.
 *
 * @param epoch the epoch that the grant is expected to be in: 0 until a revoke has covered it. A
 *     request that was delayed past a revoke names an old epoch, and so fails.
 */
public record Grant(Target target, int epoch) {
  /** A grant that no revoke has covered. */
  public static Grant of(String patient, String app, String scope) {
    return new Grant(Targets.grant(patient, app, scope), 0);
  }
}
