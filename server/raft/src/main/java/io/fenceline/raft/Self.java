package io.fenceline.raft;

import java.security.SecureRandom;
import java.util.Objects;

/**
 * This node, in this run.
 *
 * @param incarnation differs with each start
 * @param configured the members according to the options, which may be out of date
 */
record Self(Member member, long incarnation, Membership configured, boolean joining) {
  static Self of(RaftOptions options) {
    return new Self(
        new Member(options.name(), Objects.requireNonNull(options.members().get(options.name()))),
        new SecureRandom().nextLong(),
        Membership.of(options.members()),
        options.joining());
  }

  String name() {
    return member.name();
  }

  /** Whether such a log leaves this node with nothing to be a member of. */
  boolean isNewcomer(LogEnd log) {
    return joining && log.equals(LogEnd.EMPTY);
  }
}
