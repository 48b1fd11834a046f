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
  void theGuardNoticesBeforeTheAgentHasLooked() {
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
  void aGuardThatIsTooBusyToTellTheKernelIsAsked() {
    scene.worker.program.run(() -> scene.worker.keepBusy(scene.job));
    System.arraycopy(slot.toArray(), 0, copy, 0, copy.length);
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 10 * SECONDS);
    assertThat(scene.worker.slot().isBusy()).isTrue();
    assertThatTheReceiptWaits();
  }

  /** The one case that is not covered. The judge excuses the receipt, and still holds the bound. */
  @Test
  void aBusyGuardThatIsRolledBackAndFrozenIsStoppedOnlyByItsDeadline() {
    hideAnEffectOfABusyGuard();
    scene.worker.program.pause(10 * SECONDS);

    Receipt receipt = scene.revoke(Scene.GRANT);
    scene.time.pass(SECONDS);
    assertThat(receipt.complete()).isTrue();
    assertThat(scene.worker.program.alive()).isTrue();
    scene.time.pass(Scene.BOUND - SECONDS);
    assertThat(scene.worker.program.alive()).isFalse();
    scene.world.judge.safety();
    assertThat(scene.world.judge.tally.count(Judge.EXCUSED)).isEqualTo(1);
  }

  @Test
  void anEarlyReceiptIsNotExcusedIfTheGuardWasAwake() {
    hideAnEffectOfABusyGuard();

    assertThatAnEarlyReceiptIsAViolation();
  }

  @Test
  void anEarlyReceiptIsNotExcusedIfTheGuardWokeBeforeItFroze() {
    hideAnEffectOfABusyGuard();
    scene.time.pass(500 * MILLIS);
    scene.worker.program.pause(10 * SECONDS);

    assertThatAnEarlyReceiptIsAViolation();
  }

  @Test
  void anEarlyReceiptIsNotExcusedIfTheGuardWasNotBusy() {
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 10 * SECONDS);
    slot.setBytes(0, copy);
    scene.worker.slot().rolledBack(0, scene.time.now());
    scene.worker.program.pause(10 * SECONDS);

    assertThatAnEarlyReceiptIsAViolation();
  }

  @Test
  void anEarlyReceiptIsNotExcusedWithoutARollback() {
    scene.worker.program.run(() -> scene.worker.keepBusy(scene.job));
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 10 * SECONDS);
    scene.worker.program.pause(10 * SECONDS);

    assertThatAnEarlyReceiptIsAViolation();
  }

  private void hideAnEffectOfABusyGuard() {
    scene.worker.program.run(() -> scene.worker.keepBusy(scene.job));
    byte[] busyCopy = slot.toArray();
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 10 * SECONDS);
    slot.setBytes(0, busyCopy);
    scene.worker.slot().rolledBack(0, scene.time.now());
  }

  /** The product rightly waits, so the seal's time is forged. */
  private void assertThatAnEarlyReceiptIsAViolation() {
    Receipt receipt = scene.revoke(Scene.GRANT);
    scene.time.pass(5 * SECONDS);
    scene.world.judge.safety();

    receipt.sealedNanos = receipt.acceptedNanos + 50 * MILLIS;
    assertThatThrownBy(scene.world.judge::safety).hasMessageStartingWith("EFFECT_AFTER_SEAL");
  }

  private void assertThatTheReceiptWaits() {
    slot.setBytes(0, copy);
    Receipt receipt = scene.revoke(Scene.GRANT);
    scene.time.pass(3 * SECONDS);
    assertThat(receipt.complete()).isFalse();
    scene.time.pass(2 * SECONDS);
    assertThat(receipt.complete()).isTrue();
    scene.world.judge.safety();
  }
}
