package io.fenceline.guard.host;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Threads sleep on the bell with no time limit, so only the wakers can end their sleep. */
@Timeout(60)
class WakersTest {
  private static final int FUTEX_WAIT = 0;
  private static final int FUTEX_REQUEUE = 3;

  private final MemorySegment table = Arena.global().allocate(TableLayout.HEADER_BYTES, 8);
  private final long bell = table.address() + TableLayout.BELL;
  private final Semaphore woken = new Semaphore(0);

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 64})
  void wakesEverySleeperAsTheCrowdGrowsAndShrinks(int cores) throws Exception {
    try (Wakers wakers = new Wakers(table, cores)) {
      for (int crowd : new int[] {3, 120, 121, 250, 251, 400, 7, 0, 250}) {
        putToSleep(crowd);
        wakers.wakeAll();
        assertThat(woken.tryAcquire(crowd, 10, SECONDS)).as("a crowd of " + crowd).isTrue();
      }
    }
  }

  @Test
  void onlyACrowdGetsHelpersAndTheyEndWithTheirOwner() throws Exception {
    List<Thread> before = helpers();
    try (Wakers wakers = new Wakers(table, 8)) {
      wakeTwice(wakers, 99);
      assertThat(helpers()).isSubsetOf(before);
      wakeTwice(wakers, 250);
      assertThat(helpers()).filteredOn(helper -> !before.contains(helper)).hasSize(3);
    }
    for (Thread helper : helpers()) {
      helper.join();
    }
  }

  @Test
  void theNextAgentWakesThoseThatTheLastLeftInAQueue() throws Exception {
    putToSleep(TableLayout.QUEUE_COUNT);
    for (int number = 0; number < TableLayout.QUEUE_COUNT; number++) {
      assertThat(move(1, table.address() + TableLayout.queue(number))).isOne();
    }
    new Wakers(table, 1).close();
    assertThat(woken.tryAcquire(TableLayout.QUEUE_COUNT, 10, SECONDS)).isTrue();
  }

  private void wakeTwice(Wakers wakers, int crowd) throws InterruptedException {
    for (int round = 0; round < 2; round++) {
      putToSleep(crowd);
      wakers.wakeAll();
    }
  }

  private void putToSleep(int crowd) throws InterruptedException {
    for (int i = 0; i < crowd; i++) {
      Thread.ofPlatform().daemon().start(this::sleep);
    }
    // Moving them from the bell to the bell counts them.
    while (move(Integer.MAX_VALUE, bell) < crowd) {
      Thread.sleep(1);
    }
  }

  private void sleep() {
    Linux.FUTEX.call(bell, FUTEX_WAIT, 0, 0);
    woken.release();
  }

  private long move(int most, long to) {
    return Linux.FUTEX.call(bell, FUTEX_REQUEUE, 0, most, to, 0);
  }

  private static List<Thread> helpers() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("fenceline-waker"))
        .toList();
  }
}
