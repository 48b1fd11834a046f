package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.CellValues;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ClockSample;
import io.fenceline.protocol.pb.GrantState;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.StoreRequest;
import io.fenceline.protocol.pb.Target;
import io.fenceline.raft.time.Interval;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A minority of wrong clocks moves no end, stamp or expiry, and a doubt that is left is shown. The
 * third of three nodes is away unless a test says otherwise.
 */
class OneWrongClockTest extends OnOneNode {
  private static final long SECOND = 1_000_000;
  private static final long DAY = 86_400 * SECOND;

  /** The true time less the boot clock. */
  private long bootedMicros = 10 * DAY;

  @BeforeEach
  void beginLateEnoughForClocksToBeBehind() {
    node.wallErrorMicros = bootedMicros;
    node.errorAtStartMicros = bootedMicros;
    assertThat(node.confirmTime(trueMicros()).getDone()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "false, -86400", "false, -50", "false, -1", "false, 1", "false, 50", "false, 86400",
    "true, -86400", "true, -50", "true, -1", "true, 1", "true, 50", "true, 86400"
  })
  void aNodesStepBesideAnAbsentNodeMovesNoEndAndRaisesNoDoubt(boolean leads, long seconds) {
    long end = trueMicros() + DAY;
    grant(LABS, end, 0);

    node.wallErrorMicros += leads ? seconds * SECOND : 0;
    node.othersAheadMicros = (leads ? -seconds : seconds) * SECOND;

    assertRevokedAt(end);
    assertThat(credentialTime()).isEqualTo(Instant.ofEpochSecond(trueMicros() / SECOND));
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400, -50, 50, 86_400})
  void norDoesItBesideRightClocksThatDiffer(long seconds) {
    long end = trueMicros() + 100 * SECOND;
    grant(LABS, end, 0);

    node.thirdAheadMicros = -40_000L;
    node.othersAheadMicros = seconds * SECOND;

    assertRevokedAt(end);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600, -2, 2, 3_600})
  void oneHostOfTwoMovesNeitherAnEndNorAStamp(long seconds) {
    hearHosts(0, seconds);
    long granted = trueMicros();
    grant(LABS, granted + SECOND / 2, 0);
    Answer listed = node.ask(Request.newBuilder().setList(LABS).build());

    assertThat(listed.getListed(0).getGrantedMillis() * 1_000).isBetween(granted, granted + 2_000);
    node.pass(450);
    assertThat(node.ledger.position()).isZero();
    node.pass(150);
    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(node.ledger.position()).isOne();
  }

  @Test
  void norDoesItDateAHoldOrTheStartOfAGapEarly() {
    grant(LABS, 0, 0);
    hearHosts(0, -3_600);
    long before = trueMicros();

    node.ask(HoldsTest.holding("case", LABS).build());

    assertThat(node.ledger.holds().oldestMicros()).isBetween(before - 1_000, trueMicros());
    assertThat(node.ledger.time().lastOrderedMicros()).isBetween(before - 1_000, trueMicros());
  }

  @Test
  void anEndThatOnlyTheNodesHaveReachedIsHeldAndTheDoubtIsShown() {
    grant(LABS, trueMicros() + SECOND, 0);

    for (int turn = 0; turn < 15; turn++) {
      hearHosts(-30);
      node.pass(100);
    }
    assertThat(isHeld()).isTrue();
    assertThat(node.doubtsTheTime()).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();

    hearHosts(0);
    node.pass(1_200);
    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(node.doubtsTheTime()).isFalse();
  }

  @Test
  void clocksThatNothingDecidesBetweenHoldByTheLaterAndRevokeByTheEarlier() throws IOException {
    grant(LABS, trueMicros() + 45 * SECOND, 0);
    reboot(40 * SECOND, -30 * SECOND);
    assertThat(node.doubtsTheTime()).isTrue();
    assertThat(isHeld()).isFalse();

    node.pass(5_000);
    assertThat(isHeld()).isTrue();
    node.pass(28_000);
    assertThat(node.ledger.revokeCount()).isZero();
    node.pass(2_000);
    assertThat(node.ledger.revokeCount()).isOne();
  }

  /** The outage took ten hours, and to the nodes it seems to have taken so many seconds. */
  @ParameterizedTest
  @ValueSource(longs = {5, 3_600})
  void hostsShowAnOutageThatTheNodesClocksHide(long seemingSeconds) throws IOException {
    grant(LABS, trueMicros() + DAY / 4, 0);
    reboot(seemingSeconds * SECOND, 0);
    bootedMicros += (36_000 - seemingSeconds) * SECOND;

    for (int turn = 0; turn < 15; turn++) {
      hearHosts(0, 0, -36_000);
      node.pass(100);
    }
    node.elect();
    node.pass(200);

    assertThat(isHeld()).as("stopped after its end").isTrue();
    assertThat(node.doubtsTheTime()).isTrue();
    assertThat(node.ledger.revokeCount()).isZero();
  }

  @Test
  void hostsThatRunAheadHoldNothingOnceTheyHaveBorneTheNodesOut() throws IOException {
    grant(LABS, trueMicros() + DAY / 4, 0);
    reboot(5 * SECOND, 0);
    hearHosts(0, 0, 86_400);
    node.pass(100);

    hearHosts(86_400, 86_400, 86_400);
    node.pass(1_500);

    assertThat(node.ledger.position()).isZero();
    assertThat(node.doubtsTheTime()).isFalse();
  }

  @Test
  void aGrantThatIsDatedByTheLaterOfThemSaysSo() throws IOException {
    grant(OTHER, 0, 0);
    reboot(40 * SECOND, DAY);
    grant(LABS, 0, 0);

    var doubted = node.ask(Request.newBuilder().setList(LABS).build()).getListed(0);
    var earlier = node.ask(Request.newBuilder().setList(OTHER).build()).getListed(0);

    assertThat(doubted.getGrantedBeforeMillis()).isEqualTo(doubted.getGrantedMillis()).isPositive();
    assertThat(earlier.getGrantedBeforeMillis()).isZero();
  }

  @Test
  void aStoreThatIsRetiredAfterARevokeIsReportedWhateverThatRevokesTime() {
    var store =
        StoreRequest.newBuilder().setName("lake").setOwner("team").setEraseWithinSeconds(60);
    node.ask(
        Request.newBuilder().setStore(store.setAction(StoreRequest.Action.ACTION_DECLARE)).build());
    long revoke = node.revoke(LABS);
    node.ask(
        Request.newBuilder().setStore(store.setAction(StoreRequest.Action.ACTION_RETIRE)).build());

    Request.Builder query = Request.newBuilder();
    query
        .getErasuresBuilder()
        .addRevokesBuilder()
        .setId(revoke)
        .setAcceptedMicros(trueMicros() + DAY);

    assertThat(node.ask(query.build()).toString()).contains("lake");
  }

  @Test
  void anOperatorDecidesBetweenThem() throws IOException {
    grant(LABS, trueMicros() + DAY / 2, 0);
    reboot(40 * SECOND, DAY);
    assertThat(isHeld()).isTrue();

    assertThat(node.confirmTime(trueMicros()).getDone()).isTrue();
    node.pass(1_000);

    assertThat(node.doubtsTheTime()).isFalse();
    assertThat(isHeld()).isFalse();
    assertThat(node.ledger.revokeCount()).isZero();
  }

  @Test
  void aRenewalIsKeptWhileTheNodesDisagree() throws IOException {
    long end = trueMicros() + 60 * SECOND;
    grant(LABS, end, 0);
    reboot(7_200 * SECOND, 15 * SECOND);
    assertThat(node.doubtsTheTime()).isTrue();

    assertThat(grant(LABS, end + 365 * DAY, end).getEndsMicros()).isEqualTo(end + 365 * DAY);
  }

  @Test
  void aLiftUndoesNoEndButFreesAGrantThatHasBeenExtended() throws IOException {
    long end = trueMicros() + 50 * SECOND;
    grant(LABS, end, 0);
    reboot(700 * SECOND, 0);
    var lift = LiftRequest.newBuilder().addHolds(node.ledger.position()).setRank(2);
    Request lifting = Request.newBuilder().setLift(lift).build();

    assertThat(node.ask(lifting).getRejection().getReason()).contains("time confirm");
    assertThat(isHeld()).isTrue();

    grant(LABS, end + DAY, end);
    assertThat(node.ask(lifting).hasRejection()).isFalse();
    assertThat(isHeld()).isFalse();
  }

  @Test
  void theStatusNeverCountsFewerEndsThanAConfirmationRevokes() {
    int ending = 5_000;
    Request.Builder mass = Request.newBuilder();
    for (int i = 0; i < ending; i++) {
      mass.getGrantBuilder()
          .addItemsBuilder()
          .setTarget(OneNode.target("q" + i, "study", "labs"))
          .setEndsMicros(trueMicros() + DAY / 2);
    }
    node.ask(mass.build());
    grant(LABS, 0, 0);
    node.ask(HoldsTest.holding("case", LABS).build());

    node.wallErrorMicros += DAY;
    node.commits = false;
    for (int entry = 0; entry < 300; entry++) {
      node.passOneEntry();
      if (node.doubtsTheTime()) {
        assertThat(node.core.ownStatus().getHeldEnds()).isGreaterThanOrEqualTo(ending);
      }
    }

    assertThat(node.core.ownStatus().getHeldEnds()).isEqualTo(ending);
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400, -30, 86_400})
  void aStepOfAllClocksNeitherRevivesACredentialNorLocksItsHolderOut(long seconds) {
    Instant before = credentialTime();

    node.wallErrorMicros += seconds * SECOND;
    node.pass(1_000);

    assertThat(credentialTime()).isBetween(before, before.plusSeconds(2));
  }

  private void assertRevokedAt(long endMicros) {
    node.pass(100);
    while (endMicros - trueMicros() > 5 * SECOND) {
      node.standStill(Duration.ofSeconds(3));
      node.pass(1);
    }
    node.pass((int) ((endMicros - trueMicros()) / 1_000) - 2);
    assertThat(node.ledger.position()).as("before its end").isZero();
    assertThat(node.doubtsTheTime()).isFalse();
    node.pass(50);
    assertThat(node.ledger.revokeCount()).isOne();
    assertThat(node.ledger.position()).as("with no hold").isOne();
  }

  /** A new leader has measured nothing, and the other node's clock is so far ahead of its own. */
  private void reboot(long outageMicros, long otherAheadMicros) throws IOException {
    bootedMicros = trueMicros() + outageMicros;
    Path next = directory.resolve("next");
    node.checkpoint(next);
    try (OneNode earlier = node) {
      node = new OneNode(next);
      node.continueAfter(earlier);
    }
    node.wallErrorMicros = bootedMicros;
    node.othersAheadMicros = otherAheadMicros;
    node.elect();
    node.pass(100);
  }

  private void hearHosts(long... errorSeconds) {
    List<ClockSample> samples =
        IntStream.range(0, errorSeconds.length)
            .mapToObj(host -> {
              long micros = trueMicros() + errorSeconds[host] * SECOND;
              return ClockSample.newBuilder()
                  .setHost("h" + host)
                  .setTime(new Interval(micros, micros).toMoment())
                  .build();
            })
            .toList();
    node.hostClocks.add(samples, node.bootNanos(), node.bootNanos());
    node.checksHosts = true;
  }

  private GrantState grant(Target target, long endsMicros, long extendsMicros) {
    Request.Builder request = OneNode.granting(target, 0).toBuilder();
    request
        .getGrantBuilder()
        .getItemsBuilder(0)
        .setEndsMicros(endsMicros)
        .setExtendsMicros(extendsMicros);
    return node.ask(request.build()).getGrants(0);
  }

  private Instant credentialTime() {
    return node.core.credentialTime().agreed();
  }

  private long trueMicros() {
    return bootedMicros + node.bootNanos() / 1_000;
  }

  private boolean isHeld() {
    return CellValues.isHeld(node.ledger.cells().get(0));
  }
}
