package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.SettledEntries;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.GrantState.Refusal;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import io.fenceline.raft.Replica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that come in one beat are answered as if each had come alone. */
class OneBeatTest extends OnOneNode {
  @Test
  void aRevokeOfAWholeAppPassesNoGrant() {
    Target app = target("", "diary", "");

    List<Answer> answers =
        askTogether(List.of(granting(LABS, 0), granting(OTHER, 0), revoking("", app)));

    assertThat(answers.subList(0, 2))
        .allMatch(answer -> !answer.getGrants(0).getTicket().isEmpty());
    assertThat(node.grant(OTHER, 0).getRefusal()).isEqualTo(Refusal.REFUSAL_OTHER_EPOCH);
  }

  @Test
  void aCopyIsARepeatThoughItsKeyWasReadBeforeTheFirstWasApplied() {
    Request first = keyed(granting(LABS, 0), 1);

    List<Answer> answers =
        askTogether(
            List.of(
                first,
                keyed(granting(OTHER, 0), 2),
                first,
                keyed(granting(labsOf(7), 0), 3),
                first));

    assertThat(answers)
        .extracting(Answer::getRepeated)
        .containsExactly(false, false, true, false, true);
  }

  @Test
  void aRejectedGrantTakesNoOtherWithIt() {
    node.grantAll(
        IntStream.range(0, Limits.GRANTS_PER_PATIENT)
            .mapToObj(i -> target("p1", "diary", "s" + i))
            .toList());

    List<Answer> answers =
        askTogether(List.of(granting(OTHER, 0), granting(LABS, 0), granting(labsOf(7), 0)));

    assertThat(answers).extracting(Answer::hasRejection).containsExactly(false, true, false);
  }

  @Test
  void aLoneSurvivorListsEachGrantThatItCouldNotSettle() throws IOException {
    List<Request> grants = List.of(granting(LABS, 0), granting(OTHER, 0));
    askTogether(grants);

    try (OneNode survivor = new OneNode(directory.resolve("survivor"))) {
      SettledEntries settled = new SettledEntries(survivor.ledger);
      node.entries.forEach(entry -> settled.add(entry.index(), parsed(entry)));

      assertThat(settled.unsettled()).isEqualTo(grants);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyAnswerIsTheOneThatItsRequestWouldGetAloneAndAFollowerEndsAlike(int seed)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    try (OneNode alone = OneNode.leading(directory.resolve("alone"));
        OneNode follower = new OneNode(directory.resolve("follower"))) {
      for (int beat = 0; beat < 40; beat++) {
        List<Request> requests = Stream.generate(() -> draw(random)).limit(12).toList();
        List<Answer> together = askTogether(requests);
        for (int i = 0; i < requests.size(); i++) {
          CompletableFuture<Reply> reply = alone.offer(requests.get(i));
          alone.pass(3);
          assertThat(gist(together.get(i))).isEqualTo(gist(reply.resultNow().getAnswer()));
        }
      }
      node.entries.forEach(
          entry -> follower.ledger.apply(entry.index(), parsed(entry), ReadAhead.NONE, false));

      assertThat(states(follower.ledger)).isEqualTo(states(node.ledger));
    }
  }

  private static Request draw(SplittableRandom random) {
    Target target = target("p" + random.nextInt(30), "diary", "s" + random.nextInt(3));
    Request.Builder grant = granting(target, random.nextInt(3)).toBuilder();
    if (random.nextBoolean()) {
      grant.getGrantBuilder().getItemsBuilder(0).setEndsMicros(Long.MAX_VALUE / 2_000);
    }
    return random.nextInt(4) == 0 ? revoking("", target) : grant.build();
  }

  /** Indexes and the numbers in tickets follow the order among different patients. */
  private static List<Object> gist(Answer answer) {
    return List.of(
        answer.getGrantsList().stream()
            .map(state ->
                state.toBuilder().setTicket(state.getTicket().isEmpty() ? "" : "some").build())
            .toList(),
        answer.getFirstPosition(),
        answer.getTally(),
        answer.getRejection());
  }

  private static List<GrantState> states(Ledger ledger) {
    Request.Builder lookup = Request.newBuilder();
    for (int i = 0; i < 90; i++) {
      lookup.getLookupBuilder().addTargets(target("p" + i / 3, "diary", "s" + i % 3));
    }
    return ledger.read(lookup.build()).getGrantsList();
  }

  private List<Answer> askTogether(List<Request> requests) {
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    requests.forEach(request -> replies.add(node.offer(request)));
    node.pass(3);
    return replies.stream().map(reply -> reply.resultNow().getAnswer()).toList();
  }

  private static Target labsOf(int patient) {
    return target("patient-" + patient, "diary", "labs");
  }

  private static Request keyed(Request request, int key) {
    return request.toBuilder().setCallKey(ByteString.copyFromUtf8("key-" + key)).build();
  }

  private static LogEntry parsed(Replica.Entry entry) {
    try {
      return LogEntry.parseFrom(entry.data().duplicate());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
