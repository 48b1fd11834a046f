package io.fenceline.log;

import static io.fenceline.log.OneNode.revoking;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Report;
import io.fenceline.protocol.pb.Target;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Large batches of revokes go in no faster than a large fleet takes them. */
class BulkRevokeTest extends OnOneNode {
  @Test
  void aBatchBeyondABurstWaitsForTheFleetToReportAndASingleRevokeDoesNot() {
    List<OneNode.Agent> fleet = join(1_200);
    assertBatchesGoStraightIn(5);
    CompletableFuture<Reply> second = offerBatch();
    CompletableFuture<Reply> third = offerBatch();
    node.pass(100);
    assertThat(node.revoke(LABS)).isEqualTo(5 * Limits.BATCH_ITEMS + 1);
    // So large a fleet's light requests are 10 ms apart.
    node.pass(10);
    assertThat(node.ask(OneNode.granting(LABS, 1)).getGrantsCount()).isOne();
    assertThat(second).isNotDone();

    Report.Builder report = Report.newBuilder().setSequence(1).setThrough(2L * Limits.BATCH_ITEMS);
    tell(fleet.subList(100, 1_200), FromAgent.newBuilder().setReport(report));
    assertThat(second.resultNow().hasAnswer()).isTrue();
    assertThat(third).isNotDone();
  }

  @Test
  void aBatchThatWaitsASecondIsRefusedAndChangesNothing() {
    List<OneNode.Agent> fleet = join(1_200);
    assertBatchesGoStraightIn(5);
    CompletableFuture<Reply> second = offerBatch();
    node.pass(500);
    tell(fleet, FromAgent.newBuilder().setRenew(Renew.getDefaultInstance()));
    node.pass(600);
    assertThat(second.resultNow().getRejection().getKind())
        .isEqualTo(Rejection.Kind.KIND_OVERLOADED);
    assertThat(second.resultNow().getRejection().toString()).contains("the hosts are behind");
    assertThat(node.ledger.position()).isEqualTo(5 * Limits.BATCH_ITEMS);
  }

  @Test
  void aFleetThatIsCutOffHoldsNothingUp() {
    join(1_200);
    node.pass(1_000);
    assertBatchesGoStraightIn(12);
  }

  @Test
  void aHundredHostsThatNeverReportHoldNothingUp() {
    join(100);
    assertBatchesGoStraightIn(12);
  }

  private void assertBatchesGoStraightIn(int count) {
    for (int i = 0; i < count; i++) {
      CompletableFuture<Reply> reply = offerBatch();
      node.pass(1);
      assertThat(reply.resultNow().hasAnswer()).isTrue();
    }
  }

  private List<OneNode.Agent> join(int count) {
    var fleet = IntStream.range(0, count).mapToObj(i -> node.connect("h" + i, i, 1)).toList();
    tell(fleet, FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    return fleet;
  }

  private void tell(List<OneNode.Agent> agents, FromAgent.Builder message) {
    agents.forEach(agent -> node.core.received(agent, message.build()));
    node.pass(20);
  }

  private CompletableFuture<Reply> offerBatch() {
    return node.offer(
        revoking("", Collections.nCopies(Limits.BATCH_ITEMS, OTHER).toArray(Target[]::new)));
  }
}
