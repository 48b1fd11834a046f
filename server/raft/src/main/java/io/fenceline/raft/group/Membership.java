package io.fenceline.raft.group;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import java.util.List;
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
public record Membership(Set<Member> current, Set<Member> old) {
  public static Membership of(Map<String, String> addresses) {
    return new Membership(
        addresses.entrySet().stream()
            .map(entry -> new Member(entry.getKey(), entry.getValue()))
            .collect(toUnmodifiableSet()),
        Set.of());
  }

  public static Membership parse(List<String> current, List<String> old) {
    return new Membership(parse(current), parse(old));
  }

  /** As {@link #parse} reads them. */
  public static List<String> texts(Set<Member> members) {
    return members.stream().map(Member::toString).toList();
  }

  public static Membership of(ConfigurationEntry entry) {
    return new Membership(members(entry.getConf()), members(entry.getOldConf()));
  }

  public Set<Member> all() {
    return old.isEmpty()
        ? current
        : Stream.concat(current.stream(), old.stream()).collect(toUnmodifiableSet());
  }

  public boolean isQuorum(Predicate<Member> in) {
    return isMajority(current, in) && (old.isEmpty() || isMajority(old, in));
  }

  /** Whether they are a majority of either set, as a quorum before or after the change would be. */
  public boolean couldBeQuorum(Predicate<Member> in) {
    return isMajority(current, in) || isMajority(old, in);
  }

  private static Set<Member> parse(List<String> members) {
    return members.stream().map(Member::parse).collect(toUnmodifiableSet());
  }

  private static Set<Member> members(Configuration configuration) {
    return configuration.listPeers().stream().map(Member::of).collect(toUnmodifiableSet());
  }

  private static boolean isMajority(Set<Member> members, Predicate<Member> in) {
    return members.stream().filter(in).count() > members.size() / 2;
  }
}
