package io.fenceline.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a batch of grants.
 *
 * @param conflicts the items that named another epoch than the current one, and changed nothing;
 *     and those whose end has passed
 * @param tickets one for each item, and null for a conflict; empty if none were asked for
 */
public record Granted(int granted, List<Conflict> conflicts, List<@Nullable String> tickets) {
  /**
   * An item that was not granted.
   *
   * @param index its place in the batch, from 0
   * @param epoch the grant's current epoch
   */
  public record Conflict(int index, int epoch) {}
}
