package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.sim.Receipts.Receipt;
import org.junit.jupiter.api.Test;

/** A frozen worker's effect in a side lane holds its receipt, whatever becomes of that lane. */
class LanesTest {
  private final Scene scene = new Scene(1, 1, 1);
  private final Memory lane;
  private final byte[] empty;

  LanesTest() {
    scene.worker.program.run(scene.worker::askForLane);
    scene.time.pass(SECONDS);
    lane = scene.host.lanes.getFirst().memory();
    empty = lane.toArray();
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 10 * SECONDS);
    scene.worker.program.pause(10 * SECONDS);
    assertThat(lane.toArray()).isNotEqualTo(empty);
  }

  @Test
  void itStaysAsItIs() {
    assertThatTheReceiptWaitsForTheKill();
  }

  @Test
  void itIsPutBack() {
    lane.setBytes(0, empty);
    scene.host.damaged();
    assertThatTheReceiptWaitsForTheKill();
  }

  @Test
  void theNextAgentGetsIt() {
    scene.host.restartAgentAfter(MILLIS);
    assertThatTheReceiptWaitsForTheKill();
  }

  @Test
  void theNextAgentLacksIt() {
    scene.host.lanes.clear();
    scene.host.damaged();
    theNextAgentGetsIt();
  }

  private void assertThatTheReceiptWaitsForTheKill() {
    Receipt receipt = scene.revoke(Scene.GRANT);
    scene.time.pass(2 * SECONDS);
    assertThat(receipt.complete()).isFalse();
    scene.time.pass(4 * SECONDS);
    assertThat(receipt.complete()).isTrue();
    assertThat(scene.worker.program.alive()).isFalse();
    scene.world.judge.safety();
  }
}
