package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.sim.Worker.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A host's table is overwritten with a copy from just before a revoke whose receipt is complete.
 */
class OldTableTest {
  private final Scene scene = new Scene(1, 1, 1);
  private final Host.TableFile table = scene.host.table;
  private final byte[] copy = table.memory.toArray();

  @BeforeEach
  void revoke() {
    scene.world.filesDamaged = true;
    Receipts.Receipt receipt = scene.revoke(Scene.GRANT);
    scene.time.pass(10 * MILLIS);
    assertThat(receipt.complete()).isTrue();
  }

  @Test
  void aGuardThatHasSeenTheRevokeRefusesTheOlderTable() {
    assertThat(scene.attempt(scene.worker, scene.job)).isEqualTo(Outcome.REVOKED);
    rollBack();

    assertThat(scene.attempt(scene.worker, scene.job)).isEqualTo(Outcome.LEASE_EXPIRED);
  }

  /** The case that is not covered. */
  @Test
  void aGuardThatHasNotLookedSinceIsStoppedOnceItsAgentNotices() {
    rollBack();
    assertThat(scene.attempt(scene.worker, scene.job)).isEqualTo(Outcome.STARTED);

    scene.time.pass(200 * MILLIS);
    assertThat(scene.keepTrying(Scene.BOUND)).doesNotContain(Outcome.STARTED);
    scene.world.judge.safety();
    assertThat(scene.world.judge.tally.count(Judge.EXCUSED)).isEqualTo(1);
  }

  @Test
  void suchAnEffectIsAViolationIfNoFaultRolledTheTableBack() {
    table.memory.setBytes(0, copy);
    scene.attempt(scene.worker, scene.job);
    scene.time.pass(10 * MILLIS);

    assertThatThrownBy(scene.world.judge::safety).hasMessageStartingWith("EFFECT_AFTER_SEAL");
  }

  private void rollBack() {
    table.memory.setBytes(0, copy);
    table.rolledBackNanos = scene.time.now();
  }
}
