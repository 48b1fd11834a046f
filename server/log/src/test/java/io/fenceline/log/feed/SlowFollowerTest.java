package io.fenceline.log.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

class SlowFollowerTest {
  private static final long MILLIS = 1_000_000;
  private static final List<String> FOLLOWERS = List.of("n2", "n3", "n4", "n5");

  private final SlowFollower judge =
      new SlowFollower(new GatherMeters("n1", new SimpleMeterRegistry(), 0), 0);
  private final Map<String, String> sites =
      new TreeMap<>(Map.of("n1", "", "n2", "", "n3", "", "n4", "", "n5", ""));
  private final SplittableRandom random = new SplittableRandom(1);
  private List<String> slow = List.of();
  private long nanos;
  private long position;

  @Test
  void aFollowerThatRunsHalfOfTheTimeLosesItsHostsUntilItHasBeenWellForAWhile() {
    ToLongFunction<String> starved =
        node ->
            MILLIS + (node.equals("n3") && random.nextBoolean() ? random.nextLong(10 * MILLIS) : 0);
    for (int second = 0; second < 60; second++) {
      samples(40, starved);
      assertThat(slow).containsExactly("n3");
    }
    samples(14 * 40, _ -> MILLIS);
    assertThat(slow).containsExactly("n3");
    samples(4 * 40, _ -> MILLIS);
    assertThat(slow).isEmpty();
  }

  @Test
  void aSlowFollowerIsNobodysParentWhileTwoOthersAreLeft() {
    samples(40, node -> node.equals("n3") ? 5 * MILLIS : MILLIS);
    assertThat(random.longs(1_000))
        .allMatch(each -> placement().roleOf("n3", each, "", false) == Placement.Role.NONE);
  }

  @Test
  void noVerdictMovesAFeeder() {
    Placement before = placement();
    samples(40, node -> node.equals("n3") ? 5 * MILLIS : MILLIS);
    assertThat(slow).containsExactly("n3");
    assertThat(random.longs(1_000))
        .allMatch(each ->
            placement().roleOf("n3", each, "", true) == before.roleOf("n3", each, "", true));
  }

  @Test
  void onePauseOrSlownessEverywhereMovesNoHost() {
    samples(100, _ -> MILLIS);
    samples(1, node -> node.equals("n3") ? 50 * MILLIS : MILLIS);
    assertThat(slow).isEmpty();
    samples(200, _ -> random.nextLong(20 * MILLIS));
    assertThat(slow).isEmpty();
  }

  @Test
  void aVerdictDoesNotOutlastItsStorm() {
    samples(100, node -> node.equals("n3") ? 8 * MILLIS : MILLIS);
    nanos += 20_000 * MILLIS;
    judge();
    samples(1, _ -> MILLIS);
    assertThat(slow).isEmpty();
  }

  @Test
  void onlyTheSlowestLosesItsHosts() {
    samples(100, node -> (1 + 2L * FOLLOWERS.indexOf(node)) * MILLIS);
    assertThat(slow).containsExactly("n5");
  }

  @Test
  void aFollowerThatIsQuickForHavingNoHostsCondemnsNoOther() {
    samples(100, node -> node.equals("n3") ? 8 * MILLIS : 3 * MILLIS);
    samples(20 * 40, node -> node.equals("n3") ? MILLIS : 4 * MILLIS);
    assertThat(slow).isEmpty();
  }

  @Test
  void slownessThatWandersChangesTheVerdictOnlyRarely() {
    int changes = 0;
    for (int second = 0; second < 60; second++) {
      List<String> before = slow;
      String starved = FOLLOWERS.get(second % FOLLOWERS.size());
      samples(40, node -> node.equals(starved) ? 8 * MILLIS : MILLIS);
      changes += slow.equals(before) ? 0 : 1;
    }
    assertThat(changes).isBetween(1, 4);
  }

  @Test
  void aFollowerIsComparedOnlyWithThoseOfItsSite() {
    sites.putAll(
        Map.of("n1", "east", "n2", "central", "n3", "west", "n4", "east", "n5", "central"));
    Map<String, Long> millis = Map.of("n2", 25L, "n3", 70L, "n4", 1L, "n5", 25L);
    ToLongFunction<String> distance = node -> millis.getOrDefault(node, 0L) * MILLIS;
    timeRoundTrips(distance);
    samples(100, distance);
    assertThat(slow).isEmpty();
  }

  private void timeRoundTrips(ToLongFunction<String> tookNanos) {
    for (int i = 0; i < 25; i++) {
      FOLLOWERS.forEach(node -> judge.timed(node, tookNanos.applyAsLong(node)));
    }
  }

  /** Forty of them make a second. */
  private void samples(int count, ToLongFunction<String> tookNanos) {
    for (int i = 0; i < count; i++) {
      nanos += 25 * MILLIS;
      judge.sampled(++position, nanos);
      FOLLOWERS.forEach(node -> judge.reached(node, position, nanos + tookNanos.applyAsLong(node)));
      judge();
    }
  }

  private Placement placement() {
    return new Placement("n1", sites, 200, slow);
  }

  private void judge() {
    slow = judge.judge(placement(), nanos).stream().toList();
  }
}
