package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The way to the majority adds its own time to each request, and limits no rate. */
class DistanceTest extends OnOneNode {
  /** As the Java client sends them. */
  static Request group(int size) {
    var one = revoking("", OTHER).getRevoke().toBuilder().clearRequester().build();
    var group = RevokeGroup.newBuilder().setRequester("desk");
    return Request.newBuilder()
        .setGroup(group.addAllRevokes(Collections.nCopies(size, one)))
        .build();
  }

  @ParameterizedTest
  @CsvSource({"0, 64", "45, 64", "200, 64", "45, 1"})
  void aBurstTakesItsWorkAndAFewCommits(int commitMillis, int groupSize) {
    node.commitNanos = MILLISECONDS.toNanos(commitMillis);
    node.nanosPerRevoke = 10_000;
    Request request = group(groupSize);
    List<CompletableFuture<Reply>> burst =
        Stream.generate(() -> node.offer(request)).limit(40_000 / groupSize).toList();
    long beganNanos = node.bootNanos();

    while (!burst.getLast().isDone()) {
      node.pass(1);
    }

    assertThat(burst).allMatch(reply -> reply.resultNow().hasAnswer());
    assertThat(NANOSECONDS.toMillis(node.bootNanos() - beganNanos))
        .isLessThan(450 + 3L * commitMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {45, 250, 600})
  void twentyFiveThousandRevokesASecondFailNoGrant(int commitMillis) {
    node.commitNanos = MILLISECONDS.toNanos(commitMillis);
    node.nanosPerRevoke = 3_000;
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    Request revokes = group(25);
    long beganNanos = node.bootNanos();

    for (int millis = 0; millis < 3_000; node.pass(1)) {
      for (; MILLISECONDS.toNanos(millis) <= node.bootNanos() - beganNanos; millis++) {
        replies.add(node.offer(revokes));
        for (int i = 0; i < 3; i++) {
          replies.add(node.offer(granting(target("n" + replies.size(), "diary", "labs"), 0)));
        }
      }
    }
    node.pass(1_000 + commitMillis);

    assertThat(replies).filteredOn(reply -> !reply.resultNow().hasAnswer()).isEmpty();
  }

  @Test
  void whatHasWaitedASecondIsRefusedAndChangesNothing() {
    node.commits = false;
    List<CompletableFuture<Reply>> flood =
        Stream.generate(() -> node.offer(group(100))).limit(1_000).toList();
    node.pass(990);
    assertThat(flood).noneMatch(CompletableFuture::isDone);

    node.pass(20);
    List<Reply> refused =
        flood.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join).toList();
    node.commits = true;
    node.pass(20);

    assertThat(refused)
        .extracting(reply -> reply.getRejection().getKind())
        .containsOnly(Rejection.Kind.KIND_OVERLOADED);
    assertThat(node.ledger.position()).isEqualTo(100L * (flood.size() - refused.size()));
  }
}
