package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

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
    scene.host.damaged();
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

  @Test
  void soDoesAGuardThatHasNotLookedSince() {
    rollBack();
    assertThat(scene.attempt(scene.worker, scene.job)).isEqualTo(Outcome.LEASE_EXPIRED);

    assertThat(scene.keepTrying(Scene.BOUND)).doesNotContain(Outcome.STARTED);
    scene.world.judge.safety();
  }

  private void rollBack() {
    table.memory.setBytes(0, copy);
  }
}
