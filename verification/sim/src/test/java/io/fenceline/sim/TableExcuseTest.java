package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.LeaseTerms;
import org.junit.jupiter.api.Test;

class TableExcuseTest {
  private final TableExcuse excuse = new TableExcuse(LeaseTerms.DEFAULT);

  @Test
  void itCountsFromTheLastLeaseAndNotFromTheRefusal() {
    excuse.leased(5, 5, 10 * SECONDS);
    assertThat(excuse.holdsAt(11 * SECONDS)).isFalse();

    excuse.refusedTable(9, 12 * SECONDS);

    assertEndsAt(excuse, 16 * SECONDS);
  }

  @Test
  void itFollowsTheRunsOwnLease() {
    TableExcuse shorter = new TableExcuse(new LeaseTerms(2_000));
    shorter.leased(5, 5, 10 * SECONDS);

    shorter.refusedTable(9, 10 * SECONDS);

    assertEndsAt(shorter, 14_500 * MILLIS);
  }

  @Test
  void thereIsNoneOnceNoLeaseCanRun() {
    excuse.leased(5, 5, 10 * SECONDS);

    excuse.refusedTable(9, 13_900 * MILLIS);

    assertThat(excuse.holdsAt(13_900 * MILLIS)).isFalse();
  }

  @Test
  void noRefusalRestartOrOldLeaseRenewsIt() {
    excuse.leased(5, 5, 10 * SECONDS);
    excuse.refusedTable(9, 10 * SECONDS);

    excuse.refusedTable(9, 11 * SECONDS);
    excuse.leased(5, 5, 12 * SECONDS);
    excuse.refusedTable(10, 12 * SECONDS);
    excuse.agentStarted(15 * SECONDS);
    excuse.refusedTable(11, 15 * SECONDS);

    assertEndsAt(excuse, 16 * SECONDS);
  }

  @Test
  void itEndsWithTheFirstLeaseThatTheHostCanUse() {
    excuse.leased(5, 5, 10 * SECONDS);
    excuse.refusedTable(9, 10 * SECONDS);
    excuse.leased(9, 5, 11 * SECONDS);

    excuse.leased(9, 9, 14 * SECONDS);

    assertEndsAt(excuse, 14_050 * MILLIS);
  }

  private static void assertEndsAt(TableExcuse excuse, long nanos) {
    assertThat(excuse.holdsAt(nanos - 1)).isTrue();
    assertThat(excuse.holdsAt(nanos)).isFalse();
  }
}
