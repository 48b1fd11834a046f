package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.List;

/**
 * The declared components that are not registered. No receipt can speak for them.
 *
 * @param components the sum of what the declarations lack. Nobody knows the kind of a component
 *     that is absent, so one that is declared by name and by kind counts twice.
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

  /** The number for a reader, which says so if some may have been counted twice. */
  public String inWords() {
    long byName = declarations.stream().filter(each -> each.declared().kind().isEmpty()).count();
    boolean exact = !isAbridged() && (byName == 0 || byName == declarations.size());
    return (exact ? "" : "up to ") + Wording.number(components);
  }

  /** Whether the limit cut the list short. */
  public boolean isAbridged() {
    return declarations.stream().mapToInt(Shortfall::lacking).sum() < components;
  }
}
