package io.fenceline.raft.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.ClockRateCheck;
import io.fenceline.raft.time.ClusterTime.Anchor;
import io.fenceline.raft.time.ClusterTime.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClusterTimeTest {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** Its clocks start right at true time 0. Times are in true microseconds. */
  private record Machine(double rate, long stepMicros) {
    long bootNanos(long micros) {
      return (long) (micros * 1_000 * rate);
    }

    Interval read(long micros) {
      return new Anchor(0).read(bootNanos(micros), (long) (micros * rate) + stepMicros);
    }
  }

  @Test
  void holdsTheTrueTimeWithAMinorityAtAnyAllowedRateAndStepsOnAnyNodes() {
    Random random = new Random(1);
    for (int trial = 0; trial < 50_000; trial++) {
      int members = random.nextBoolean() ? 3 : 5;
      List<Machine> machines = new ArrayList<>();
      for (int i = 0; i < members; i++) {
        double rate = i < members / 2 ? Math.clamp(random.nextDouble(0.8, 1.2), 0.9, 1.1) : 1;
        long step = random.nextBoolean() ? 0 : random.nextLong(-HOUR_MICROS, HOUR_MICROS);
        machines.add(new Machine(rate, step >> random.nextInt(30)));
      }
      Machine own = machines.remove(random.nextInt(members));
      long now = 10_000_000 + (random.nextLong(HOUR_MICROS) >> random.nextInt(30));
      List<Reading> readings = new ArrayList<>();
      for (Machine other : machines) {
        long answered = now - (random.nextLong(5_000_000) >> random.nextInt(14));
        long read = answered - random.nextLong(20_000);
        long asked = read - random.nextLong(20_000);
        readings.add(new Reading(own.bootNanos(asked), own.bootNanos(answered), other.read(read)));
      }

      Interval time = ClusterTime.now(own.bootNanos(now), own.read(now), readings, members);

      assertThat(now).as("trial %d", trial).isBetween(time.earliestMicros(), time.latestMicros());
    }
  }

  @Test
  void aMinorityOfWildClocksDoesNotWidenIt() {
    Interval time = withOthersAt(HOUR_MICROS, 0, 0, 0, -HOUR_MICROS);

    assertThat(time).isEqualTo(new Interval(-100, 100));
  }

  @Test
  void withNoMajorityInAgreementItCoversEveryClock() {
    Interval time = withOthersAt(0, 5_000, 9_000);

    assertThat(time).isEqualTo(new Interval(-100, 9_100));
  }

  @Test
  void combinedTimeIsTrueIfTheNodesOrMostHostsAreRight() {
    Random random = new Random(2);
    for (int trial = 0; trial < 50_000; trial++) {
      int count = random.nextInt(1, 6);
      boolean nodesRight = random.nextBoolean();
      int rightHosts = random.nextInt(nodesRight ? 0 : count / 2 + 1, count + 1);
      // The wrong clocks all tell the same lie, which is the hardest case.
      long lie = random.nextLong(-HOUR_MICROS, HOUR_MICROS) >> random.nextInt(24);
      List<Interval> hosts = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        hosts.add(around(i < rightHosts ? 0 : lie, random));
      }

      Interval time = ClusterTime.combine(around(nodesRight ? 0 : lie, random), hosts);

      assertThat(time.earliestMicros()).as("trial %d", trial).isNotPositive();
      assertThat(time.latestMicros()).as("trial %d", trial).isNotNegative();
    }
  }

  @Test
  void aWildHostIsIgnoredOnlyWhileMostHostsConfirmTheNodes() {
    List<Interval> hosts = List.of(at(0), at(0), at(HOUR_MICROS));

    assertThat(ClusterTime.combine(at(0), hosts)).isEqualTo(new Interval(-100, 100));
    assertThat(ClusterTime.combine(at(-9_000), hosts))
        .isEqualTo(new Interval(-9_000, HOUR_MICROS + 100));
    assertThat(ClusterTime.combine(at(7), List.of())).isEqualTo(at(7));
  }

  @Test
  void anOldReadingConfirmsNothing() {
    List<Interval> hosts = List.of(at(300_000), at(600_000), new Interval(-900_000, 900_000));

    assertThat(ClusterTime.combine(at(500_000), hosts).earliestMicros()).isNegative();
  }

  @Test
  void aStepWidensAClockUntilItIsUndone() {
    assertThat(new Machine(1, -HOUR_MICROS).read(5)).isEqualTo(new Interval(5 - HOUR_MICROS, 5));
    assertThat(new Machine(1, 0).read(5)).isEqualTo(new Interval(5, 5));
  }

  @Test
  void aRateIsBlamedOnlyWhenNoTwoAllowedRatesExplainIt() {
    assertThat(compare(1.1, 0.9)).isEqualTo(ClockRate.POSSIBLE);
    assertThat(compare(0.9, 1.1)).isEqualTo(ClockRate.POSSIBLE);
    assertThat(compare(1.3, 1)).isEqualTo(ClockRate.FAST);
    assertThat(compare(0.75, 1)).isEqualTo(ClockRate.SLOW);
  }

  @Test
  void aSlowAnswerOrARestartProvesNothingAboutARate() {
    ClockRateCheck slow = new ClockRateCheck();
    slow.sample(1, 0, 0, 0);
    slow.sample(1, SECOND_NANOS, 8 * SECOND_NANOS, 9 * SECOND_NANOS);
    assertThat(slow.faultyRatio()).isOne();

    ClockRateCheck restarted = new ClockRateCheck();
    restarted.sample(1, 0, 0, 0);
    restarted.sample(2, SECOND_NANOS, 1, SECOND_NANOS);
    assertThat(restarted.faultyRatio()).isOne();
  }

  @Test
  void nodesThatDisagreeLendNoWeightToWrongHostsBetweenThem() {
    long trueMicros = 10_000_000;
    Interval nodes = new Interval(trueMicros - 1_050_000, trueMicros - 150_000);
    Interval slow = new Interval(trueMicros - 410_000, trueMicros - 400_000);
    Interval right = new Interval(trueMicros, trueMicros);

    Interval time = ClusterTime.combine(nodes, List.of(right, slow, slow));

    assertThat(trueMicros).isBetween(time.earliestMicros(), time.latestMicros());
  }

  @Test
  void oneWildClockIsNotBlamedOnTheOthers() {
    assertThat(ClockRate.judge(List.of(ClockRate.SLOW, ClockRate.POSSIBLE), 3))
        .isEqualTo(ClockRate.POSSIBLE);
    assertThat(ClockRate.judge(List.of(ClockRate.FAST, ClockRate.FAST), 5))
        .isEqualTo(ClockRate.POSSIBLE);
    assertThat(ClockRate.judge(List.of(ClockRate.FAST, ClockRate.FAST), 3))
        .isEqualTo(ClockRate.FAST);
  }

  private static Interval at(long micros) {
    return new Interval(micros, micros);
  }

  private static Interval around(long micros, Random random) {
    long reach = 1 + (3_000_000L >> random.nextInt(20));
    return new Interval(micros - random.nextLong(reach), micros + random.nextLong(reach));
  }

  private static Interval withOthersAt(long ownMicros, long... otherMicros) {
    List<Reading> readings =
        LongStream.of(otherMicros).mapToObj(at -> new Reading(0, 0, new Interval(at, at))).toList();
    return ClusterTime.now(0, new Interval(ownMicros, ownMicros), readings, otherMicros.length + 1);
  }

  private static ClockRate compare(double ourRate, double theirRate) {
    long ours = (long) (2 * SECOND_NANOS * ourRate);
    ClockRateCheck check = new ClockRateCheck();
    check.sample(1, 0, 50_000, 100_000);
    check.sample(1, ours, (long) (2 * SECOND_NANOS * theirRate) + 50_000, ours + 100_000);
    return ClockRate.of(check.faultyRatio());
  }
}
