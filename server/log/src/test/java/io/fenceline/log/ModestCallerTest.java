package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.KnownBug;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a caller with one request waits behind, while others are at their limits. */
class ModestCallerTest extends OnOneNode {
  private static final Request BATCH = batch(1_000);

  /** It would take twice its time alone if it waited for no more than one full entry. */
  @Test
  @KnownBug(name = "busy-callers-slow-others", failsWith = "the revokes that it waits behind")
  void itWaitsBehindFewOfAnothersSingleRevokes() {
    assertThat(revokesAheadOfOne(flood(4_096, revoking("", OTHER))))
        .as("the revokes that it waits behind")
        .isLessThanOrEqualTo(320);
  }

  /** Its seal waits as long again, and the aim for both is 250 ms. */
  @ParameterizedTest
  @CsvSource({"3, 1, 0", "20, 1, 0", "100, 1, 0", "3, 10, 0", "20, 10, 0", "3, 10, 45"})
  void itsRevokeIsAcceptedSoonBesideFloods(int microsPerRevoke, int tokens, int commitMillis) {
    node.nanosPerRevoke = microsPerRevoke * 1_000L;
    node.commitNanos = MILLISECONDS.toNanos(commitMillis);
    List<Request> floods = List.of(revoking("", OTHER), DistanceTest.group(64), batch(600));
    List<Long> waitedMillis = new ArrayList<>();

    for (int round = 0; round < 8; round++) {
      for (int i = 0; i < 100; i++) {
        String token = "busy" + i % tokens;
        floods.forEach(request -> node.offer(token, request).isDone());
      }
      node.core.step();
      long beganNanos = node.bootNanos();
      CompletableFuture<Long> accepted =
          node.offer("modest", revoking("", LABS))
              .thenApply(reply -> reply.hasAnswer() ? node.bootNanos() : Long.MAX_VALUE);
      while (!accepted.isDone()) {
        node.passOneEntry();
      }
      waitedMillis.add(NANOSECONDS.toMillis(accepted.resultNow() - beganNanos));
    }

    // In the first rounds the leader learns how slow it is.
    assertThat(waitedMillis.subList(3, 8)).allMatch(millis -> millis <= 125 + 2L * commitMillis);
    assertThat(waitedMillis).allMatch(millis -> millis < 1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itWaitsBehindFewerOfAnothersBatchesOnceItHasCalled(boolean toRevoke) {
    node.nanosPerRevoke = 20_000;
    Stream.generate(() -> node.ask(BATCH)).limit(30).forEach(_ -> {});
    node.ask(toRevoke ? revoking("", NOTES) : granting(NOTES, 0));

    assertThat(revokesAheadOfOne(flood(16, BATCH))).isEqualTo(2_000);
  }

  @Test
  void batchesThatHaveTheLogToThemselvesAllGoInAtOnce() {
    Stream.generate(() -> node.offer("busy", BATCH)).limit(5).forEach(_ -> node.pass(200));

    assertThat(revokesAheadOfOne(flood(16, BATCH))).isEqualTo(16_000);
  }

  private static Request batch(int size) {
    return revoking("", Collections.nCopies(size, OTHER).toArray(Target[]::new));
  }

  /** They reach the leader together, and nothing commits meanwhile. */
  private List<CompletableFuture<Reply>> flood(int count, Request request) {
    node.commits = false;
    var replies = Stream.generate(() -> node.offer("busy", request)).limit(count).toList();
    node.pass(20);
    return replies;
  }

  private long revokesAheadOfOne(List<CompletableFuture<Reply>> flood) {
    long before = node.ledger.position();
    CompletableFuture<Reply> modest = node.offer("modest", revoking("", LABS));
    node.pass(20);
    node.commits = true;
    node.pass(100);

    assertThat(flood).allMatch(reply -> reply.resultNow().hasAnswer());
    assertThat(modest.resultNow().hasAnswer()).isTrue();
    return modest.resultNow().getAnswer().getFirstPosition() - before - 1;
  }
}
