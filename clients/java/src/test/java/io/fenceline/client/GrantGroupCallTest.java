package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.EPOCH_MISMATCH;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three grants wait for a leader, and so leave as one group. Only the last needs no key. */
class GrantGroupCallTest {
  private static final Instant END = Instant.parse("2040-01-01T00:00:00Z");

  private final FakeScheduler time = new FakeScheduler();
  private final FakeNode n1 = new FakeNode("n1", time);
  private final FakeNode n2 = new FakeNode("n2", time);
  private final Lane lane =
      new Lane(
          time,
          (address, listener) -> (address.port() == 1 ? n1 : n2).connect(listener),
          List.of("n1:1", "n2:2"),
          Duration.ofSeconds(30),
          Transport.QUICK);
  private final Query<GrantState> ann = grant(Grant.of("ann", "a", "s").until(END));
  private final Query<GrantState> bob = grant(Grant.of("bob", "a", "s").until(END));
  private final Query<GrantState> cat = grant(new Grant(Targets.grant("cat", "a", "s"), 3));

  @BeforeEach
  void send() {
    n1.leads = true;
    time.pass(10);
    assertThat(n1.requests).hasSize(1);
  }

  @Test
  void eachGetsItsOwnAnswer() {
    Problem mismatch = EPOCH_MISMATCH.atEpoch(2, "the grant is in epoch 2").problem();
    HeldBy hold = new HeldBy(7, "case");

    n1.last()
        .answer(
            new GroupReplies.Grants(
                Arrays.asList("t-ann", null, "t-cat"),
                List.of(new Granted.End(0, END)),
                List.of(new Granted.Held(2, hold)),
                List.of(new GroupReplies.Refused(1, mismatch))));
    time.pass(100);

    assertThat(ann.result()).isCompletedWithValue(new GrantState(0, "t-ann", END, null));
    assertThat(problem(bob)).isEqualTo(mismatch);
    assertThat(cat.result()).isCompletedWithValue(new GrantState(3, "t-cat", null, hold));
    assertThat(n1.requests).hasSize(1);
  }

  @Test
  void itMovesWholeUnderItsKeyEvenToANodeThatTakesItOnlyAsABatch() {
    n2.takesGrantGroups = false;
    failOver();

    assertThat(n2.requests).hasSize(1);
    Exchange moved = n2.last().exchange;
    assertThat(moved).isEqualTo(n1.last().exchange);
    assertThat(moved.line()).endsWith(" " + moved.headers().get(ApiProtocol.IDEMPOTENCY_KEY));

    n2.last()
        .answer(
            new Granted(
                2,
                List.of(new Granted.Conflict(1, 2)),
                Arrays.asList("t-ann", null, "t-cat"),
                List.of()));
    time.pass(100);

    assertThat(ann.result()).isCompleted();
    assertThat(cat.result()).isCompleted();
    assertThat(laterAt(n2)).as("for its reason").containsExactly(bob.exchange());
  }

  @Test
  void oneBadGrantFailsNoNeighbour() {
    n1.last().refuse(INVALID.because("item 2: too long"));
    time.pass(100);

    assertThat(laterAt(n1))
        .containsExactlyInAnyOrder(ann.exchange(), bob.exchange(), cat.exchange());
  }

  @Test
  void aGrantGetsNoSecondKeyWhileATryUnderTheFirstMayArrive() {
    failOver();
    n2.last().refuse(INVALID.because("item 2: the patient has too many grants"));
    time.pass(100);

    assertThat(problem(ann).is(UNAVAILABLE)).isTrue();
    assertThat(problem(bob).is(UNAVAILABLE)).isTrue();
    assertThat(laterAt(n2)).containsExactly(cat.exchange());
    assertThat(cat.mayHaveStrayCopy()).isTrue();
  }

  @Test
  void aRefusalForNowHalvesIt() {
    n1.last().refuse(OVERLOADED.retryAfter(50, "a grant has ended"));
    time.pass(200);

    assertThat(laterAt(n1)).hasSize(2).contains(ann.exchange());
  }

  @Test
  void anOlderNodeMayHaveAppliedWhatItRefusesAndSoGetsTheSameKeyAgain() {
    n1.takesGrantGroups = false;
    n1.last().refuse(OVERLOADED.retryAfter(50, "the log is at its capacity"));
    time.pass(200);

    assertThat(laterAt(n1)).containsExactly(n1.requests.get(0).exchange);
  }

  @Test
  void aRefusalForNowKeepsItWholeAfterAFailover() {
    failOver();
    n2.last().refuse(OVERLOADED.retryAfter(50, "a grant has ended"));
    time.pass(200);

    assertThat(laterAt(n2)).containsExactly(n1.last().exchange);
  }

  @Test
  void aGrantThatItsCallerHasCancelledIsNotSentAgain() {
    bob.result().cancel(false);
    failOver();

    assertThat(n2.requests.stream().map(each -> each.exchange)).containsExactly(cat.exchange());
    assertThat(problem(ann).is(UNAVAILABLE)).isTrue();
  }

  private void failOver() {
    n1.pause();
    n2.leads = true;
    time.pass(500);
  }

  private static List<Exchange> laterAt(FakeNode node) {
    return node.requests.stream().skip(1).map(each -> each.exchange).toList();
  }

  private Query<GrantState> grant(Grant grant) {
    var item = new GrantCalls.Item(grant, 0);
    Exchange request = Exchange.post("/v1/grants", Bodies.of(item));
    Query<GrantState> query =
        FencelineClient.query(
            item.needsKey() ? request.asGrantOnce() : request.asLine("grant"), GrantState.class);
    lane.submit(GrantGroupCall.ofGrant(query, grant.epoch()), Route.HEALTHY);
    return query;
  }

  private static Problem problem(Query<?> query) {
    assertThat(query.result()).isCompletedExceptionally();
    return ((FencelineException) catchThrowable(query.result()::join).getCause()).problem();
  }
}
