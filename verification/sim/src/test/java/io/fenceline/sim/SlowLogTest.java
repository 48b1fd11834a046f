package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that is slow as a whole is no fault of the nodes that feed a host. */
class SlowLogTest {
  @ParameterizedTest
  @ValueSource(longs = {600, 1_200, 2_500})
  void hostsAreBackOnTheirOwnNodesTwoSecondsAfterSlowCommits(long commitMillis) {
    Scene scene = new Scene(commitMillis, 40, 1);
    scene.time.pass(5 * SECONDS);
    List<String> before = primaries(scene);
    scene.world.consensus.slownessNanos = commitMillis * MILLIS;
    scene.time.pass(10 * SECONDS);
    scene.world.consensus.slownessNanos = 0;
    scene.time.pass(Math.max(commitMillis * MILLIS, 2 * SECONDS));
    assertThat(primaries(scene)).isEqualTo(before);
  }

  @Test
  void commitsThatTakeFourSecondsCostEveryLeaseUntilTheyAreQuickAgain() {
    Scene scene = new Scene(1, 3, 1);
    scene.time.pass(5 * SECONDS);
    assertThat(allHaveLeases(scene)).isTrue();

    scene.world.consensus.slownessNanos = 4 * SECONDS;

    scene.time.pass(4 * SECONDS);
    for (int i = 0; i < 60; i++) {
      scene.time.pass(100 * MILLIS);
      assertThat(scene.world.hosts)
          .noneMatch(host -> host.agent().core.status().leaseMillisLeft() > 0);
    }

    scene.world.consensus.slownessNanos = 0;
    scene.time.pass(6 * SECONDS);
    assertThat(allHaveLeases(scene)).isTrue();
  }

  private static boolean allHaveLeases(Scene scene) {
    return scene.world.hosts.stream()
        .allMatch(host -> host.agent().core.status().leaseMillisLeft() > 0);
  }

  private static List<String> primaries(Scene scene) {
    return scene.world.hosts.stream().map(host -> host.agent().core.status().feeder()).toList();
  }
}
