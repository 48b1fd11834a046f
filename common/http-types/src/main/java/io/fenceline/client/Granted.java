package io.fenceline.client;

import io.fenceline.receipt.Time;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a batch of grants.
 *
 * @param conflicts the items that named another epoch than the current one, and changed nothing;
 *     those whose end has passed; and those that a hold keeps from being granted
 * @param tickets one for each item, and null for a conflict; empty if none were asked for
 * @param ends the items whose grants now have an end, which may be earlier than they asked
 * @param held the items that are granted, and whose tickets do not work while a hold is open
 */
public record Granted(
    int granted,
    List<Conflict> conflicts,
    List<@Nullable String> tickets,
    List<End> ends,
    List<Held> held) {
  /** A node from before release 0.5.1 lists nothing as held. */
  public Granted {
    held = Objects.requireNonNullElse(held, List.of());
  }

  public Granted(
      int granted, List<Conflict> conflicts, List<@Nullable String> tickets, List<End> ends) {
    this(granted, conflicts, tickets, ends, List.of());
  }

  /** An open hold that covers the item at this place in the batch. */
  public record Held(int index, HeldBy hold) {}

  /** The end of the item at this place in the batch. */
  public record End(int index, @Time Instant ends) {}

  /**
   * An item that was not granted.
   *
   * @param index its place in the batch, from 0
   * @param epoch the grant's current epoch
   * @param hold an open hold that covers it, if there is one
   */
  public record Conflict(int index, int epoch, @Nullable HeldBy hold) {
    public Conflict(int index, int epoch) {
      this(index, epoch, null);
    }
  }
}
