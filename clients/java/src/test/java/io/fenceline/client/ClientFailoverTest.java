package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.FORBIDDEN;
import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.receipt.Receipt;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The real lane, links and calls, on a simulated clock and three fake nodes. At first n2 leads. */
class ClientFailoverTest {
  private static final int PATIENCE_MILLIS = 15_000;
  private static final int WINDOW = 8;
  private static final int CAPACITY = 20;

  private final FakeScheduler time = new FakeScheduler();
  private final FakeNode n1 = new FakeNode("n1", time);
  private final FakeNode n2 = new FakeNode("n2", time);
  private final FakeNode n3 = new FakeNode("n3", time);
  private final List<FakeNode> nodes = List.of(n1, n2, n3);
  private final Lane lane =
      new Lane(
          time,
          (address, listener) -> nodes.get(address.port() - 1).connect(listener),
          List.of("n1:1", "n2:2", "n3:3"),
          Duration.ofMillis(PATIENCE_MILLIS),
          new Lane.Limits(ClientTimings.SILENCE, WINDOW, WINDOW, CAPACITY, 1 << 20));

  @BeforeEach
  void connect() {
    n2.leads = true;
    lane.connect();
    time.pass(1_900);
  }

  @Test
  void aCallGoesToTheLeaderAtOnce() {
    CompletableFuture<Long> result = query();
    assertThat(requestCounts()).containsExactly(0, 1, 0);

    n2.last().answer(7);
    time.pass(1);
    assertThat(result).isCompletedWithValue(7L);
  }

  @Test
  void aSlowCallIsNotSentAgainWhileItsNodeAnswersProbes() {
    submit();
    time.pass(PATIENCE_MILLIS - 1);

    assertThat(requestCounts()).containsExactly(0, 1, 0);
  }

  @Test
  void aKilledLeadersCallReachesTheNextLeaderWithinTwentyMillisOfItsElection() {
    CompletableFuture<Long> result = query();
    startElection();
    n2.kill();
    time.pass(130);
    elect(n3);
    time.pass(20);

    assertThat(requestCounts()).containsExactly(0, 1, 1);
    n3.last().answer(7);
    time.pass(1);
    assertThat(result).isCompletedWithValue(7L);
  }

  @Test
  void aSilentLeaderKeepsItsCallsForTheSilenceAndNoLonger() {
    n2.pause();
    submit();
    time.pass(ClientTimings.SILENCE);
    assertThat(requestCounts()).containsExactly(0, 1, 0);

    elect(n3);
    time.pass(ClientTimings.STALL + ClientTimings.TICK);
    assertThat(requestCounts()).containsExactly(0, 1, 1);
  }

  @Test
  void aGrantThatCameTooEarlyIsNotCalledRefusedWhileAnotherTryMayArrive() {
    var item = new GrantCalls.Item(new Grant(Targets.grant("p", "a", "s"), 1), 0);
    var early = Problem.Kind.EPOCH_MISMATCH.atEpoch(0, "the grant is in epoch 0");
    var late = Problem.Kind.EPOCH_MISMATCH.atEpoch(2, "the grant is in epoch 2");
    var query = new Query<>(Exchange.post("/v1/grants", Bodies.of(item)), json -> json);
    n2.pause();
    lane.submit(query, Route.HEALTHY);
    time.pass(1);
    assertThat(GrantCalls.requireFinal(query, item, early)).isSameAs(early);

    elect(n3);
    time.pass(500);

    assertThat(requestCounts()).containsExactly(0, 1, 1);
    assertThat(GrantCalls.requireFinal(query, item, late)).isSameAs(late);
    assertThatThrownBy(() -> GrantCalls.requireFinal(query, item, early))
        .isInstanceOfSatisfying(
            FencelineException.class, e -> assertThat(e.problem().status()).isEqualTo(503));
  }

  @Test
  void aLateAnswerFromTheFirstNodeStillCounts() {
    n2.pause();
    CompletableFuture<Long> result = query();
    elect(n3);
    time.pass(500);
    assertThat(requestCounts()).containsExactly(0, 1, 1);

    n2.last().answer(7);
    n2.resume();
    time.pass(2);
    assertThat(result).isCompletedWithValue(7L);
  }

  @Test
  void aCallThatReturnsToANodeThatStillHasItIsNotSentThereTwice() {
    n2.pause();
    submit();
    time.pass(500);
    assertThat(requestCounts()).containsExactly(1, 1, 0);

    n2.resume();
    n1.kill();
    time.pass(1_000);
    assertThat(requestCounts()).containsExactly(1, 1, 0);
  }

  @Test
  void ofTwoNodesThatClaimToLeadTheLaterOneGetsTheCalls() {
    submit();
    elect(n1);
    time.pass(200);

    assertThat(n2.leads).isTrue();
    assertThat(requestCounts()).containsExactly(1, 1, 0);
  }

  @Test
  void theClientsOwnPauseIsNotHeldAgainstTheLeader() {
    submit();
    n2.pause();
    time.pass(100);
    time.freeze(5_000);
    time.pass(10);
    n2.resume();
    time.pass(500);

    assertThat(requestCounts()).containsExactly(0, 1, 0);
    assertThat(n2.connects).isEqualTo(1);
  }

  @Test
  void aLongSilenceClosesTheConnectionAndOpensAnother() {
    n2.pause();
    submit();
    time.pass(ClientTimings.HANG_UP);
    assertThat(n2.connects).isEqualTo(1);

    time.pass(200);
    assertThat(n2.connects).isEqualTo(2);
  }

  @Test
  void aRefusalForWantOfALeaderIsRetriedAsSoonAsOneIsFound() {
    submit();
    n2.leads = false;
    startElection();
    n2.last().refuse(UNAVAILABLE.retryAfter(5_000, "the leader is changing"));
    time.pass(200);
    elect(n1);
    time.pass(20);
    assertThat(requestCounts()).containsExactly(1, 1, 0);

    time.pass(11_000);
    assertThat(requestCounts()).as("the hint's timer sends nothing more").containsExactly(1, 1, 0);
  }

  @Test
  void overloadIsRetriedOnTheSameNodeAfterAHintThatDoublesUpToEightTimes() {
    submit();
    for (int leastMillis : List.of(50, 100, 200, 400, 400)) {
      FakeNode.Request refused = n2.last();
      long refusedMillis = time.millis();
      refused.refuse(OVERLOADED.retryAfter(50, "too many requests are waiting"));
      time.pass(1_000);

      assertThat(n2.last().millis - refusedMillis)
          .isBetween((long) leastMillis, 2L * leastMillis + 3);
    }
    assertThat(requestCounts()).containsExactly(0, 6, 0);
  }

  @Test
  void aRefusalWithNoHintIsFinal() {
    CompletableFuture<Long> result = query();
    n2.last().refuse(FORBIDDEN.because("no"));
    time.pass(1_000);

    assertThat(problem(result).is(FORBIDDEN)).isTrue();
    assertThat(requestCounts()).containsExactly(0, 1, 0);
  }

  @Test
  void aRevokeIsRetriedWithItsIdempotencyKey() {
    SingleRevoke revoke = revoke("key-1");
    lane.submit(revoke.alone(), Route.HEALTHY);
    failOverToN3();

    assertThat(n3.last().exchange).isEqualTo(n2.last().exchange);
    assertThat(n3.last().exchange.headers()).containsEntry(ApiProtocol.IDEMPOTENCY_KEY, "key-1");
    n3.last().line(accepted(41));
    time.pass(1);
    assertThat(revoke.revocation().accepted()).isCompletedWithValue(accepted(41));
  }

  @Test
  void aGroupIsRetriedWholeWithEveryKey() {
    RevokeGroupCall.submit(lane, List.of(revoke("key-1"), revoke("key-2")));
    failOverToN3();

    assertThat(requestCounts()).containsExactly(0, 1, 1);
    assertThat(n3.last().exchange).isEqualTo(n2.last().exchange);
    assertThat(n3.last().exchange.body().toString()).contains("\"key-1\"", "\"key-2\"");
  }

  @Test
  void revokesThatComeFarApartEachLeaveAtOnce() {
    RevokeGatherer gatherer = new RevokeGatherer(lane, time, 100);
    for (int sent = 1; sent <= 3; sent++) {
      gatherer.submit(revoke("key-" + sent));
      time.pass(0);
      assertThat(n2.requests).hasSize(sent);
      time.pass(1);
    }
  }

  @Test
  void aCallerThatIsSlowerThanTheClientStillSendsItsBurstInFewGroups() {
    RevokeGatherer gatherer = new RevokeGatherer(lane, time, 100);
    for (int i = 0; i < 20; i++) {
      gatherer.submit(revoke("key-" + i));
      time.pass(0);
    }
    assertThat(n2.requests).hasSize(2);

    time.pass(1);
    assertThat(n2.requests).hasSize(3);
    assertThat(n2.last().exchange.body().toString()).contains("\"key-2\"", "\"key-19\"");

    time.pass(1);
    gatherer.submit(revoke("after-a-pause"));
    time.pass(0);
    assertThat(n2.requests).hasSize(4);
  }

  @Test
  void revokesThatComeOneByOneInAStallLeaveItInGroups() {
    RevokeGatherer gatherer = new RevokeGatherer(lane, time, 1_000);
    for (int i = 0; i < 2 * WINDOW + 60; i++) {
      gatherer.submit(revoke("key-" + i));
      time.pass(1);
    }
    for (int i = 0; i < n2.requests.size(); i++) {
      n2.requests.get(i).answer(7);
      time.pass(20);
    }
    assertThat(n2.requests).hasSize(WINDOW + 2);
    assertThat(n2.last().exchange.body().toString()).contains("key-" + (2 * WINDOW + 59));
  }

  @Test
  void acceptedRevokesAreNotSentAgainButOnlyWaitedFor() {
    RevokeGroupCall.submit(lane, List.of(revoke("key-1"), revoke("key-2")));
    time.pass(0);
    n2.last()
        .line(
            new GroupReplies.Outcomes(
                List.of(
                    new GroupReplies.Outcome(accepted(41), null),
                    new GroupReplies.Outcome(accepted(42), null))));
    failOverToN3();

    assertThat(n3.requests.stream().map(request -> request.exchange))
        .containsExactly(Exchange.receiptsWait(List.of(41L, 42L)));
  }

  @Test
  void aGroupsWaitThatANodeRefusesGoesOnForEachReceiptAlone() {
    acceptedRevokesAreNotSentAgainButOnlyWaitedFor();

    n3.last().refuse(Problem.Kind.INVALID.because("the node takes no such call"));
    time.pass(5);

    assertThat(n3.requests.stream().skip(1).map(request -> request.exchange))
        .containsExactlyInAnyOrder(Exchange.receiptWait(41), Exchange.receiptWait(42));
  }

  /** A follower can say that it is healthy, and yet get the seals seconds after the leader. */
  @Test
  void lateReceiptsThatAFailoverLeftAtAFollowerAreAskedOfTheLeaderToo() {
    lane.submit(revoke("before").alone(), Route.HEALTHY);
    time.pass(0);
    n2.last().line(accepted(41));
    time.pass(1);
    n2.pause();
    time.pass(400);
    SingleRevoke during = revoke("during");
    RevokeGroupCall.submit(lane, List.of(during));
    time.pass(0);
    n1.last()
        .line(new GroupReplies.Outcomes(List.of(new GroupReplies.Outcome(accepted(42), null))));
    submit();
    assertThat(requestCounts()).containsExactly(3, 1, 0);

    elect(n3);
    time.pass(300);
    assertThat(n3.requests).as("before any receipt is late").isEmpty();
    time.pass(3_000);

    assertThat(n3.requests.stream().map(request -> request.exchange))
        .containsExactlyInAnyOrder(Exchange.receiptWait(41), Exchange.receiptsWait(List.of(42L)));
  }

  @Test
  void afterAFailoverNewRevokesGoAheadOfOlderWaitsForReceipts() {
    RevokeGroupCall.submit(lane, List.of(revoke("key-1"), revoke("key-2")));
    time.pass(0);
    n2.last()
        .line(
            new GroupReplies.Outcomes(
                List.of(new GroupReplies.Outcome(accepted(41), null, List.of(1)))));
    time.pass(1);
    lane.submit(revoke("new").alone(), Route.HEALTHY);
    failOverToN3();

    assertThat(n3.requests).hasSize(2);
    assertThat(n3.requests.get(0).exchange.headers())
        .containsEntry(ApiProtocol.IDEMPOTENCY_KEY, "new");
  }

  @Test
  void aWindowThatIsFullOfRevokesKeepsNoWaitForAReceiptBack() {
    lane.submit(revoke("accepted").alone(), Route.HEALTHY);
    time.pass(0);
    n2.last().line(accepted(41));
    time.pass(1);
    IntStream.range(0, WINDOW + 1)
        .forEach(i -> lane.submit(revoke("key-" + i).alone(), Route.HEALTHY));
    failOverToN3();

    assertThat(n3.requests).hasSize(WINDOW + 1);
    assertThat(n3.last().exchange).isEqualTo(Exchange.receiptWait(41));
  }

  @Test
  void revokesGoAheadOfOlderCallsThatWaitForTheWindow() {
    IntStream.range(0, WINDOW + 3).forEach(unused -> submit());
    lane.submit(revoke("key-1").alone(), Route.HEALTHY);
    time.pass(100);

    assertThat(n2.requests).hasSize(WINDOW + 1);
    assertThat(n2.last().exchange.headers()).containsEntry(ApiProtocol.IDEMPOTENCY_KEY, "key-1");
  }

  @Test
  void unansweredRevokesLeaveOtherCallsTheirWholeWindow() {
    IntStream.range(0, WINDOW).forEach(i -> lane.submit(revoke("key-" + i).alone(), Route.HEALTHY));
    IntStream.range(0, WINDOW + 3).forEach(unused -> submit());
    time.pass(100);

    assertThat(n2.requests).hasSize(2 * WINDOW);
  }

  @Test
  void aRevokeThatWaitsForItsWindowHoldsUpNoOtherKindAndTakesItsOwnNextPlace() {
    IntStream.range(0, WINDOW + 1).forEach(unused -> submit());
    time.pass(1);
    var query = n2.last();
    IntStream.rangeClosed(0, WINDOW)
        .forEach(i -> lane.submit(revoke("key-" + i).alone(), Route.HEALTHY));
    time.pass(1);
    query.answer(7);
    time.pass(5);
    assertThat(n2.requests).hasSize(2 * WINDOW + 1);
    assertThat(n2.last().exchange).isEqualTo(query.exchange);

    n2.requests.get(2 * WINDOW - 1).line(accepted(41));
    time.pass(5);
    assertThat(n2.requests).hasSize(2 * WINDOW + 2);
    assertThat(n2.last().exchange.headers()).containsKey(ApiProtocol.IDEMPOTENCY_KEY);
  }

  @Test
  void atItsDeadlineARevokeFailsWithWhatIsNeededToResume() {
    SingleRevoke accepted = revoke("key-1");
    SingleRevoke unknown = revoke("key-2");
    lane.submit(accepted.alone(), Route.HEALTHY);
    lane.submit(unknown.alone(), Route.HEALTHY);
    time.pass(0);
    n2.requests.get(0).line(accepted(41));
    time.pass(1);
    nodes.forEach(FakeNode::kill);
    time.pass(PATIENCE_MILLIS - 1);
    assertThat(unknown.revocation().accepted()).isNotDone();

    time.pass(ClientTimings.SWEEP + ClientTimings.TICK);
    assertThat(problem(unknown.revocation().accepted()).detail())
        .contains("n2:2: java.io.IOException: connection refused", "idempotency key key-2");
    assertThat(problem(accepted.revocation().complete()).detail())
        .contains("accepted as receipt 41");
  }

  @Test
  void aCallOutlastsAnOutageOfEveryNodeWithoutFloodingThem() {
    nodes.forEach(FakeNode::kill);
    submit();
    time.pass(10_000);
    assertThat(n1.connects).isLessThanOrEqualTo(102);

    n1.restart();
    elect(n1);
    time.pass(ClientTimings.STALLED_REDIAL + ClientTimings.TICK);
    assertThat(requestCounts()).containsExactly(1, 0, 0);
  }

  @Test
  void probingSlowsDownWhenNoLeaderIsFoundWithinASecond() {
    n2.kill();
    startElection();
    submit();
    time.pass(2_000);
    int before = n1.probes;
    time.pass(1_000);

    assertThat(n1.probes - before).isBetween(15, 25);
  }

  @Test
  void aLeaderWhoseCertificateTheOthersCallWithdrawnGetsNoCall() {
    n1.withdrawn = List.of("n2");
    n3.withdrawn = List.of("n2");
    time.pass(ClientTimings.IDLE_PROBE + ClientTimings.TICK);
    submit();

    assertThat(requestCounts()).containsExactly(1, 0, 0);
  }

  @Test
  void aCallForOneNodeNeverMoves() {
    lane.submit(new Query<>(Exchange.get("/v1/status"), json -> json), new Route.Only("n3"));
    n3.pause();
    time.pass(5_000);

    assertThat(requestCounts()).containsExactly(0, 0, 1);
  }

  @Test
  void aCallForANodeThatIsNotListedFailsOnceEveryNodeHasGivenItsName() {
    n3.kill();
    Query<byte[]> query = new Query<>(Exchange.get("/v1/status"), json -> json);
    lane.submit(query, new Route.Only("n4"));
    time.pass(3_000);
    assertThat(query.result()).as("it may be the one that is down").isNotDone();

    n3.restart();
    time.pass(1_000);

    assertThat(problem(query.result()).detail()).contains("n4", "n1, n2, n3", "client.json");
  }

  @Test
  void receiptsThatAreLateKeepNoRevokeFromBeingAccepted() {
    RevokeGatherer gatherer = new RevokeGatherer(lane, time, 1);
    for (int id = 1; id <= 10; id++) {
      SingleRevoke revoke = revoke("key-" + id);
      gatherer.submit(revoke);
      time.pass(1);
      n2.last()
          .line(new GroupReplies.Outcomes(List.of(new GroupReplies.Outcome(accepted(id), null))));
      time.pass(2);
      assertThat(revoke.revocation().accepted()).isCompletedWithValue(accepted(id));
    }

    SingleRevoke beyond = revoke("beyond");
    gatherer.submit(beyond);
    assertThat(problem(beyond.revocation().accepted()).is(OVERLOADED)).isTrue();
  }

  @Test
  void callsPastTheCapacityAreRefusedAtOnce() {
    IntStream.range(0, CAPACITY).forEach(unused -> submit());

    assertThat(problem(query()).is(OVERLOADED)).isTrue();
  }

  @Test
  void callsThatFillTheCapacityShutNoRevokeOut() {
    IntStream.range(0, CAPACITY).forEach(unused -> submit());

    List<SingleRevoke> revokes =
        IntStream.rangeClosed(0, CAPACITY).mapToObj(i -> revoke("key-" + i)).toList();
    revokes.forEach(revoke -> RevokeGroupCall.submit(lane, List.of(revoke)));

    assertThat(revokes.subList(0, CAPACITY)).noneMatch(each -> each.revocation().isSettled());
    assertThat(problem(revokes.get(CAPACITY).revocation().accepted()).is(OVERLOADED)).isTrue();
  }

  @Test
  void callsThatFillTheBytesShutNoRevokeOutUntilTwiceAsManyWait() {
    byte[] large = new byte[(2 << 20) - 1];
    lane.submit(new Query<>(Exchange.post("/v1/number", large), json -> json), Route.HEALTHY);
    assertThat(problem(query()).is(OVERLOADED)).isTrue();

    SingleRevoke taken = revoke("taken");
    RevokeGroupCall.submit(lane, List.of(taken));
    SingleRevoke beyond = revoke("beyond");
    RevokeGroupCall.submit(lane, List.of(beyond));

    assertThat(taken.revocation().isSettled()).isFalse();
    assertThat(problem(beyond.revocation().accepted()).is(OVERLOADED)).isTrue();
  }

  @Test
  void closingFailsSentQueuedAndLaterCallsAndLeavesNoTimer() {
    List<CompletableFuture<Long>> open =
        IntStream.range(0, WINDOW + 2).mapToObj(unused -> query()).toList();
    lane.close();

    assertThat(open).allSatisfy(result -> assertThat(problem(result).is(UNAVAILABLE)).isTrue());
    assertThat(problem(query()).detail()).contains("closed");
    time.pass(100);
    assertThat(requestCounts()).containsExactly(0, WINDOW, 0);
    assertThat(time.isIdle()).isTrue();
  }

  private void failOverToN3() {
    time.pass(1);
    startElection();
    n2.kill();
    time.pass(130);
    elect(n3);
    time.pass(50);
  }

  private void startElection() {
    nodes.forEach(node -> node.healthy = false);
  }

  private void elect(FakeNode leader) {
    nodes.forEach(node -> node.healthy = true);
    leader.leads = true;
  }

  private void submit() {
    assertThat(query()).isNotDone();
  }

  private CompletableFuture<Long> query() {
    Query<Long> query =
        new Query<>(Exchange.get("/v1/number"), json -> ApiProtocol.decode(json, Long.class));
    lane.submit(query, Route.HEALTHY);
    time.pass(0);
    return query.result();
  }

  private List<Integer> requestCounts() {
    return nodes.stream().map(node -> node.requests.size()).toList();
  }

  private static SingleRevoke revoke(String key) {
    return new SingleRevoke(Targets.patient("p1"), Revocation.<Receipt>open(key));
  }

  private static Accepted accepted(long receipt) {
    return new Accepted(receipt, receipt, false, 1, List.of(), List.of());
  }

  private static Problem problem(CompletableFuture<?> result) {
    assertThat(result).isCompletedExceptionally();
    return ((FencelineException) catchThrowable(result::join).getCause()).problem();
  }
}
