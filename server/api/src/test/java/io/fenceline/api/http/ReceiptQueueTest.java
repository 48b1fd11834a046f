package io.fenceline.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReceiptQueueTest {
  private static final int STALL_MILLIS = 300;

  private final Vertx vertx = Vertx.vertx();
  private final Context loop = vertx.getOrCreateContext();
  private final List<Integer> built = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> gaveUp = new CompletableFuture<>();
  private volatile int capacity;
  private final ReceiptQueue queue =
      new ReceiptQueue(
          loop, () -> built.size() < capacity, STALL_MILLIS, () -> gaveUp.complete(null));

  @AfterEach
  void stop() {
    vertx.close().await();
  }

  @Test
  void receiptsAreBuiltInOrderAndOnlyWhileTheStreamTakesThem() {
    capacity = 2;
    onLoop(() -> add(50_000));
    assertThat(built).containsExactly(0, 1);

    capacity = 5_000;
    onLoop(queue::advance);
    Awaitility.await().until(() -> built.size() >= capacity);
    onLoop(queue::advance);
    assertThat(built).isEqualTo(IntStream.range(0, 5_000).boxed().toList());
  }

  @Test
  void aStreamThatStaysFullIsGivenUp() {
    onLoop(() -> add(1));

    assertThat(gaveUp).succeedsWithin(Duration.ofSeconds(10));
    assertThat(built).isEmpty();
  }

  @Test
  void oneThatDrainsInTimeIsKept() {
    onLoop(() -> {
      add(1);
      capacity = 1;
      queue.advance();
    });
    vertx.timer(2 * STALL_MILLIS).await();

    assertThat(built).containsExactly(0);
    assertThat(gaveUp).isNotDone();
  }

  private void add(int count) {
    IntStream.range(0, count).forEach(i -> queue.execute(() -> built.add(i)));
  }

  private void onLoop(Runnable step) {
    CompletableFuture.runAsync(step, task -> loop.runOnContext(_ -> task.run())).join();
  }
}
