package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Reply;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One token cannot use up what the leader shares out. */
class CallersSharesTest extends OnOneNode {
  private static final Request BATCH =
      revoking("", Collections.nCopies(10_000, OTHER).toArray(Target[]::new));

  @Test
  void anothersSmallRequestsPassWhileOneTokenIsRefusedEveryKind() {
    List<Request> kinds = List.of(revoking("", OTHER), granting(LABS, 0));
    fill(BATCH);
    kinds.forEach(this::fill);

    List<CompletableFuture<Reply>> modest =
        kinds.stream().map(request -> node.offer("modest", request)).toList();
    node.pass(50);

    assertThat(modest).allMatch(reply -> reply.resultNow().hasAnswer());
  }

  @Test
  void anothersBatchWaitsOnlyForWhatIsInFlight() {
    List<CompletableFuture<Reply>> backlog = fill(BATCH);

    CompletableFuture<Reply> modest = node.offer("modest", BATCH);
    node.pass(200);

    long own = modest.resultNow().getAnswer().getIndex();
    assertThat(backlog).hasSizeGreaterThan(32);
    assertThat(backlog)
        .filteredOn(reply -> reply.resultNow().getAnswer().getIndex() < own)
        .hasSizeLessThanOrEqualTo(6);
  }

  @Test
  void aTokenNamesATenthOfTheAppsThatAreLeftEachDay() {
    for (int first = 0; first < 100_000; first += 10_000) {
      assertThat(ask("careless", newApps(first, 10_000)).hasAnswer()).isTrue();
    }

    Reply refused = ask("careless", newApps(100_000, 1));
    assertThat(refused.getRejection().getLasting()).isTrue();
    assertThat(refused.getRejection().getReason()).contains("100000 new apps a day");
    assertThat(ask("careless", newApps(0, 10)).hasAnswer()).as("apps that it has named").isTrue();
    assertThat(ask("other", newApps(200_000, 1)).hasAnswer()).isTrue();

    node.skip(Duration.ofDays(1));
    assertThat(ask("careless", newApps(100_000, 1)).hasAnswer()).isTrue();
  }

  @Test
  void aNewLeaderGoesOnWithEachTokensDay() throws IOException {
    node.skip(Duration.ofMinutes(1));
    for (int first = 0; first < 90_000; first += 10_000) {
      assertThat(ask("careless", newApps(first, 10_000)).hasAnswer()).isTrue();
    }
    assertThat(ask("other", newApps(200_000, 10_000)).hasAnswer()).isTrue();
    node.skip(Duration.ofHours(12));
    node.checkpoint(directory.resolve("copy"));
    OneNode earlier = node;
    node = new OneNode(directory.resolve("copy"));
    node.continueAfter(earlier);
    node.standStill(Duration.ofNanos(earlier.bootNanos()));
    earlier.close();
    node.elect();

    assertThat(ask("careless", newApps(90_000, 10_000)).hasAnswer()).isTrue();
    assertThat(ask("careless", newApps(100_000, 1)).getRejection().getReason())
        .contains("100000 new apps a day");
    assertThat(ask("other", newApps(210_000, 10_000)).hasAnswer()).isTrue();
    node.skip(Duration.ofHours(12));
    assertThat(ask("careless", newApps(100_000, 1)).hasAnswer()).isTrue();
  }

  @Test
  void appsThatWereNotGrantedCostNothing() {
    Request.Builder wrongEpochs = newApps(0, 10_000).toBuilder();
    wrongEpochs.getGrantBuilder().getItemsBuilderList().forEach(item -> item.setEpoch(7));

    for (int i = 0; i < 12; i++) {
      assertThat(ask("portal", wrongEpochs.build()).hasAnswer()).isTrue();
    }
  }

  /** Offers the request until it is refused, and returns the replies to those before. */
  private List<CompletableFuture<Reply>> fill(Request request) {
    return Stream.generate(() -> node.offer("greedy", request))
        .takeWhile(reply -> !reply.isDone())
        .toList();
  }

  private Reply ask(String token, Request request) {
    CompletableFuture<Reply> reply = node.offer(token, request);
    node.pass(50);
    return reply.resultNow();
  }

  private static Request newApps(int first, int count) {
    return granting(
        IntStream.range(first, first + count)
            .mapToObj(i -> OneNode.target("p" + i, "client-" + i, "s"))
            .toList());
  }
}
