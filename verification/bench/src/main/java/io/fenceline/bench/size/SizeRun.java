package io.fenceline.bench.size;

import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import io.fenceline.cli.local.LocalCluster;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.Status;
import io.fenceline.drill.load.ClosedLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Takes a running cluster through the steps of {@link SizeCommand}. */
final class SizeRun implements AutoCloseable {
  private static final int BATCH = 10_000;
  private static final int LOADERS = 6;
  private static final long FIRST_OF_MASSES = 1L << 40;

  /** A mass is given time to load at this many grants a second. */
  private static final int SLOWEST_LOAD = 50_000;

  private record Span(ObjectNode report, long fromNanos, long untilNanos) {}

  private final LocalCluster cluster;
  private final Nation nation;
  private final Peak.Rates rates;
  private final FencelineClient client;
  private final Nodes nodes;
  private final Status before;
  private final Bystander bystander;
  private final Findings findings = new Findings();
  private final List<Span> spans = new ArrayList<>();
  private @Nullable Peak peak;
  private Instant midnight = Instant.EPOCH;
  private long grants;
  private long inMasses;
  private long ending;
  private int newHosts;

  SizeRun(LocalCluster cluster, FencelineClient client, Nation nation, Peak.Rates rates, Path host)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.client = client;
    this.nation = nation;
    this.rates = rates;
    nodes = new Nodes(cluster.files(), client);
    before = await(client.status());
    bystander = new Bystander(host);
    grants = nation.generated();
  }

  void take(Step step) throws IOException, InterruptedException, ExecutionException {
    ObjectNode report = JsonNodeFactory.instance.objectNode().put("step", step.toString());
    long fromNanos = System.nanoTime();
    long lostMillis = bystander.lostMillis();
    Long untilNanos = null;
    long amount = step.amount();
    switch (step.kind()) {
      case LOAD -> {
        report.put("per_s", load(grants, amount, nation::grant));
        grants += amount;
      }
      case PEAK -> peak(amount, false, report);
      case UNCACHED -> peak(amount, true, report);
      case SIZES -> sizes(report);
      case NEW_HOSTS -> newHosts(amount, report);
      case COLD_START -> coldStart(report);
      case AWAY -> bringBack(amount, false, report);
      case EMPTIED -> bringBack(amount, true, report);
      case MASS -> loadMass(amount, report);
      case MIDNIGHT -> {
        Thread.sleep(Duration.between(Instant.now(), midnight));
        fromNanos = System.nanoTime();
        awaitMass(report);
      }
      case READERS -> {
        Peak load = requireNonNull(peak, "the readers follow the peak");
        Readers readers = new Readers(rates.readers(), cluster.files().profile(), findings);
        fromNanos = System.nanoTime();
        peak(amount, false, report);
        untilNanos = System.nanoTime();
        readers.stop(nation, load, report);
      }
      case PROOFS -> {
        Duration used = nodes.cpu();
        new Proofs(cluster.files().profile(), findings).run(amount, report);
        report.put("log_cpu_s", seconds(nodes.cpu().minus(used).toNanos()));
      }
      case AFFECTED -> {
        Breach breach = new Breach(nation, grants, Math.min(amount, grants), client, findings);
        report.put("per_s", load(0, breach.grants(), breach::grant));
        long receipt = breach.revoke();
        report.put("lost_work_before_ms", bystander.lostMillis() - lostMillis);
        lostMillis = bystander.lostMillis();
        fromNanos = System.nanoTime();
        Duration used = nodes.cpu();
        report.put("pages", breach.list(receipt));
        report.put("listed_after_s", seconds(System.nanoTime() - fromNanos));
        report.put("log_cpu_s", seconds(nodes.cpu().minus(used).toNanos()));
      }
    }
    if (bystander.lostMillis() > lostMillis) {
      report.put("lost_work_ms", bystander.lostMillis() - lostMillis);
    }
    spans.add(new Span(report, fromNanos, requireNonNullElseGet(untilNanos, System::nanoTime)));
    System.err.println(report);
  }

  /** Prints each step's figures and the check's. Returns whether every answer was right. */
  boolean finish() throws InterruptedException, ExecutionException {
    if (peak != null) {
      peak.stop();
    }
    for (Span span : spans) {
      if (peak != null) {
        peak.report(span.report(), span.fromNanos(), span.untilNanos());
      }
      System.out.println(span.report());
    }
    ReadBack check = new ReadBack(nation, client, findings);
    if (peak != null) {
      check.peak(peak);
    }
    check.population(grants);
    check.mass(FIRST_OF_MASSES, inMasses);
    check.totals(before, grants - nation.generated());
    ObjectNode report = JsonNodeFactory.instance.objectNode().put("step", "check");
    findings.report(report.put("lost_work_ms", bystander.lostMillis()));
    System.out.println(report);
    return findings.areRight();
  }

  private long load(long first, long count, LongFunction<Grant> grant)
      throws InterruptedException, ExecutionException {
    ClosedLoop.Call batch =
        (_, call) -> {
          long from = first + call * BATCH;
          var items = LongStream.range(from, Math.min(first + count, from + BATCH)).mapToObj(grant);
          var conflicts = await(client.grantBatch(items.toList(), false)).conflicts();
          findings.require(conflicts.isEmpty(), () -> "the batch from " + from + " had conflicts");
        };
    return ClosedLoop.forCalls(Math.ceilDiv(count, BATCH), LOADERS, batch).perSecond(BATCH);
  }

  private void peak(long seconds, boolean uncached, ObjectNode report)
      throws IOException, InterruptedException {
    if (peak == null) {
      peak = new Peak(nation, grants, rates, cluster.files().profile(), bystander, findings);
    }
    Duration used = nodes.cpu();
    String node = nodes.leader();
    long read = nodes.bytesReadFromDisk(node);
    for (Instant end = Instant.now().plusSeconds(seconds); Instant.now().isBefore(end); ) {
      if (uncached) {
        nodes.uncacheLedgers();
      }
      Thread.sleep(500);
    }
    report.put("disk_reads_mb", (nodes.bytesReadFromDisk(node) - read) / 1_000_000);
    report.put("log_cores", seconds(nodes.cpu().minus(used).toNanos() / seconds));
  }

  private void sizes(ObjectNode report) throws IOException {
    String node = nodes.leader();
    long bytes = nodes.ledgerTables(node).stream().mapToLong(file -> file.toFile().length()).sum();
    report
        .put("ledger_mb", bytes / 1_000_000)
        .put("memory_mb", nodes.residentBytes(node) / 1_000_000);
    long sinceNanos = System.nanoTime();
    await(client.compact(node));
    report.put("snapshot_s", seconds(System.nanoTime() - sinceNanos));
  }

  private void newHosts(long count, ObjectNode report) throws IOException, InterruptedException {
    List<Path> hosts = new ArrayList<>();
    for (long i = 0; i < count; i++) {
      String host = "new" + newHosts++;
      cluster.addHost(host);
      hosts.add(cluster.sharedDirectory(host));
    }
    long sinceNanos = System.nanoTime();
    cluster.start();
    for (Path host : hosts) {
      new Bystander(host).close();
    }
    report.put("working_after_s", seconds(System.nanoTime() - sinceNanos));
  }

  private void coldStart(ObjectNode report) throws IOException, InterruptedException {
    Calls accepted = requireNonNull(peak, "a cold start is timed by the peak").accepted;
    nodes.kill(nodes.names());
    // Answers that were on their way must not count as the new nodes'.
    Thread.sleep(500);
    long sinceNanos = System.nanoTime();
    cluster.start();
    while (accepted.nanosToSuccess(sinceNanos, System.nanoTime()) < 0) {
      Thread.sleep(500);
    }
    report.put(
        "accepting_after_s", seconds(accepted.nanosToSuccess(sinceNanos, System.nanoTime())));
  }

  /** It has caught up once it is within a second of the leader, which is as fresh as its gauge. */
  private void bringBack(long awaySeconds, boolean emptied, ObjectNode report)
      throws IOException, InterruptedException {
    String node = nodes.follower();
    Path home = requireNonNull(cluster.files().configFile(node).getParent());
    nodes.kill(List.of(node));
    if (emptied) {
      MoreFiles.deleteRecursively(home.resolve("data"));
    }
    Thread.sleep(Duration.ofSeconds(awaySeconds));
    long loadsBefore = snapshotsLoaded(home);
    long sinceNanos = System.nanoTime();
    cluster.start();
    for (long behind = Long.MAX_VALUE; behind > 0; Thread.sleep(200)) {
      behind = await(client.status()).position() - positionOf(node) - rates.revokes();
    }
    report.put("caught_up_after_s", seconds(System.nanoTime() - sinceNanos));
    report.put("snapshots_copied", snapshotsLoaded(home) - loadsBefore - (emptied ? 0 : 1));
  }

  private long positionOf(String node) throws IOException {
    try {
      String address = cluster.files().profile().nodes().get(nodes.names().indexOf(node));
      return await(client.metrics(address))
          .lines()
          .filter(line -> line.matches("fenceline_position[ {].*"))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    } catch (FencelineException _) {
      return 0;
    }
  }

  private static long snapshotsLoaded(Path home) throws IOException {
    return Files.readAllLines(home.resolve("output.log")).stream()
        .filter(line -> line.contains(": loading "))
        .count();
  }

  private void loadMass(long count, ObjectNode report)
      throws InterruptedException, ExecutionException {
    Instant end =
        Instant.now().plusSeconds(10 + count / SLOWEST_LOAD).truncatedTo(ChronoUnit.SECONDS);
    report.put("per_s", load(FIRST_OF_MASSES + inMasses, count, i -> nation.grant(i).until(end)));
    if (Instant.now().isAfter(end)) {
      throw new IllegalStateException("the mass took too long to load, and its end has passed");
    }
    midnight = end;
    inMasses += count;
    ending = FIRST_OF_MASSES + inMasses;
  }

  /** Ends are revoked in the order of their numbers, so the last batches to be loaded go last. */
  private void awaitMass(ObjectNode report) throws InterruptedException {
    var last =
        LongStream.iterate(ending - 1, index -> index >= FIRST_OF_MASSES, index -> index - BATCH)
            .limit(4 * LOADERS)
            .mapToObj(nation::target)
            .toList();
    while (await(client.lookUpBatch(last)).stream().anyMatch(state -> state.ticket() != null)) {
      Thread.sleep(20);
    }
    report.put("announced_after_s", seconds(Duration.between(midnight, Instant.now()).toNanos()));
    while (await(client.lookUpBatch(last)).stream().anyMatch(state -> state.epoch() == 0)) {
      Thread.sleep(200);
    }
    report.put("revoked_after_s", seconds(Duration.between(midnight, Instant.now()).toNanos()));
    Thread.sleep(1_000);
  }

  private static double seconds(long nanos) {
    return Math.round(nanos / 1e7) / 100.0;
  }

  @Override
  public void close() {
    bystander.close();
  }
}
