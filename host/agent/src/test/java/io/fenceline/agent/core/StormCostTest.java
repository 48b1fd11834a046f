package io.fenceline.agent.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wake-ups and packets are most of what an agent costs, so a storm's feeds must carry the rest. */
class StormCostTest extends OnMemoryHost {
  private static final int ROUNDS = 300;

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void unevenRoundsLeaveOneTimerForEachLeaseAndNoPacketForARenewal(int guards) throws Exception {
    for (int i = 0; i < guards; i++) {
      enrolled();
    }
    SplittableRandom random = new SplittableRandom(1);
    AtomicInteger renewals = new AtomicInteger();
    AtomicInteger reports = new AtomicInteger();
    int alone = 0;
    for (int round = -5; round < ROUNDS; round++) {
      if (round == 0) {
        timerTicks = 0;
        outbound =
            (_, message) -> {
              renewals.addAndGet(message.hasRenew() ? 1 : 0);
              reports.addAndGet(message.hasReport() ? 1 : 0);
              return true;
            };
      }
      log.revoke(100 + round);
      run(1);
      int withAnswers = renewals.get();
      run(random.nextInt(42, 80));
      alone += renewals.get() - withAnswers;
    }

    assertThat(renewals.get()).as("four a second").isBetween(70, 78);
    assertThat(alone).as("renewals that went by themselves").isZero();
    assertThat(reports).hasValue(ROUNDS);
    assertThat(timerTicks).as("to answer the guards").isLessThanOrEqualTo(renewals.get() * 11 / 10);
    assertThat(components).allMatch(Component::hasLease);
  }
}
