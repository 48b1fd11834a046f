package io.fenceline.raft.group;

import io.fenceline.raft.RaftOptions;
import java.security.SecureRandom;
import java.util.Objects;

/**
 * This node, in this run.
 *
 * @param incarnation differs with each start
 * @param configured the members according to the options, which may be out of date
 */
public record LocalNode(Member member, long incarnation, Membership configured, boolean joining) {
  public static LocalNode of(RaftOptions options) {
    return new LocalNode(
        new Member(options.name(), Objects.requireNonNull(options.members().get(options.name()))),
        new SecureRandom().nextLong(),
        Membership.of(options.members()),
        options.joining());
  }

  public String name() {
    return member.name();
  }

  /** Whether such a log leaves this node with nothing to be a member of. */
  public boolean isUnaddedJoiner(LogEnd log) {
    return joining && log.equals(LogEnd.EMPTY);
  }
}
