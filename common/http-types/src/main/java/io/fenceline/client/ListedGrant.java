package io.fenceline.client;

import io.fenceline.receipt.Target;
import io.fenceline.receipt.Time;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Something that has been granted, and perhaps revoked since.
 *
 * @param epoch how many revokes have covered it
 * @param ends when the log will revoke it, if it is live and has an end
 */
public record ListedGrant(Target target, int epoch, boolean live, @Time @Nullable Instant ends) {
  public ListedGrant(Target target, int epoch, boolean live) {
    this(target, epoch, live, null);
  }
}
