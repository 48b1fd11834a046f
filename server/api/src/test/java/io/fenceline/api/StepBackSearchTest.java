package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Clock;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A patient's search, when the clocks were set back between her grant and a hold of its app. */
class StepBackSearchTest {
  private volatile Duration error = Duration.ZERO;

  private final class Stepping implements Clock {
    @Override
    public long bootNanos() {
      return Clock.system().bootNanos();
    }

    @Override
    public long wallMicros() {
      return Clock.system().wallMicros() + error.toNanos() / 1_000;
    }

    @Override
    public long kernelNanosAt(long bootNanos) {
      return Clock.system().kernelNanosAt(bootNanos);
    }
  }

  @Test
  void itListsTheLiftedHoldThatStoppedHerAndNotOneFromBeforeHerGrant(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster = new Cluster(directory, 1)) {
      cluster.log.start(cluster.files.configs().getFirst(), new Stepping(), () -> {});
      FencelineClient client = cluster.client(cluster.files.profile());
      await(client.grant(Grant.of("bob", "diary", "labs")));
      Receipt earlier = holdAndLift(client);
      Awaitility.await().pollDelay(Duration.ofMillis(50)).until(() -> true);
      await(client.grant(Grant.of("ann", "diary", "labs")));

      error = Duration.ofHours(-1);
      Receipt later = holdAndLift(client);

      assertThat(later.accepted().earliest()).isBefore(earlier.accepted().earliest());
      Search.Page page = await(client.search(Search.of(Targets.patient("ann")).includingHolds()));
      assertThat(page.receipts())
          .extracting(Receipt::id)
          .containsExactly(later.id(), later.id() + 1);
      assertThat(page.perhapsUnaffectedBy()).contains(later.id());
    }
  }

  private static Receipt holdAndLift(FencelineClient client) {
    Receipt hold = await(client.hold(Targets.app("diary"), "B-1", "suspected"));
    await(client.lift(hold.id(), "unfounded"));
    return hold;
  }
}
