package io.fenceline.client;

import io.fenceline.receipt.Time;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A grant as the log has it.
 *
 * @param epoch how many revokes have covered it; name this epoch to grant it again
 * @param ticket null unless it is granted in this epoch
 * @param ends when the log will revoke it, if it is granted and has an end
 * @param hold an open hold that covers it, if there is one
 */
public record GrantState(
    int epoch, @Nullable String ticket, @Time @Nullable Instant ends, @Nullable HeldBy hold) {
  public GrantState(int epoch, @Nullable String ticket, @Nullable Instant ends) {
    this(epoch, ticket, ends, null);
  }

  public GrantState(int epoch, @Nullable String ticket) {
    this(epoch, ticket, null);
  }
}
