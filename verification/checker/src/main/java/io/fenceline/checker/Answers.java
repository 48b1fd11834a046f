package io.fenceline.checker;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Whether the components that a receipt or a roll call credits could have been heard from. */
final class Answers {
  /** What a component is credited with. */
  enum Kind {
    ACKNOWLEDGED("acknowledged", "it was stopped or cut off"),
    CONFIRMED("confirming in the roll call", "it was stopped or cut off"),
    /** This takes the word of its host's agent, and not its own. */
    BLOCKED("blocked at its host", "its host's agent was stopped or cut off");

    private final String claim;
    private final String obstacle;

    Kind(String claim, String obstacle) {
      this.claim = claim;
      this.obstacle = obstacle;
    }
  }

  private final Presence presence;
  private final long[] starts;

  Answers(Fleet fleet, Presence presence) {
    this.presence = presence;
    starts = fleet.lives.stream().mapToLong(life -> life.started).toArray();
  }

  /**
   * Why so many, or these, cannot have been heard from between two moments.
   *
   * @param credited true of those that are known by name to be among the {@code count}
   */
  Optional<String> impossible(Kind kind, Stamp from, Stamp to, int count, IntPredicate credited) {
    long late = to.micros() + presence.doubtMicros;
    Spans spans = kind == Kind.BLOCKED ? presence.unreported : presence.silent;
    int[] unable = spans.throughout(from.micros() - presence.doubtMicros, late);
    int found = Arrays.binarySearch(starts, late);
    int able = (found < 0 ? -found - 1 : starts.length) - unable.length;
    if (count > able) {
      return Optional.of(
          "shows %d components as %s, though only %d could be".formatted(count, kind.claim, able));
    }
    return first(
        IntStream.of(unable).filter(credited),
        "shows component %d as " + kind.claim + ", though " + kind.obstacle + " throughout");
  }

  static Optional<String> first(IntStream components, String format) {
    return components.boxed().findFirst().map(format::formatted);
  }
}
