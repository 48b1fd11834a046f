package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Reads wait for a majority's confirmation, and write nothing. */
class ReadsTest extends OnOneNode {
  private static final LookupRequest ONE = LookupRequest.newBuilder().addTargets(LABS).build();
  private static final Request LOOKUP = Request.newBuilder().setLookup(ONE).build();
  private static final List<Request> READS =
      List.of(
          LOOKUP,
          Request.newBuilder().setPreview(ONE).build(),
          Request.newBuilder().setList(LABS).build(),
          CatchUp.SYNC.getRequest());

  private final List<CompletableFuture<Void>> rounds = new ArrayList<>();

  @Test
  void aReadNamesTheLastEntryAndAddsNone() {
    long index = node.ask(granting(LABS, 0)).getIndex();
    int entries = node.entries.size();

    assertThat(READS).allMatch(read -> node.ask(read).getIndex() == index);
    assertThat(node.ask(LOOKUP).getGrants(0).getTicket()).isNotEmpty();
    assertThat(node.entries).hasSize(entries);
  }

  @Test
  void aReadIsNotAnsweredByARoundThatBeganBeforeIt() {
    holdRounds();
    CompletableFuture<Reply> first = offerLookup();
    node.revoke(LABS);
    List<CompletableFuture<Reply>> later = List.of(offerLookup(), offerLookup());
    assertThat(first).isNotDone();

    rounds.getFirst().complete(null);
    node.pass(1);
    assertThat(first).isDone();
    assertThat(later).noneMatch(CompletableFuture::isDone);
    rounds.getLast().complete(null);
    assertThat(later).allMatch(reply -> reply.resultNow().getAnswer().getGrants(0).getEpoch() == 1);
    assertThat(rounds).hasSize(2);
  }

  @Test
  void aLeaderThatNoMajorityConfirmsAnswersNoRead() {
    holdRounds();
    List<CompletableFuture<Reply>> replies = READS.stream().map(node::offer).toList();
    node.pass(1);
    rounds.getFirst().completeExceptionally(new IllegalStateException("cut off"));

    assertThat(replies).allMatch(ReadsTest::isUnavailable);
  }

  @Test
  void theEndOfATermFailsItsReadsWhateverComesLater() {
    holdRounds();
    List<CompletableFuture<Reply>> replies = List.of(offerLookup(), offerLookup());
    node.core.following();
    rounds.getFirst().complete(null);

    assertThat(replies).allMatch(ReadsTest::isUnavailable);
  }

  @Test
  void readsInAnOlderLogReplayAndChangeNothing() {
    node.ask(revoking("", LABS));
    long event = node.ledger.event();
    long index = 100;
    for (Request read : READS) {
      var entry = LogEntry.newBuilder().setVersion(Ledger.FORMAT_VERSION);
      entry.setRequest(OrderedRequest.newBuilder().setRequest(read));
      node.ledger.apply(++index, entry.build(), ReadAhead.NONE, false);
    }

    assertThat(node.ledger.holds(index)).isTrue();
    assertThat(node.ledger.event()).isEqualTo(event);
  }

  private void holdRounds() {
    node.majority =
        () -> {
          rounds.add(new CompletableFuture<>());
          return rounds.getLast();
        };
  }

  private CompletableFuture<Reply> offerLookup() {
    CompletableFuture<Reply> reply = node.offer(LOOKUP);
    node.pass(1);
    return reply;
  }

  private static boolean isUnavailable(CompletableFuture<Reply> reply) {
    return reply.resultNow().getRejection().getKind() == Rejection.Kind.KIND_UNAVAILABLE;
  }
}
