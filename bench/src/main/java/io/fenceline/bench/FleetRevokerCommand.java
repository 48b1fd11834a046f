package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fenceline.api.ClusterFiles;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Open loop: each revoke is timed from when it was due, whatever the earlier ones are doing. */
@Command(
    name = "fleet-revoker",
    description = "Revokes against fleet-hosts that run elsewhere, and times the receipts.")
final class FleetRevokerCommand implements Callable<Integer> {
  /** Bulk revokes go round this many grants, which is a table of 2 MB. */
  private static final int BULK_GRANTS = 500_000;

  private static final int BULK_BATCH = 5_000;

  @Mixin final Schedule schedule = new Schedule();

  @Option(names = "--cluster", required = true, description = "A copy of what init made.")
  Path cluster = Path.of("");

  @Option(names = "--rate", description = "Revokes a second.")
  int perSecond = 667;

  @Option(names = "--components", required = true, description = "Guards on all the machines.")
  int components;

  @Option(names = "--start", required = true, description = Schedule.START_HELP)
  long startEpochSeconds;

  @Option(names = "--bulk", description = "Revokes to make besides, in batches, and not timed.")
  int bulk;

  @Option(names = "--bulk-at", description = "When, in seconds after the start. May be negative.")
  int bulkAtSeconds;

  private final Histogram acceptNanos = new ConcurrentHistogram(3);
  private final Histogram completeNanos = new ConcurrentHistogram(3);
  private final LongAdder fenced = new LongAdder();
  private final LongAdder wrongSize = new LongAdder();

  @Override
  public Integer call() throws Exception {
    ClusterFiles files = ClusterFiles.open(cluster);
    List<String> nodes = files.profile().nodes();
    try (FencelineClient client = FencelineClient.open(files.profile())) {
      FutureTask<Long> batches = new FutureTask<>(() -> revokeInBulk(client));
      Thread.ofPlatform().daemon().start(batches);
      Schedule.sleepUntil(Instant.ofEpochSecond(startEpochSeconds));
      LogLoad load = new LogLoad(client, nodes);
      List<CompletableFuture<?>> receipts = new ArrayList<>();
      long originNanos = System.nanoTime();
      long unmeasured = (long) schedule.warmupSeconds * perSecond;
      long measured = (long) schedule.seconds * perSecond;
      for (long i = 0; i < unmeasured + measured; i++) {
        long dueNanos = originNanos + i * 1_000_000_000L / perSecond;
        while (dueNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        var revocation = client.revoke(Targets.grant("patient-" + i * 7919, "bench", "records"));
        if (i >= unmeasured) {
          receipts.add(time(revocation, dueNanos));
        }
        if (i % perSecond == 0) {
          load.sample();
        }
      }
      Instant giveUp = Instant.now().plus(Schedule.DRAIN);
      while (!receipts.stream().allMatch(CompletableFuture::isDone)
          && Instant.now().isBefore(giveUp)) {
        Thread.sleep(Duration.ofMillis(50));
      }
      System.out.println(report(measured, load.series()).put("bulk_ended_s", batches.get()));
      return completeNanos.getTotalCount() == measured && wrongSize.sum() == 0 ? 0 : 1;
    }
  }

  /** Returns the second after the start in which the last batch was accepted. */
  private long revokeInBulk(FencelineClient client)
      throws InterruptedException, ExecutionException {
    Schedule.sleepUntil(Instant.ofEpochSecond(startEpochSeconds + bulkAtSeconds));
    Population population = Population.of(BULK_GRANTS, 1);
    ClosedLoop.forCalls(
        bulk / BULK_BATCH,
        2,
        (_, call) -> {
          var targets = population.shuffled(call * BULK_BATCH % BULK_GRANTS, BULK_BATCH);
          FencelineClient.await(client.revokeBatch(targets).accepted());
        });
    return Instant.now().getEpochSecond() - startEpochSeconds;
  }

  private CompletableFuture<?> time(Revocation<Receipt> revocation, long dueNanos) {
    var _ = revocation.accepted().thenRun(() -> acceptNanos.recordValue(since(dueNanos)));
    return revocation
        .complete()
        .thenAccept(receipt -> {
          completeNanos.recordValue(since(dueNanos));
          fenced.add(receipt.counts().fenced());
          if (receipt.counts().total() != components || receipt.counts().pending() != 0) {
            wrongSize.increment();
          }
        });
  }

  private ObjectNode report(long measured, ArrayNode load) {
    ObjectNode report =
        Report.of("fleet-revoker")
            .put("components", components)
            .put("revokes", measured)
            .put("never_completed", measured - completeNanos.getTotalCount())
            .put("receipts_of_wrong_size", wrongSize.sum())
            .put("fenced_share", fenced.sum() / ((double) measured * Math.max(1, components)));
    Report.putLatency(report, "accept_ms", acceptNanos, MILLISECONDS);
    Report.putLatency(report, "complete_ms", completeNanos, MILLISECONDS);
    return report.set("log_each_second", load);
  }

  private static long since(long nanos) {
    return System.nanoTime() - nanos;
  }
}
