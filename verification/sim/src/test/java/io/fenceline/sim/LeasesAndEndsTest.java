package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MICROS;
import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.sim.Client.Job;
import io.fenceline.sim.Worker.Outcome;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** End dates cost no bystander its lease, and yet no lease carries work past an end. */
class LeasesAndEndsTest {
  @ParameterizedTest
  @ValueSource(longs = {300, 600, 1_000, 1_500})
  void slowCommitsWithATrickleOfEndsRefuseNoValidJob(long commitMillis) {
    Scene scene = new Scene(commitMillis, 2, 1);
    long firstNanos = scene.time.now() + SECONDS;
    for (int i = 0; i < 100; i++) {
      long endNanos = firstNanos + 100 * MILLIS * i;
      scene.world.client.grant(Client.target("p" + i, "app", "read"), endNanos / MICROS);
    }
    scene.time.pass(500 * MILLIS);
    scene.world.consensus.slownessNanos = commitMillis * MILLIS;

    assertThat(scene.keepTrying(13 * SECONDS)).containsOnly(Outcome.STARTED);
    assertThat(scene.world.truth.revokes).hasSize(100);
    scene.world.judge.safety();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aHostThatHearsLateKeepsItsLeaseWhileCommitsAreSlowToo(long seed) {
    Scene scene = new Scene(seed, 2, 1);
    scene.world.consensus.slownessNanos = 600 * MILLIS;
    scene.time.pass(SECONDS);
    Machine far = scene.host.machine;
    scene.world.network.disturb(
        (from, to) -> from.equals(far) || to.equals(far), 600 * MILLIS, 20 * SECONDS);
    for (int i = 0; i < 100; i++) {
      scene.world.client.revoke(List.of(Scene.OTHER));
      assertThat(scene.keepTrying(100 * MILLIS)).containsOnly(Outcome.STARTED);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void anEndThatTheLogDropsStillStopsItsWork(long seed) {
    Scene scene = new Scene(seed, 2, 1);
    scene.world.client.grant(Scene.OTHER, (scene.time.now() + SECONDS) / MICROS);
    scene.time.pass(500 * MILLIS);
    Job ending = scene.world.client.jobs.getLast();
    scene.world.consensus.drops = entry -> entry.parsed().hasExpiry();

    assertThat(scene.attempt(scene.worker, ending)).isEqualTo(Outcome.STARTED);
    for (int i = 0; i < 200; i++) {
      scene.time.pass(50 * MILLIS);
      scene.attempt(scene.worker, ending);
    }
    assertThat(scene.world.truth.revokes).isEmpty();
    scene.world.judge.safety();

    scene.world.consensus.drops = _ -> false;
    scene.time.pass(2 * SECONDS);
    assertThat(scene.attempt(scene.worker, ending)).isEqualTo(Outcome.REVOKED);
    assertThat(scene.attempt(scene.worker, scene.job)).isEqualTo(Outcome.STARTED);
  }
}
