package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import io.fenceline.protocol.pb.Target;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** While a batch of revokes waits for the log, grants and lookups get only a small share of it. */
class RevokesFirstTest extends OnOneNode {
  private static final LookupRequest ONE = LookupRequest.newBuilder().addTargets(LABS).build();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void smallGrantsAndQueriesBeyondTheirShareAreRefusedUntilTheBatchesAreIn(boolean singlesComeToo) {
    if (singlesComeToo) {
      node.revoke(OTHER);
    }
    List<CompletableFuture<Reply>> batches = offerBatches(8);

    List<CompletableFuture<Reply>> share =
        Stream.generate(() -> node.offer(granting(NOTES, 0))).limit(750).toList();

    assertThat(
            Stream.of(
                    granting(LABS, 0),
                    Request.newBuilder().setLookup(ONE).build(),
                    Request.newBuilder().setPreview(ONE).build(),
                    Request.newBuilder().setList(LABS).build())
                .map(request -> node.offer(request).resultNow().getRejection().getKind()))
        .containsOnly(Rejection.Kind.KIND_OVERLOADED);
    node.pass(1);
    assertThat(batches).allMatch(batch -> batch.resultNow().hasAnswer());
    assertThat(share)
        .noneMatch(grant -> grant.resultNow().getAnswer().getGrants(0).getTicket().isEmpty());
    assertThat(node.grant(LABS, 0).getTicket()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 5", "10, 2", "100, 1"})
  void aSlowNodeLetsOnlyAQuarterOfASecondOfBatchesAheadOfARenewal(int microsPerRevoke, int ahead) {
    node.nanosPerRevoke = microsPerRevoke * 1_000L;
    for (int i = 0; i < 10; i++) {
      offerBatches(1);
      node.pass(1);
    }
    node.pass(2_000);
    int before = node.entries.size();

    offerBatches(8);
    node.core.step();

    assertThat(node.entries).hasSize(before + ahead);
  }

  @ParameterizedTest
  @CsvSource({"1, 5000", "100, 2500"})
  void aSlowNodeLetsOnlyAQuarterOfASecondOfSingleRevokesAheadOfARenewal(
      int microsPerRevoke, int ahead) {
    node.nanosPerRevoke = microsPerRevoke * 1_000L;
    Supplier<CompletableFuture<Reply>> single = () -> node.offer(revoking("", OTHER));
    List<CompletableFuture<Reply>> timed = Stream.generate(single).limit(100).toList();
    node.pass(50);
    assertThat(timed).allMatch(reply -> reply.resultNow().hasAnswer());

    assertThat(Stream.generate(single).limit(5_000).filter(reply -> !reply.isDone()).count())
        .isEqualTo(ahead);
  }

  @Test
  void aBatchOfGrantsGoesAfterBatchesOfRevokesThatCameLater() {
    node.revoke(OTHER);
    CompletableFuture<Reply> grants = node.offer(granting(Collections.nCopies(1_000, LABS)));
    List<CompletableFuture<Reply>> batches = offerBatches(8);
    node.pass(1);

    assertThat(batches).allMatch(batch -> indexOf(batch) < indexOf(grants));
  }

  @Test
  void aSingleRevokeAndAWithdrawalOvertakeTheQueue() {
    List<CompletableFuture<Reply>> batches = offerBatches(8);
    var withdrawal = SettingRequest.newBuilder().setKey(LogNode.WITHDRAWN + "x").setValue("lost");
    CompletableFuture<Reply> withdrawn =
        node.offer(Request.newBuilder().setSetting(withdrawal).build());
    CompletableFuture<Reply> single = node.offer(revoking("", OTHER));
    node.pass(1);

    assertThat(List.of(withdrawn, single))
        .allMatch(reply -> 0 < indexOf(reply) && indexOf(reply) < indexOf(batches.getLast()));
  }

  private List<CompletableFuture<Reply>> offerBatches(int count) {
    Request batch = revoking("", Collections.nCopies(10_000, OTHER).toArray(Target[]::new));
    return Stream.generate(() -> node.offer(batch)).limit(count).toList();
  }

  private static long indexOf(CompletableFuture<Reply> reply) {
    return reply.resultNow().getAnswer().getIndex();
  }
}
