package io.fenceline.raft;

import static java.util.Comparator.comparing;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Decides what a starting node must respect, from the others' answers. Its own disk is not trusted,
 * since an old one looks like any restart. models/gate.pml checks these rules.
 *
 * <p>They assume that the nodes which have lost synced data and not yet caught up are never a
 * majority.
 */
final class Survey {
  sealed interface Outcome {}

  /**
   * Every promise of this node's earlier lives is in a term up to this, and in a log up to this.
   */
  record Floor(long term, LogEnd last) implements Outcome {}

  record Waiting(String reason) implements Outcome {}

  private Survey() {}

  /**
   * @param answers one round of answers, asked for since this node started, with its own among them
   * @param earlier a round that had ended before that one began
   */
  static Outcome decide(Member self, Map<Member, Standing> answers, Map<Member, Standing> earlier) {
    long term = answers.values().stream().mapToLong(Standing::term).max().orElseThrow();
    return fromLeader(self, answers, term).orElseGet(() -> fromAll(answers, earlier, term));
  }

  /**
   * Nodes that have passed the gate meet every quorum, so no term above theirs has had a leader.
   * The leader of their term holds all that this node ever acknowledged and that can still commit.
   */
  private static Optional<Outcome> fromLeader(
      Member self, Map<Member, Standing> answers, long term) {
    Predicate<Member> witness =
        member -> {
          Standing answer = answers.get(member);
          return !member.equals(self) && answer != null && answer.learned();
        };
    return answers.values().stream()
        .filter(answer -> answer.leading() && answer.term() == term)
        .filter(leader -> !leader.membership().couldBeQuorum(witness.negate()))
        .<Outcome>map(leader -> new Floor(term, leader.last()))
        .findAny();
  }

  /**
   * If every member answers twice without restarting, all ran at one moment between the rounds.
   * Then every finished quorum had a member with a sound disk, and every leader still counting
   * acknowledgements was among them.
   */
  private static Outcome fromAll(
      Map<Member, Standing> answers, Map<Member, Standing> earlier, long term) {
    Standing longest = Collections.max(answers.values(), comparing(Standing::last));
    Membership members = longest.membership();
    List<String> silent = names(members, member -> !answeredTwice(member, answers, earlier));
    if (!silent.isEmpty()) {
      return new Waiting("waiting to hear from " + String.join(", ", silent));
    }
    // Each term adds at most one entry until some entry has been on a majority.
    boolean founded = longest.last().index() > longest.last().term();
    Predicate<Member> lost =
        member -> {
          Standing answer = answers.get(member);
          return answer != null
              && (answer.repairing() || (founded && answer.last().equals(LogEnd.EMPTY)));
        };
    if (members.couldBeQuorum(lost)) {
      return new Waiting(
          "%s have lost their data, and they are a majority: accepted revokes may be gone, so the log will not start by itself"
              .formatted(String.join(", ", names(members, lost))));
    }
    return new Floor(term, longest.last());
  }

  private static boolean answeredTwice(
      Member member, Map<Member, Standing> answers, Map<Member, Standing> earlier) {
    Standing first = earlier.get(member);
    Standing second = answers.get(member);
    return first != null && second != null && first.incarnation() == second.incarnation();
  }

  private static List<String> names(Membership members, Predicate<Member> which) {
    return members.all().stream().filter(which).map(Member::name).sorted().toList();
  }
}
