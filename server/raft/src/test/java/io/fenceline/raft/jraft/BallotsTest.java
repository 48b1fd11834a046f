package io.fenceline.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.raft.group.Member;
import io.fenceline.raft.group.Membership;
import io.fenceline.raft.jraft.Ballots.Ballot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 1 is the candidate. */
class BallotsTest {
  private final Ballots ballots = new Ballots(member(1));
  private final Map<Integer, Ballot> sent = new HashMap<>();
  private final Map<Integer, CompletableFuture<Void>> questions = new HashMap<>();
  private final List<Integer> counted = new ArrayList<>();
  private Membership members;

  @Test
  void aLoneVoterIsNotAskedAgain() {
    campaign(3, 1);
    grant(2);
    assertThat(counted).containsExactly(2);
  }

  @Test
  void theLastVoterIsConfirmedWhileItsVoteIsOnTheWayAndTheFirstOnlyAfterIt() {
    campaign(5, 1);
    grant(2);
    answerAll();
    assertThat(counted).isEmpty();

    grant(3);
    assertThat(counted).containsExactly(3);
    answerAll();
    assertThat(counted).containsExactly(3, 2);
  }

  @Test
  void anAnswerFromBeforeAnotherVoteConfirmsNobody() {
    campaign(7, 1);
    grant(2);
    answerAll();
    grant(3);
    questions.get(2).complete(null);
    grant(4);
    assertThat(counted).isEmpty();

    questions.get(2).cancel(false);
    answerAll();
    assertThat(counted).containsExactlyInAnyOrder(3, 4);
  }

  @Test
  void aVoteOfAnEarlierCampaignCountsForNothing() {
    campaign(5, 1);
    grant(2);
    ballots.open(new Ballot(2, member(2), CompletableFuture::new));
    grant(3);
    answerAll();
    assertThat(counted).isEmpty();
  }

  private void campaign(int size, long term) {
    members =
        new Membership(
            IntStream.rangeClosed(1, size)
                .mapToObj(BallotsTest::member)
                .collect(Collectors.toSet()),
            Set.of());
    IntStream.rangeClosed(2, size)
        .forEach(voter -> {
          sent.put(
              voter,
              new Ballot(
                  term,
                  member(voter),
                  () -> questions.compute(voter, (_, _) -> new CompletableFuture<>())));
          ballots.open(sent.get(voter));
        });
  }

  private void grant(int voter) {
    ballots.granted(sent.get(voter), members, () -> counted.add(voter));
  }

  private void answerAll() {
    questions.values().forEach(question -> question.complete(null));
  }

  private static Member member(int number) {
    return new Member("n" + number, "host:" + number);
  }
}
