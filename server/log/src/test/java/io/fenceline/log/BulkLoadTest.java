package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Large batches of grants wait outside the log, where no revoke waits behind them. */
class BulkLoadTest extends OnOneNode {
  @Test
  void aRevokeOvertakesAllButTheBatchesInFlight() {
    offerBatches(1);
    node.pass(1);
    List<CompletableFuture<Reply>> batches = offerBatches(8);
    assertThat(proposedByAStep()).isEqualTo(5);
    CompletableFuture<Reply> revoke = node.offer(revoking("", OTHER));
    node.pass(1);
    assertThat(batches)
        .allMatch(batch -> batch.resultNow().getAnswer().getGrantsCount() == Limits.BATCH_ITEMS)
        .filteredOn(batch -> indexOf(batch) < indexOf(revoke))
        .hasSize(5);
  }

  @Test
  void batchesGoOneAtATimeWhileRevokesCome() {
    node.revoke(OTHER);
    offerBatches(3);
    assertThat(proposedByAStep()).isEqualTo(1);
    node.pass(1_000);
    offerBatches(3);
    assertThat(proposedByAStep()).isEqualTo(3);
  }

  @Test
  void andWhileSingleGrantsCome() {
    node.grant(OTHER, 0);
    offerBatches(3);
    assertThat(proposedByAStep()).isEqualTo(1);
  }

  @Test
  void onlySoManyBatchesWait() {
    assertThat(offerBatches(50))
        .filteredOn(CompletableFuture::isDone)
        .hasSizeBetween(5, 18)
        .extracting(batch -> batch.resultNow().getRejection().getKind())
        .containsOnly(Rejection.Kind.KIND_OVERLOADED);
  }

  private List<CompletableFuture<Reply>> offerBatches(int count) {
    Request.Builder batch = granting(LABS, 0).toBuilder();
    var item = batch.getGrant().getItems(0);
    batch.getGrantBuilder().addAllItems(Collections.nCopies(Limits.BATCH_ITEMS - 1, item));
    return Stream.generate(() -> node.offer(batch.build())).limit(count).toList();
  }

  private int proposedByAStep() {
    int before = node.entries.size();
    node.core.step();
    return node.entries.size() - before;
  }

  private static long indexOf(CompletableFuture<Reply> reply) {
    return reply.resultNow().getAnswer().getIndex();
  }
}
