package io.fenceline.raft.startup;

import static java.util.Comparator.comparing;

import com.google.common.collect.Maps;
import io.fenceline.raft.group.LogEnd;
import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.storage.MarkProof;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a starting node must respect, from the others' answers. Its own disk is not trusted
 * without proof, since an old one looks like any restart. verification/models/gate.pml and
 * verification/models/mark.pml check these rules.
 *
 * <p>They assume that the nodes which have lost synced data and not yet caught up are never a
 * majority.
 */
public final class RecoveryQuorum {
  sealed interface Outcome {}

  /**
   * Every vote and acknowledgement of this node's earlier runs is in a term up to this, and in a
   * log up to this.
   *
   * @param byMark that is just what its disk holds, as its mark has proved
   */
  public record Floor(long term, LogEnd last, boolean byMark) implements Outcome {
    Floor(long term, LogEnd last) {
      this(term, last, false);
    }
  }

  record Waiting(String reason) implements Outcome {}

  private RecoveryQuorum() {}

  /**
   * @param answers one round of answers, asked for since this node started, with its own among them
   * @param earlier a round that had ended before that one began
   */
  static Outcome decide(
      Member self, Map<Member, PeerState> answers, Map<Member, PeerState> earlier) {
    PeerState own = Objects.requireNonNull(answers.get(self));
    if (isProven(self, own, answers) || isProven(self, own, unchanged(self, own, answers))) {
      return new Floor(own.term(), own.last(), true);
    }
    return withoutMark(self, answers, earlier);
  }

  /** The same for a node whose mark proves nothing. */
  static Outcome withoutMark(
      Member self, Map<Member, PeerState> answers, Map<Member, PeerState> earlier) {
    PeerState own = Objects.requireNonNull(answers.get(self));
    if (answers.values().stream().anyMatch(each -> each.trusted().contains(own.incarnation()))) {
      return fromRunning(answers, earlier);
    }
    return fromLeader(self, answers, earlier, term(answers))
        .orElseGet(() -> fromAll(self, own, answers, earlier));
  }

  /**
   * If an operator says so, a majority that have their data is enough. It may lack an accepted
   * entry.
   */
  static Outcome fromRunning(Map<Member, PeerState> answers, Map<Member, PeerState> earlier) {
    Membership members = longest(answers).membership();
    Predicate<Member> running = member -> answeredTwice(member, answers, earlier);
    if (!members.isQuorum(running)) {
      return new Waiting(
          "only %s can be reached, which is no majority"
              .formatted(String.join(", ", names(members, running))));
    }
    Predicate<Member> lost = running.and(member -> !hasItsData(answers.get(member)));
    return members.isQuorum(running.and(lost.negate()))
        ? unlessMostAreLost(answers)
        : new Waiting(
            "%s lost its data, and the other running nodes are no majority, so they may lack an accepted revoke"
                .formatted(String.join(" and ", names(members, lost))));
  }

  /** Whether those that have answered and have their data meet every majority. */
  public static boolean holdEveryAcceptedEntry(Map<Member, PeerState> answers) {
    return !answers.isEmpty()
        && !longest(answers).membership().couldBeQuorum(member -> !hasItsData(answers.get(member)));
  }

  /** False if it is silent, or knows that its disk is empty, was set aside or is an old one. */
  private static boolean hasItsData(@Nullable PeerState answer) {
    return answer != null
        && !answer.repairing()
        && !isBlank(answer)
        // While a node catches up, its mark is ahead of any disk.
        && (answer.learned() || answer.proof().disk() != MarkProof.Disk.OLD);
  }

  /**
   * The disk holds all that the mark does, and a quorum knows of no run since the mark's. A later
   * run would have asked one of them, if they are a quorum of all the members that any of them has
   * had since. A node that is itself starting may have been replaced meanwhile, so it counts only
   * if the rest confirm it in turn.
   */
  private static boolean isProven(Member self, PeerState own, Map<Member, PeerState> answers) {
    Map<Member, PeerState> confirmers = new HashMap<>(answers);
    confirmers
        .entrySet()
        .removeIf(each ->
            each.getValue().proof().disk() != MarkProof.Disk.CURRENT
                || !(each.getKey().equals(self)
                    || each.getValue().proof().confirms(self, own.proof())));
    List<Member> unconfirmed;
    do {
      unconfirmed =
          confirmers.entrySet().stream()
              .filter(each -> !each.getValue().learned())
              .filter(each -> !isConfirmed(each.getKey(), each.getValue(), confirmers))
              .map(Map.Entry::getKey)
              .toList();
    } while (confirmers.keySet().removeAll(unconfirmed));
    return confirmers.containsKey(self)
        && own.proof().membership().all().contains(self)
        && confirmers.entrySet().stream()
            .filter(each -> each.getKey().equals(self) || !each.getValue().learned())
            .flatMap(starting ->
                confirmers.values().stream()
                    .flatMap(each -> each.proof().membersSince(starting.getKey())))
            .allMatch(members -> members.isQuorum(confirmers::containsKey));
  }

  /** The members that know of no change. Any other adds the need for a quorum of its members. */
  private static Map<Member, PeerState> unchanged(
      Member self, PeerState own, Map<Member, PeerState> answers) {
    Membership members = own.proof().membership();
    return Maps.filterEntries(
        answers,
        each ->
            members.all().contains(each.getKey())
                && each.getValue().proof().membersSince(self).allMatch(members::equals));
  }

  private static boolean isConfirmed(Member member, PeerState its, Map<Member, PeerState> by) {
    List<String> holders = its.proof().holders();
    long held =
        by.entrySet().stream()
            .filter(each -> holders.contains(each.getKey().name()))
            .filter(each -> each.getValue().proof().canHold(member, its.proof()))
            .count();
    return held >= its.proof().holdersNeeded()
        && by.entrySet().stream()
            .allMatch(each ->
                each.getKey().equals(member)
                    || each.getValue().proof().confirms(member, its.proof()));
  }

  /**
   * Nodes that have passed the gate meet every quorum, so no term above theirs has had a leader.
   * The leader of their term holds all that this node ever acknowledged and that can still commit.
   * They must answer twice. One that restarted during a round could take this node's old lineage
   * from those that the round had not reached.
   */
  private static Optional<Outcome> fromLeader(
      Member self, Map<Member, PeerState> answers, Map<Member, PeerState> earlier, long term) {
    Predicate<Member> recovered =
        member -> {
          PeerState answer = answers.get(member);
          return !member.equals(self)
              && answer != null
              && answer.learned()
              && answeredTwice(member, answers, earlier);
        };
    return answers.values().stream()
        .filter(answer -> answer.leading() && answer.term() == term)
        .filter(leader -> !leader.membership().couldBeQuorum(recovered.negate()))
        .<Outcome>map(leader -> new Floor(term, leader.last()))
        .findAny();
  }

  /**
   * If every member answers twice without restarting, all ran at one moment between the rounds.
   * Then every finished quorum had a member with an intact disk, and every leader still counting
   * acknowledgements was among them.
   */
  private static Outcome fromAll(
      Member self, PeerState own, Map<Member, PeerState> answers, Map<Member, PeerState> earlier) {
    Membership members = longest(answers).membership();
    Predicate<Member> running = member -> answeredTwice(member, answers, earlier);
    List<String> silent = names(members, running.negate());
    if (silent.isEmpty()) {
      List<String> unknown = names(members, member -> couldReturnElsewhere(member, self, answers));
      return unknown.isEmpty()
          ? unlessMostAreLost(answers)
          : new Waiting(
              "waiting for %s to reach the other nodes".formatted(String.join(", ", unknown)));
    }
    String waiting = "waiting to hear from " + String.join(", ", silent);
    if (!members.isQuorum(running) || longest(answers).last().equals(LogEnd.EMPTY)) {
      return new Waiting(waiting);
    }
    if (own.repairing() || isBlank(own)) {
      String how = own.repairing() ? "it found damage, or had an empty disk" : "its disk is empty";
      return new Waiting("it has lost its data (%s), so it is %s".formatted(how, waiting));
    }
    String why =
        switch (own.proof().disk()) {
          case OLD -> "its disk lacks entries that it had confirmed";
          case UNKNOWN -> "nothing shows that its disk is the one that it stopped with";
          case CURRENT -> "too few nodes can confirm that its disk is the one that it stopped with";
        };
    List<String> lost = names(members, running.and(member -> !hasItsData(answers.get(member))));
    String others =
        lost.isEmpty() || !hasItsData(own)
            ? ""
            : "; " + String.join(" and ", lost) + " has lost its data";
    return new Waiting(
        "%s (see 'fenceline node trust'), so it is %s%s".formatted(why, waiting, others));
  }

  /**
   * Whether a starting member may be a stand-in, whose former machine could still pass on its mark.
   * That machine would not know that this node has started, and would confirm an old copy of it.
   */
  private static boolean couldReturnElsewhere(
      Member member, Member self, Map<Member, PeerState> answers) {
    PeerState its = Objects.requireNonNull(answers.get(member));
    Set<Member> backers =
        Maps.filterValues(answers, each -> each.proof().knowsAnotherRunOf(member, its.proof()))
            .keySet();
    Predicate<Member> backs = each -> !each.equals(self) && backers.contains(each);
    return !its.learned()
        && backers.stream().anyMatch(backs)
        && longest(answers).membership().couldBeQuorum(backs.or(member::equals));
  }

  private static Outcome unlessMostAreLost(Map<Member, PeerState> answers) {
    PeerState longest = longest(answers);
    Membership members = longest.membership();
    // Each term adds at most one entry until some entry has been on a majority.
    boolean founded = longest.last().index() > longest.last().term();
    Predicate<Member> lost =
        member -> {
          PeerState answer = answers.get(member);
          return answer != null
              && (answer.repairing() || (founded && answer.last().equals(LogEnd.EMPTY)));
        };
    if (members.couldBeQuorum(lost)) {
      return new Waiting(
          "%s have lost their data, and they are a majority: accepted revokes may be gone, so the log will not start by itself. Restore it from a backup"
              .formatted(String.join(", ", names(members, lost))));
    }
    return new Floor(term(answers), longest.last());
  }

  /** One that has a term and no entry has only never been sent any, unless it is repairing. */
  static boolean isBlank(PeerState answer) {
    return answer.term() == 0 && answer.last().equals(LogEnd.EMPTY);
  }

  private static long term(Map<Member, PeerState> answers) {
    return answers.values().stream().mapToLong(PeerState::term).max().orElseThrow();
  }

  private static PeerState longest(Map<Member, PeerState> answers) {
    return Collections.max(answers.values(), comparing(PeerState::last));
  }

  private static boolean answeredTwice(
      Member member, Map<Member, PeerState> answers, Map<Member, PeerState> earlier) {
    PeerState first = earlier.get(member);
    PeerState second = answers.get(member);
    return first != null && second != null && first.incarnation() == second.incarnation();
  }

  private static List<String> names(Membership members, Predicate<Member> which) {
    return members.all().stream().filter(which).map(Member::name).sorted().toList();
  }
}
