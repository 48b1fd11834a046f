package io.fenceline.guard.internal.core;

import static io.fenceline.guard.internal.core.MemoryHost.MILLIS;
import static io.fenceline.guard.internal.core.MemoryHost.UNARMED;
import static io.fenceline.guard.internal.core.MemoryHost.ticket;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.SlotLayout;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A guard that is so busy that this thread's effects go through a side lane. */
class LanesTest {
  private MemoryHost host;
  private AtomicLong sideTimer;
  private int aborts;

  @BeforeEach
  void becomeBusy() throws Exception {
    host = new MemoryHost();
    host.lease(3_000);
    for (int i = 0; i < 5_000; i++) {
      begin(0).close();
    }
    assertThat(host.slot.isComplete()).isFalse();
    sideTimer = host.otherTimers.get(0);
  }

  private OpenEffect begin(int grant) throws Refused {
    return host.guard.tryBegin(
        List.of(ticket(grant, 0)), EffectOptions.DEFAULT.withAbort(() -> aborts++));
  }

  @Test
  void timerRunsOnlyWhileAnEffectIsOpen() throws Exception {
    assertThat(List.of(sideTimer.get(), host.killAtNanos)).containsOnly(UNARMED);
    OpenEffect effect = begin(1);
    assertThat(host.openGrants()).containsExactly(1);
    assertThat(sideTimer).hasValue(host.nowNanos + 3_000 * MILLIS);
    effect.close();
    assertThat(host.openGrants()).isEmpty();
    assertThat(List.of(sideTimer.get(), host.killAtNanos)).containsOnly(UNARMED);
  }

  @Test
  void effectIsRenewedAndAbortedAfterItsLaneIsShut() throws Exception {
    OpenEffect effect = begin(1);
    host.nowNanos += 500 * MILLIS;
    host.lease(3_000);
    long deadline = host.nowNanos + 3_000 * MILLIS;
    assertThat(sideTimer).hasValue(deadline);
    assertThat(host.slot.isComplete()).isTrue();
    assertThat(host.openGrants()).containsExactly(1);

    host.revoke(1);
    host.nowNanos += 500 * MILLIS;
    host.lease(3_000);
    assertThat(aborts).isOne();
    assertThat(sideTimer).hasValue(deadline);
    effect.close();
    assertThat(host.slot.entriesUsed()).isZero();
  }

  @Test
  void revokeBetweenTheTwoChecksIsRefused() throws Exception {
    host.onArm = () -> host.revoke(1);
    assertThatThrownBy(() -> begin(1)).hasMessageStartingWith("revoked");
    assertThat(host.openGrants()).isEmpty();
    assertThat(sideTimer).hasValue(UNARMED);
  }

  /** The agent keeps a filter of a slot's grants for as long as the count is even and the same. */
  @Test
  void countIsOddWhileEntriesCanChangeWithoutIt() throws Exception {
    for (int grant = 1; grant <= 2 * EntryRange.TICKETS; grant++) {
      assertThat(begin(grant)).isNotNull();
      assertThat(host.slot.shown()).isOdd();
    }
    assertThat(host.openGrants()).hasSize(2 * EntryRange.TICKETS);
    host.guard.wake();
    assertThat(host.slot.shown()).isEven();
  }

  @Test
  void olderCopyOfTheSlotIsNeverAcknowledged() throws Exception {
    byte[] copy = host.slotMemory.toArray();
    assertThat(begin(1)).isNotNull();
    host.slotMemory.setBytes(0, copy);
    host.revoke(1);
    host.guard.wake();
    assertThat(host.slot.acknowledged(host.writer.position())).isZero();
    assertThatThrownBy(host.slot::shown).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void olderCopyShowsEvenAfterTheLaneIsShut() throws Exception {
    byte[] copy = host.slotMemory.toArray();
    assertThat(begin(1)).isNotNull();
    host.guard.wake();
    host.slotMemory.setBytes(0, copy);
    assertThatThrownBy(host.slot::isComplete).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void lanesTakeNothingFromTheLimitOfOpenTickets() throws Exception {
    var all = Collections.nCopies(SlotLayout.MAX_OPEN_TICKETS, ticket(1, 0));
    assertThat(host.guard.tryBegin(all, EffectOptions.DEFAULT)).isNotNull();
  }

  @Test
  void retiredGuardStartsNothingAndDrainsWithItsLastEffect() throws Exception {
    OpenEffect effect = begin(1);
    host.guard.retire("closed");
    assertThat(aborts).isOne();
    assertThatThrownBy(() -> begin(2)).hasMessageContaining("closed");
    assertThat(host.guard.isDrained()).isFalse();
    effect.close();
    assertThat(host.guard.isDrained()).isTrue();
    assertThat(host.slot.entriesUsed()).isZero();
  }

  @Test
  void recallBetweenTheTwoChecksStartsNothing() throws Exception {
    host.onArm = () -> assertThatCode(host.writer::recallLeases).doesNotThrowAnyException();
    assertThat(begin(1)).isNull();
    assertThat(host.openGrants()).isEmpty();
  }

  @Test
  void recallHoldsUpASideLaneButNotAnEffectInsideItsOpenOne() throws Exception {
    OpenEffect outer = begin(1);
    host.writer.recallLeases();
    begin(2).close();
    outer.close();
    assertThat(begin(2)).isNull();
  }
}
