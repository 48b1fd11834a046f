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
 * @param granted when it was made live, if it is. Repeating a live grant does not move this.
 * @param grantedBefore in place of that, if a release before 0.3.0 made it live. Both are null
 *     until the log's first change after the upgrade. The two are equal if the time was in doubt,
 *     and it may have been made much earlier. This is the later if a release up to 0.6.0 dated it,
 *     and it was then made between the two.
 * @param hold an open hold that covers it, if there is one
 */
public record ListedGrant(
    Target target,
    int epoch,
    boolean live,
    @Time @Nullable Instant ends,
    @Time @Nullable Instant granted,
    @Time @Nullable Instant grantedBefore,
    @Nullable HeldBy hold) {
  public ListedGrant(Target target, int epoch, boolean live, @Nullable Instant ends) {
    this(target, epoch, live, ends, null, null, null);
  }

  public ListedGrant(Target target, int epoch, boolean live) {
    this(target, epoch, live, null);
  }
}
