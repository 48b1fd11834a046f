package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.sim.Receipts.Receipt;
import org.junit.jupiter.api.Test;

/**
 * A slot that is overwritten with a copy from just before an effect began still holds a receipt.
 */
class OldSlotTest {
  private final Scene scene = new Scene(1, 1, 1);
  private final Memory slot = scene.host.slots.getFirst().memory();
  private final byte[] copy = slot.toArray();

  @Test
  void theAgentNoticesWhileTheGuardIsFrozen() {
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 10 * SECONDS);
    scene.worker.program.pause(10 * SECONDS);
    scene.time.pass(100 * MILLIS);
    assertThatTheReceiptWaits();
  }

  @Test
  void theAgentNoticesThoughItNeverSawTheEffect() {
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 10 * SECONDS);
    assertThatTheReceiptWaits();
  }

  /** Nobody can notice but the agent, and no word in the slot, its count included, tells it. */
  @Test
  void theKernelsCountGivesItAwayWhenSlotAndCountGoBackTogetherUnderAFrozenGuard() {
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 10 * SECONDS);
    scene.worker.program.pause(10 * SECONDS);
    assertThatTheReceiptWaits();
  }

  @Test
  void aBusyGuardsSlotHoldsTheReceipt() {
    beginAnEffectWhileBusy(Effect.Kind.STUBBORN);
    assertThatTheReceiptWaits();
  }

  @Test
  void aBusyGuardsSlotHoldsTheReceiptWhileItIsFrozen() {
    beginAnEffectWhileBusy(Effect.Kind.STUBBORN);
    scene.worker.program.pause(10 * SECONDS);
    assertThatTheReceiptWaits();
  }

  @Test
  void aBusyGuardsSlotHoldsTheReceiptAfterItHasDiedWithARequestOnItsWay() {
    beginAnEffectWhileBusy(Effect.Kind.REMOTE);
    scene.worker.program.kill();
    assertThatTheReceiptWaits();
  }

  /** The product rightly waits, so the seal's time is forged. */
  @Test
  void theJudgeExcusesNoEarlyReceipt() {
    aBusyGuardsSlotHoldsTheReceiptWhileItIsFrozen();

    Receipt receipt = scene.world.receipts.get(1);
    receipt.sealedNanos = receipt.acceptedNanos + 50 * MILLIS;
    assertThatThrownBy(scene.world.judge::safety).hasMessageStartingWith("EFFECT_AFTER_SEAL");
  }

  private void beginAnEffectWhileBusy(Effect.Kind kind) {
    scene.worker.program.run(() -> scene.worker.keepBusy(scene.job));
    System.arraycopy(slot.toArray(), 0, copy, 0, copy.length);
    scene.attempt(scene.worker, scene.job, kind, 10 * SECONDS);
  }

  private void assertThatTheReceiptWaits() {
    slot.setBytes(0, copy);
    scene.host.damaged();
    Receipt receipt = scene.revoke(Scene.GRANT);
    scene.time.pass(3 * SECONDS);
    assertThat(receipt.complete()).isFalse();
    scene.time.pass(2 * SECONDS);
    assertThat(receipt.complete()).isTrue();
    scene.world.judge.safety();
  }
}
