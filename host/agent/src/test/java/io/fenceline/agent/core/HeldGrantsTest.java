package io.fenceline.agent.core;

import static io.fenceline.agent.FakeLog.Outcome.BLOCKED_AT_HOST;
import static io.fenceline.agent.FakeLog.Outcome.PENDING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.base.CellValues;
import io.fenceline.guard.Permit;
import io.fenceline.guard.internal.shm.DamagedFileException;
import io.fenceline.guard.internal.shm.TableLayout;
import io.fenceline.protocol.CellPacker;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.TablePart;
import io.fenceline.protocol.pb.ToAgent;
import org.junit.jupiter.api.Test;

/** Holds and lifts on one host. */
class HeldGrantsTest extends OnMemoryHost {
  @Test
  void everyHoldWaitsForTheOpenEffectAndAFrozenWorkerIsKilled() throws Exception {
    Component component = enrolled();
    component.begin(1);
    component.paused = true;
    long first = log.hold(1);
    run(10);
    long second = log.hold(1);
    long other = log.hold(2);
    run(10);
    assertThat(component.receipt(first)).isEqualTo(PENDING);
    assertThat(component.receipt(second)).isEqualTo(PENDING);
    assertThat(component.receipt(other)).isEqualTo(BLOCKED_AT_HOST);
    run(3_500);
    assertThat(component.exited).isTrue();
  }

  @Test
  void anEffectThatSleptThroughAHoldGoesOnAndDelaysOnlyItsOwnLaterRevoke() throws Exception {
    Component component = enrolled();
    Permit permit = component.begin(1);
    component.paused = true;
    long hold = log.hold(1);
    run(10);
    long lift = log.lift(1);
    run(10);
    component.paused = false;
    assertThat(component.receipt(hold)).isEqualTo(BLOCKED_AT_HOST);
    assertThat(component.receipt(lift)).isEqualTo(BLOCKED_AT_HOST);
    run(6_000);
    permit.check();

    long revoke = log.revoke(1);
    run(10);
    assertThat(component.receipt(revoke)).isEqualTo(PENDING);
  }

  @Test
  void anEffectThatGoesOnAfterALiftIsNotReportedAsOneThatEnded() throws Exception {
    Component component = enrolled();
    Permit permit = component.begin(1);
    component.paused = true;
    log.hold(1);
    run(10);
    log.lift(1);
    run(10);
    component.paused = false;
    permit.check();
    // An entry that has only a component and its revokes says that the work has ended.
    assertThat(log.report().getOpenWorkList())
        .as("work that is said to have stopped")
        .noneMatch(work -> work.getAllFields().size() <= 3)
        .anyMatch(work -> work.getLifted());
  }

  @Test
  void theNextAgentFindsTheTableSoundAndStillHeld() throws Exception {
    Component component = enrolled();
    log.hold(1, 2, 3, -1);
    log.lift(2);
    log.revoke(3);
    run(10);
    table.scrub(Integer.MAX_VALUE);
    restartAgent();
    table.scrub(Integer.MAX_VALUE);
    run(500);

    assertThatThrownBy(() -> component.begin(1)).hasMessageEndingWith("on hold");
    assertThatThrownBy(() -> component.begin(4)).hasMessageEndingWith("on hold");
    assertThat(component.begin(2)).isNotNull();
    assertThat(component.begin(3)).isNotNull();
  }

  @Test
  void aGrantThatPassesToItsAppsHoldIsNeverFreeWhileABlockIsWritten() throws Exception {
    Component component = enrolled();
    log.hold(1);
    run(10);
    int lifted = CellValues.freed(CellValues.held(0));
    CellPacker block = new CellPacker();
    block.add(1, lifted);
    block.add(appCellOf(1), CellValues.held(lifted));
    Feed feed =
        Feed.newBuilder()
            .setThrough(table.position() + 4)
            .setGrantCount(GRANTS)
            .setAppCount(table.table().apps())
            .setPacked(block.pack())
            .build();
    // Stops the writer when it comes to the app.
    memory.setBytes(TableLayout.offset(appCellOf(1)), new byte[Integer.BYTES]);

    assertThatThrownBy(() -> TableFeed.apply(feed, table)).isInstanceOf(DamagedFileException.class);
    assertThat(CellValues.isHeld(table.table().epoch(1))).isTrue();
    assertThat(component.hasLease()).isTrue();
  }

  @Test
  void partOfAWholeTableLiftsNoHoldWhileALeaseRuns() throws Exception {
    Component component = enrolled();
    log.hold(1);
    run(10);
    var part = TablePart.newBuilder().setGrantCount(GRANTS).setFirst(1);
    part.addEpochs(CellValues.freed(CellValues.held(0)));
    ToAgent lifting = ToAgent.newBuilder().setTablePart(part).build();

    deliver(0, lifting);
    run(10);
    assertThatThrownBy(() -> component.begin(1)).hasMessageEndingWith("on hold");

    outbound = (_, message) -> !message.hasRenew();
    run(4_000);
    deliver(0, lifting);
    run(10);
    assertThat(component.hasLease()).isFalse();
    assertThat(CellValues.isHeld(table.table().epoch(1))).isFalse();
  }

  private int appCellOf(int grant) {
    return TableLayout.appCell(log.ticket(grant).app());
  }

  @Test
  void aGuardThatKnowsNoHoldsLosesItsLeaseOnceTheFleetIsDeclaredUpgraded() throws Exception {
    Component current = enrolled();
    guardsRevision = 1;
    Component old = enrolled();
    run(4_000);
    assertThat(old.hasLease()).isTrue();

    log.declareFleetUpgraded();
    run(3_500);
    assertThat(old.hasLease()).isFalse();
    assertThat(current.hasLease()).isTrue();
    assertThat(log.lastRenew().getTrouble()).contains("c2 gets no lease");
  }
}
