package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.log.ledger.Registry.TableKey;
import io.fenceline.log.time.EndTime;
import io.fenceline.log.time.HostClockSamples;
import io.fenceline.log.time.HostsTime;
import io.fenceline.protocol.AgentLink;
import io.fenceline.protocol.DecidedTime;
import io.fenceline.protocol.pb.Amend;
import io.fenceline.protocol.pb.ClockAnswer;
import io.fenceline.protocol.pb.ClockQuestion;
import io.fenceline.protocol.pb.ClockSample;
import io.fenceline.protocol.pb.ClockSamples;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Hello;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.LogTime;
import io.fenceline.protocol.pb.PeerMessage;
import io.fenceline.protocol.pb.ToAgent;
import io.fenceline.raft.time.ClusterTime;
import io.fenceline.raft.time.ClusterTime.Reading;
import io.fenceline.raft.time.Interval;
import io.fenceline.raft.time.Stamp;
import io.fenceline.raft.time.WallClocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node here seldom has a leader: hosts are asked the time whatever its state. */
class HostClockSamplesTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final long HOUR_MICROS = 3_600_000_000L;

  private @TempDir Path directory;
  private OneNode node;

  @BeforeEach
  void start() throws IOException {
    node = new OneNode(directory.resolve("store"));
  }

  @Test
  void aFleetOfAnySizeIsAskedAHundredTimesASecondAndKeepsTheTimeNarrow() {
    List<OneNode.Agent> hosts = connect(200);

    assertThat(answer(hosts, 1_000)).isEqualTo(100);
    Interval time = printed(node.hostClocks, 0);
    assertThat(time.latestMicros() - time.earliestMicros()).isLessThan(15_000);
  }

  @Test
  void aFollowerAsksLessOftenUntilItGivesAReceiptItsTime() {
    List<OneNode.Agent> hosts = connect(200);
    node.leader = "n2";

    assertThat(answer(hosts, 1_000)).isEqualTo(25);
    var _ = printed(node.hostClocks, 0);
    assertThat(answer(hosts, 1_000)).isEqualTo(100);
  }

  @Test
  void hostsExposeWrongNodesUntilTheyHaveBeenSilentForThirtySeconds() {
    answer(connect(3), 100);
    assertTrueDespiteWrongNodes(node.hostClocks);

    node.pass(29_000);
    assertTrueDespiteWrongNodes(node.hostClocks);

    node.pass(1_000);
    assertThat(printed(node.hostClocks, HOUR_MICROS).earliestMicros()).isGreaterThan(trueMicros());
  }

  @Test
  void theNodesTimeDatesARevokeUnlessSeveralHostsAndMostOfThemAreAgainstIt() {
    long decided = trueMicros() + 1_000_000;
    assertThat(decidedBeside(HOUR_MICROS)).isEqualTo(decided);
    assertThat(decidedBeside(0, HOUR_MICROS)).isEqualTo(decided);
    assertThat(decidedBeside(0, HOUR_MICROS, HOUR_MICROS))
        .isGreaterThan(trueMicros() + HOUR_MICROS);
  }

  private long decidedBeside(long... hostErrorsMicros) {
    HostClockSamples hostClocks = new HostClockSamples();
    hear(hostClocks, hostErrorsMicros);
    var ordered = hostClocks.check(() -> stamp(0)).toBuilder();
    ordered.getDecidedBuilder().setPossiblyMicros(trueMicros());
    return DecidedTime.latestMicros(ordered.build());
  }

  @Test
  void silentHostsWidenNoTimeThatAnotherHostConfirmsAndStillExposeWrongNodes() {
    for (long scatter : List.of(0L, 30_000L)) {
      HostClockSamples hostClocks = new HostClockSamples();
      hear(hostClocks, 0, 0, 0);
      node.pass(25_000);
      hear(hostClocks, scatter);
      Interval time = printed(hostClocks, 0);
      assertThat(time.latestMicros() - time.earliestMicros()).isLessThan(scatter + 1_000);

      hear(hostClocks, HOUR_MICROS);
      assertThat(printed(hostClocks, HOUR_MICROS).earliestMicros()).isLessThan(trueMicros());
      hear(hostClocks, 2_000_000);
      assertThat(printed(hostClocks, 1_000_000).earliestMicros()).isLessThan(trueMicros());
    }
  }

  @Test
  void hostsThatHaveLeftTheRegistryWidenNoTime() {
    node.elect();
    List<OneNode.Agent> hosts = connect(3);
    hosts.forEach(host -> host.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance())));
    answer(hosts, 100);
    hear(node.hostClocks, "host-0", -HOUR_MICROS);
    for (OneNode.Agent host : hosts) {
      long version = node.ledger.registry().roster(new TableKey(host.host, 0)).getVersion();
      var leave = Amend.newBuilder().setRosterVersion(version).setLeave(true);
      host.say(FromAgent.newBuilder().setAmend(leave));
    }
    node.pass(1_000);

    Interval time = printed(node.hostClocks, 0);
    assertThat(time.latestMicros() - time.earliestMicros()).isLessThan(1_000);
    assertThat(node.hostClocks.samples(node.bootNanos())).isEmpty();
  }

  /** Each host is right, ahead, or up to 150 ms behind, and was last read up to 29 s ago. */
  @Test
  void withHealthyClocksAnEndIsNeverEarlyAndLeasesGoByTheTrueTime() {
    Random random = new Random(1);
    for (int trial = 0; trial < 10_000; trial++) {
      HostClockSamples hostClocks = new HostClockSamples();
      long error = random.nextLong(-150_000, trial % 2 == 0 ? 150_000 : 5_000_000);
      for (int host = random.nextInt(8); host > 0; host--) {
        long ageNanos = random.nextLong(random.nextBoolean() ? 50 : 29_000) * 1_000_000;
        hearEarlier(hostClocks, "h" + host, random.nextInt(4) == 0 ? 0 : error, ageNanos);
      }
      printed(hostClocks, 0);

      EndTime time = forEndDates(hostClocks, 0);
      assertThat(time.passedMicros()).isLessThanOrEqualTo(trueMicros());
      assertThat(time.likelyMicros()).as("trial %d", trial).isEqualTo(trueMicros());
    }
  }

  @Test
  void nodesThatRunAheadBringNoEndEarlyAndWithholdNoLeaseForIt() {
    for (long error : List.of(10_000L, 1_000_000L, HOUR_MICROS)) {
      hear(node.hostClocks, 0, 0, 0);
      EndTime time = forEndDates(node.hostClocks, error);
      assertThat(time.passedMicros()).isLessThanOrEqualTo(trueMicros());
      assertThat(time.likelyMicros()).isLessThanOrEqualTo(trueMicros() + 300_000);

      node.pass(20_000);
      time = forEndDates(node.hostClocks, error);
      assertThat(time.passedMicros()).isLessThanOrEqualTo(trueMicros());
    }
  }

  @Test
  void clocksThatAreReadWithDelayWithholdNoLeaseForAnEndThatCannotBeRevokedYet() {
    Stamp nodes = stamp(0);
    long now = nodes.time().earliestMicros();
    var lagging = new Interval(now - 700_000, now - 200_000);
    var sample = ClockSample.newBuilder().setHost("far").setTime(lagging.toMoment());
    node.hostClocks.add(List.of(sample.build()), node.bootNanos(), node.bootNanos());
    EndTime byHost = forEndDates(node.hostClocks, 0);

    var clocks = new WallClocks(node.bootNanos(), List.of(nodes.time(), lagging), 3);
    long wall = lagging.earliestMicros();
    var measured =
        LogTime.newBuilder().setWallMicros(wall).setLeastMicros(wall).setMostMicros(wall);
    EndTime byNode =
        EndTime.of(clocks.majority(Interval.ANY), HostsTime.UNKNOWN, measured.build(), true);

    assertThat(List.of(byHost, byNode))
        .allMatch(time -> time.likelyMicros() - time.passedMicros() < 500_000);
  }

  /** For a log that takes no holds, and so can only revoke or withhold leases. */
  private EndTime forEndDates(HostClockSamples hostClocks, long nodesError) {
    Stamp nodes = stamp(nodesError);
    long micros = nodes.time().earliestMicros();
    var measured =
        LogTime.newBuilder().setWallMicros(micros).setLeastMicros(micros).setMostMicros(micros);
    return EndTime.of(
        new WallClocks.Majority(nodes.time(), micros, false),
        hostClocks.against(nodes),
        measured.build(),
        false);
  }

  private void hearEarlier(HostClockSamples hostClocks, String host, long error, long ageNanos) {
    long thenNanos = node.bootNanos() - ageNanos;
    var time = stamp(error - ageNanos / 1_000).time().toMoment();
    var sample = ClockSample.newBuilder().setHost(host).setTime(time);
    hostClocks.add(List.of(sample.build()), thenNanos, thenNanos);
  }

  @Test
  void timesStayTrueWhenEveryClockHasDriftedTheSameWayButNotInStep() {
    Random random = new Random(1);
    for (int trial = 0; trial < 10_000; trial++) {
      long sign = random.nextBoolean() ? 1 : -1;
      long hostsError = random.nextLong(3_000_000);
      long nodesError = Math.floorMod(hostsError + random.nextLong(51_000, 2_949_000), 3_000_000);
      HostClockSamples hostClocks = new HostClockSamples();
      hear(hostClocks, sign * hostsError, sign * hostsError, sign * hostsError);

      Interval time = printed(hostClocks, sign * nodesError);
      assertThat(trueMicros()).isBetween(time.earliestMicros(), time.latestMicros());
    }
  }

  @Test
  void clocksThatMeetAfterADisputeAreTrustedOnlyThirtySecondsLater() {
    hear(node.hostClocks, 0, 0, 0);
    printed(node.hostClocks, -550_000);
    node.pass(29_000);
    hear(node.hostClocks, -550_000, -550_000, -550_000);
    assertThat(printed(node.hostClocks, -550_000).latestMicros()).isGreaterThan(trueMicros());

    node.pass(1_000);
    hear(node.hostClocks, 0, 0, 0);
    Interval time = printed(node.hostClocks, 0);
    assertThat(time.latestMicros() - time.earliestMicros()).isLessThan(1_000);
  }

  @Test
  void ordinaryScatterAndOneWildHostAreNoDispute() {
    hear(node.hostClocks, -20_000, 20_000, 400_000);

    Interval time = printed(node.hostClocks, 0);
    assertThat(time.latestMicros() - time.earliestMicros()).isLessThan(421_000);
  }

  /**
   * Every clock is within 50 ms of the true time. While n1 runs, the nodes' interval reaches up to
   * its clock. Without it, the five hosts of the last machine are 58 ms from the nodes that are
   * left.
   */
  @Test
  void losingANodeAmongScatteredClocksCausesNoDispute() {
    long[] machineErrors = {-20_000, 0, 10_000, 48_000};
    List<Long> hostErrors = IntStream.range(0, 20).mapToObj(i -> machineErrors[i % 4]).toList();

    assertThat(widestOverAMinute(hostErrors, -30_000, -25_000, -20_000, -10_000, 35_000))
        .isLessThan(100_000);
    assertThat(widestOverAMinute(hostErrors, -30_000, -25_000, -20_000, -10_000))
        .isLessThan(100_000);
  }

  @Test
  void aMinorityOfWildHostsInAFleetOfAnySizeIsNoDispute() {
    for (int hosts : List.of(7, 20, 200)) {
      List<Long> errors =
          IntStream.range(0, hosts).mapToObj(i -> i < hosts / 7 + 2 ? 400_000L : 0L).toList();

      assertThat(widestOverAMinute(errors, 0, 0, 0, 0, 0)).isLessThan(500_000);
    }
  }

  @Test
  void mostHostsOfALargeFleetRaiseADisputeWithinAFifthOfASecond() {
    HostClockSamples hostClocks = new HostClockSamples();
    for (int host = 0; host < 120; host++) {
      node.pass(10);
      hear(hostClocks, "h" + host, host < 100 ? 0 : -60_000);
    }

    Interval time = printed(hostClocks, 0);
    assertThat(time.latestMicros() - time.earliestMicros()).isGreaterThan(6_000_000);
  }

  /** Reads the hosts as the poller does, and stamps after each, on one of five nodes. */
  private long widestOverAMinute(List<Long> hostErrors, long... nodeErrors) {
    HostClockSamples hostClocks = new HostClockSamples();
    Random random = new Random(1);
    List<Integer> order = new ArrayList<>(IntStream.range(0, hostErrors.size()).boxed().toList());
    long widest = 0;
    for (int turn = 0; turn < 6_000; turn++) {
      if (turn % order.size() == 0) {
        Collections.shuffle(order, random);
      }
      int host = order.get(turn % order.size());
      node.pass(10);
      hear(hostClocks, "h" + host, hostErrors.get(host));
      if (turn >= order.size()) {
        Interval time = Interval.of(hostClocks.check(() -> agreed(nodeErrors)));
        widest = Math.max(widest, time.latestMicros() - time.earliestMicros());
      }
    }
    return widest;
  }

  private Stamp agreed(long... nodeErrors) {
    long nowNanos = node.bootNanos();
    List<Reading> others =
        Arrays.stream(nodeErrors)
            .skip(1)
            .mapToObj(error -> new Reading(nowNanos, nowNanos, stamp(error).time()))
            .toList();
    return new Stamp(nowNanos, ClusterTime.now(nowNanos, stamp(nodeErrors[0]).time(), others, 5));
  }

  /** A node's first stamp loads classes, and hosts go on answering meanwhile. */
  @Test
  void aThreadThatIsHeldUpWhileItStampsSeesADisputeOnlyIfThereIsOne() {
    Interval time = printedSlowly(0);
    assertThat(time.latestMicros() - time.earliestMicros()).isLessThan(1_000);

    time = printedSlowly(51_000);
    assertThat(time.latestMicros() - time.earliestMicros()).isGreaterThan(6_000_000);
  }

  private Interval printedSlowly(long nodesErrorMicros) {
    hear(node.hostClocks, 0, 0, 0);
    return Interval.of(
        node.hostClocks.check(() -> {
          Stamp stamp = stamp(nodesErrorMicros);
          node.pass(200);
          hear(node.hostClocks, 0, 0, 0);
          return stamp;
        }));
  }

  private void hear(HostClockSamples hostClocks, long... errorsMicros) {
    for (int i = 0; i < errorsMicros.length; i++) {
      hear(hostClocks, "h" + i, errorsMicros[i]);
    }
  }

  private void hear(HostClockSamples hostClocks, String host, long errorMicros) {
    var sample =
        ClockSample.newBuilder().setHost(host).setTime(stamp(errorMicros).time().toMoment());
    hostClocks.add(List.of(sample.build()), node.bootNanos(), node.bootNanos());
  }

  @Test
  void aReadingThatIsPassedOnStaysTrueAndGetsNoYounger() {
    answer(connect(1), 100);
    node.pass(20_000);
    HostClockSamples other = new HostClockSamples();
    long askedNanos = node.bootNanos();
    node.pass(400);
    List<ClockSample> samples = node.hostClocks.samples(node.bootNanos());
    node.pass(3_000);
    other.add(samples, askedNanos, node.bootNanos());

    assertTrueDespiteWrongNodes(other);
    node.pass(7_000);
    assertThat(other.samples(node.bootNanos())).isEmpty();
  }

  @Test
  void takesAnotherNodesClockSamplesOnlyInAnswerToItsOwnQuestion() {
    OneNode.Agent host = connect(1).getFirst();
    node.pass(50);
    ClockQuestion asked = questions(host).getLast();

    sendSample(asked.toBuilder().setClockId(asked.getClockId() + 1).build(), trueMicros());
    sendSample(asked.toBuilder().setAskedNanos(Long.MAX_VALUE).build(), trueMicros());
    sendSample(asked, Long.MAX_VALUE);
    assertThat(node.hostClocks.samples(node.bootNanos())).isEmpty();

    sendSample(asked, trueMicros());
    assertTrueDespiteWrongNodes(node.hostClocks);
  }

  @Test
  void readingsOutliveARestartButNotARebootOrDamage() throws IOException {
    answer(connect(3), 100);
    Path file = directory.resolve("witnesses");
    try (ClockSampleFile before = new ClockSampleFile(file, "boot", node.hostClocks, node)) {
      before.save();
    }
    node.pass(7_000);

    assertTrueDespiteWrongNodes(loaded(file, "boot"));
    assertThat(loaded(file, "next boot").samples(node.bootNanos())).isEmpty();
    Files.writeString(file, "not what was saved");
    assertThat(loaded(file, "boot").samples(node.bootNanos())).isEmpty();
  }

  private HostClockSamples loaded(Path file, String bootId) {
    HostClockSamples hostClocks = new HostClockSamples();
    try (ClockSampleFile after = new ClockSampleFile(file, bootId, hostClocks, node)) {
      after.load();
    }
    return hostClocks;
  }

  private void sendSample(ClockQuestion question, long micros) {
    var sample =
        ClockSample.newBuilder().setHost("far").setTime(new Interval(micros, micros).toMoment());
    var samples = ClockSamples.newBuilder().setQuestion(question).addSamples(sample);
    node.core.received("n2", PeerMessage.newBuilder().setClockSamples(samples).build());
  }

  private List<OneNode.Agent> connect(int count) {
    var hello =
        FromAgent.newBuilder()
            .setHello(Hello.newBuilder().setVersion(AgentLink.VERSION).setIncarnation(1));
    var hosts = IntStream.range(0, count).mapToObj(i -> node.new Agent("host-" + i)).toList();
    hosts.forEach(host -> node.core.received(host, hello.build()));
    return hosts;
  }

  /** Lets time pass while the hosts tell the truth, and returns how often they were asked. */
  private int answer(List<OneNode.Agent> hosts, int millis) {
    int asked = 0;
    for (int i = 0; i < millis; i++) {
      node.pass(1);
      for (OneNode.Agent host : hosts) {
        for (ClockQuestion question : questions(host)) {
          asked++;
          var answer = ClockAnswer.newBuilder().setQuestion(question).setWallMicros(trueMicros());
          node.core.received(host, FromAgent.newBuilder().setClockAnswer(answer).build());
        }
        host.heard.clear();
      }
    }
    return asked;
  }

  private static List<ClockQuestion> questions(OneNode.Agent host) {
    return host.heard(ToAgent::hasClockQuestion, ToAgent::getClockQuestion);
  }

  private void assertTrueDespiteWrongNodes(HostClockSamples hostClocks) {
    for (long errorMicros : List.of(-HOUR_MICROS, -100_000L, 100_000L, HOUR_MICROS)) {
      Interval time = printed(hostClocks, errorMicros);
      assertThat(trueMicros()).isBetween(time.earliestMicros(), time.latestMicros());
    }
  }

  private Interval printed(HostClockSamples hostClocks, long nodesErrorMicros) {
    return Interval.of(hostClocks.check(() -> stamp(nodesErrorMicros)));
  }

  private Stamp stamp(long errorMicros) {
    long micros = trueMicros() + errorMicros;
    return new Stamp(node.bootNanos(), new Interval(micros, micros));
  }

  private long trueMicros() {
    return START_MICROS + node.bootNanos() / 1_000;
  }
}
