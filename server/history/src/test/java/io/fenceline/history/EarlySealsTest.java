package io.fenceline.history;

import static io.fenceline.history.Script.grant;
import static io.fenceline.history.Script.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Receipt;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class EarlySealsTest {
  private static final List<Long> IDS = List.of(1L, 2L, 3L);

  private final Script script = new Script();
  private final CompletableFuture<Void> writerGoesOn = new CompletableFuture<>();
  private History history;

  /** A waiter's callback runs on the writer's thread, and so can hold it. */
  @BeforeEach
  void storeThreeRevokesAndHoldTheWriter(@TempDir Path directory) throws IOException {
    history = History.open(directory.resolve("history"), "n1", _ -> {});
    script.change(1, 2, List.of());
    script.revoke(List.of(grant("a", "app"), grant("b", "app"), grant("c", "app")));
    CompletableFuture<Void> held = new CompletableFuture<>();
    var _ =
        history
            .held(script.events.size())
            .thenRun(() -> {
              held.complete(null);
              writerGoesOn.join();
            });
    history.append(script.events);
    held.join();
  }

  @AfterEach
  void close() {
    writerGoesOn.complete(null);
    history.close();
  }

  @Test
  void aWaitingCallerGetsTheReceiptThatIsStoredLater() {
    CompletableFuture<Void> any = history.anyCompletion(new TreeSet<>(IDS));
    CompletableFuture<Void> other = history.anyCompletion(new TreeSet<>(List.of(3L)));
    script.seal(range(1, 2).setBlockedAtHost(true));
    history.append(List.of(script.events.getLast()));

    assertThat(any).isCompleted();
    assertThat(other).isNotDone();
    assertThat(history.completion(1, 2)).as("a proof still waits for the writer").isNotDone();
    List<Receipt> early = history.complete(IDS);

    writerGoesOn.complete(null);
    history.completion(1, 2).join();
    assertThat(early)
        .containsExactly(history.compact(1).orElseThrow(), history.compact(2).orElseThrow())
        .allMatch(Receipt::isComplete);
  }

  @Test
  void aSealWithAnExceptionWaitsForTheWriter() {
    script.seal(range(1, 3).addFenced(Script.fence(1, 0, Cause.LEASE_EXPIRED)));
    assertWaitsForTheWriter();
  }

  /** Its receipt will say that it was restored, which the stored head cannot show yet. */
  @Test
  void soDoesOneThatFollowsAFoundingThatIsNotStored() {
    script.found(99);
    history.append(List.of(script.events.getLast()));
    script.seal(range(1, 3));
    assertWaitsForTheWriter();
  }

  private void assertWaitsForTheWriter() {
    history.append(List.of(script.events.getLast()));
    CompletableFuture<Void> any = history.anyCompletion(new TreeSet<>(IDS));
    assertThat(any).isNotDone();
    assertThat(history.complete(IDS)).isEmpty();

    writerGoesOn.complete(null);
    any.join();
    assertThat(history.complete(IDS)).hasSize(3);
  }
}
