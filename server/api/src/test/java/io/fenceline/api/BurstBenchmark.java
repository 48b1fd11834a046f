package io.fenceline.api;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.harness.Directories;
import io.fenceline.receipt.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Times single revokes on five node processes. Its arguments name the cases: {@code bursts} and
 * {@code peak}. The default number of hosts is enough for the followers to feed them.
 */
class BurstBenchmark {
  private static final int HOSTS = Integer.getInteger("hosts", 32);
  private static final int ROUNDS = Integer.getInteger("rounds", 40);
  private static final int BURST = 1_000;
  private static final int OPEN_AT_PEAK = 10_000;
  private static final int GRANTS_PER_PATIENT = 3;
  private static final Duration RUN = Duration.ofSeconds(Integer.getInteger("seconds", 6));

  private static FencelineClient client;
  private static int patients;

  void main(String[] cases) throws Exception {
    Path directory = Files.createTempDirectory("fenceline-bench");
    try (Cluster cluster = new Cluster(directory, 5)) {
      for (ServerConfig config : cluster.files.configs()) {
        cluster.closing(NodeProcess.start(cluster.files.configFile(config.name())));
      }
      for (int i = 0; i < HOSTS; i++) {
        cluster.startAgent("h" + i);
      }
      for (int i = 0; i < HOSTS; i++) {
        cluster.openGuards("h" + i, "cache", "team", List.of("cache-" + i));
      }
      client = cluster.client(cluster.files.profile());
      warmUp(1_500);
      for (String name : cases) {
        switch (name) {
          case "bursts" -> bursts();
          case "peak" -> peak();
          default -> throw new IllegalArgumentException("no case is named " + name);
        }
      }
    } finally {
      Directories.delete(directory);
    }
  }

  /** Until the last receipt of each burst. As many rounds again come first, to warm up. */
  private static void bursts() throws InterruptedException {
    int next = newPatients(2 * ROUNDS * (2 * BURST + 1));
    Map<String, List<Long>> nanos = new LinkedHashMap<>();
    for (int round = 0; round < 2 * ROUNDS; round++) {
      for (String kind : List.of("lone", "grants", "ended grants", "patients")) {
        int count = kind.equals("lone") ? 1 : BURST;
        IntFunction<Target> target =
            kind.equals("patients") ? i -> Targets.patient(patient(i)) : i -> grant(i, 0).target();
        List<Target> targets = IntStream.range(next, next + count).mapToObj(target).toList();
        next += kind.equals("grants") ? 0 : count;
        Thread.sleep(50);
        long startNanos = System.nanoTime();
        targets.stream().map(client::revoke).toList().forEach(each -> each.complete().join());
        nanos.computeIfAbsent(kind, _ -> new ArrayList<>()).add(System.nanoTime() - startNanos);
      }
    }
    nanos.forEach((kind, all) -> {
      Load load = new Load(all.stream().skip(ROUNDS).sorted().toList());
      System.out.printf("%s: p50 %.1f, p90 %.1f ms%n", kind, load.millisAt(.5), load.millisAt(.9));
    });
  }

  /** Keeps many single revokes open. The first pass warms up. */
  private static void peak() throws InterruptedException {
    int count = (int) (100_000 * RUN.toSeconds());
    for (int pass = 0; pass < 2; pass++) {
      int first = newPatients(count / GRANTS_PER_PATIENT + 1);
      Semaphore room = new Semaphore(OPEN_AT_PEAK);
      LongAdder complete = new LongAdder();
      long startNanos = System.nanoTime();
      for (int i = 0; i < count; i++) {
        room.acquire();
        var _ =
            revoke(first, i).thenRun(complete::increment).whenComplete((_, _) -> room.release());
      }
      room.acquire(OPEN_AT_PEAK);
      System.out.printf(
          "peak: %.0f a second%n", complete.sum() * 1e9 / (System.nanoTime() - startNanos));
    }
  }

  private static CompletableFuture<?> revoke(int firstPatient, int nth) {
    Grant grant = grant(firstPatient + nth / GRANTS_PER_PATIENT, nth % GRANTS_PER_PATIENT);
    return client.revoke(grant.target()).complete();
  }

  private static void warmUp(int perSecond) {
    int first = newPatients((int) (perSecond * RUN.toSeconds() / GRANTS_PER_PATIENT) + 1);
    var _ = Load.run(perSecond, RUN, i -> revoke(first, i));
  }

  /** Grants each a few apps, and returns the number of the first. */
  private static int newPatients(int count) {
    int first = patients;
    while (patients < first + count) {
      List<Grant> grants = new ArrayList<>();
      for (int i = 0; i < 3 * BURST; i++, patients++) {
        for (int n = 0; n < GRANTS_PER_PATIENT; n++) {
          grants.add(grant(patients, n));
        }
      }
      client.grantBatch(grants, false).join();
    }
    return first;
  }

  private static Grant grant(int patient, int n) {
    return Grant.of(patient(patient), "app-" + (patient + n) % 1_000, "labs");
  }

  /** Neighbours' rows lie far apart. */
  private static String patient(int number) {
    return "patient-" + Integer.toHexString(Integer.reverse(number));
  }
}
