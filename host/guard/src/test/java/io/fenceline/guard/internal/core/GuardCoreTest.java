package io.fenceline.guard.internal.core;

import static io.fenceline.guard.internal.core.MemoryHost.GRANTS;
import static io.fenceline.guard.internal.core.MemoryHost.MILLIS;
import static io.fenceline.guard.internal.core.MemoryHost.UNARMED;
import static io.fenceline.guard.internal.core.MemoryHost.ticket;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.base.Ticket;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.GuardOptions;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.internal.linux.Memory;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.LinkTimings;
import io.fenceline.guard.internal.shm.SlotLayout;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.harness.KnownBug;
import java.io.IOException;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GuardCoreTest {
  private final MemoryHost host;
  private final GuardCore guard;
  private int aborts;
  private final EffectOptions direct = EffectOptions.DEFAULT.withAbort(() -> aborts++);
  private final EffectOptions remote =
      EffectOptions.receiverEnforced(Duration.ofMillis(900)).withAbort(() -> aborts++);

  GuardCoreTest() throws IOException {
    host = new MemoryHost();
    guard = host.guard;
  }

  private Permit begin(EffectOptions options, Ticket... tickets) throws Refused {
    return guard.tryBegin(List.of(tickets), options);
  }

  private void assertRefused(String message, Ticket... tickets) throws IOException {
    assertThatThrownBy(() -> begin(direct, tickets))
        .isInstanceOf(Refused.class)
        .hasMessageStartingWith(message);
    assertThat(host.killAtNanos).isEqualTo(UNARMED);
    assertThat(host.openGrants()).isEmpty();
  }

  @Test
  void leaseRunsFromTheRequestAndNotTheAnswer() throws Exception {
    assertRefused("lease expired", ticket(1, 0));
    host.ask();
    host.nowNanos += 2_000 * MILLIS;
    host.answer(1, 3_500);
    assertThat(begin(direct, ticket(1, 0)).remaining()).isEqualTo(Duration.ofMillis(1_500));
  }

  @Test
  void recallBetweenTheTwoChecksStartsNothing() throws Exception {
    host.lease(3_500);
    host.onArm =
        () -> assertThatCode(() -> host.writer.recallLeases(false)).doesNotThrowAnyException();
    assertThat(begin(direct, ticket(1, 0))).isNull();
    assertThat(host.openGrants()).isEmpty();
  }

  @Test
  void sleepEndsInTimeToAbortAnEffectThatBeginsDuringIt() throws Exception {
    host.lease(1_150);
    long sleepNanos = guard.wake();
    begin(direct, ticket(1, 0));
    host.nowNanos += sleepNanos;
    guard.wake();
    assertThat(aborts).isOne();
    assertThat(host.killAtNanos - host.nowNanos).isEqualTo(1_000 * MILLIS);
  }

  @Test
  void aCrowdIsAbortedEarlierAndNoEffectJoinsIt() throws Exception {
    host.lease(3_500);
    List<Permit> crowd = new ArrayList<>();
    for (int i = 0; i < 10_240; i++) {
      crowd.add(begin(direct, ticket(1, 0)));
    }
    host.nowNanos += 1_899 * MILLIS;
    assertThat(guard.wake()).isEqualTo(MILLIS);
    assertThat(aborts).isZero();
    assertThat(guard.hasRoom(direct)).isFalse();
    host.nowNanos += MILLIS;
    guard.wake();
    assertThat(aborts).isEqualTo(10_240);
    crowd.forEach(Permit::close);
    assertThat(host.killAtNanos).isEqualTo(UNARMED);
  }

  @Test
  void aLeaseCountsAsNewByTheClustersOwnLength() throws Exception {
    long before = host.nowNanos - 1;
    host.lease(2_000);
    assertThat(guard.holdsLeaseAskedAfter(before)).isFalse();
    host.writer.setLeaseMillis(2_000);
    assertThat(guard.holdsLeaseAskedAfter(before)).isTrue();
    assertThat(guard.holdsLeaseAskedAfter(host.nowNanos)).isFalse();
  }

  @Test
  void answerToAnEarlierRequestGrantsNothing() throws Exception {
    host.ask();
    host.nowNanos += 60_000 * MILLIS;
    host.ask();
    host.answer(1, 3_500);
    assertRefused("lease expired", ticket(1, 0));
  }

  @Test
  void timerIsArmedOnlyWhileADirectEffectIsOpen() throws Exception {
    host.lease(3_000);
    Permit receiverEnforced = begin(remote, ticket(3, 0));
    assertThat(host.killAtNanos).isEqualTo(UNARMED);
    Permit first = begin(direct, ticket(1, 0));
    Permit second = begin(direct, ticket(2, 0));
    first.close();
    first.close();
    assertThat(host.killAtNanos).isEqualTo(host.nowNanos + 3_000 * MILLIS);
    assertThat(host.openGrants()).containsExactly(3, 2);
    second.close();
    assertThat(host.killAtNanos).isEqualTo(UNARMED);
    receiverEnforced.close();
    assertThat(host.slot.entriesUsed()).isZero();
  }

  @Test
  void renewalMovesTheTimerOnlyOnceEveryOpenTicketIsCurrent() throws Exception {
    host.lease(3_000);
    long firstDeadline = host.nowNanos + 3_000 * MILLIS;
    Permit stale = begin(direct, ticket(1, 0), ticket(2, 0));
    Permit current = begin(direct, ticket(3, 0));
    host.revoke(2);
    host.nowNanos += 500 * MILLIS;
    host.lease(3_000);

    assertThat(aborts).isOne();
    assertThatThrownBy(stale::check).hasMessageStartingWith("revoked");
    assertThat(stale.abortedBy().ticket()).isEqualTo(ticket(2, 0));
    current.check();
    assertThat(host.killAtNanos).isEqualTo(firstDeadline);
    stale.close();
    assertThat(host.killAtNanos).isEqualTo(firstDeadline + 500 * MILLIS);
  }

  @Test
  void revokeBetweenTheFirstLookAndTheCheckIsRefused() throws Exception {
    host.lease(3_000);
    host.onArm = () -> host.revoke(1);
    assertRefused("revoked", ticket(1, 0));
  }

  @Test
  void pauseWhileArmingTheTimerIsRefused() throws Exception {
    host.lease(3_000);
    host.onArm = () -> host.nowNanos += 2_900 * MILLIS;
    assertRefused("lease expired", ticket(1, 0));
  }

  @Test
  void nothingStartsWithoutTimeToFinishAndToAbort() throws Exception {
    host.lease(899);
    assertThat(guard.hasRoom(remote)).isFalse();
    host.lease(1_099);
    assertThat(guard.hasRoom(remote)).isTrue();
    assertRefused("lease expired: too little", ticket(1, 0));
    host.lease(1_100);
    assertThat(guard.hasRoom(direct)).isTrue();
  }

  @Test
  void shorterAbortLeadWorksOnLessOfTheLease() throws Exception {
    MemoryHost brisk = new MemoryHost(Duration.ofMillis(600));
    brisk.lease(699);
    assertThat(brisk.guard.hasRoom(direct)).isFalse();
    brisk.lease(700);
    assertThat(brisk.guard.hasRoom(direct)).isTrue();
  }

  @Test
  void senderIsKilledEarlyEnoughForItsSocketsToCloseWithinTheLease() throws Exception {
    EffectOptions sending = EffectOptions.sending(Duration.ofMillis(100)).withAbort(() -> {});
    host.exitNanos = 400 * MILLIS;
    host.lease(3_000);
    begin(direct, ticket(1, 0));
    Permit sender = begin(sending, ticket(2, 0));
    assertThat(host.killAtNanos - host.nowNanos).isEqualTo(2_600 * MILLIS);

    host.nowNanos += 250 * MILLIS;
    host.exitNanos = 1_901 * MILLIS;
    host.lease(3_000);
    assertThat(host.killAtNanos - host.nowNanos).isEqualTo(1_099 * MILLIS);
    assertThat(guard.hasRoom(sending)).isFalse();
    sender.close();
    assertThat(host.killAtNanos - host.nowNanos).isEqualTo(3_000 * MILLIS);
  }

  @Test
  void kernelTimerAllowsForAtLeastTheMemoryThatIsResident() {
    Memory resident = Memory.allocate(1 << 27);
    try (KernelTimer timer = new KernelTimer(host)) {
      assertThat(timer.exitNanos()).isBetween(100 * MILLIS / 8, 1_000 * MILLIS);
    } finally {
      Reference.reachabilityFence(resident);
    }
  }

  @Test
  void effectOutlastsItsBudgetAndIsAbortedAheadOfTheKill() throws Exception {
    host.lease(3_000);
    long start = host.nowNanos;
    Permit permit = begin(direct, ticket(1, 0));
    for (long sleep = guard.wake(); aborts == 0; sleep = guard.wake()) {
      host.nowNanos += sleep;
    }
    assertThat(host.nowNanos - start).isEqualTo(2_000 * MILLIS);
    assertThat(permit.abortedBy().reason()).isEqualTo(Refused.Reason.LEASE_EXPIRED);
  }

  @Test
  void guardWithNothingOpenWakesInTimeToAbortAnEffectThatStartsWhileItSleeps() throws Exception {
    host.lease(1_150);
    assertThat(guard.wake()).isEqualTo(150 * MILLIS);
    host.nowNanos += 10_000 * MILLIS;
    host.ask();
    assertThat(guard.wake()).as("the answer may be a short lease").isLessThanOrEqualTo(50 * MILLIS);
    host.nowNanos += 10_000 * MILLIS;
    assertThat(guard.wake()).isEqualTo(LinkTimings.MAX_SLEEP_NANOS);
  }

  @Test
  void unknownOutcomeStaysOpenUntilTheSlowestReceiverHasTimedOut() throws Exception {
    host.lease(3_000);
    try (Permit permit = begin(remote, ticket(1, 0))) {
      permit.outcomeUnknown();
    }
    host.nowNanos += 1_099 * MILLIS;
    guard.wake();
    assertThat(host.openGrants()).containsExactly(1);
    host.nowNanos += 2 * MILLIS;
    guard.wake();
    assertThat(host.openGrants()).isEmpty();
    assertThat(aborts).isZero();
  }

  @Test
  void directEffectOfUnknownOutcomeEndsNoProcessAndIsNotRenewed() throws Exception {
    host.lease(1_800);
    try (Permit permit = begin(direct, ticket(1, 0))) {
      permit.outcomeUnknown();
    }
    host.lease(3_000);
    assertThat(host.killAtNanos).isEqualTo(UNARMED);
    assertThat(host.openGrants()).containsExactly(1);
    host.nowNanos += 2_201 * MILLIS;
    guard.wake();
    assertThat(host.openGrants()).isEmpty();
  }

  @Test
  void onlyAnEndedEpochIsCalledRevoked() throws Exception {
    host.revoke(1);
    assertRefused("revoked", ticket(1, 0));
    host.lease(3_000);
    assertThat(begin(direct, ticket(1, 2))).isNull();
    assertThat(begin(direct, ticket(GRANTS, 0))).isNull();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> begin(direct, new Ticket(5, 1, 0, 0)))
        .withMessageContaining("cluster");

    host.tableMemory.setInt(TableLayout.offset(7), 0);
    assertRefused("lease expired: the host's shared memory is damaged", ticket(7, 0));
    assertThat(host.slot.suspect()).hasValue(7);
    assertRefused("revoked", ticket(7, 0), ticket(1, 0));
  }

  @Test
  void olderCopyOfTheTableIsRefusedOnceTheGuardHasSeenTheNewer() throws Exception {
    host.lease(3_000);
    byte[] before = host.tableMemory.toArray();
    host.revoke(1);
    guard.wake();
    host.tableMemory.setBytes(0, before);
    assertRefused("lease expired", ticket(1, 0));
  }

  @Test
  void clockFaultEndsTheLeaseAtOnce() throws Exception {
    host.lease(3_000);
    Permit permit = begin(direct, ticket(1, 0));
    host.writer.setState(Table.State.CLOCK_FAULT);
    guard.wake();
    assertThat(aborts).isOne();
    permit.close();
    assertRefused("lease expired: the host's clock", ticket(1, 0));
  }

  @Test
  void retiredGuardAbortsAndKeepsItsTimerUntilTheEffectEnds() throws Exception {
    host.lease(3_000);
    Permit permit = begin(direct, ticket(1, 0));
    guard.retire("closed");
    assertThat(aborts).isOne();
    assertThat(host.slot.released()).isTrue();
    assertThat(host.killAtNanos).isNotEqualTo(UNARMED);
    assertThat(guard.isDrained()).isFalse();
    permit.close();
    assertThat(guard.isDrained()).isTrue();
    assertRefused("lease expired: closed", ticket(1, 0));
  }

  @Test
  void defaultAbortInterruptsOnlyUntilThePermitCloses() throws Exception {
    host.lease(3_000);
    try (Permit unused = begin(EffectOptions.DEFAULT, ticket(1, 0))) {
      host.revoke(TableLayout.appCell(0));
      guard.wake();
      assertThat(Thread.currentThread().isInterrupted())
          .as("a running thread is asked first")
          .isFalse();
      for (long start = System.nanoTime(); !Thread.currentThread().isInterrupted(); ) {
        assertThat(Duration.ofNanos(System.nanoTime() - start))
            .as("a thread that is aborted ahead of its deadline is killed after this")
            .isLessThan(GuardOptions.DEFAULT_ABORT_LEAD);
      }
    }
    Thread.sleep(250);
    assertThat(Thread.interrupted()).isFalse();
  }

  @Test
  void effectAcknowledgesWithoutWaitingForTheBell() throws Exception {
    host.lease(3_000);
    host.revoke(2);
    assertThat(host.slot.acknowledged(1)).isZero();
    begin(direct, ticket(1, 0)).close();
    assertThat(host.slot.acknowledged(1)).isOne();
  }

  @Test
  void fullGuardOpensNothingAndLetsTheCallerRetry() throws Exception {
    host.lease(3_000);
    Permit full =
        guard.tryBegin(Collections.nCopies(SlotLayout.MAX_OPEN_TICKETS, ticket(1, 0)), remote);
    assertThatThrownBy(() -> begin(direct, ticket(2, 0)))
        .isInstanceOfSatisfying(
            Refused.class,
            refused -> {
              assertThat(refused.reason()).isEqualTo(Refused.Reason.LEASE_EXPIRED);
              assertThat(refused.isGuardFull()).isTrue();
            });
    assertThat(host.killAtNanos).isEqualTo(UNARMED);
    full.close();
    assertThat(host.openGrants()).isEmpty();
    begin(direct, ticket(2, 0)).close();
  }

  @Test
  void taskInAFullGuardSharesItsOriginsEntriesUntilBothHaveClosed() throws Exception {
    host.lease(3_000);
    Permit origin = begin(direct, ticket(2, 0), ticket(3, 0));
    List<Ticket> rest = Collections.nCopies(SlotLayout.MAX_OPEN_TICKETS - 2, ticket(1, 0));
    Permit full = guard.tryBegin(rest, direct);
    Permit task;
    try (Permit.Scope working = new Origin(origin).enter()) {
      assertThatThrownBy(() -> begin(direct, ticket(2, 0), ticket(4, 0)))
          .isInstanceOfSatisfying(Refused.class, why -> assertThat(why.isGuardFull()).isTrue());
      begin(direct, ticket(3, 0)).close();
      task = begin(direct, ticket(2, 0));
    }
    full.close();
    assertThat(host.openGrants()).containsExactlyInAnyOrder(2, 3);
    origin.close();
    assertThat(host.openGrants()).containsExactly(2);
    task.close();
    assertThat(host.openGrants()).isEmpty();
  }

  @Test
  void commitInAFullGuardSharesTheEntriesOfTheEffectAroundIt() throws Exception {
    host.lease(3_000);
    Permit job = begin(direct, ticket(2, 0), ticket(3, 0));
    Permit full =
        guard.tryBegin(Collections.nCopies(SlotLayout.MAX_OPEN_TICKETS - 2, ticket(1, 0)), remote);
    Permit commit;
    try (Permit.Scope inside = job.makeCurrent()) {
      commit = begin(remote, ticket(2, 0));
    }
    full.close();
    job.close();
    assertThat(host.openGrants()).containsExactly(2);
    commit.close();
    assertThat(host.openGrants()).isEmpty();
  }

  @Test
  @KnownBug(name = "tasks-crowd-each-other-out", failsWith = "the commit that needs a row's ticket")
  void commitInAFullGuardHasRoomForTheTicketOfARowThatItsJobHasRead() throws Exception {
    host.lease(3_000);
    Permit job = begin(direct, ticket(2, 0));
    try (Permit otherJobs =
            guard.tryBegin(
                Collections.nCopies(SlotLayout.MAX_OPEN_TICKETS - 1, ticket(1, 0)), direct);
        Permit.Scope inside = job.makeCurrent()) {
      assertThatCode(() -> begin(remote, ticket(2, 0), ticket(3, 0)))
          .as("the commit that needs a row's ticket")
          .doesNotThrowAnyException();
    }
  }

  @Test
  void effectThatCanNeverFitIsNotToldToRetry() throws Exception {
    host.lease(3_000);
    List<Ticket> tooMany = Collections.nCopies(SlotLayout.MAX_OPEN_TICKETS + 1, ticket(1, 0));
    assertThatIllegalStateException().isThrownBy(() -> guard.tryBegin(tooMany, remote));
    List<Ticket> overHalf = tooMany.subList(0, SlotLayout.MAX_OPEN_TICKETS / 2 + 1);
    try (Permit outer = guard.tryBegin(overHalf, remote);
        Permit.Scope inside = outer.makeCurrent()) {
      assertThatIllegalStateException().isThrownBy(() -> guard.tryBegin(overHalf, remote));
    }
    assertThat(host.openGrants()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {128, 297, 298, 299, 5_000, 16_287, 16_288, 16_383})
  void laterPageOfTheSlotThatGoesBackHidesNoEffect(int others) throws Exception {
    assertThat(outlastsRollback(others)).as("the agent sees the effect, or the damage").isTrue();
  }

  @Test
  void fullGuardUsesNoEntryThatAnAgentOfRevision0CannotRead() throws Exception {
    host.lease(3_000);
    host.slotMemory.setLongRelease(SlotLayout.AGENT_REVISION, 0);
    List<Ticket> all = Collections.nCopies(SlotLayout.MAX_OPEN_TICKETS - 200, ticket(1, 0));
    try (Permit counted = guard.tryBegin(all, remote);
        Permit rest = guard.tryBegin(all.subList(0, 200), remote)) {
      assertThat(host.slot.entriesUsed()).isEqualTo(SlotLayout.MAX_OPEN_TICKETS);
      assertThat(host.openGrants()).hasSize(SlotLayout.MAX_OPEN_TICKETS);
      assertThat(host.slot.isComplete()).isTrue();
    }
  }

  /** Puts back the pages after the first, as they were before an effect beyond so many others. */
  private boolean outlastsRollback(int others) throws Exception {
    host.lease(3_000);
    try (Permit many = guard.tryBegin(Collections.nCopies(others, ticket(1, 0)), remote)) {
      begin(remote, ticket(2, 0)).close();
      int length = (int) SlotLayout.MAPPED_BYTES - SlotLayout.FIRST_BYTES;
      byte[] laterPages = host.slotMemory.getBytes(SlotLayout.FIRST_BYTES, length);
      try (Permit hidden = begin(remote, ticket(2, 0))) {
        assertThat(host.slot.isComplete()).isTrue();
        host.slotMemory.setBytes(SlotLayout.FIRST_BYTES, laterPages);
        return host.openGrants().contains(2) || catchThrowable(host.slot::isComplete) != null;
      }
    }
  }

  @Test
  void laterEffectsDoNotMakeUpForAPageThatWentBack() throws Exception {
    host.lease(3_000);
    try (Permit many = guard.tryBegin(Collections.nCopies(200, ticket(1, 0)), remote)) {
      byte[] page = host.slotMemory.getBytes(SlotLayout.FIRST_BYTES, SlotLayout.FIRST_BYTES);
      try (Permit hidden = begin(remote, ticket(2, 0))) {
        host.slotMemory.setBytes(SlotLayout.FIRST_BYTES, page);
        begin(remote, ticket(3, 0)).close();
        assertThat(catchThrowable(host.slot::isComplete)).isInstanceOf(DamagedFileException.class);
      }
    }
  }

  @Test
  void busyGuardsPagesAreNeverTakenForDamaged() throws Exception {
    host.lease(3_000);
    FutureTask<Boolean> work =
        new FutureTask<>(() -> {
          Random random = new Random(1);
          Permit[] open = new Permit[64];
          // More than a page's copy can count.
          for (int i = 0; i < 150_000; i++) {
            int next = random.nextInt(open.length);
            if (open[next] != null) {
              open[next].close();
            }
            int size = i % 100 == 0 ? 1 + random.nextInt(250) : 4;
            open[next] = guard.tryBegin(Collections.nCopies(size, ticket(1, 0)), remote);
          }
          Stream.of(open).forEach(Permit::close);
          guard.tryBegin(Collections.nCopies(SlotLayout.MAX_OPEN_TICKETS, ticket(1, 0)), remote);
          return true;
        });
    new Thread(work).start();
    do {
      assertThat(host.slot.isComplete()).isTrue();
      host.openGrants();
    } while (!work.isDone());
    assertThat(work.get()).isTrue();
    assertThat(host.slot.isComplete()).isTrue();
    assertThat(host.openGrants()).hasSize(SlotLayout.MAX_OPEN_TICKETS);
  }

  @Test
  @KnownBug(name = "large-heap-cannot-send", failsWith = "room to send")
  void processThatIsSlowToDieCanStillSend() throws Exception {
    host.exitNanos = 2_500 * MILLIS;
    host.lease(3_300);
    assertThat(guard.hasRoom(EffectOptions.sending(Duration.ofMillis(100))))
        .as("room to send")
        .isTrue();
  }
}
