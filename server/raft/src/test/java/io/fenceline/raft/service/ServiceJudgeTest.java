package io.fenceline.raft.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.raft.group.Member;
import io.fenceline.raft.service.ServiceJudge.Follower;
import io.fenceline.raft.service.ServiceJudge.Ground;
import io.fenceline.raft.service.ServiceJudge.Pace;
import io.fenceline.raft.service.ServiceJudge.Result;
import io.fenceline.raft.service.ServiceJudge.Service;
import io.fenceline.raft.service.ServiceJudge.Trial;
import io.fenceline.raft.service.ServiceJudge.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A leader of five nodes, on a fake clock. Each fault begins at time 0, long after its election.
 */
class ServiceJudgeTest {
  private static final int STEP_MILLIS = 25;
  private static final int TEN_MINUTES = 600_000;

  private record Ending(long millis, Member rival, Result result) {}

  private long now = -10_000;
  private ServiceJudge judge = new ServiceJudge(now);
  private final List<Ending> endings = new ArrayList<>();
  private int trials;

  private IntToLongFunction roundTrip = _ -> 1;
  private IntFunction<Wait> links = _ -> Wait.NONE;
  private IntPredicate eligible = _ -> true;
  private IntPredicate preferred = _ -> false;
  private Supplier<Wait> proposals = () -> Wait.NONE;
  private Supplier<Pace> pace = () -> Pace.PROMPT;
  private IntToLongFunction delay = _ -> 0;
  private int pausedPercent;
  private boolean behind;
  private boolean dispensable = true;
  private Function<Trial, Result> rivals = _ -> new Result(1, 0, 1);

  @BeforeEach
  void aSoundLeaderCausesNoTrial() {
    assertThat(run(10_000)).isEmpty();
    assertThat(trials).isZero();
  }

  @Test
  void aLeaderThatMostCannotReachGoesInHalfASecond() {
    links = follower -> follower == 0 ? Wait.NONE : new Wait(now, 500);
    assertGoes(Ground.CLOGGED, 500, 600);
  }

  /** Each follower has its own backlog, and which of them completes the majority varies. */
  @Test
  void aBacklogThatVariesGivesSuchALeaderNoMoreTime() {
    links = _ -> new Wait(now, now % 100 < 50 ? 40 : 400);
    rivals = _ -> new Result(2, 0, 1);
    assertGoes(Ground.CLOGGED, 500, 750);
  }

  @Test
  void norDoesAFirstTrialThatEndsBeforeTheWaitIsLongEnough() {
    links = _ -> new Wait(now, 500);
    rivals = _ -> new Result(25, 0, 1);
    assertGoes(Ground.CLOGGED, 500, 700);
  }

  @Test
  void onlyTrialsThatCarryTheBacklogCanWin() {
    links = _ -> new Wait(now, now % 175 < 100 ? 40 : 4_000);
    rivals = trial -> trial.bytes() > 600 ? null : new Result(20, 0, 1);
    assertThat(run(TEN_MINUTES)).isEmpty();
  }

  @Test
  void aMinorityThatCannotReachItOrIsFarChangesNothing() {
    links = follower -> follower < 2 ? Wait.NONE : Wait.ENDLESS;
    roundTrip = follower -> follower < 2 ? 1 : 900;
    assertThat(run(TEN_MINUTES)).isEmpty();
    assertThat(trials).isZero();
  }

  @Test
  void aNewLeaderIsGivenASecondLonger() {
    judge = new ServiceJudge(now);
    links = _ -> new Wait(now, 0);
    assertGoes(Ground.CLOGGED, 1_500, 1_650);
  }

  @Test
  void aLeaderWhoseLinksAre200MillisSlowerGoesEvenBetweenRegions() {
    roundTrip = _ -> 225;
    rivals = _ -> new Result(45, 0, 1);
    assertGoes(Ground.FAR, 1_000, 1_200);
  }

  @Test
  void aNetworkThatIsSlowEverywhereKeepsItsLeader() {
    Random random = new Random(1);
    roundTrip = _ -> random.nextLong(120, 700);
    links = _ -> new Wait(random.nextLong(120, 2_000), 0);
    rivals = _ -> new Result(random.nextLong(120, 700), 0, 1);
    assertThat(run(TEN_MINUTES)).isEmpty();
    assertThat(trials).isBetween(1, 4 * TEN_MINUTES / 500);
  }

  /** Idle links between the followers would answer an empty call at once. */
  @Test
  void linksThatAreNarrowEverywhereKeepTheLeaderAndItsOwnDoNot() {
    rivals = trial -> new Result(1 + trial.bytes() / 1_000, 0, 1);
    for (int bytes : new int[] {200_000, 8_000_000}) {
      links = _ -> new Wait(2 * bytes / 1_000, bytes);
      assertThat(run(TEN_MINUTES)).isEmpty();
    }
    rivals = trial -> new Result(1 + trial.bytes() / 100_000, 0, 1);
    assertGoes(Ground.CLOGGED, 200, 1_100);
  }

  @Test
  void stallsThatPassAreForgotten() {
    links = _ -> new Wait(now % 475, 0);
    roundTrip = _ -> now % 900 == 0 ? 1 : 200;
    assertThat(run(TEN_MINUTES)).isEmpty();
    roundTrip = _ -> 1;
    assertThat(run(TEN_MINUTES)).isEmpty();
  }

  @Test
  void aLeaderThatCommitsNothingStaysUntilAnotherCouldDoBetter() {
    proposals = () -> new Wait(now, 1_000);
    eligible = _ -> false;
    assertThat(run(TEN_MINUTES)).isEmpty();
    eligible = _ -> true;
    rivals = _ -> null;
    assertThat(run(TEN_MINUTES)).isEmpty();
    rivals = trial -> trial.member().equals(member(2)) ? new Result(1, 0, 1) : null;
    assertThat(assertGoes(Ground.STUCK, 200, 800).successors()).containsExactly(member(2));
  }

  @Test
  void aLeaderThatStopsCommittingOnAQuietMachineGoesWithinASecond() {
    proposals = () -> new Wait(now, 1_000);
    assertGoes(Ground.STUCK, 700, 900);
  }

  @Test
  void aStarvedLeaderGoesOnlyIfAnotherNodeIsNotStarved() {
    pausedPercent = 75;
    rivals = _ -> new Result(1, 20, 1);
    assertThat(run(TEN_MINUTES)).isEmpty();
    rivals = _ -> new Result(1, 0, 1);
    assertGoes(Ground.STARVED, 700, 1_300);
  }

  /** Its links and its timers are prompt, so only the time that proposals take shows the fault. */
  @Test
  void aLeaderThatTakesNearlyASecondOverEveryProposalGoes() {
    proposals = () -> new Wait(now % 900, 100);
    assertThat(run(TEN_MINUTES)).as("the verdict on a leader that only crawls").isPresent();
  }

  @Test
  void aStarvedCoreLosesTheLeadOnlyToANodeThatGetsMoreOfItsProcessor() {
    pace = () -> new Pace(500, 0, 0.1, false);
    rivals = _ -> new Result(1, 0, 4);
    assertThat(run(TEN_MINUTES)).isEmpty();

    rivals = _ -> new Result(1, 0, 1);
    assertGoes(Ground.SLOW, 1_500, 2_100);
  }

  @Test
  void aCoreThatIsFullOfAdmittedWorkKeepsTheLead() {
    pace = () -> new Pace(600, now % 600, 0.95, false);
    assertThat(run(TEN_MINUTES)).isEmpty();
  }

  @Test
  void aCoreThatSpinsLosesTheLeadUnlessTheLastLeaderWentForThatToo() {
    pace = () -> new Pace(now, now, 1, false);
    assertGoes(Ground.HUNG, 1_200, 1_350);

    judge = new ServiceJudge(now);
    endings.clear();
    pace = () -> new Pace(now, now, 1, true);
    assertThat(run(TEN_MINUTES)).isEmpty();
  }

  @Test
  void slowCommitsAreNotHeldAgainstALeaderIfAnyMajorityHasASlowDisk() {
    pace = () -> new Pace(500, 0, 0, false);
    delay = follower -> follower < 2 ? 1 : 250;
    assertThat(run(TEN_MINUTES)).isEmpty();

    delay = follower -> follower < 3 ? 1 : 250;
    assertThat(assertGoes(Ground.SLOW, 1_500, 2_100).successors()).doesNotContain(member(3));
  }

  @Test
  void oneSlowCommitEveryFewSecondsChangesNothing() {
    pace = () -> new Pace(now % 3_000 < 1_300 ? now % 3_000 : 0, 0, 0, false);
    assertThat(run(TEN_MINUTES)).isEmpty();
  }

  @Test
  void throttlingCountsAsStarvationAndOneLongPauseDoesNot() {
    PauseShare pauses = new PauseShare();
    pauses.woke(25, 60_000);
    pausedPercent = pauses.percent();
    assertThat(run(TEN_MINUTES)).isEmpty();
    IntStream.range(0, 10).forEach(_ -> pauses.woke(25, 100));
    pausedPercent = pauses.percent();
    assertGoes(Ground.STARVED, 700, 850);
  }

  @Test
  void aLeaderThatEveryMajorityNeedsDoesNotGoForItsLinks() {
    dispensable = false;
    roundTrip = _ -> 200;
    links = _ -> Wait.ENDLESS;
    assertThat(run(TEN_MINUTES)).isEmpty();
    pausedPercent = 75;
    assertGoes(Ground.STARVED, 700, 850);
  }

  @Test
  void aLeaderWithALongReplayAheadGoes() {
    behind = true;
    assertGoes(Ground.BEHIND, 0, 100);
  }

  @Test
  void theLeadReturnsToItsSiteOnceThatHasStayedNearAndFit() {
    preferred = follower -> follower == 3;
    eligible = _ -> now % 9_000 != 0;
    assertThat(run(TEN_MINUTES)).isEmpty();
    eligible = _ -> true;
    rivals = _ -> new Result(150, 0, 1);
    assertThat(run(TEN_MINUTES)).isEmpty();
    rivals = _ -> new Result(45, 0, 1);
    assertThat(assertGoes(Ground.AWAY, 10_000, 11_100).successors()).containsExactly(member(3));
  }

  private Verdict assertGoes(Ground ground, long leastMillis, long mostMillis) {
    long start = now;
    Verdict verdict = run(TEN_MINUTES).orElseThrow();
    assertThat(verdict.ground()).isEqualTo(ground);
    assertThat(now - start).isBetween(leastMillis, mostMillis);
    return verdict;
  }

  private Optional<Verdict> run(long millis) {
    for (long end = now + millis; now < end; now += STEP_MILLIS) {
      List<Follower> followers =
          IntStream.range(0, 4)
              .mapToObj(i ->
                  new Follower(
                      member(i),
                      roundTrip.applyAsLong(i),
                      links.apply(i),
                      delay.applyAsLong(i),
                      eligible.test(i),
                      preferred.test(i)))
              .toList();
      for (Trial trial :
          judge.step(
              new Service(
                  followers, proposals.get(), pace.get(), pausedPercent, behind, dispensable),
              now)) {
        trials++;
        Result result = rivals.apply(trial);
        endings.add(
            new Ending(now + (result == null ? 1 : result.millis()), trial.member(), result));
      }
      for (Ending ending : endings.stream().filter(each -> each.millis() <= now).toList()) {
        endings.remove(ending);
        Optional<Verdict> verdict = judge.ended(ending.rival(), ending.result(), now);
        if (verdict.isPresent()) {
          return verdict;
        }
      }
    }
    return Optional.empty();
  }

  private static Member member(int number) {
    return new Member("n" + number, "host:" + number);
  }
}
