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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Revokes get most of a log that is full, and every other kind gets a share. */
class RevokesFirstTest extends OnOneNode {
  private static final LookupRequest ONE = LookupRequest.newBuilder().addTargets(LABS).build();
  private static final Request BATCH =
      revoking("", Collections.nCopies(10_000, OTHER).toArray(Target[]::new));
  private static final Request WITHDRAWAL =
      Request.newBuilder()
          .setSetting(SettingRequest.newBuilder().setKey(LogNode.WITHDRAWN + "x").setValue("lost"))
          .build();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void smallGrantsAndQueriesPassBatchesThatWait(boolean singlesComeToo) {
    if (singlesComeToo) {
      node.revoke(OTHER);
    }
    List<CompletableFuture<Reply>> batches = offerBatches(8);

    List<CompletableFuture<Reply>> grants =
        Stream.generate(() -> node.offer(granting(NOTES, 0))).limit(750).toList();
    List<CompletableFuture<Reply>> queries =
        Stream.of(
                Request.newBuilder().setLookup(ONE).build(),
                Request.newBuilder().setPreview(ONE).build(),
                Request.newBuilder().setList(LABS).build())
            .map(node::offer)
            .toList();
    node.pass(1);

    assertThat(batches).allMatch(batch -> batch.resultNow().hasAnswer());
    assertThat(queries).allMatch(query -> query.resultNow().hasAnswer());
    assertThat(grants).allMatch(grant -> indexOf(grant) < indexOf(batches.getLast()));
  }

  @Test
  void inABacklogRevokesGetAtLeastTwiceTheWeightOfGrantsWhichGetSome() {
    node.commits = false;
    Stream.generate(() -> node.offer("filler", revoking("", OTHER))).limit(1_000).forEach(_ -> {});
    List<CompletableFuture<Reply>> grants =
        Stream.generate(() -> node.offer(granting(NOTES, 0))).limit(3_000).toList();
    List<CompletableFuture<Reply>> revokes =
        Stream.generate(() -> node.offer(revoking("", OTHER))).limit(3_000).toList();
    node.commits = true;
    node.pass(50);

    long last = indexOf(revokes.getLast());
    assertThat(grants.stream().filter(grant -> indexOf(grant) < last).count())
        .isBetween(750L, 1_500L);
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
  @CsvSource({"1, 5000, 5000", "100, 500, 2500"})
  void aSlowNodeLetsOnlyAQuarterOfASecondOfSingleRevokesAheadOfARenewal(
      int microsPerRevoke, long least, long most) {
    node.nanosPerRevoke = microsPerRevoke * 1_000L;
    Supplier<CompletableFuture<Reply>> single = () -> node.offer(revoking("", OTHER));
    List<CompletableFuture<Reply>> timed = Stream.generate(single).limit(2_000).toList();
    node.pass(50);
    assertThat(timed).allMatch(reply -> reply.resultNow().hasAnswer());

    List<CompletableFuture<Reply>> flood = Stream.generate(single).limit(5_000).toList();
    node.core.step();
    int proposed = node.entries.size();
    node.pass(50);

    assertThat(flood.stream().filter(reply -> indexOf(reply) <= proposed).count())
        .isBetween(least, most);
  }

  @Test
  void aTokenThatIsWithdrawnWhileItsBatchesWaitIsRefusedThose() {
    List<CompletableFuture<Reply>> batches =
        Stream.generate(() -> node.offer("x", BATCH)).limit(8).toList();
    node.ask(WITHDRAWAL);

    assertThat(batches.getFirst().resultNow().hasAnswer()).isTrue();
    assertThat(batches.getLast().resultNow().getRejection().getKind())
        .isEqualTo(Rejection.Kind.KIND_WITHDRAWN);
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
  void butItIsNotShutOutByABulkRevokeThatGoesOn() {
    node.commitNanos = 100_000_000;
    CompletableFuture<Reply> grants = node.offer(granting(Collections.nCopies(1_000, LABS)));
    List<CompletableFuture<Reply>> batches = List.of();
    for (int i = 0; i < 12 && !grants.isDone(); i++) {
      batches = offerBatches(8);
      node.pass(100);
    }

    assertThat(grants.resultNow().hasAnswer()).isTrue();
    assertThat(batches.getLast()).isNotDone();
  }

  /** The log can take 3,000 of the revokes in a second only if they get most of it. */
  @ParameterizedTest
  @ValueSource(ints = {10, 60})
  void manyTokensThatFloodGrantsAndLookupsAreRefusedBeforeOneThatRevokes(int tokens) {
    node.nanosPerRevoke = 150_000;
    node.commitNanos = 5_000_000;
    Request lookup = Request.newBuilder().setLookup(ONE).build();
    List<CompletableFuture<Reply>> others = new ArrayList<>();
    for (int i = 0; i < 30_000; i++) {
      others.add(node.offer("busy" + i % tokens, granting(NOTES, 0)));
      others.add(node.offer("busy" + i % tokens, lookup));
    }
    List<CompletableFuture<Reply>> revokes =
        Stream.generate(() -> node.offer(revoking("", OTHER))).limit(3_000).toList();
    while (!revokes.getLast().isDone()) {
      node.pass(1);
    }
    node.standStill(Duration.ofSeconds(1));
    node.pass(50);

    assertThat(revokes).allMatch(reply -> reply.resultNow().hasAnswer());
    assertThat(others).anyMatch(reply -> reply.resultNow().hasRejection());
  }

  @Test
  void modestLinesThatFillTheWindowLeaveRevokesTheirPartOfIt() {
    node.commits = false;
    for (int i = 0; i < 2_000; i++) {
      var _ = node.offer("modest" + i, granting(NOTES, 0));
    }
    List<CompletableFuture<Reply>> revokes =
        Stream.generate(() -> node.offer(revoking("", OTHER))).limit(90).toList();
    node.pass(1_100);
    node.commits = true;
    node.pass(20);

    assertThat(revokes).allMatch(reply -> reply.resultNow().hasAnswer());
  }

  @Test
  void revokesHaveRoomWhenGrantsDoNot() {
    List<CompletableFuture<Reply>> batches = offerBatches(6);
    for (int token = 0; token < 20; token++) {
      String name = "busy" + token;
      CompletableFuture<Reply> refused =
          Stream.generate(() -> node.offer(name, granting(NOTES, 0)))
              .filter(CompletableFuture::isDone)
              .findFirst()
              .orElseThrow();
      assertThat(refused.resultNow().getRejection().getKind())
          .isEqualTo(Rejection.Kind.KIND_OVERLOADED);
    }

    List<CompletableFuture<Reply>> singles =
        Stream.generate(() -> node.offer(revoking("", OTHER))).limit(1_000).toList();
    node.pass(50);

    assertThat(singles).allMatch(single -> single.resultNow().hasAnswer());
    assertThat(indexOf(singles.getFirst())).isLessThan(indexOf(batches.getLast()));
  }

  @Test
  void aSingleRevokeAndAWithdrawalOvertakeTheQueue() {
    List<CompletableFuture<Reply>> batches = offerBatches(8);
    CompletableFuture<Reply> withdrawn = node.offer(WITHDRAWAL);
    CompletableFuture<Reply> single = node.offer(revoking("", OTHER));
    node.pass(1);

    assertThat(List.of(withdrawn, single))
        .allMatch(reply -> 0 < indexOf(reply) && indexOf(reply) < indexOf(batches.getLast()));
  }

  private List<CompletableFuture<Reply>> offerBatches(int count) {
    return Stream.generate(() -> node.offer(BATCH)).limit(count).toList();
  }

  private static long indexOf(CompletableFuture<Reply> reply) {
    return reply.resultNow().getAnswer().getIndex();
  }
}
