package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.List;

/**
 * The declared components that are not registered. No receipt can speak for them.
 *
 * @param components how many are lacking in all
 * @param declarations those that are not met, in their own order. A receipt has up to {@link
 *     #LIMIT}.
 */
@Json
public record Absent(int components, List<Shortfall> declarations) {
  public static final int LIMIT = 32;

  /** A declaration, and the smaller number of components that match it. */
  @Json
  public record Shortfall(Declaration declared, int registered) {
    public Shortfall {
      requireNonNull(declared, "declared is missing");
    }

    public int lacking() {
      return declared.count() - registered;
    }
  }

  public Absent {
    declarations = List.copyOf(requireNonNull(declarations, "declarations is missing"));
  }

  /** Whether the limit cut the list short. */
  public boolean isAbridged() {
    return declarations.stream().mapToInt(Shortfall::lacking).sum() < components;
  }
}
