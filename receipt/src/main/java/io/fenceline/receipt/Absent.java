package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.List;

/**
 * The declared components that are not registered. No receipt can speak for them.
 *
 * @param components the fewest that would have to register to meet every declaration: what the
 *     names lack, or what the kinds lack if that is more. A receipt before format 4 has the sum of
 *     the two.
 * @param declarations those that are not met, in their own order. A receipt has up to {@link
 *     #LIMIT}.
 */
@Json
public record Absent(int components, List<Shortfall> declarations) {
  public static final int LIMIT = 32;

  static final int FIRST_FORMAT_COUNTING_ONCE = 4;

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

  /** The number for a reader. Nobody knows whether an absent name is of a kind that is lacking. */
  public String inWords() {
    return (isOfOneSort() ? "" : "at least ") + Wording.number(components);
  }

  /** The same where the number is the sum, as in a receipt before format 4. */
  String sumInWords() {
    return (isOfOneSort() ? "" : "up to ") + Wording.number(components);
  }

  private boolean isOfOneSort() {
    long byName = declarations.stream().filter(each -> each.declared().kind().isEmpty()).count();
    return !mayBeAbridged() && (byName == 0 || byName == declarations.size());
  }

  /** Whether the list is as long as the limit allows. */
  boolean mayBeAbridged() {
    return declarations.size() == LIMIT;
  }
}
