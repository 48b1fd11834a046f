package io.fenceline.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Throwables;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.fenceline.api.ClusterFiles;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Profile;
import io.fenceline.client.Revocation;
import io.fenceline.drill.load.ClosedLoop;
import io.fenceline.drill.load.OpenLoop;
import io.fenceline.harness.Threads;
import io.fenceline.receipt.Receipt;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Open loop: each revoke is timed from when it was due, whatever the earlier ones are doing. */
@Command(
    name = "fleet-revoker",
    description = "Revokes against fleet-hosts that run elsewhere, and times the receipts.")
final class FleetRevokerCommand implements Callable<Integer> {
  private static final int BULK_BATCH = 1_000;
  private static final int BULK_CALLERS = 4;
  private static final int TICKS_PER_WINDOW = 10_000 / FleetPlan.TICK_MILLIS;
  private static final Duration LOADING = Duration.ofMinutes(3);

  /** The client has given up by then, so a late receipt counts as late, and not as missing. */
  private static final Duration LONGEST_WAIT = Profile.DEFAULT_PATIENCE.plusSeconds(12);

  @Mixin final FleetPlan plan = new FleetPlan();

  @Mixin final FleetGrants newGrants = new FleetGrants();

  @Option(names = "--burst", description = "Revokes that are due together.")
  int burst = 1;

  @Option(names = "--rate", description = "Revokes a second; at least 10.")
  int perSecond = 667;

  @Option(names = "--components", required = true, description = "Guards on all the machines.")
  int components;

  @Option(names = "--bulk", description = "Revokes to make besides, in batches, and not timed.")
  int bulk;

  @Option(names = "--bulk-at", description = "When, in seconds after the start. May be negative.")
  int bulkAtSeconds;

  @Option(names = "--bulk-rate", description = "Bulk revokes a second.")
  int bulkPerSecond = 40_000;

  private final LongAdder fenced = new LongAdder();
  private final LongAdder wrongSize = new LongAdder();

  /** Why revokes failed, with every number left out so that like causes count together. */
  private final Multiset<String> failures = ConcurrentHashMultiset.create();

  /**
   * One kind of wait: over the whole run, in each 10 s, and the worst that fell due in each tick.
   */
  private record Waits(Histogram nanos, List<Histogram> windows, AtomicLongArray worstMillis) {
    Waits(int ticks) {
      this(
          new ConcurrentHistogram(3),
          Stream.<Histogram>generate(() -> new ConcurrentHistogram(2))
              .limit(Math.ceilDiv(ticks, TICKS_PER_WINDOW))
              .toList(),
          new AtomicLongArray(ticks));
    }

    void record(int tick, long dueNanos) {
      long waited = System.nanoTime() - dueNanos;
      worstMillis.accumulateAndGet(tick, waited / 1_000_000, Math::max);
      windows.get(tick / TICKS_PER_WINDOW).recordValue(waited);
      nanos.recordValue(waited);
    }

    void putInto(ObjectNode report, String name) {
      Report.putLatency(report, name + "_ms", nanos, MILLISECONDS);
      addAll(report.putArray("worst_" + name + "_ms"), worstMillis);
      ArrayNode tails = report.putArray("p99_each_10s_" + name + "_ms");
      windows.forEach(window -> tails.add(Report.rounded(window.getValueAtPercentile(99) / 1e6)));
    }
  }

  @Override
  public Integer call() throws Exception {
    if (perSecond * FleetPlan.TICK_MILLIS < 1_000 || bulkPerSecond < 1 || burst < 1) {
      throw new IllegalArgumentException(
          "--rate must be at least 10, and --bulk-rate and --burst at least 1");
    }
    newGrants.validate();
    ClusterFiles files = ClusterFiles.open(plan.cluster);
    Population population = plan.population();
    ObjectNode report = Report.of("fleet-revoker").put("components", components);
    report.put("bound_ms", files.configs().getFirst().lease().boundMillis());
    report.put("warmup_ms", plan.warmupMillis()).put("grants", plan.grants);
    try (FencelineClient loader = FencelineClient.open(files.profile().withPatience(LOADING));
        FencelineClient client = FencelineClient.open(files.profile())) {
      report.put("grants_loaded_per_s", population.load(loader));
      if (plan.nowMillis() > 0) {
        throw new IllegalStateException("loading took until after the start: give a later one");
      }
      plan.start.ready("revoker");
      long startMillis = plan.start.awaitEpochSeconds() * 1_000;
      Report.putMeasured(report, startMillis + plan.warmupMillis(), startMillis + plan.millis());
      Future<Long> batches = Threads.submit(() -> revokeInBulk(client, population));
      Future<Long> wrongGrants = Threads.submit(() -> newGrants.run(plan, client));
      Future<Double> busiest = Threads.submit(() -> ThreadLoad.busiest(plan));
      LogLoad load = new LogLoad(client, files.profile().nodes());
      boolean allRight = revokeSteadily(client, population, load, report);
      report.put("bulk", bulk).put("bulk_ended_s", Report.rounded(batches.get() / 1e3));
      report.put("wrong_grants", wrongGrants.get()).put("busiest_thread", busiest.get());
      System.out.println(report.set("log_each_second", load.series()));
      return allRight && wrongGrants.get() == 0 ? 0 : 1;
    }
  }

  /** Returns whether every measured revoke got a complete receipt that lists the whole fleet. */
  private boolean revokeSteadily(
      FencelineClient client, Population population, LogLoad load, ObjectNode report)
      throws InterruptedException {
    Waits accepts = new Waits(plan.ticks());
    Waits completes = new Waits(plan.ticks());
    var markedAccepted =
        new AtomicLongArray(LongStream.generate(() -> -1).limit(plan.ticks()).toArray());
    long unmeasured = (long) plan.schedule.warmupSeconds * perSecond;
    long measured = (long) plan.schedule.seconds * perSecond;
    plan.sleepUntil(0);
    OpenLoop loop = new OpenLoop(perSecond);
    for (long i = 0; i < unmeasured + measured; i++) {
      long dueNanos = loop.await(i - i % burst);
      int tick = tickOf(i);
      boolean marked = i == 0 || tick > tickOf(i - 1);
      Revocation<Receipt> revocation =
          client.revoke(
              marked
                  ? FleetPlan.marked(population, tick)
                  : plan.draw(population, ThreadLocalRandom.current()));
      if (marked) {
        var _ = revocation.accepted().thenRun(() -> markedAccepted.set(tick, plan.nowMillis()));
      }
      if (i >= unmeasured) {
        var _ = revocation.accepted().thenRun(() -> accepts.record(tick, dueNanos));
        var _ =
            revocation
                .complete()
                .thenAccept(this::check)
                .thenRun(() -> completes.record(tick, dueNanos))
                .exceptionally(this::failed);
      }
      if (i % perSecond == 0) {
        load.sample();
      }
    }
    long endMillis = plan.nowMillis() + LONGEST_WAIT.toMillis();
    while (completes.nanos().getTotalCount() + failures.size() < measured
        && plan.nowMillis() < endMillis) {
      Thread.sleep(Duration.ofMillis(50));
    }
    long neverCompleted = measured - completes.nanos().getTotalCount();
    report.put("revokes", measured).put("never_completed", neverCompleted);
    report.put("never_accepted", measured - accepts.nanos().getTotalCount());
    ObjectNode causes = report.putObject("failures");
    failures.forEachEntry(causes::put);
    long prompt = completes.nanos().getCountBetweenValues(0, SECONDS.toNanos(1));
    report.put("slower_than_1s_share", (double) (measured - prompt) / Math.max(1, measured));
    report.put("receipts_of_wrong_size", wrongSize.sum());
    report.put("fenced_share", fenced.sum() / ((double) measured * Math.max(1, components)));
    accepts.putInto(report, "accept");
    completes.putInto(report, "complete");
    addAll(report.putArray("marked_accepted_ms"), markedAccepted);
    return neverCompleted == 0 && wrongSize.sum() == 0;
  }

  private @Nullable Void failed(Throwable failure) {
    String cause = Throwables.getRootCause(failure).toString();
    failures.add(cause.replaceAll("[0-9a-f-]*[0-9][0-9a-f-]*", "N"));
    return null;
  }

  private int tickOf(long revoke) {
    return (int) (revoke * 1_000 / perSecond / FleetPlan.TICK_MILLIS);
  }

  /** Returns when the last batch was accepted, in milliseconds after the start. */
  private long revokeInBulk(FencelineClient client, Population population)
      throws InterruptedException, ExecutionException {
    ClosedLoop.forCalls(
        Math.ceilDiv(bulk, BULK_BATCH),
        BULK_CALLERS,
        (_, call) -> {
          long first = call * BULK_BATCH;
          plan.sleepUntil(bulkAtSeconds * 1_000L + first * 1_000 / bulkPerSecond);
          var targets =
              Stream.generate(() -> plan.draw(population, ThreadLocalRandom.current()))
                  .limit(Math.min(BULK_BATCH, bulk - first))
                  .toList();
          FencelineClient.await(client.revokeBatch(targets).accepted());
        });
    return plan.nowMillis();
  }

  private void check(Receipt receipt) {
    fenced.add(receipt.counts().fenced());
    int least = components - plan.hostsGoneBy(plan.nowMillis()) * plan.guardsPerAgent;
    long total = receipt.counts().total();
    if (total < least || total > components || receipt.counts().pending() != 0) {
      wrongSize.increment();
    }
  }

  private static void addAll(ArrayNode list, AtomicLongArray values) {
    IntStream.range(0, values.length()).mapToLong(values::get).forEach(list::add);
  }
}
