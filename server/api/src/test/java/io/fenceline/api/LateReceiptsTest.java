package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.api.http.RequestKind;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Slow hosts hold back more receipts than the node lets wait, or the client lets be unaccepted. */
@Timeout(300)
class LateReceiptsTest extends OnHeldNode {
  private static final int AT_ONCE = 1_000;
  private static final int REVOKES = (RequestKind.WAIT.maxOpen / AT_ONCE + 10) * AT_ONCE;

  private final Map<String, Long> idsByKey = new HashMap<>();

  private synchronized void acceptOne() {
    HeldService.Held held = node.service().held.remove();
    String key = held.request().getRevoke().getIdempotencyKey();
    long id = idsByKey.computeIfAbsent(key, _ -> idsByKey.size() + 1L);
    held.answer().complete(ClientTest.accepted(id));
  }

  @Test
  void laterRevokesAreAcceptedMeanwhileAndEachGetsItsReceipt() throws Exception {
    node.service().leads = true;
    node.applyRevokes(REVOKES);
    node.service().onSubmit = this::acceptOne;
    FencelineClient client =
        cluster.client(cluster.files.profile().withPatience(Duration.ofMinutes(5)));
    List<Revocation<Receipt>> revocations = new ArrayList<>();
    while (revocations.size() < REVOKES) {
      int first = revocations.size();
      for (int i = 0; i < AT_ONCE; i++) {
        revocations.add(client.revoke(Targets.patient("p")));
      }
      revocations.subList(first, revocations.size()).forEach(each -> await(each.accepted()));
    }
    assertThat(revocations.stream().filter(each -> each.complete().isDone()).count()).isZero();

    node.applySeal(REVOKES);

    assertThat(revocations.stream().mapToLong(each -> each.await().id()).sorted().toArray())
        .isEqualTo(LongStream.rangeClosed(1, REVOKES).toArray());
  }
}
