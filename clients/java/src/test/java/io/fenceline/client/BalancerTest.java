package io.fenceline.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client with one address, which gives each new connection to a healthy node if there is one. */
class BalancerTest {
  private final FakeScheduler time = new FakeScheduler();
  private final FakeNode n1 = new FakeNode("n1", time);
  private final FakeNode n2 = new FakeNode("n2", time);
  private final Lane lane =
      new Lane(
          time,
          (address, listener) -> (n1.healthy ? n1 : n2).connect(listener),
          List.of("balancer:1"),
          Duration.ofSeconds(30),
          new Lane.Limits(ClientTimings.SILENCE, 8, 8, 20, 1 << 20));

  @BeforeEach
  void connect() {
    lane.connect();
    time.pass(1_000);
  }

  @Test
  void itLeavesANodeThatIsCutOff() {
    n1.healthy = false;
    CompletableFuture<Long> result = query();
    time.pass(1_500);

    n2.last().answer(7);
    time.pass(1);
    assertThat(result).isCompletedWithValue(7L);
  }

  @Test
  void anOutageOfAllNodesBreaksNoOpenCallAndCostsOneConnectionASecond() {
    CompletableFuture<Long> result = query();
    n1.healthy = false;
    n2.healthy = false;
    time.pass(10_000);
    assertThat(n2.connects).isBetween(1, 10);

    n1.last().answer(7);
    time.pass(1);
    assertThat(result).isCompletedWithValue(7L);
  }

  private CompletableFuture<Long> query() {
    Query<Long> query =
        new Query<>(Exchange.get("/v1/number"), json -> ApiProtocol.decode(json, Long.class));
    lane.submit(query, Route.HEALTHY);
    time.pass(0);
    return query.result();
  }
}
