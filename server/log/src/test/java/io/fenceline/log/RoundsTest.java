package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.ClockAnswer;
import io.fenceline.protocol.pb.ClockQuestion;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.Enrolment;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.protocol.pb.Unsubscribe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a node sends the live feed to hosts, as their primary parent or as their backup. */
class RoundsTest {
  private static final int RECENT_REVOKES = 2_048;
  private static final int STORM_MILLIS = 1_280;

  /** Between two bursts of a hundred feeds. */
  private static final int ROUND_MILLIS = 1;

  /** One and a half times what a receipt is taken to need, while none has been seen. */
  private static final int BACKUP_ROUND_MILLIS = 16;

  /** How long a host that does not answer waits for its next feed. */
  private static final int SILENT_ROUND_MILLIS = 50;

  private OneNode node;
  private int generations;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    node = new OneNode(directory, RECENT_REVOKES);
    node.elect();
    node.grant(OnOneNode.LABS, 0);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aFewHostsGetEachRevokeAtOnceWithoutAnswering() {
    List<OneNode.Agent> fleet = subscribe(12, false);
    for (int i = 0; i < 20; i++) {
      long position = revoke();
      assertThat(fleet).allMatch(agent -> through(agent) == position);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 100, 101, 1_000, 2_500})
  void aCycleTakesOneRoundForEachHundredHosts(int hosts) {
    List<OneNode.Agent> fleet = subscribe(hosts, false);
    long position = revoke();
    int waited = 0;
    for (; waited < 1_000 && !fleet.stream().allMatch(a -> through(a) == position); waited++) {
      node.pass(1);
    }
    int rounds = Math.ceilDiv(hosts, 100);
    assertThat(waited).isBetween((rounds - 2) * ROUND_MILLIS, (rounds - 1) * ROUND_MILLIS + 1);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "500, false", "1000, false", "100, true", "500, true"})
  void inAStormEveryHostGetsAllOfItOnceACycle(int hosts, boolean backup) {
    holdReceiptsOpen();
    List<OneNode.Agent> fleet = subscribe(hosts, backup);
    storm(fleet);
    int cycleMillis = backup ? BACKUP_ROUND_MILLIS : hosts / 100 * ROUND_MILLIS;
    // A host's place among a round's bursts may change.
    assertFedEvery(cycleMillis, backup ? hosts / 100 : 1, fleet);

    node.pass(2 * SILENT_ROUND_MILLIS);
    for (OneNode.Agent agent : fleet) {
      long reached = 0;
      for (Feed feed : feeds(agent)) {
        assertThat(feed.getAfter()).isEqualTo(reached);
        assertThat(feed.getCellsCount()).isEqualTo(feed.getThrough() - reached);
        reached = feed.getThrough();
      }
      assertThat(reached).isEqualTo(STORM_MILLIS);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void silentHostsAreStillFedAndSlowNoOther(int silent) {
    List<OneNode.Agent> fleet = subscribe(99, false);
    storm(fleet.subList(silent, 99));
    assertFedEvery(ROUND_MILLIS, fleet.subList(silent, 99));
    assertFedEvery(SILENT_ROUND_MILLIS, fleet.subList(0, silent));
  }

  @Test
  void manySilentHostsHoldTheRoundsUpOnlyOnce() {
    List<OneNode.Agent> fleet = subscribe(99, false);
    storm(fleet.subList(80, 99));
    assertThat(longestGap(fleet.getLast())).isLessThanOrEqualTo(SILENT_ROUND_MILLIS);
    assertThat(revokeFeeds(fleet.getLast())).hasSizeGreaterThan(STORM_MILLIS * 9 / 10);
    assertFedEvery(SILENT_ROUND_MILLIS, fleet.subList(0, 80));
  }

  @Test
  void theNextRoundWaitsUntilNearlyAllHaveAnswered() {
    List<OneNode.Agent> fleet = subscribe(99, false);
    long first = revoke();
    fleet.subList(3, 99).forEach(this::answer);
    long second = revoke();
    assertThat(fleet).allMatch(agent -> through(agent) == first);

    answer(fleet.get(2));
    node.pass(1);

    assertThat(fleet.subList(2, 99)).allMatch(agent -> through(agent) == second);
  }

  @Test
  void aSlowHostGetsEverythingInOneFeedAsSoonAsItAnswers() {
    List<OneNode.Agent> fleet = subscribe(20, false);
    OneNode.Agent slow = fleet.getFirst();
    long first = revoke();
    for (int i = 0; i < 9; i++) {
      fleet.subList(1, 20).forEach(this::answer);
      revoke();
    }
    assertThat(through(slow)).isEqualTo(first);

    answer(slow);
    node.pass(1);

    assertThat(feeds(slow).getLast().getAfter()).isEqualTo(first);
    assertThat(through(slow)).isEqualTo(first + 9);
  }

  @ParameterizedTest
  @CsvSource({"30, 1", "0, 30"})
  void roundsOverlapForDistanceButNotForAQueue(int distanceMillis, int gapMillis) {
    List<OneNode.Agent> fleet = subscribe(100, false);
    ClockQuestion question = nextQuestion(fleet.getFirst());
    node.pass(distanceMillis);
    fleet
        .getFirst()
        .say(FromAgent.newBuilder().setClockAnswer(ClockAnswer.newBuilder().setQuestion(question)));

    long timed = revoke();
    fleet.forEach(this::answer);

    List<Long> sent = new ArrayList<>(Collections.nCopies(29, timed));
    for (int millis = 0; millis < 300; millis++) {
      revoke();
      sent.add(through(fleet.getLast()));
      var report =
          FromAgent.newBuilder()
              .setReport(Report.newBuilder().setThrough(sent.get(millis)))
              .build();
      fleet.forEach(agent -> node.core.received(agent, report));
    }

    assertThat(longestGap(fleet.getLast())).isEqualTo(gapMillis);
  }

  @Test
  void aBackupFeedsOnlyWhileReceiptsAreOverdue() {
    OneNode.Agent host = holdReceiptsOpen();
    OneNode.Agent backup = subscribe(1, true).getFirst();
    long roster = node.ledger.registry().version();
    for (int i = 1; i <= 200; i++) {
      var report = Report.newBuilder().setSequence(i).setThrough(revoke()).setRosterVersion(roster);
      node.pass(3);
      host.say(FromAgent.newBuilder().setReport(report));
    }
    assertThat(node.ledger.firstOpen()).isEqualTo(201);
    assertThat(feeds(backup)).isEmpty();

    long stalled = revoke();
    node.pass(8);
    assertThat(through(backup)).isEqualTo(stalled);
  }

  @Test
  void aBackupFeedsOnlyTheHostsThatTheReceiptWaitsFor() {
    holdReceiptsOpen();
    List<OneNode.Agent> backups = subscribe(2, true);
    backups.forEach(agent -> agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance())));
    long position = revoke();
    var report = Report.newBuilder().setThrough(position);
    backups.getFirst().say(FromAgent.newBuilder().setReport(report));
    node.pass(100);

    assertThat(feeds(backups.getFirst())).isEmpty();
    assertThat(through(backups.getLast())).isEqualTo(position);
  }

  @Test
  void aBackedUpHostIsSentNothingAndDelaysNoOther() {
    List<OneNode.Agent> fleet = subscribe(100, false);
    fleet.getFirst().writable = false;
    fleet.getFirst().heard.clear();
    storm(fleet.subList(1, 100));
    assertFedEvery(ROUND_MILLIS, fleet.subList(1, 100));
    assertThat(fleet.getFirst().heard).isEmpty();
  }

  @Test
  void backupsAndPrimariesDoNotDelayEachOther() {
    holdReceiptsOpen();
    List<OneNode.Agent> primaries = subscribe(100, false);
    List<OneNode.Agent> silentBackups = subscribe(100, true);
    storm(primaries);
    assertFedEvery(ROUND_MILLIS, primaries);
    assertFedEvery(SILENT_ROUND_MILLIS, silentBackups);
  }

  @Test
  void returningHostsDelayNoOtherAndGoAtFullPaceOnceTheyAnswer() {
    OneNode.Agent serving = subscribe(1, false).getFirst();
    IntStream.range(0, 300).forEach(_ -> revoke());
    List<OneNode.Agent> returning = subscribeSilently(98, false);
    returning.forEach(agent -> agent.heard.clear());
    storm(List.of(serving));
    assertThat(longestGap(serving)).isOne();
    assertFedEvery(SILENT_ROUND_MILLIS, returning);

    node.core.closed(serving);
    returning.forEach(this::answer);
    node.pass(100);
    returning.forEach(agent -> agent.heard.clear());
    storm(returning);
    assertFedEvery(ROUND_MILLIS, returning);
  }

  @Test
  void aBackupSendsOnlyUnsealedRevokesAndNoLease() {
    long sealed = revoke();
    node.pass(50);
    OneNode.Agent host = holdReceiptsOpen();
    OneNode.Agent backup = node.connect(host.host, -1, 1);
    backup.say(FromAgent.newBuilder().setSubscribe(Subscribe.newBuilder().setBackup(true)));
    assertThat(feeds(backup)).isEmpty();

    long open = revoke();
    host.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    host.say(FromAgent.newBuilder().setRenew(renewal()));
    node.pass(50);
    assertThat(feeds(backup))
        .singleElement()
        .satisfies(feed -> {
          assertThat(feed.getAfter()).isEqualTo(sealed);
          assertThat(feed.getThrough()).isEqualTo(open);
        });
    assertThat(host.heard).anyMatch(ToAgent::hasLease);
    assertThat(backup.heard).noneMatch(ToAgent::hasLease);
  }

  @Test
  void onlyThePrimaryBringsBackAHostThatTheFeedHasLeftBehind() {
    holdReceiptsOpen();
    OneNode.Agent primary = subscribe(1, false).getFirst();
    OneNode.Agent backup = subscribe(1, true).getFirst();
    primary.writable = false;
    backup.writable = false;
    for (int i = 0; i <= RECENT_REVOKES; i++) {
      var _ = node.offer(OneNode.revoking("", OnOneNode.LABS));
      node.pass(i % 16 == 0 ? 1 : 0);
    }
    node.pass(10);
    primary.writable = true;
    backup.writable = true;
    node.pass(50);

    assertThat(primary.heard(ToAgent::hasTablePart, ToAgent::getTablePart).getLast().getPosition())
        .isEqualTo(RECENT_REVOKES + 1);
    assertThat(revoke()).isEqualTo(through(primary));
    assertThat(backup.closed).isTrue();
    assertThat(backup.heard).noneMatch(message -> message.hasTablePart() || message.hasFeed());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostFromAheadOfThisLogIsNotFedAnotherHistory(boolean backup) {
    holdReceiptsOpen();
    OneNode.Agent ahead = node.connect("ahead", 1, 1);
    var subscribe = Subscribe.newBuilder().setPosition(5).setDigest(42).setBackup(backup);
    ahead.say(FromAgent.newBuilder().setSubscribe(subscribe));
    IntStream.range(0, 10).forEach(_ -> revoke());
    node.pass(50);

    assertThat(feeds(ahead)).isEmpty();
    assertThat(ahead.heard.getLast().getRefusal().getOtherHistory()).isTrue();
  }

  /** A host that has a lease and a component, and never reports. */
  private OneNode.Agent holdReceiptsOpen() {
    OneNode.Agent host = node.connect("holder", -1, 1);
    host.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    host.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    long roster = host.heard(ToAgent::hasRoster, ToAgent::getRoster).getLast().getVersion();
    var info = ComponentInfo.newBuilder().setName("w").setKind("k").setOwner("o");
    var worker = Enrolment.newBuilder().setSlot(1).setInfo(info.setEnforcement("e"));
    host.say(
        FromAgent.newBuilder()
            .setAmend(Amend.newBuilder().setRosterVersion(roster).addEnrol(worker)));
    host.say(FromAgent.newBuilder().setUnsubscribe(Unsubscribe.getDefaultInstance()));
    host.say(FromAgent.newBuilder().setRenew(renewal()));
    return host;
  }

  private ClockQuestion nextQuestion(OneNode.Agent agent) {
    agent.heard.clear();
    while (agent.heard.stream().noneMatch(ToAgent::hasClockQuestion)) {
      node.pass(1);
    }
    return agent.heard(ToAgent::hasClockQuestion, ToAgent::getClockQuestion).getFirst();
  }

  private Renew.Builder renewal() {
    return Renew.newBuilder()
        .setPosition(node.ledger.position())
        .setDigest(node.ledger.recent().digest());
  }

  private List<OneNode.Agent> subscribe(int count, boolean backup) {
    List<OneNode.Agent> fleet = subscribeSilently(count, backup);
    fleet.stream().filter(agent -> !feeds(agent).isEmpty()).forEach(this::answer);
    return fleet;
  }

  private List<OneNode.Agent> subscribeSilently(int count, boolean backup) {
    var subscribe = FromAgent.newBuilder().setSubscribe(Subscribe.newBuilder().setBackup(backup));
    List<OneNode.Agent> fleet =
        IntStream.range(0, count).mapToObj(_ -> node.connectAtOnce("h", ++generations, 1)).toList();
    fleet.forEach(agent -> node.core.received(agent, subscribe.build()));
    node.pass(300);
    return fleet;
  }

  /** One revoke a millisecond, so that a feed's length is the time since the one before. */
  private void storm(List<OneNode.Agent> answering) {
    Map<OneNode.Agent, Integer> answered = new HashMap<>();
    for (int i = 0; i < STORM_MILLIS; i++) {
      revoke();
      for (OneNode.Agent agent : answering) {
        int before = answered.getOrDefault(agent, 0);
        if (agent.heard.subList(before, agent.heard.size()).stream().anyMatch(ToAgent::hasFeed)) {
          answer(agent);
        }
        answered.put(agent, agent.heard.size());
      }
    }
  }

  private void answer(OneNode.Agent agent) {
    node.core.received(
        agent,
        FromAgent.newBuilder().setReport(Report.newBuilder().setThrough(through(agent))).build());
  }

  private static void assertFedEvery(int millis, List<OneNode.Agent> fleet) {
    assertFedEvery(millis, 1, fleet);
  }

  private static void assertFedEvery(int millis, long slackMillis, List<OneNode.Agent> fleet) {
    for (OneNode.Agent agent : fleet) {
      assertThat(longestGap(agent)).isBetween(millis - 1L, millis + slackMillis);
      assertThat(revokeFeeds(agent).size())
          .isBetween(STORM_MILLIS / (millis + 1), STORM_MILLIS / Math.max(1, millis - 1) + 2);
    }
  }

  private static long longestGap(OneNode.Agent agent) {
    return feeds(agent).stream().mapToLong(f -> f.getThrough() - f.getAfter()).max().orElseThrow();
  }

  private long revoke() {
    return node.revoke(OnOneNode.LABS);
  }

  private static long through(OneNode.Agent agent) {
    return agent.heard.reversed().stream()
        .filter(ToAgent::hasFeed)
        .findFirst()
        .orElseThrow()
        .getFeed()
        .getThrough();
  }

  private static List<Feed> revokeFeeds(OneNode.Agent agent) {
    return feeds(agent).stream().filter(feed -> feed.getThrough() > feed.getAfter()).toList();
  }

  private static List<Feed> feeds(OneNode.Agent agent) {
    return agent.heard(ToAgent::hasFeed, ToAgent::getFeed);
  }
}
