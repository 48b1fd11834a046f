package io.fenceline.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.receipt.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What a new leader is sent of the calls that have piled up at the peak. Its code is cold, so the
 * slowest receipt depends on how many calls it gets before the oldest. The clock is simulated.
 */
class ClientBacklogTest {
  private static final int PATIENCE_MILLIS = 15_000;
  private static final int FENCE_WAIT_MILLIS = 4_400;
  private static final int ELECTION_MILLIS = 280;
  private static final int REVOKES_PER_MILLI = 10;
  private static final int GRANTS_PER_MILLI = 3;
  private static final Pattern KEY = Pattern.compile("key-(\\d+)");

  private final FakeScheduler time = new FakeScheduler();
  private final FakeNode old = new FakeNode("n1", time);
  private final FakeNode next = new FakeNode("n2", time);
  private final Lane lane =
      new Lane(
          time,
          (address, listener) -> (address.port() == 1 ? old : next).connect(listener),
          List.of("n1:1", "n2:2"),
          Duration.ofMillis(PATIENCE_MILLIS),
          Transport.QUICK);
  private RevokeGatherer gatherer = new RevokeGatherer(lane, time, 60_000);
  private final List<SingleRevoke> revokes = new ArrayList<>();

  @BeforeEach
  void connect() {
    old.leads = true;
    lane.connect();
    time.pass(1_900);
    next.healthy = false;
    time.pass(ClientTimings.IDLE_PROBE);
  }

  @Test
  void theRevokesThatAPausedLeaderHadGoBeforeThoseThatWereNeverSent() {
    old.pause();
    peak(ELECTION_MILLIS);

    List<Integer> sent = electAndAcceptAll();

    assertThat(sent).isEqualTo(IntStream.range(0, revokes.size()).boxed().toList());
  }

  @Test
  void revokesThatHavePiledUpShareCalls() {
    peak(1);
    old.kill();
    peak(ELECTION_MILLIS);

    assertThat(electAndAcceptAll()).hasSameSizeAs(revokes).doesNotHaveDuplicates();

    assertThat(next.requests.stream().filter(request -> !keysIn(request).isEmpty()))
        .hasSizeLessThanOrEqualTo(revokes.size() / (ApiProtocol.MAX_GROUP - REVOKES_PER_MILLI));
  }

  @Test
  void aRevokeLosesNoPatienceByTheCompanyOfAnOlderOne() {
    old.kill();
    SingleRevoke early = revoke();
    time.pass(PATIENCE_MILLIS / 2);
    SingleRevoke late = revoke();
    elect();

    time.pass(PATIENCE_MILLIS - 1);

    assertThat(early.revocation().accepted()).isCompletedExceptionally();
    assertThat(late.revocation().accepted()).isNotDone();
  }

  @Test
  void aLateAnswerFromThePausedLeaderStillCounts() {
    old.pause();
    peak(3);
    time.pass(ELECTION_MILLIS);
    elect();
    time.pass(50);
    assertThat(next.requests.stream().flatMap(request -> keysIn(request).stream()))
        .hasSameSizeAs(revokes);

    accept(old.requests.stream().filter(each -> !keysIn(each).isEmpty()).findFirst().orElseThrow());
    old.resume();
    time.pass(2);

    assertThat(revokes.get(0).revocation().accepted()).isCompletedWithValue(acceptance(0));
  }

  @Test
  void aRevokeThatIsAcceptedAtTheEndOfItsPatienceStillWaitsForItsReceipt() {
    SingleRevoke revoke = revoke();
    time.pass(PATIENCE_MILLIS - 500);
    accept(old.last());
    time.pass(1_000);
    old.kill();
    elect();
    time.pass(FENCE_WAIT_MILLIS);

    assertThat(revoke.revocation().complete()).isNotDone();
    assertThat(next.last().exchange).isEqualTo(Exchange.receiptsWait(List.of(1L)));
  }

  @Test
  void thatWaitEndsToo() {
    SingleRevoke revoke = revoke();
    time.pass(PATIENCE_MILLIS - 500);
    accept(old.last());

    time.pass(ClientTimings.RECEIPT + ClientTimings.SWEEP + ClientTimings.TICK);

    assertThatThrownBy(revoke.revocation()::await).hasMessageContaining("accepted as receipt 1");
  }

  @Test
  void aRefusalSaysWhetherTheLogOrTheReceiptsAreBehind() {
    gatherer = new RevokeGatherer(lane, time, 1);
    for (int i = 0; i < 10; i++) {
      SingleRevoke taken = revoke();
      time.pass(5);
      assertThatThrownBy(revoke().revocation()::await).hasMessageContaining("the log is behind");
      accept(old.last());
      time.pass(5);
      assertThat(taken.revocation().accepted()).isCompleted();
    }

    assertThatThrownBy(revoke().revocation()::await).hasMessageContaining("hosts are slow");
  }

  private void peak(int millis) {
    for (int i = 0; i < millis; i++) {
      IntStream.range(0, REVOKES_PER_MILLI).forEach(unused -> revoke());
      for (int grant = 0; grant < GRANTS_PER_MILLI; grant++) {
        lane.submit(new Query<>(Exchange.get("/v1/grant"), json -> json), Route.HEALTHY);
      }
      time.pass(1);
    }
  }

  private SingleRevoke revoke() {
    var revoke =
        new SingleRevoke(Targets.patient("p"), Revocation.<Receipt>open("key-" + revokes.size()));
    revokes.add(revoke);
    gatherer.submit(revoke);
    return revoke;
  }

  private void elect() {
    next.healthy = true;
    next.leads = true;
  }

  /** Returns the revokes in the order in which they reached the new leader. */
  private List<Integer> electAndAcceptAll() {
    elect();
    time.pass(30);
    List<Integer> sent = new ArrayList<>();
    for (int i = 0; i < next.requests.size(); i++) {
      FakeNode.Request request = next.requests.get(i);
      sent.addAll(keysIn(request));
      if (keysIn(request).isEmpty()) {
        request.answer(0);
      } else {
        accept(request);
      }
      time.pass(1);
    }
    for (int key = 0; key < revokes.size(); key++) {
      assertThat(revokes.get(key).revocation().accepted()).isCompletedWithValue(acceptance(key));
    }
    return sent;
  }

  private static void accept(FakeNode.Request request) {
    request.line(
        new GroupReplies.Outcomes(
            keysIn(request).stream()
                .map(key -> new GroupReplies.Outcome(acceptance(key), null))
                .toList()));
  }

  private static Accepted acceptance(int key) {
    return new Accepted(key + 1, key + 1, false, 1, List.of(), List.of());
  }

  private static List<Integer> keysIn(FakeNode.Request request) {
    return KEY.matcher(request.exchange.body().toString())
        .results()
        .map(match -> Integer.valueOf(match.group(1)))
        .toList();
  }
}
