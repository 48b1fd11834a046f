package io.fenceline.raft;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who votes.
 *
 * @param old the members before a change that is under way, or empty. A quorum then needs a
 *     majority of both sets.
 */
record Membership(Set<Member> current, Set<Member> old) {
  static Membership of(Map<String, String> addresses) {
    return new Membership(
        addresses.entrySet().stream()
            .map(entry -> new Member(entry.getKey(), entry.getValue()))
            .collect(toUnmodifiableSet()),
        Set.of());
  }

  Set<Member> all() {
    return Stream.concat(current.stream(), old.stream()).collect(toUnmodifiableSet());
  }

  boolean isQuorum(Predicate<Member> in) {
    return isMajority(current, in) && (old.isEmpty() || isMajority(old, in));
  }

  /** Whether they are a majority of either set, as a quorum before or after the change would be. */
  boolean couldBeQuorum(Predicate<Member> in) {
    return isMajority(current, in) || isMajority(old, in);
  }

  private static boolean isMajority(Set<Member> members, Predicate<Member> in) {
    return members.stream().filter(in).count() > members.size() / 2;
  }
}
