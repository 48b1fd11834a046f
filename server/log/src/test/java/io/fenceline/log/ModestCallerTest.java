package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.harness.KnownBug;
import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a caller with one request waits behind, while another is at its limits. */
class ModestCallerTest extends OnOneNode {
  private static final Request BATCH =
      revoking("", Collections.nCopies(1_000, OTHER).toArray(Target[]::new));

  /** It would take twice its time alone if it waited for no more than one full entry. */
  @Test
  @KnownBug(name = "busy-callers-slow-others", failsWith = "the revokes that it waits behind")
  void itWaitsBehindFewOfAnothersSingleRevokes() {
    assertThat(revokesAheadOfOne(flood(4_096, revoking("", OTHER))))
        .as("the revokes that it waits behind")
        .isLessThanOrEqualTo(320);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itWaitsBehindTwoOfAnothersBatchesOnceItHasCalled(boolean toRevoke) {
    node.ask(toRevoke ? revoking("", NOTES) : granting(NOTES, 0));

    assertThat(revokesAheadOfOne(flood(16, BATCH))).isEqualTo(2_000);
  }

  @Test
  void batchesThatHaveTheLogToThemselvesAllGoInAtOnce() {
    node.pass(1_000);

    assertThat(revokesAheadOfOne(flood(16, BATCH))).isEqualTo(16_000);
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
