package io.fenceline.example;

import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.harness.Child;
import io.fenceline.harness.Directories;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Drains a full queue during 667 revokes a second, while a worker is frozen and a host is cut off.
 * Grant g belongs to patient g / 2, and message m to grant m modulo the number of grants.
 */
final class Storm {
  static final List<String> SCOPES = List.of("labs", "vitals");

  private static final long REVOKE_GAP_NANOS = 1_000_000_000L / 667;
  private static final Duration FAULT = Duration.ofSeconds(6);
  private static final String FROZEN = "importer-0";

  /**
   * The size of a run.
   *
   * @param workers importers, and as many viewers, shared between two hosts
   */
  record Size(int messages, int grants, int workers) {}

  private final Size size;
  private final TestCluster cluster;
  private final Site site;
  private final List<TestHost> hosts;
  private final List<Ticket> tickets = new ArrayList<>();
  private final List<Integer> revokeOrder;
  private final Evidence evidence = new Evidence();
  private final Map<String, Object> figures = new ConcurrentSkipListMap<>();
  private volatile int revokesSent;
  private volatile boolean running = true;

  private Storm(Size size, TestCluster cluster, Site site) throws Exception {
    this.size = size;
    this.cluster = cluster;
    this.site = site;
    hosts = List.of(cluster.addHost("steady"), cluster.addHost("cut-off"));
    revokeOrder = new ArrayList<>(IntStream.range(0, size.grants()).boxed().toList());
    Collections.shuffle(revokeOrder, new Random(1));
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("fenceline-storm");
    // The Spring service waits for the broker once for each job, and the others once for a batch.
    Size size =
        arguments.length == 0 ? new Size(2_000_000, 400_000, 4) : new Size(40_000, 100_000, 2);
    var figures = run(directory, size, Program.named(arguments));
    figures.forEach((name, value) -> System.out.println(name + ": " + value));
    Directories.delete(directory);
    System.exit(
        Evidence.VIOLATIONS.stream().allMatch(name -> figures.get(name).equals(0L)) ? 0 : 1);
  }

  static Map<String, Object> run(Path directory, Size size, Program worker) throws Exception {
    try (var cluster = new TestCluster(directory, 3);
        var site = new Site(directory, worker, 4 * size.workers())) {
      return new Storm(size, cluster, site).run();
    }
  }

  private Map<String, Object> run() throws Exception {
    site.postgres.execute(Evidence.KEEP_COMMIT_TIMES);
    fillQueue();
    site.start("cache", "cache", hosts.get(0)).awaitOutput("ready");
    site.start("exporter", "exporter", hosts.get(1)).awaitOutput("ready");
    try (var threads = Executors.newCachedThreadPool()) {
      List<Future<?>> load = new ArrayList<>();
      try {
        load.add(threads.submit(this::revokeSteadily));
        load.add(threads.submit(() -> readSteadily(site.cachePort)));
        load.add(threads.submit(() -> readSteadily(site.exportPort)));
        load.add(threads.submit(this::readFirstQueued));
        drainWithFaults();
      } finally {
        running = false;
      }
      for (Future<?> part : load) {
        part.get();
      }
    }
    figures.putAll(evidence.judge(site.postgres, tickets, size.messages()));
    return figures;
  }

  private void fillQueue() throws Exception {
    for (int from = 0; from < size.grants(); from += 10_000) {
      List<Grant> grants =
          IntStream.range(from, Math.min(size.grants(), from + 10_000))
              .mapToObj(grant -> Grant.of(patient(grant), TestCluster.APP, scope(grant)))
              .toList();
      var granted = cluster.client().grantBatch(grants, true).get();
      granted.tickets().forEach(text -> tickets.add(Ticket.parse(text)));
      site.authorize(
          cluster,
          Site.READER,
          IntStream.range(from, from + grants.size()).mapToObj(Storm::patient).distinct().toList());
    }
    for (int message = 0; message < size.messages(); message++) {
      int grant = message % size.grants();
      String value = patient(grant) + "," + scope(grant) + "," + message % 100;
      var _ = site.producer.send(Site.job("imports", tickets.get(grant), "" + message, value));
    }
    site.producer.flush();
    figures.put("messages", site.backlog("imports"));
  }

  private void drainWithFaults() throws Exception {
    Instant start = Instant.now();
    startMissingWorkers();
    Child frozen = site.workers.get(FROZEN);
    frozen.await("the first rows", () -> site.backlog("imports") < size.messages() * 0.9);
    figures.put("backlog at the freeze", site.backlog("imports"));
    frozen.signal("STOP");
    Thread.sleep(FAULT.dividedBy(4));
    figures.put("backlog at the cut", site.backlog("imports"));
    hosts.get(1).cutOff();
    Thread.sleep(FAULT);
    frozen.signal("CONT");
    hosts.get(1).heal();

    List<String> killed = new ArrayList<>();
    while (!site.isDrained()) {
      killed.addAll(startMissingWorkers());
      if (!killed.isEmpty() && !killed.equals(List.of(FROZEN + " " + (128 + 9)))) {
        throw new AssertionError(
            "only the frozen worker may die, by a kill, but these did: " + killed);
      }
      if (Instant.now().isAfter(start.plus(Duration.ofMinutes(10)))) {
        throw new AssertionError("the queues did not drain");
      }
      Thread.sleep(200);
    }
    figures.put("seconds to drain", Duration.between(start, Instant.now()).toMillis() / 1e3);
    figures.put("workers restarted", killed);
    figures.put("jobs dropped as revoked", droppedJobs());
  }

  private List<String> startMissingWorkers() throws IOException {
    List<String> started = new ArrayList<>();
    for (int i = 0; i < size.workers(); i++) {
      for (String role : List.of("importer", "viewer")) {
        Child worker = site.workers.get(role + "-" + i);
        if (worker == null || !worker.process().isAlive()) {
          site.start(role, role + "-" + i, hosts.get(i % 2));
          started.add(role + "-" + i + (worker == null ? "" : " " + worker.process().exitValue()));
        }
      }
    }
    return started;
  }

  private long droppedJobs() throws IOException {
    long dropped = 0;
    for (Child worker : site.workers.values()) {
      dropped += worker.output().lines().filter(line -> line.contains(" revoked: ")).count();
    }
    return dropped;
  }

  private void revokeSteadily() {
    long startNanos = System.nanoTime();
    for (int i = 0; running && i < size.grants(); i++) {
      LockSupport.parkNanos(startNanos + i * REVOKE_GAP_NANOS - System.nanoTime());
      int grant = revokeOrder.get(i);
      var target = Targets.grant(patient(grant), TestCluster.APP, scope(grant));
      String key = "revoke-" + grant;
      evidence.revoked(grant, () -> cluster.client().revoke(target, key).complete());
      revokesSent = i + 1;
    }
    figures.put(
        "revokes a second", Math.round(revokesSent * 1e9 / (System.nanoTime() - startNanos)));
  }

  /** Reads the patients who are about to revoke or just have, since only they can show a fault. */
  private Void readSteadily(int port) throws InterruptedException {
    Random random = new Random(port);
    while (running) {
      int index = Math.clamp(revokesSent + random.nextInt(-200, 200), 0, size.grants() - 1);
      read(port, revokeOrder.get(index));
      Thread.sleep(1);
    }
    return null;
  }

  /**
   * Of the grants that are about to be revoked, reads the one that was queued first. Few others
   * have a row on a slow machine, so the readers who choose at random may never meet one.
   */
  private Void readFirstQueued() throws InterruptedException {
    for (int i = 0; running; i++) {
      int from = Math.min(revokesSent, size.grants() - 1);
      int grant = Collections.min(revokeOrder.subList(from, Math.min(from + 200, size.grants())));
      read(i % 2 == 0 ? site.cachePort : site.exportPort, grant);
      Thread.sleep(10);
    }
    return null;
  }

  private void read(int port, int grant) throws InterruptedException {
    Instant asked = Instant.now();
    try {
      var response = site.get(port, patient(grant));
      evidence.read(grant / 2, asked, Instant.now(), response.statusCode(), response.body());
    } catch (IOException reset) {
      evidence.read(grant / 2, asked, Instant.now(), 0, "");
    }
  }

  private static String patient(int grant) {
    return "p" + grant / 2;
  }

  private static String scope(int grant) {
    return SCOPES.get(grant % 2);
  }
}
