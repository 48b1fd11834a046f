package io.fenceline.client;

import static io.fenceline.client.Problem.Kind.OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.receipt.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's real limits, against a log of a set speed and distance, on a simulated clock. */
class ClientWindowsTest {
  private static final Pattern ITEM = Pattern.compile("\"patient\"");
  private static final int BURST = 40_000;

  private final FakeScheduler time = new FakeScheduler();
  private final FakeNode first = new FakeNode("n1", time);
  private final FakeNode second = new FakeNode("n2", time);
  private final Lane lane =
      new Lane(
          time,
          (address, listener) -> (address.port() == 1 ? first : second).connect(listener),
          List.of("n1:1", "n2:2"),
          Duration.ofSeconds(30),
          Transport.QUICK);
  private final RevokeGatherer gatherer = new RevokeGatherer(lane, time, 60_000);
  private final List<Long> revokeMillis = new ArrayList<>();
  private final List<Long> grantMillis = new ArrayList<>();

  // The log works on one request at a time, and answers it a round trip later.
  private FakeNode log = first;
  private int roundTripMillis = 70;
  private double itemsPerMilli = 100;
  private int mostHeld = Integer.MAX_VALUE;
  private int seen;
  private int held;
  private int refusedItems;
  private double busyUntilMillis;
  private long lastId;

  @BeforeEach
  void connect() {
    first.leads = true;
    lane.connect();
    time.pass(1_900);
  }

  /** The log alone needs 470 ms, and a window of 2,048 took 1,451. */
  @Test
  void aNewClientsFirstBurstTakesLittleLongerThanTheLogNeeds() {
    revoke(BURST);
    pass(2_000);

    assertThat(revokeMillis).hasSize(BURST).allMatch(millis -> millis < 600);
  }

  @Test
  void aLaterBurstKeepsTheLogBusyFromItsStart() {
    revoke(BURST);
    pass(4_000);
    revokeMillis.clear();

    revoke(BURST);
    pass(2_000);

    assertThat(revokeMillis).hasSize(BURST).allMatch(millis -> millis < 490);
  }

  @Test
  void neitherRevokesNorGrantsTrailAtLongDelays() {
    roundTripMillis = 440;

    storm(25, 8_000);
    pass(1_000);

    assertThat(revokeMillis).hasSize(200_000);
    assertThat(grantMillis).hasSize(24_000);
    assertThat(revokeMillis.subList(150_000, 200_000)).allMatch(millis -> millis < 470);
    assertThat(grantMillis.subList(18_000, 24_000)).allMatch(millis -> millis < 470);
  }

  @Test
  void aBadRevokeThatIsRefusedAtOnceDoesNotMakeALongDelayLookLikeAQueue() {
    roundTripMillis = 440;
    gatherer.submit(new SingleRevoke(Targets.patient("bad"), Revocation.open("key")));
    for (; seen < 2; seen++) {
      time.pass(5);
      first.last().refuse(Problem.Kind.INVALID.because("too long"));
    }

    storm(10, 4_000);

    assertThat(revokeMillis).hasSizeGreaterThan(35_000);
  }

  @Test
  void grantsDoNotTrailAtANodeThatTakesThemOnlySingly() {
    first.takesGrantGroups = false;
    roundTripMillis = 440;

    storm(0, 8_000);
    pass(1_000);

    assertThat(first.requests).hasSize(24_000);
    assertThat(grantMillis.subList(18_000, 24_000)).allMatch(millis -> millis < 470);
  }

  @Test
  void thePeaksGrantsShareAFewLinesInEachRoundTrip() {
    roundTripMillis = 40;

    storm(0, 2_000);
    pass(100);

    assertThat(first.requests).hasSizeLessThan(6_000 / 10);
    assertThat(grantMillis).hasSize(6_000).allMatch(millis -> millis < 55);
  }

  @Test
  void aFewGrantsWaitForNoCompany() {
    for (int sent = 1; sent <= 8; sent++) {
      grant();
      time.pass(0);
      assertThat(first.requests).hasSize(sent);
    }
  }

  /** Otherwise 16,384 revokes would stand in front of every other caller's, for 1.6 s. */
  @Test
  void aBurstQueuesInTheClientAndNotAtASlowLog() {
    itemsPerMilli = 10;

    revoke(BURST);
    pass(2_000);

    assertThat(held).isBetween(2_000, 3_500);
    pass(2_100);
    assertThat(revokeMillis).hasSize(BURST);
  }

  @Test
  void steadyTrafficDoesNotWidenTheWindowForALaterBurst() {
    storm(10, 5_000);

    revoke(BURST);
    pass(50);

    assertThat(held).isLessThan(4_096);
  }

  /** As a node of release 0.6.0 does, which lets a token have 4,096 revokes open. */
  @Test
  void aNodeThatRefusesTheWidthIsKeptFullAndRefusesLittle() {
    mostHeld = 4_096;

    revoke(BURST);
    pass(2_000);

    assertThat(revokeMillis).hasSize(BURST).allMatch(millis -> millis < 1_000);
    assertThat(refusedItems).isBetween(1, BURST / 5);
  }

  @Test
  void aBacklogCostsALogThatRefusesEverythingLittleAndThenDrains() {
    first.takesGrantGroups = false;
    mostHeld = 0;
    for (int i = 0; i < 30_000; i++) {
      grant();
    }

    pass(5_000);
    assertThat(refusedItems).isLessThan(5 * 2_500);

    mostHeld = Integer.MAX_VALUE;
    pass(3_000);
    assertThat(grantMillis).hasSize(30_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void grantsThatAreRefusedForReasonsOfTheirOwnStarveNoOthers(boolean inGroups) {
    first.takesGrantGroups = inGroups;
    for (int i = 0; i < 1_000; i++) {
      var unused = grant("ending");
    }
    pass(3_000);

    storm(0, 8_000);
    pass(2_000);

    assertThat(grantMillis).hasSize(24_000);
    assertThat(grantMillis.subList(12_000, 24_000)).allMatch(millis -> millis < 100);
  }

  @Test
  void aNewLeaderGetsTheOldestRevokesAndFewGrantsInItsFirstRoundTrip() {
    storm(10, 3_000);
    first.kill();
    second.healthy = false;
    storm(10, 800);

    second.healthy = true;
    second.leads = true;
    time.pass(60);

    assertThat(itemsAtSecond(ApiProtocol.CALL_REVOKES)).isBetween(2_000, 2_048 + 64);
    assertThat(itemsAtSecond("grant")).isBetween(1, 256 + 64);
    log = second;
    seen = 0;
    mostHeld = Integer.MAX_VALUE;
    pass(600);
    assertThat(revokeMillis).hasSize(38_000);
    assertThat(grantMillis).hasSize(11_400);
  }

  private int itemsAtSecond(String word) {
    return second.requests.stream()
        .filter(each -> String.valueOf(each.exchange.line()).startsWith(word))
        .mapToInt(ClientWindowsTest::itemsOf)
        .sum();
  }

  /** With the national peak's grants. */
  private void storm(int revokesPerMilli, int millis) {
    for (int i = 0; i < millis; i++) {
      revoke(revokesPerMilli);
      grant();
      grant();
      grant();
      pass(1);
    }
  }

  private void revoke(int count) {
    long dueMillis = time.millis();
    for (int i = 0; i < count; i++) {
      Revocation<Receipt> revocation = Revocation.open("key");
      var unused =
          revocation
              .accepted()
              .thenRun(() -> {
                revokeMillis.add(time.millis() - dueMillis);
                revocation.complete().cancel(false);
              });
      gatherer.submit(new SingleRevoke(Targets.patient("p"), revocation));
    }
  }

  private void grant() {
    long dueMillis = time.millis();
    var unused = grant("p").thenRun(() -> grantMillis.add(time.millis() - dueMillis));
  }

  private CompletableFuture<GrantState> grant(String patient) {
    byte[] body = Bodies.of(Targets.grant(patient, "a", "s"));
    var query =
        FencelineClient.query(Exchange.post("/v1/grants", body).asLine("grant"), GrantState.class);
    lane.submit(GrantGroupCall.ofGrant(query, 0), Route.HEALTHY);
    return query.result();
  }

  private void pass(int millis) {
    for (int i = 0; i < millis; i++) {
      time.pass(1);
      while (seen < log.requests.size()) {
        take(log.requests.get(seen++));
      }
    }
  }

  private void take(FakeNode.Request request) {
    int items = itemsOf(request);
    if (held + items > mostHeld || request.exchange.body().toString().contains("ending")) {
      refusedItems += items;
      request.refuse(OVERLOADED.retryAfter(50, "not now"));
      return;
    }
    held += items;
    busyUntilMillis = Math.max(busyUntilMillis, (double) time.millis()) + items / itemsPerMilli;
    time.schedule(
        (long) busyUntilMillis - time.millis() + roundTripMillis,
        () -> {
          held -= items;
          request.answer(answerTo(request, items));
        });
  }

  private Object answerTo(FakeNode.Request request, int items) {
    if (ApiProtocol.CALL_REVOKES.equals(request.exchange.line())) {
      long id = lastId + 1;
      lastId += items;
      var accepted = new Accepted(id, id, false, 1, List.of(), List.of());
      var run = new GroupReplies.Outcome(accepted, null, Collections.nCopies(items - 1, 1));
      return new GroupReplies.Outcomes(List.of(run));
    }
    return items == 1
        ? new GrantState(0, "ticket")
        : new GroupReplies.Grants(
            Collections.nCopies(items, "ticket"), List.of(), List.of(), List.of());
  }

  private static int itemsOf(FakeNode.Request request) {
    return (int) ITEM.matcher(request.exchange.body().toString()).results().count();
  }
}
