package io.fenceline.cli.bulk;

import com.google.common.base.Throwables;
import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The log's records of the batches of one file of grants that have set their ends. A repeat must
 * not set those again, since the patient may have moved one in between.
 */
record GrantedBatches(FencelineClient client, String rows, boolean mayExtend) {
  private static final String GRANTED = "1 granted";
  private static final String EXTENDED = "1 extended";

  CompletableFuture<ConsentRecord> read(long batch) {
    return client
        .readConsentRecords(List.of(ConsentRecord.OF_BULK_GRANTS + rows + "/" + batch))
        .thenApply(List::getFirst);
  }

  /** Whether an earlier run has done all that this one asks for. */
  boolean isDone(ConsentRecord batch) {
    if (!List.of("", GRANTED, EXTENDED).contains(batch.value())) {
      throw SentBatches.ofALaterRelease();
    }
    return !batch.restored()
        && (batch.value().equals(EXTENDED) || (!mayExtend && batch.value().equals(GRANTED)));
  }

  CompletableFuture<?> note(ConsentRecord batch) {
    var written =
        client.writeConsentRecords(
            List.of(
                new ConsentRecord(
                    batch.key(), batch.revision(), mayExtend ? EXTENDED : GRANTED, false)));
    // Until it is upgraded, a node lets only the role revoke write.
    return written.exceptionallyCompose(failure ->
        Throwables.getCausalChain(failure).stream()
                .anyMatch(cause ->
                    cause instanceof FencelineException refusal
                        && refusal.problem().is(Problem.Kind.FORBIDDEN))
            ? CompletableFuture.completedFuture(List.of())
            : written);
  }
}
