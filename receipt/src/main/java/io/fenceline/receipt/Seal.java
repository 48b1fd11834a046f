package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.List;

/**
 * The log's statement that the revokes from {@code first} to {@code last} were complete at a
 * moment. It names the exceptions only: every other component has acknowledged.
 *
 * @param fenced in order of component, and then of {@code after}
 * @param expiredTables in rising order
 */
@Json
public record Seal(
    long first, long last, Moment at, List<Fence> fenced, List<Integer> expiredTables) {
  /** The component is fenced for those of the seal's revokes whose id is above {@code after}. */
  @Json
  public record Fence(int component, long after, Cause cause) {
    public Fence {
      requireNonNull(cause, "cause is missing");
    }
  }

  public Seal {
    requireNonNull(at, "at is missing");
    fenced = List.copyOf(requireNonNull(fenced, "fenced is missing"));
    expiredTables = List.copyOf(requireNonNull(expiredTables, "expired_tables is missing"));
  }
}
