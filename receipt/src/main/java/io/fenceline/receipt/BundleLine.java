package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * The parts of a bundle's file that have no other use. Each line is an object with one key, which
 * names its kind.
 */
final class BundleLine {
  private BundleLine() {}

  /** The lists of the seals and roll calls that follow, until there are others. */
  @Json
  record Exceptions(List<Seal.Fence> components, List<Integer> tables) {
    static final Exceptions NONE = new Exceptions(List.of(), List.of());

    Exceptions {
      components = List.copyOf(requireNonNull(components, "components is missing"));
      tables = List.copyOf(requireNonNull(tables, "tables is missing"));
    }
  }

  /** A seal without its lists. */
  @Json
  record Sealed(
      long leaf,
      long first,
      long last,
      Moment at,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean blockedAtHost,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restored,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Seal.Work> openWork) {
    static Sealed of(Evidence.Logged<Seal> logged) {
      Seal s = logged.statement();
      return new Sealed(
          logged.leaf(),
          s.first(),
          s.last(),
          s.at(),
          s.blockedAtHost(),
          s.restored() != null,
          s.openWork());
    }

    Sealed {
      requireNonNull(at, "at is missing");
    }

    Evidence.Logged<Seal> with(Exceptions lists) {
      return new Evidence.Logged<>(
          leaf,
          new Seal(
              first,
              last,
              at,
              lists.components(),
              lists.tables(),
              blockedAtHost,
              restored,
              openWork));
    }
  }

  /** A roll call without its lists. */
  @Json
  record Called(long leaf, long first, long last, Moment at) {
    static Called of(Evidence.Logged<RollCall.Statement> logged) {
      RollCall.Statement call = logged.statement();
      return new Called(logged.leaf(), call.first(), call.last(), call.at());
    }

    Called {
      requireNonNull(at, "at is missing");
    }

    Evidence.Logged<RollCall.Statement> with(Exceptions lists) {
      return new Evidence.Logged<>(
          leaf, new RollCall.Statement(first, last, at, lists.components(), lists.tables()));
    }
  }
}
